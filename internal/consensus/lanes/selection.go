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
	// MaxUnits includes the prefix.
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

// selectRanges takes a batch from the lane that has supplied the least for its age, until none is left or the block is full. It takes little
// that this node has yet to verify, so that a proposer with a backlog closes its block in time.
func (s *selector) selectRanges(limits SelectionLimits, prefixUnits, prefixSize int) (ranges wire.Ranges, units int) {
	lanes, earlier := s.listProposable(), slices.Concat(limits.Parent, limits.Prefix)
	ranges, lastSequences := make(wire.Ranges, len(lanes)), make([]uint32, len(lanes))
	for index, held := range lanes {
		ranges[index], lastSequences[index] = startRange(held, earlier), held.contiguous
		if owned := held.ownership; (limits.RequiresReports || owned.isWithheld() || s.isSuspect(owned.getKey())) && owned.getKey() != s.store.self {
			lastSequences[index] = min(held.contiguous, s.findMajorityTip(held, limits.Validators))
		}
	}
	freeUnits, freeSize := min(limits.MaxUnits, protocol.MaxBlockTransactions)-prefixUnits, protocol.MaxPayloadSize-prefixSize
	laneUnverifiedUnits, maxUnverifiedUnits := make([]int, len(lanes)), int(2*s.store.window.rate*taskPeriod.Seconds())/max(1, len(lanes))
	for laneUnits := make([]int, len(lanes)); ; {
		index := -1
		for candidate := range lanes {
			if ranges[candidate].Sequence < lastSequences[candidate] && (index < 0 || laneUnits[candidate] < laneUnits[index]) {
				index = candidate
			}
		}
		if index < 0 {
			break
		}
		held, named := lanes[index], &ranges[index]
		next := held.bySequence[named.Sequence+1]
		assertInvariant(next != nil, "lane %v lacks batch %d, below its contiguous tip %d", held.id, named.Sequence+1, held.contiguous)
		// The first batch of a block may exceed MaxUnits, so that no lane is blocked by a large one.
		isFirst := prefixUnits+units == 0
		if (units+next.units > freeUnits && !isFirst) || next.size > freeSize || (!next.isVerified && laneUnverifiedUnits[index] >= maxUnverifiedUnits) {
			lastSequences[index] = named.Sequence
			continue
		}
		named.Sequence, named.Count, named.Tip = next.Sequence, named.Count+1, next.hash
		if units, freeSize, laneUnits[index] = units+next.units, freeSize-next.size, laneUnits[index]+s.computeCharge(next); !next.isVerified {
			laneUnverifiedUnits[index] += next.units
		}
	}
	return slices.DeleteFunc(ranges, func(named wire.Range) bool { return named.Count == 0 }), units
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
