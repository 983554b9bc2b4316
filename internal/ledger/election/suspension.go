package election

import (
	"cmp"
	"slices"

	"nerova.example/ledger/protocol"
)

// SuspensionRules says how reports lead to suspensions. It is zero in a version without reports.
type SuspensionRules struct {
	// ReportWindow is the number of heights after a turn in which a report of it counts.
	ReportWindow uint64 `json:"report_window"`
	// MaxOpenReports bounds the state that one reporter can occupy.
	MaxOpenReports int `json:"max_open_reports"`
	// StartDelay is the number of heights from the deciding report to the suspension.
	// The proposers of the heights before that are already receiving transactions.
	StartDelay uint64 `json:"start_delay"`
	// A suspension lasts BaseTurns × GrowthFactor^Level heights for each validator of the set.
	BaseTurns    uint64 `json:"base_turns"`
	GrowthFactor uint64 `json:"growth_factor"`
	MaxLevel     uint8  `json:"max_level"`
	// MinTurnMs, unless 0, makes suspensions last in block time: each of their heights
	// counts as the block interval, but at least as this. ReportWindowMs then replaces ReportWindow, except in ConvertToTime.
	MinTurnMs uint64 `json:"min_turn_ms,omitzero"`
	// ReportWindowMs is the block time for which a report counts after it has executed.
	ReportWindowMs uint64 `json:"report_window_ms,omitzero"`
}

func (r SuspensionRules) isInWindow(report Report, now Moment) bool {
	if r.countsTime() {
		return report.Height <= now.Height && now.TimeMs <= report.ExpiryMs
	}
	return report.Height <= now.Height && now.Height-report.Height <= r.ReportWindow
}

// suspendProposer keeps the proposer's previous suspension, which may cover the heights until the new one starts.
// A suspension is forgotten once it has been over for as long as the next one would last.
func (r SuspensionRules) suspendProposer(record *Record, validators *protocol.ValidatorSet, now Moment, proposer protocol.PublicKey) {
	latest, _ := record.findLatest(proposer)
	record.Suspensions = slices.DeleteFunc(slices.Clone(record.Suspensions), func(old Suspension) bool {
		return getPower(validators, old.Proposer) == 0 || (old.Proposer == proposer && old != latest) || r.isForgotten(old, validators, now)
	})
	added := Suspension{Proposer: proposer, StartHeight: now.Height + r.StartDelay}
	if previous, found := record.findLatest(proposer); found {
		added.Level = r.getNextLevel(previous)
	}
	if duration := r.computeDuration(validators, added.Level, now); r.countsTime() {
		added.EndHeight, added.EndMs = OpenEnd, now.TimeMs+duration
	} else {
		added.EndHeight = added.StartHeight + duration
	}
	record.Suspensions = append(record.Suspensions, added)
}

func (r SuspensionRules) isForgotten(old Suspension, validators *protocol.ValidatorSet, now Moment) bool {
	nextDuration := r.computeDuration(validators, r.getNextLevel(old), now)
	if r.countsTime() {
		// After a long halt the time has passed, but the suspension still ranks the next heights.
		return now.Height >= old.EndHeight && now.TimeMs >= old.EndMs+nextDuration
	}
	return now.Height >= old.EndHeight+nextDuration
}

func (r SuspensionRules) getNextLevel(previous Suspension) uint8 {
	return min(previous.Level+1, r.MaxLevel)
}

// computeDuration returns milliseconds if r counts time, and otherwise heights.
func (r SuspensionRules) computeDuration(validators *protocol.ValidatorSet, level uint8, now Moment) uint64 {
	heightCount := r.BaseTurns * uint64(validators.Len())
	for range level {
		heightCount *= r.GrowthFactor
	}
	if r.countsTime() {
		return heightCount * max(r.MinTurnMs, now.BlockIntervalMs)
	}
	return heightCount
}

func (r *Record) findLatest(proposer protocol.PublicKey) (Suspension, bool) {
	for _, suspension := range slices.Backward(r.Suspensions) {
		if suspension.Proposer == proposer {
			return suspension, true
		}
	}
	return Suspension{}, false
}

// ListSuspended returns the indexes of the validators that rank last at height. They have at most one
// third of the power, so correct validators keep most turns whatever was reported. The suspensions
// that end last take precedence. r may be nil.
func (r *Record) ListSuspended(validators *protocol.ValidatorSet, height uint64) (indexes []int) {
	if r == nil {
		return nil
	}
	var power uint64
	for _, suspension := range slices.SortedStableFunc(slices.Values(r.Suspensions), compareLatestEndFirst) {
		index, isValidator := validators.FindIndex(suspension.Proposer)
		if !isValidator || height < suspension.StartHeight || height >= suspension.EndHeight || slices.Contains(indexes, index) {
			continue
		}
		if sum := power + validators.At(index).Power; !validators.ExceedsOneThird(sum) {
			indexes, power = append(indexes, index), sum
		}
	}
	return indexes
}

// compareLatestEndFirst keeps its order when EndSuspensions sets an end height, because equal times end in one block.
func compareLatestEndFirst(a, b Suspension) int {
	return cmp.Or(cmp.Compare(b.EndMs, a.EndMs), cmp.Compare(b.EndHeight, a.EndHeight))
}

func getPower(validators *protocol.ValidatorSet, key protocol.PublicKey) uint64 {
	if index, isValidator := validators.FindIndex(key); isValidator {
		return validators.At(index).Power
	}
	return 0
}
