package lanes

import (
	"cmp"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// maxSelectedLanes leaves room in wire.MaxRanges for several prefixes of a block.
	maxSelectedLanes = wire.MaxRanges / 4
	// A lane's share of a full block doubles with each commit that its next batch has missed, up to maxAgeDoublings times. The lanes
	// of an earlier term so drain first. A flood gains nothing lasting, because the batches that it displaces reach the same age.
	maxAgeDoublings = 3
)

// SelectionLimits restricts a proposal.
type SelectionLimits struct {
	// Parent holds the ranges of an uncommitted parent block, and Prefix those with which the proposal must begin.
	Parent, Prefix wire.Ranges
	// Executed holds ranges that the validators have executed for a failed round. The
	// proposal repeats what it can of them in place of a Prefix, so that this work is not lost.
	Executed wire.Ranges
	// MaxUnits includes the prefix, but not the repeated ranges, which need no execution.
	MaxUnits int
	// Validators are those of the proposal's height.
	Validators *protocol.ValidatorSet
	// RequiresReports follows a round whose block may not have reached the validators. It
	// permits only the batches that a majority has reported, and those of this node's own lane.
	RequiresReports bool
}

// selector chooses the ranges of this node's proposals.
type selector struct {
	store *store
	// reports holds the tips that each validator last reported at this height.
	reports    map[protocol.PublicKey][]wire.Position
	suspicions map[protocol.PublicKey]suspicion
}

// listProposable returns the lanes with a batch to propose. The first rotates, so that no limit starves a lane.
func (s *selector) listProposable() []*lane {
	lanes := slices.DeleteFunc(slices.Clone(s.store.lanes), func(held *lane) bool { return !held.isProposable() })
	if len(lanes) == 0 {
		return nil
	}
	start := int(s.store.commitCount % uint64(len(lanes)))
	return slices.Concat(lanes[start:], lanes[:start])[:min(len(lanes), maxSelectedLanes)]
}

// findMajorityTip returns the highest sequence that validators with over half of the power have reported. Correct
// ones with over a sixth then hold it, so no owner can fail a second round by sending only to proposers.
func (s *selector) findMajorityTip(held *lane, validators *protocol.ValidatorSet) uint32 {
	type report struct {
		sequence uint32
		power    uint64
	}
	var reports []report
	for _, validator := range validators.Validators() {
		tips := s.reports[validator.PublicKey]
		if validator.PublicKey == s.store.self {
			reports = append(reports, report{held.contiguous, validator.Power})
		} else if index := slices.IndexFunc(tips, func(tip wire.Position) bool { return tip.Lane == held.id }); index >= 0 {
			reports = append(reports, report{tips[index].Sequence, validator.Power})
		}
	}
	slices.SortFunc(reports, func(a, b report) int { return cmp.Compare(b.sequence, a.sequence) })
	power := uint64(0)
	for _, reported := range reports {
		if power += reported.power; 2*power > validators.TotalPower() {
			return reported.sequence
		}
	}
	return 0
}

// startRange returns an empty range of held that follows the committed and the earlier ones.
func startRange(held *lane, earlier wire.Ranges) wire.Range {
	start := wire.Range{Position: held.getPosition(held.settled)}
	for _, named := range earlier {
		if named.Lane == held.id {
			start.Sequence = max(start.Sequence, named.Sequence)
		}
	}
	return start
}

// laneChoice is what a selection has taken from one lane.
type laneChoice struct {
	*lane
	// taken follows the earlier ranges, and may grow up to lastSequence.
	taken        wire.Range
	lastSequence uint32
	// charge is the sum of computeCharge.
	charge, unverifiedUnits int
}

func (s *selector) listChoices(limits SelectionLimits) (choices []laneChoice) {
	earlier := slices.Concat(limits.Parent, limits.Prefix)
	for _, held := range s.listProposable() {
		choice := laneChoice{lane: held, taken: startRange(held, earlier), lastSequence: held.contiguous}
		if owned := held.ownership; (limits.RequiresReports || owned.isWithheld() || s.isSuspect(owned.getKey())) && owned.getKey() != s.store.self {
			choice.lastSequence = min(held.contiguous, s.findMajorityTip(held, limits.Validators))
		}
		choices = append(choices, choice)
	}
	return choices
}

