package sim

import "fmt"

// maxListedViolations bounds Summary.Violations. Further ones are only counted.
const maxListedViolations = 50

// Summary aggregates the results of many schedules.
type Summary struct {
	ScheduleCount  int    `json:"schedule_count"`
	ViolationCount int    `json:"violation_count"`
	HeightCount    uint64 `json:"height_count"`
	SimulatedMs    int64  `json:"simulated_ms"`
	// MaxBlockGapMs is the maximum of Result.MaxBlockGap.
	MaxBlockGapMs int64          `json:"max_block_gap_ms"`
	Violations    []Violation    `json:"violations"`
	Counters      map[string]int `json:"counters"`
}

// AddResult adds one schedule.
func (s *Summary) AddResult(result Result) {
	single := Summary{
		ScheduleCount: 1, HeightCount: result.Height, SimulatedMs: result.Duration.Milliseconds(),
		MaxBlockGapMs: result.MaxBlockGap.Milliseconds(), Counters: result.Counters,
	}
	if result.Violation != nil {
		single.ViolationCount, single.Violations = 1, []Violation{*result.Violation}
	}
	s.Merge(single)
	s.Counters[fmt.Sprintf("validators/%03d", result.ValidatorCount)]++
	if result.Violation != nil {
		s.Counters["violation/"+result.Violation.Property]++
	}
}

// Merge adds the schedules of other.
func (s *Summary) Merge(other Summary) {
	s.ScheduleCount += other.ScheduleCount
	s.ViolationCount += other.ViolationCount
	s.HeightCount += other.HeightCount
	s.SimulatedMs += other.SimulatedMs
	s.MaxBlockGapMs = max(s.MaxBlockGapMs, other.MaxBlockGapMs)
	s.Violations = append(s.Violations, other.Violations...)
	s.Violations = s.Violations[:min(len(s.Violations), maxListedViolations)]
	if s.Counters == nil {
		s.Counters = map[string]int{}
	}
	for name, count := range other.Counters {
		s.Counters[name] += count
	}
}
