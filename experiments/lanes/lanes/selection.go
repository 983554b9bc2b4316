package lanes

import (
	"cmp"
	"slices"

	"nerova.example/ledger/protocol"
)

// selector chooses the ranges of this node's proposals.
type selector struct {
	store *store
	// reports holds the tips that each validator last reported at this height.
	reports map[protocol.PublicKey]Tips
}

// listProposable returns the lanes with a batch to propose. The first rotates, so that MaxRanges starves none.
func (s *selector) listProposable() []*lane {
	lanes := slices.DeleteFunc(slices.Clone(s.store.lanes), func(held *lane) bool { return held.isFaulty || held.contiguous == held.settled })
	if len(lanes) > MaxRanges {
		start := int(s.store.commitCount * MaxRanges % uint64(len(lanes)))
		return slices.Concat(lanes[start:], lanes[:start])[:MaxRanges]
	}
	return lanes
}

// findQuorumTip returns the highest sequence that validators with a quorum of power have reported. Correct ones with
// over a third of the power then hold it, so no owner can fail a second round by sending only to proposers.
func (s *selector) findQuorumTip(held *lane, validators *protocol.ValidatorSet) uint32 {
	type report struct {
		sequence uint32
		power    uint64
	}
	var reports []report
	for _, validator := range validators.Validators() {
		tips := s.reports[validator.PublicKey]
		if validator.PublicKey == s.store.self {
			reports = append(reports, report{held.contiguous, validator.Power})
		} else if index := slices.IndexFunc(tips, func(tip Position) bool { return tip.Lane == held.id }); index >= 0 {
			reports = append(reports, report{tips[index].Sequence, validator.Power})
		}
	}
	slices.SortFunc(reports, func(a, b report) int { return cmp.Compare(b.sequence, a.sequence) })
	power := uint64(0)
	for _, reported := range reports {
		if power += reported.power; validators.IsQuorum(power) {
			return reported.sequence
		}
	}
	return 0
}

// selectRanges takes a batch from each lane in turn, until none is left or the block is full.
func (s *selector) selectRanges(limits SelectionLimits) Ranges {
	lanes := s.listProposable()
	ranges, lastSequences := make(Ranges, len(lanes)), make([]uint32, len(lanes))
	for index, held := range lanes {
		ranges[index].Position, lastSequences[index] = Position{Lane: held.id, Sequence: held.settled}, held.contiguous
		if limits.Reporters != nil && held.getOwnerKey() != s.store.self {
			lastSequences[index] = min(held.contiguous, s.findQuorumTip(held, limits.Reporters))
		} else if held.isWithheld {
			lastSequences[index] = held.settled
		}
	}
	freeUnits, freeSize := min(limits.MaxUnits, protocol.MaxBlockTransactions), protocol.MaxPayloadSize
	for hasGrown := true; hasGrown; {
		hasGrown = false
		for index, held := range lanes {
			named := &ranges[index]
			if named.Sequence >= lastSequences[index] {
				continue
			}
			next := held.bySequence[named.Sequence+1]
			assertInvariant(next != nil, "lane %v lacks batch %d, below its contiguous tip %d", held.id, named.Sequence+1, held.contiguous)
			if next.units <= freeUnits && next.size <= freeSize {
				named.Sequence, named.Count, named.Tip = next.Sequence, named.Count+1, next.hash
				freeUnits, freeSize, hasGrown = freeUnits-next.units, freeSize-next.size, true
			}
		}
	}
	return slices.DeleteFunc(ranges, func(named Range) bool { return named.Count == 0 })
}
