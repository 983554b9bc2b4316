package loadgen

import (
	"fmt"
	"time"
)

// BurstSchedule is a steady load with a burst in the middle of each of
// BurstCount equal parts. Duration includes the bursts. Rates are per second.
type BurstSchedule struct {
	Duration, BurstDuration time.Duration
	Rate, BurstRate         float64
	BurstCount              uint16
}

// ListPhases returns the alternating steady and burst phases.
func (s BurstSchedule) ListPhases() (phases []Phase) {
	durationMs, burstMs, burstCount := s.Duration.Milliseconds(), s.BurstDuration.Milliseconds(), int64(s.BurstCount)
	var previousEndMs int64
	addPhase := func(name string, number, endMs int64, rate float64) {
		if endMs > previousEndMs {
			phases = append(phases, Phase{Name: fmt.Sprintf("%s %d", name, number), DurationMs: endMs - previousEndMs, Rate: rate})
			previousEndMs = endMs
		}
	}
	for index := range burstCount {
		startMs := (2*index+1)*durationMs/(2*burstCount) - burstMs/2
		addPhase("steady", index+1, startMs, s.Rate)
		addPhase("burst", index+1, startMs+burstMs, s.BurstRate)
	}
	addPhase("steady", burstCount+1, durationMs, s.Rate)
	return phases
}
