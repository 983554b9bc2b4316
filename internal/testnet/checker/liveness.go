package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

const (
	// maxCommitDelayMs is the promise: the longest time that a quorum may go without a commit.
	maxCommitDelayMs = 5000
	// maxPromptIntermediaryCount is the number of intermediaries up to which maxCommitDelayMs holds.
	maxPromptIntermediaryCount = 2
	// maxLongPathCommitDelayMs applies to a quorum that needs more intermediaries.
	maxLongPathCommitDelayMs = 20_000
	// startupTimeoutMs is the required time from a restart to the first vote.
	startupTimeoutMs = 10_000
	// catchUpMsPerBlock is the required catch-up speed.
	catchUpMsPerBlock = 100
	// fenceBlockCount commits lift any fence: its two heights, and one commit
	// that the validator knew of before any client did.
	fenceBlockCount = 3

	neverMs = math.MaxInt64
)

// commitDelayLimits is in increasing order.
var commitDelayLimits = []struct {
	intermediaryCount int
	delayMs           int64
}{{maxPromptIntermediaryCount, maxCommitDelayMs}, {protocol.MaxValidators, maxLongPathCommitDelayMs}}

// ProcessState is what the launcher knows about a validator's process.
type ProcessState string

// The process states.
const (
	ProcessStopped ProcessState = "stopped"
	ProcessRunning ProcessState = "running"
	ProcessPaused  ProcessState = "paused"
	// ProcessCrashed means that the process exited without being told to.
	ProcessCrashed ProcessState = "crashed"
)

// Observation is the state of one validator from AtMs until its next Observation.
// Record a fault just before injecting it, and a recovery just after it.
type Observation struct {
	AtMs int64 `json:"at_ms"`
	// Validator is the index in the genesis validator set, continued by Run.AddedValidators.
	Validator int          `json:"validator"`
	Process   ProcessState `json:"process"`
	Release   int          `json:"release"`
	// ReportedRelease differs from Release if the scenario replaces the binary. It is 0 until the process answers.
	ReportedRelease int `json:"reported_release,omitempty"`
	// Side is equal for validators that no partition separates.
	Side string `json:"side,omitempty"`
	// CutPeers lists the validators whose link with this one is cut in either direction.
	CutPeers []int `json:"cut_peers,omitempty"`
	// HasLostDisk means that the process started on a wiped or restored disk.
	HasLostDisk bool `json:"has_lost_disk,omitempty"`
	// IsByzantine means that the scenario declares that the binary violates the protocol.
	IsByzantine bool `json:"is_byzantine,omitempty"`
	// Mode is what this process last reported, or "" if it has not answered yet.
	Mode nodeinfo.Mode `json:"mode,omitempty"`
}

// Timeline describes the validators from 0 to EndMs on the trace clock.
type Timeline struct {
	EndMs        int64         `json:"end_ms"`
	Observations []Observation `json:"observations"`
}

// onlinePeriod is an interval in which a validator must be able to vote.
type onlinePeriod struct {
	startMs, endMs int64
	Observation
}

// commitTimes is indexed by height, and never decreases.
type commitTimes []int64

// estimateCommitTimes uses a block's first observation, capped by the time at
// which the next block was proposed. Without an observation it uses the block
// time, or, as a leaderless block has no real time, the cap.
func estimateCommitTimes(blocks []BlockSummary, startMs int64) commitTimes {
	times := make(commitTimes, len(blocks))
	latestMs := int64(neverMs)
	for height, block := range slices.Backward(blocks) {
		proposedMs := block.TimeMs - startMs
		switch {
		case height > 0 && block.ObservedMs != nil:
			latestMs = min(latestMs, *block.ObservedMs)
		case height == 0 || !block.IsLeaderless || latestMs == neverMs:
			latestMs = min(latestMs, proposedMs)
		}
		times[height] = latestMs
		if !block.IsLeaderless {
			latestMs = min(latestMs, proposedMs)
		}
	}
	return times
}

func (t commitTimes) findHeightAt(atMs int64) int {
	return sort.Search(len(t)-1, func(height int) bool { return t[height+1] > atMs })
}

// recovery tracks how long one validator may take before it must vote.
type recovery struct {
	previous Observation
	// sinceMs is when the validator last started, resumed, had its links changed or stopped voting.
	sinceMs int64
	// mayBeFenced outlasts restarts, as a fence does, until the validator votes.
	mayBeFenced bool
}

