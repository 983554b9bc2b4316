package breakdown

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// Activity is what a validator does, or waits for, between two points of its path.
type Activity string

// The activities.
const (
	// Computing is the execution that remains once the transactions are complete.
	Computing Activity = "computing"
	// Transfer runs from the proposal until its transactions have arrived and are verified.
	Transfer Activity = "transfer"
	// Disk precedes each vote, and follows the commit certificate.
	Disk Activity = "disk"
	// Download is all that follows the cutoff of a height in which the validator took no part.
	Download Activity = "download"

	WaitForCutoff     Activity = "cutoff"
	WaitForProposal   Activity = "proposal"
	WaitForPrevotes   Activity = "prevotes"
	WaitForPrecommits Activity = "precommits"
	FailedRounds      Activity = "failed_rounds"
	// PreviousHeight is only a cause of lateness: the validator began the height after its cutoff.
	PreviousHeight Activity = "previous_height"
)

// activities holds what ends at each point.
var activities = [pointCount]Activity{
	pointStarted: PreviousHeight, pointFirstCutoff: WaitForCutoff, pointDecidingCutoff: FailedRounds, pointProposal: WaitForProposal,
	pointPayload: Transfer, pointExecuted: Computing, pointPrevote: Disk, pointPrevoteCertificate: WaitForPrevotes,
	pointPrecommit: Disk, pointCommitCertificate: WaitForPrecommits, pointCommitted: Disk,
}

// maxStragglers bounds Phase.Stragglers.
const maxStragglers = 3

// Phase describes the sampled heights whose cutoffs lie in one phase of a trace.
type Phase struct {
	// ValidatorCount counts the validators with a timeline of any of the heights, and MinValidatorCount those of the least covered height.
	ValidatorCount    int     `json:"validator_count"`
	MinValidatorCount int     `json:"min_validator_count"`
	HeightCount       int     `json:"height_count"`
	Stages            []Stage `json:"stages"`
	// SlowestHeight took the longest, SlowestMs, until half of the validators had committed it.
	SlowestHeight uint64  `json:"slowest_height"`
	SlowestMs     float64 `json:"slowest_ms"`
	// Shares divides the time from the start of each height to its commit, at the first 90% of the validators to commit.
	Shares map[Activity]float64 `json:"shares"`
	// ComputeShare and SyncShare relate all work of those validators to the same time. Most of it overlaps the waits.
	ComputeShare float64 `json:"compute_share"`
	SyncShare    float64 `json:"sync_share"`
	// LastCauses divides the other validators of each height, at least one, by the activity in which they lost most against the median.
	LastCauses map[Activity]float64 `json:"last_causes"`
	// Stragglers were most often among the last.
	Stragglers []Straggler `json:"stragglers"`
}

// Straggler is a validator that was among the last to commit.
type Straggler struct {
	Validator int `json:"validator"`
	// Share is the share of the heights at which it was, and LagMs its median delay after the median validator at those.
	Share float64 `json:"share"`
	LagMs float64 `json:"lag_ms"`
	// Cause is the most frequent.
	Cause Activity `json:"cause"`
}

// entry is one validator's sample of a height.
type entry struct {
	validator int
	*Sample
}

// Height is the samples of one height, in order of commit.
type Height struct {
	// cutoffMs is the median of the validators' own, on the trace clock. Comparing them needs synchronized clocks.
	cutoffMs float64
	entries  []entry
}

// GroupByHeight omits the heights in which none of validators took part.
func GroupByHeight(validators []*Validator) (heights []Height) {
	entriesByHeight := map[uint64][]entry{}
	for _, validator := range validators {
		for index := range validator.Samples {
			sample := &validator.Samples[index]
			entriesByHeight[sample.Height] = append(entriesByHeight[sample.Height], entry{validator.Index, sample})
		}
	}
	for _, number := range slices.Sorted(maps.Keys(entriesByHeight)) {
		entries := entriesByHeight[number]
		slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.getTimeMs(pointCommitted), b.getTimeMs(pointCommitted)) })
		var cutoffsMs []float64
		for _, sample := range entries {
			if !sample.IsDownloaded {
				cutoffsMs = append(cutoffsMs, sample.StartMs+sample.CutoffMs)
			}
		}
		if len(cutoffsMs) > 0 {
			heights = append(heights, Height{computeQuantile(cutoffsMs, 0.5), entries})
		}
	}
	return heights
}

// listPaths returns the times since the cutoff. A validator that downloaded the block finishes every stage with its commit.
func (h Height) listPaths() [][pointCount]float64 {
	paths := make([][pointCount]float64, len(h.entries))
	for position, sample := range h.entries {
		for at := range pointCount {
			paths[position][at] = sample.getTimeMs(at) - h.cutoffMs
			if sample.IsDownloaded && at >= pointProposal {
				paths[position][at] = sample.getTimeMs(pointCommitted) - h.cutoffMs
			}
		}
	}
	return paths
}

// addDurations adds to totals the time that the sample spent in each activity after fromMs.
func (s *Sample) addDurations(totals map[Activity]float64, fromMs float64) {
	for at := range pointCount {
		activity, endMs := activities[at], max(s.getTimeMs(at), fromMs)
		if s.IsDownloaded && at != pointFirstCutoff {
			activity = Download
		}
		totals[activity] += endMs - fromMs
		fromMs = endMs
	}
}

