package timeline

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// The outcomes of a round in the API.
const (
	OutcomeCommitted  = "committed"
	OutcomeFailed     = "failed"
	OutcomeInProgress = "in_progress"
)

// NotHeldError reports a height outside those from First to Current, which is in progress.
type NotHeldError struct{ Height, First, Current uint64 }

func (e *NotHeldError) Error() string {
	if e.Height > e.Current {
		return fmt.Sprintf("height %d has not begun: this node is deciding height %d", e.Height, e.Current)
	}
	return fmt.Sprintf("this node holds no timeline of height %d, only of heights %d to %d: it keeps the latest ones in memory, since its start",
		e.Height, e.First, e.Current)
}

// DescribeHeight returns the timeline of height as of now, or a *NotHeldError.
func (r *Recorder) DescribeHeight(now time.Duration, height uint64) (*nerovav1.GetTimelineResponse, error) {
	record, err := r.copyHeight(now, height)
	if err != nil {
		return nil, err
	}
	response := &nerovav1.GetTimelineResponse{Height: height, StartedAtMs: record.startedAtMs, IsCommitted: record.committedAt != 0}
	var named []uint32
	for _, round := range record.rounds {
		described := round.describe(now, record.startedAt)
		response.Rounds, named = append(response.Rounds, described), slices.Concat(named, described.SkippedProposers, described.LateVoters)
		if described.Proposer != noProposer {
			named = append(named, uint32(described.Proposer))
		}
	}
	for index, microseconds := range record.workUs {
		if duration := time.Duration(microseconds) * time.Microsecond; duration > 0 {
			response.Work = append(response.Work, &nerovav1.TimelineWork{Name: string(workStages[index]), DurationMs: convertToMilliseconds(duration)})
		}
	}
	slices.Sort(named)
	for _, index := range slices.Compact(named) {
		validator := record.validators.At(int(index))
		response.Validators = append(response.Validators, &nerovav1.TimelineValidator{Index: index, PublicKey: validator.PublicKey.String(), Operator: validator.Operator})
	}
	return response, nil
}

// copyHeight returns a sealed copy, so that the event loop does not wait while a response is built.
func (r *Recorder) copyHeight(now time.Duration, height uint64) (*heightRecord, error) {
	r.mutex.Lock()
	first, current := r.heights[0].number, r.getCurrent().number
	if height < first || height > current {
		r.mutex.Unlock()
		return nil, &NotHeldError{Height: height, First: first, Current: current}
	}
	record := *r.heights[height-first]
	record.rounds = slices.Clone(record.rounds)
	for index, round := range record.rounds {
		record.rounds[index] = round.clone()
	}
	r.mutex.Unlock()
	record.seal(now)
	return &record, nil
}

// clone shares the slices whose elements never change.
func (r *roundRecord) clone() *roundRecord {
	copied := *r
	if r.arrivals != nil {
		copied.arrivals = new(voteArrivals)
		for voteType, arrivals := range r.arrivals {
			copied.arrivals[voteType] = slices.Clone(arrivals)
		}
	}
	return &copied
}

// describe requires a sealed round.
func (r *roundRecord) describe(now, origin time.Duration) *nerovav1.TimelineRound {
	round := &nerovav1.TimelineRound{Round: r.number, Outcome: OutcomeInProgress, Proposer: r.proposer, Stages: r.describeStages(now, origin)}
	if r.hasStage(stageCommitted) {
		round.Outcome = OutcomeCommitted
	} else if r.hasStage(stageEnded) {
		round.Outcome = OutcomeFailed
	}
	for _, index := range r.skippedProposers {
		if int32(index) != r.proposer {
			round.SkippedProposers = append(round.SkippedProposers, uint32(index))
		}
	}
	for _, vote := range r.lateVotes {
		late := &nerovav1.LateVote{Validator: uint32(vote.validator), Type: vote.voteType.String(), IsMissing: vote.delayMs == missingDelayMs}
		if !late.IsMissing {
			late.DelayMs = math.Round(100*float64(vote.delayMs)) / 100
		}
		round.LateVotes, round.LateVoters = append(round.LateVotes, late), append(round.LateVoters, late.Validator)
	}
	slices.Sort(round.LateVoters)
	return round
}

func (r *roundRecord) describeStages(now, origin time.Duration) (described []*nerovav1.TimelineStage) {
	var reached []stage
	endAt := cmp.Or(r.times[stageCommitted], r.times[stageEnded], now)
	for candidate := range stageCount {
		// A node that lags behind can finish a round before the cutoff that it had scheduled.
		if r.hasStage(candidate) && (candidate != stageCutoff || r.times[stageCutoff] <= endAt) {
			reached = append(reached, candidate)
		}
	}
	slices.SortStableFunc(reached, func(a, b stage) int { return cmp.Compare(r.times[a], r.times[b]) })
	for index, next := range reached {
		at := r.times[next]
		described = append(described, &nerovav1.TimelineStage{
			Name: stageNames[next], AtMs: convertToMilliseconds(at - origin), DurationMs: convertToMilliseconds(at - r.times[reached[max(index-1, 0)]]),
		})
	}
	return described
}