// advanceTo returns the time from which the validator counts as online in the state next.
func (r *recovery) advanceTo(next Observation, commits commitTimes) int64 {
	hasOtherLinks := next.Side != r.previous.Side || !slices.Equal(next.CutPeers, r.previous.CutPeers)
	if next.Process != r.previous.Process || hasOtherLinks || r.previous.Mode == nodeinfo.ModeVoting {
		r.sinceMs = next.AtMs
	}
	isNewProcess := next.Process == ProcessRunning && r.previous.Process != ProcessRunning && r.previous.Process != ProcessPaused
	r.mayBeFenced = (r.mayBeFenced || isNewProcess && next.HasLostDisk) && next.Mode != nodeinfo.ModeVoting
	r.previous = next

	caughtUpMs := r.sinceMs + startupTimeoutMs + catchUpMsPerBlock*int64(commits.findHeightAt(r.sinceMs))
	switch {
	case next.Process != ProcessRunning, next.IsByzantine:
		return neverMs
	case r.mayBeFenced && next.Mode == nodeinfo.ModeFenced:
		if height := commits.findHeightAt(next.AtMs) + fenceBlockCount; height < len(commits) {
			return max(commits[height], caughtUpMs)
		}
		return neverMs
	case r.mayBeFenced:
		// Its fence is still to be set or lifted, which takes commits by the others.
		return neverMs
	case next.Mode == "" || next.Mode == nodeinfo.ModeStarting:
		return r.sinceMs + startupTimeoutMs
	case next.Mode == nodeinfo.ModeCatchingUp:
		return caughtUpMs
	default:
		// Any other reason for not voting is a defect, so the validator counts as online.
		return next.AtMs
	}
}

func listOnlinePeriods(timeline Timeline, validatorCount int, commits commitTimes) (periods []onlinePeriod) {
	byValidator := map[int][]Observation{}
	for _, observation := range timeline.Observations {
		byValidator[observation.Validator] = append(byValidator[observation.Validator], observation)
	}
	for validator := range validatorCount {
		observations := byValidator[validator]
		slices.SortStableFunc(observations, func(a, b Observation) int { return cmp.Compare(a.AtMs, b.AtMs) })
		var state recovery
		for index, observation := range observations {
			period := onlinePeriod{
				startMs: max(observation.AtMs, state.advanceTo(observation, commits)), endMs: timeline.EndMs,
				Observation: observation,
			}
			if index+1 < len(observations) {
				period.endMs = observations[index+1].AtMs
			}
			periods = append(periods, period)
		}
	}
	return periods
}

// commitGap is an interval without a commit, in which version is active.
type commitGap struct {
	startMs, endMs int64
	version        protocol.Version
}

// findLongestQuorum returns the longest part of gap throughout which more than two thirds of
// power was online and connected through at most maxIntermediaryCount intermediaries.
func findLongestQuorum(periods []onlinePeriod, gap commitGap, powers powerTable, maxIntermediaryCount int) (startMs, endMs int64) {
	periods = slices.DeleteFunc(slices.Clone(periods), func(period onlinePeriod) bool {
		// Release N supports the versions up to N.
		return max(period.startMs, gap.startMs) >= min(period.endMs, gap.endMs) || period.Release < int(gap.version)
	})
	var changeTimes []int64
	for _, period := range periods {
		changeTimes = append(changeTimes, max(period.startMs, gap.startMs), min(period.endMs, gap.endMs))
	}
	slices.Sort(changeTimes)
	sinceMs, previousMs := gap.startMs, gap.startMs
	for _, changeMs := range slices.Compact(changeTimes) {
		var online []*Observation
		for index := range periods {
			if period := &periods[index]; period.startMs <= previousMs && previousMs < period.endMs {
				online = append(online, &period.Observation)
			}
		}
		if !hasConnectedQuorum(online, powers, maxIntermediaryCount) {
			sinceMs = changeMs
		} else if changeMs-sinceMs > endMs-startMs {
			startMs, endMs = sinceMs, changeMs
		}
		previousMs = changeMs
	}
	return startMs, endMs
}

// checkLiveness also checks the gap from the last block to the end of the run.
func checkLiveness(timeline Timeline, powers powerTable, blocks []BlockSummary, commits commitTimes) (violations Violations) {
	periods := listOnlinePeriods(timeline, len(powers.keys), commits)
	for height, block := range blocks {
		powers.validators = cmp.Or(block.NextValidators, powers.validators)
		gap := commitGap{startMs: max(commits[height], 0), endMs: timeline.EndMs, version: block.NextVersion}
		if height+1 < len(commits) {
			gap.endMs = min(gap.endMs, commits[height+1])
		}
		for _, limit := range commitDelayLimits {
			if gap.endMs-gap.startMs <= limit.delayMs {
				break
			}
			if startMs, endMs := findLongestQuorum(periods, gap, powers, limit.intermediaryCount); endMs-startMs > limit.delayMs {
				violations.addf(KindLiveness, "no block followed height %d from %d ms to %d ms, although a quorum was online, connected and supported",
					height, startMs, endMs)
				break
			}
		}
	}
	return violations
}