// listCauses returns, for each entry from position firstLate on, the activity in which it lost most against the median entry.
func (h Height) listCauses(firstLate int) (causes []Activity) {
	durations, durationsByActivity := make([]map[Activity]float64, len(h.entries)), map[Activity][]float64{}
	allActivities := append(slices.Clone(activities[:]), Download)
	slices.Sort(allActivities)
	allActivities = slices.Compact(allActivities)
	for position, sample := range h.entries {
		totals := map[Activity]float64{}
		sample.addDurations(totals, h.cutoffMs)
		// After the common cutoff, a validator whose own is later is in fact waiting for the proposal.
		totals[WaitForProposal], totals[WaitForCutoff] = totals[WaitForProposal]+totals[WaitForCutoff], 0
		durations[position] = totals
		for _, activity := range allActivities {
			durationsByActivity[activity] = append(durationsByActivity[activity], totals[activity])
		}
	}
	mediansMs := map[Activity]float64{}
	for activity, durationsMs := range durationsByActivity {
		mediansMs[activity] = computeQuantile(durationsMs, 0.5)
	}
	for _, totals := range durations[firstLate:] {
		causes = append(causes, slices.MaxFunc(allActivities, func(a, b Activity) int { return cmp.Compare(totals[a]-mediansMs[a], totals[b]-mediansMs[b]) }))
	}
	return causes
}

// lateness accumulates the heights at which one validator was among the last.
type lateness struct {
	lagsMs []float64
	causes map[Activity]float64
}

type phaseBuilder struct {
	Phase
	spreads    stageSpreads
	totalMs    float64
	validators map[int]*lateness
}

// DescribePhase returns nil if no cutoff of heights lies from startMs to before endMs.
func DescribePhase(heights []Height, startMs, endMs float64) *Phase {
	b := phaseBuilder{
		Phase:      Phase{MinValidatorCount: math.MaxInt, Shares: map[Activity]float64{}, LastCauses: map[Activity]float64{}},
		validators: map[int]*lateness{},
	}
	for _, height := range heights {
		if height.cutoffMs >= startMs && height.cutoffMs < endMs {
			b.addHeight(height)
		}
	}
	if b.HeightCount == 0 {
		return nil
	}
	b.ValidatorCount, b.Stages, b.Stragglers = len(b.validators), b.spreads.listMedians(), b.listStragglers()
	b.ComputeShare, b.SyncShare = computeShare(b.ComputeShare, b.totalMs), computeShare(b.SyncShare, b.totalMs)
	convertToShares(b.Shares)
	convertToShares(b.LastCauses)
	return &b.Phase
}

func (b *phaseBuilder) addHeight(height Height) {
	count := len(height.entries)
	b.HeightCount, b.MinValidatorCount = b.HeightCount+1, min(b.MinValidatorCount, count)
	b.spreads.addHeight(height.listPaths())
	median := height.entries[computeRank(count, 0.5)-1]
	if halfMs := roundMs(median.getTimeMs(pointCommitted) - height.cutoffMs); halfMs >= b.SlowestMs {
		b.SlowestHeight, b.SlowestMs = median.Height, halfMs
	}
	firstLate := max(min(computeRank(count, 0.9), count-1), 1)
	causes := height.listCauses(firstLate)
	for position, sample := range height.entries {
		if b.validators[sample.validator] == nil {
			b.validators[sample.validator] = &lateness{causes: map[Activity]float64{}}
		}
		if position < firstLate {
			sample.addDurations(b.Shares, sample.StartMs)
			b.totalMs += sample.OffsetsMs[pointCommitted]
			b.ComputeShare, b.SyncShare = b.ComputeShare+sample.ComputeMs, b.SyncShare+sample.SyncMs
			continue
		}
		late, cause := b.validators[sample.validator], causes[position-firstLate]
		late.lagsMs = append(late.lagsMs, sample.getTimeMs(pointCommitted)-median.getTimeMs(pointCommitted))
		late.causes[cause]++
		b.LastCauses[cause]++
	}
}

func (b *phaseBuilder) listStragglers() (stragglers []Straggler) {
	for _, index := range slices.Sorted(maps.Keys(b.validators)) {
		if late := b.validators[index]; len(late.lagsMs) > 0 {
			stragglers = append(stragglers, Straggler{
				Validator: index, Share: computeShare(float64(len(late.lagsMs)), float64(b.HeightCount)),
				LagMs: roundMs(computeQuantile(late.lagsMs, 0.5)), Cause: SortActivities(late.causes)[0],
			})
		}
	}
	slices.SortStableFunc(stragglers, func(a, b Straggler) int { return cmp.Compare(b.Share, a.Share) })
	return stragglers[:min(len(stragglers), maxStragglers)]
}

// SortActivities returns the keys of values by decreasing value.
func SortActivities(values map[Activity]float64) []Activity {
	return slices.SortedFunc(maps.Keys(values), func(a, b Activity) int { return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b)) })
}

// computeShare keeps four decimals.
func computeShare(part, total float64) float64 {
	if total == 0 {
		return 0
	}
	return math.Round(1e4*part/total) / 1e4
}

// convertToShares divides values by their sum, and removes the zeros.
func convertToShares(values map[Activity]float64) {
	var total float64
	for _, value := range values {
		total += value
	}
	for activity, value := range values {
		values[activity] = computeShare(value, total)
	}
	maps.DeleteFunc(values, func(_ Activity, share float64) bool { return share == 0 })
}
