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
}

func (r SuspensionRules) isInWindow(report Report, height uint64) bool {
	return report.Height <= height && height-report.Height <= r.ReportWindow
}

// suspendProposer keeps the proposer's previous suspension, which may cover the heights until the new one starts.
// A suspension is forgotten once it has been over for as long as the next one would last.
func (r SuspensionRules) suspendProposer(record *Record, validators *protocol.ValidatorSet, height uint64, proposer protocol.PublicKey) {
	latest, _ := record.findLatest(proposer)
	record.Suspensions = slices.DeleteFunc(slices.Clone(record.Suspensions), func(old Suspension) bool {
		return getPower(validators, old.Proposer) == 0 || (old.Proposer == proposer && old != latest) ||
			height >= old.EndHeight+r.computeDuration(validators, r.getNextLevel(old))
	})
	added := Suspension{Proposer: proposer, StartHeight: height + r.StartDelay}
	if previous, found := record.findLatest(proposer); found {
		added.Level = r.getNextLevel(previous)
	}
	added.EndHeight = added.StartHeight + r.computeDuration(validators, added.Level)
	record.Suspensions = append(record.Suspensions, added)
}

func (r SuspensionRules) getNextLevel(previous Suspension) uint8 {
	return min(previous.Level+1, r.MaxLevel)
}

func (r SuspensionRules) computeDuration(validators *protocol.ValidatorSet, level uint8) uint64 {
	heightCount := r.BaseTurns * uint64(validators.Len())
	for range level {
		heightCount *= r.GrowthFactor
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
	for _, suspension := range slices.SortedStableFunc(slices.Values(r.Suspensions), func(a, b Suspension) int { return cmp.Compare(b.EndHeight, a.EndHeight) }) {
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

func getPower(validators *protocol.ValidatorSet, key protocol.PublicKey) uint64 {
	if index, isValidator := validators.FindIndex(key); isValidator {
		return validators.At(index).Power
	}
	return 0
}
