// Package breakdown shows where the time of a run's heights went. Each machine reduces its
// validators' timelines to a bounded number of samples, and the merge compares them height by height.
package breakdown

import (
	"math"
	"time"

	"nerova.example/ledger/internal/consensus/timeline"
	"nerova.example/ledger/internal/network/effect"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// maxSampledHeights is about the number of heights that are sampled in a long run.
const maxSampledHeights = 1000

// IsSampled selects the same heights on every machine, out of expectedCount. It
// hashes the height, because a fixed stride could follow the rotation of the proposers.
func IsSampled(height uint64, expectedCount int64) bool {
	const goldenRatio = 0x9e3779b97f4a7c15
	return float64(height*goldenRatio)/(1<<64)*float64(expectedCount) < maxSampledHeights
}

// point is a moment on a validator's path through a height.
type point int

// The path begins with round 0, and continues with the deciding round from pointDecidingCutoff on.
const (
	pointStarted point = iota
	pointFirstCutoff
	pointDecidingCutoff
	pointProposal
	pointPayload
	pointExecuted
	pointPrevote
	pointPrevoteCertificate
	pointPrecommit
	pointCommitCertificate
	pointCommitted
	pointCount
)

// stageNames holds the timeline's name of each point from pointProposal on.
var stageNames = [pointCount]string{
	pointProposal: timeline.NameProposal, pointPayload: timeline.NamePayload, pointExecuted: timeline.NameExecuted,
	pointPrevote: timeline.NamePrevote, pointPrevoteCertificate: timeline.NamePrevoteCertificate, pointPrecommit: timeline.NamePrecommit,
	pointCommitCertificate: timeline.NameCommitCertificate, pointCommitted: timeline.NameCommitted,
}

// Sample is one validator's path through one height.
type Sample struct {
	Height uint64 `json:"height"`
	// StartMs is on the trace clock, and OffsetsMs follow it.
	StartMs float64 `json:"start_ms"`
	// OffsetsMs never decreases: a stage that was skipped, or that ended before an earlier one, takes no time.
	OffsetsMs [pointCount]float64 `json:"offsets_ms"`
	// CutoffMs is the offset at which the validator expected the proposal of round 0, even if that came earlier.
	CutoffMs float64 `json:"cutoff_ms"`
	// IsDownloaded means that the validator took no part in the deciding round.
	IsDownloaded bool `json:"is_downloaded,omitempty"`
	// ComputeMs and SyncMs are the durations of all execution and signature checks, and of all syncs, also off the path.
	ComputeMs float64 `json:"compute_ms"`
	SyncMs    float64 `json:"sync_ms"`
}

func (s *Sample) getTimeMs(at point) float64 { return s.StartMs + s.OffsetsMs[at] }

func findStage(round *nerovav1.TimelineRound, name string) (atMs float64, found bool) {
	for _, stage := range round.GetStages() {
		if stage.GetName() == name {
			return stage.GetAtMs(), true
		}
	}
	return 0, false
}

// HasPrecommit reports whether the node signed a precommit in any round of the height.
func HasPrecommit(response *nerovav1.GetTimelineResponse) bool {
	for _, round := range response.GetRounds() {
		if _, found := findStage(round, timeline.NamePrecommit); found {
			return true
		}
	}
	return false
}

// NewSample requires the timeline of a committed height. startTime is zero on the trace clock.
func NewSample(response *nerovav1.GetTimelineResponse, startTime time.Time) Sample {
	var first, deciding *nerovav1.TimelineRound
	for _, round := range response.GetRounds() {
		if round.GetRound() == 0 {
			first = round
		}
		if round.GetOutcome() == timeline.OutcomeCommitted {
			deciding = round
		}
	}
	_, isExecuted := findStage(deciding, timeline.NameExecuted)
	_, hasPrevote := findStage(deciding, timeline.NamePrevote)
	sample := Sample{
		Height: response.GetHeight(), StartMs: roundMs(response.GetStartedAtMs() - float64(startTime.UnixMicro())/1000),
		IsDownloaded: !isExecuted && !hasPrevote,
	}
	sample.tracePath(first, deciding)
	for _, work := range response.GetWork() {
		if stage := effect.Stage(work.GetName()); stage == effect.StageVoteSync || stage == effect.StageBlockSync {
			sample.SyncMs = roundMs(sample.SyncMs + work.GetDurationMs())
		} else {
			sample.ComputeMs = roundMs(sample.ComputeMs + work.GetDurationMs())
		}
	}
	return sample
}

func (s *Sample) tracePath(first, deciding *nerovav1.TimelineRound) {
	offsets := &s.OffsetsMs
	committedMs, _ := findStage(deciding, timeline.NameCommitted)
	// The wait for a cutoff ends with the round's first event, if that comes earlier.
	findWaitEnd := func(round *nerovav1.TimelineRound) float64 {
		for _, stage := range round.GetStages() {
			if stage.GetName() != timeline.NameStarted {
				return stage.GetAtMs()
			}
		}
		return 0
	}
	offsets[pointFirstCutoff], offsets[pointDecidingCutoff] = findWaitEnd(first), findWaitEnd(deciding)
	var hasCutoff bool
	if s.CutoffMs, hasCutoff = findStage(first, timeline.NameCutoff); !hasCutoff {
		s.CutoffMs = offsets[pointFirstCutoff]
	}
	for at := pointFirstCutoff; at < pointCount; at++ {
		if at >= pointProposal {
			offsets[at], _ = findStage(deciding, stageNames[at])
		}
		offsets[at] = roundMs(min(max(offsets[at], offsets[at-1]), committedMs))
	}
}

// roundMs keeps one decimal.
func roundMs(value float64) float64 { return math.Round(10*value) / 10 }

// Validator is what one validator adds to a breakdown.
type Validator struct {
	Index int `json:"index"`
	// Samples is in order of height. It lacks the heights at which the validator was down or ran a release before 6.
	Samples []Sample `json:"samples,omitempty"`
	// RoundTripsMs is the shortest round trip to each validator of genesis, or 0 if none was measured.
	RoundTripsMs []float32 `json:"round_trips_ms,omitempty"`
	// SyncMs is the time of a small write with fsync on its disk, while no node ran.
	SyncMs float64 `json:"sync_ms"`
}