// repeatRanges takes the leading ranges of executed that this node could have selected itself, within maxUnits and maxSize.
// Their proposer may be faulty, so each must continue its lane without a gap, and counts against that lane's share.
func (s *selector) repeatRanges(choices []laneChoice, executed wire.Ranges, maxUnits, maxSize int) (repeated wire.Ranges, units, size int) {
	for _, named := range executed[:min(len(executed), wire.MaxRanges-maxSelectedLanes)] {
		index := slices.IndexFunc(choices, func(choice laneChoice) bool { return choice.id == named.Lane })
		if index < 0 {
			break
		}
		choice, addedUnits, addedSize, charge := &choices[index], 0, 0, 0
		if named.Sequence != choice.taken.Sequence+uint32(named.Count) || named.Sequence > choice.lastSequence || choice.bySequence[named.Sequence].hash != named.Tip {
			break
		}
		for sequence := choice.taken.Sequence + 1; sequence <= named.Sequence; sequence++ {
			batch := choice.bySequence[sequence]
			addedUnits, addedSize, charge = addedUnits+batch.units, addedSize+batch.size, charge+s.computeCharge(batch)
		}
		if units+addedUnits > maxUnits || size+addedSize > maxSize {
			break
		}
		choice.taken.Sequence, choice.charge = named.Sequence, choice.charge+charge
		repeated, units, size = append(repeated, named), units+addedUnits, size+addedSize
	}
	return repeated, units, size
}

// selectRanges takes a batch from the lane that has supplied the least for its age, until none is left or the block
// is full. It takes little that this node has yet to verify, so that a proposer with a backlog closes its block in time.
func (s *selector) selectRanges(limits SelectionLimits, prefixUnits, prefixSize int) (ranges wire.Ranges, units int) {
	assertInvariant(len(limits.Prefix) == 0 || len(limits.Executed) == 0, "limits has both a prefix and executed ranges")
	choices := s.listChoices(limits)
	// A quarter of the largest block is left to the lanes that the failed proposer has omitted.
	ranges, units, size := s.repeatRanges(choices, limits.Executed, min(s.store.window.blockLimit, protocol.MaxBlockTransactions*3/4), protocol.MaxPayloadSize*3/4)
	freeUnits, freeSize := min(limits.MaxUnits+units, protocol.MaxBlockTransactions)-prefixUnits, protocol.MaxPayloadSize-prefixSize
	maxUnverifiedUnits := int(2*s.store.window.rate*taskPeriod.Seconds()) / max(1, len(choices))
	for {
		var choice *laneChoice
		for index := range choices {
			if candidate := &choices[index]; candidate.taken.Sequence < candidate.lastSequence && (choice == nil || candidate.charge < choice.charge) {
				choice = candidate
			}
		}
		if choice == nil {
			break
		}
		next := choice.bySequence[choice.taken.Sequence+1]
		assertInvariant(next != nil, "lane %v lacks batch %d, below its contiguous tip %d", choice.id, choice.taken.Sequence+1, choice.contiguous)
		// The first batch of a block may exceed MaxUnits, so that no lane is blocked by a large one.
		isFirst := prefixUnits+units == 0
		if (units+next.units > freeUnits && !isFirst) || size+next.size > freeSize || (!next.isVerified && choice.unverifiedUnits >= maxUnverifiedUnits) {
			choice.lastSequence = choice.taken.Sequence
			continue
		}
		choice.taken.Sequence, choice.taken.Count, choice.taken.Tip = next.Sequence, choice.taken.Count+1, next.hash
		units, size, choice.charge = units+next.units, size+next.size, choice.charge+s.computeCharge(next)
		if !next.isVerified {
			choice.unverifiedUnits += next.units
		}
	}
	for _, choice := range choices {
		if choice.taken.Count > 0 {
			ranges = append(ranges, choice.taken)
		}
	}
	return ranges, units
}

// computeCharge returns how much of its lane's share held uses up.
func (s *selector) computeCharge(held *heldBatch) int {
	return held.units << (maxAgeDoublings - min(s.store.commitCount-held.storedAt, maxAgeDoublings))
}

// listOverdue returns the valid batches that this node could have proposed since heldSince.
func (s *selector) listOverdue(heldSince time.Duration) (batches []*heldBatch) {
	for _, held := range s.listProposable() {
		for sequence := held.settled + 1; sequence <= held.contiguous && !held.ownership.isWithheld(); sequence++ {
			batch := held.bySequence[sequence]
			if batch.arrivedAt > heldSince || !batch.isVerified {
				break
			}
			batches = append(batches, batch)
		}
	}
	return batches
}
