package lanes

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// Source is who has named ranges.
type Source struct {
	Proposer protocol.PublicKey
	// IsCopy means that a third validator may have changed them, which must not use up the proposer's budget.
	IsCopy bool
}

// Part is the transactions of a batch, which the caller must not modify.
type Part struct {
	Transactions protocol.Transactions
	// InvalidIndexes holds the wrongly signed Transactions, if they are verified.
	InvalidIndexes []int
}

// demand is the ranges of a prefix, an outline or a proposal, which extend each other if their proposer is correct.
type demand struct {
	source Source
	ranges wire.Ranges
	// walks is parallel to ranges.
	walks []chainWalk
	// isDropped tells the gaps that refer to it.
	isDropped bool
}

// chainWalk is the progress through one range.
type chainWalk struct {
	// batches descends from the tip, and next is the one that the last of them names.
	batches []*heldBatch
	next    wire.BatchRequest
	// scanned is the lowest sequence that has been checked for a gap.
	scanned uint32
	// isComplete means that all batches are here, and isVerified that their signatures have been checked too.
	isComplete, isVerified bool
}

// collector resolves ranges to batches.
type collector struct {
	store    *store
	repairer *repairer
	verifier *verifier
	demands  []*demand
	// excessSizes holds the bytes that were stored outside the windows at this height.
	excessSizes map[Source]int
	// arrivedAt is when the last batch that a demand lacked arrived at this height.
	arrivedAt time.Duration
}

// HasPrefix reports whether ranges begins with prefix.
func HasPrefix(ranges, prefix wire.Ranges) bool {
	return len(ranges) >= len(prefix) && slices.Equal(ranges[:len(prefix)], prefix)
}

// findWalks returns the progress through ranges, or nil if they have not been demanded.
func (c *collector) findWalks(ranges wire.Ranges) []chainWalk {
	for _, known := range c.demands {
		if HasPrefix(known.ranges, ranges) {
			return known.walks[:len(ranges)]
		}
	}
	return nil
}

func (c *collector) addDemand(now time.Duration, source Source, ranges wire.Ranges) effect.List {
	if len(ranges) == 0 || c.findWalks(ranges) != nil {
		return nil
	}
	index := slices.IndexFunc(c.demands, func(known *demand) bool { return known.source == source && HasPrefix(ranges, known.ranges) })
	if index < 0 {
		index, c.demands = len(c.demands), append(c.demands, &demand{source: source})
	}
	extended := c.demands[index]
	for _, named := range ranges[len(extended.ranges):] {
		extended.walks = append(extended.walks, chainWalk{next: wire.BatchRequest{Position: named.Position, Hash: named.Tip}, scanned: named.Sequence})
	}
	extended.ranges = ranges
	var effects effect.List
	for rangeIndex := range ranges {
		effects.Add(c.walkRange(now, extended, rangeIndex)...)
	}
	return append(effects, c.verifier.advance(now)...)
}

func (c *collector) dropDemands() {
	for _, dropped := range c.demands {
		dropped.isDropped = true
	}
	c.demands = nil
}

// handleBatch continues the walks through the lane of added.
func (c *collector) handleBatch(now time.Duration, added *heldBatch) (effects effect.List) {
	for _, pending := range c.demands {
		for index, named := range pending.ranges {
			if walk := &pending.walks[index]; !walk.isComplete && named.Lane == added.Lane && added.Sequence <= named.Sequence {
				c.arrivedAt = now
				if effects.Add(c.walkRange(now, pending, index)...); walk.isComplete {
					effects.Add(effect.Wake{At: now})
				}
			}
		}
	}
	return effects
}

// walkRange follows a chain back from its tip, and records the gaps. A batch counts only
// if the tip commits to it, so all validators resolve the same ranges to the same transactions.
func (c *collector) walkRange(now time.Duration, pending *demand, index int) effect.List {
	named, walk := pending.ranges[index], &pending.walks[index]
	held := c.store.openLane(named.Lane)
	// A zero hash would match any batch. No correct owner signs one as Previous after the first batch.
	for held != nil && !walk.isComplete && walk.next.Hash != (protocol.Hash{}) {
		batch := held.findBatch(walk.next)
		if batch == nil {
			return c.requireBatches(now, pending, held, walk, named)
		}
		if !batch.isVerified {
			c.verifier.requireBatch(held.ownership, batch)
		}
		walk.batches, walk.next.Sequence, walk.next.Hash = append(walk.batches, batch), batch.Sequence-1, batch.Previous
		walk.isComplete = len(walk.batches) == int(named.Count)
	}
	return nil
}

// requireBatches records the gap at which walk has stopped, and those among the preceding maxScanLength batches.
func (c *collector) requireBatches(now time.Duration, pending *demand, held *lane, walk *chainWalk, named wire.Range) effect.List {
	effects := c.repairer.addDemandedGap(now, held, walk.next, pending)
	walk.scanned = min(walk.scanned, walk.next.Sequence)
	freeCount := c.repairer.countFreeGaps(pending)
	for walk.scanned > named.Sequence-uint32(named.Count)+1 && walk.scanned+maxScanLength > walk.next.Sequence && freeCount > 0 {
		walk.scanned--
		if request := (wire.BatchRequest{Position: held.getPosition(walk.scanned)}); held.findBatch(request) == nil {
			effects.Add(c.repairer.addDemandedGap(now, held, request, pending)...)
			freeCount--
		}
	}
	return effects
}

// countReady returns how many leading ranges have arrived and, if required, are verified.
func (c *collector) countReady(ranges wire.Ranges, requiresVerification bool) int {
	walks := c.findWalks(ranges)
	for index := range walks {
		walk := &walks[index]
		if walk.isComplete && !walk.isVerified {
			walk.isVerified = !slices.ContainsFunc(walk.batches, func(batch *heldBatch) bool { return !batch.isVerified })
		}
		if !walk.isComplete || (requiresVerification && !walk.isVerified) {
			return index
		}
	}
	return len(walks)
}

// listParts takes ranges that have arrived, and omits those before start.
func (c *collector) listParts(ranges wire.Ranges, start int) (parts []Part) {
	for _, walk := range c.findWalks(ranges)[start:] {
		assertInvariant(walk.isComplete, "batch %v has not arrived", walk.next.Position)
		for _, batch := range slices.Backward(walk.batches) {
			parts = append(parts, Part{Transactions: batch.Transactions, InvalidIndexes: batch.invalidIndexes})
		}
	}
	return parts
}

// countUnits returns how much has arrived of the largest block that proposer has named itself.
func (c *collector) countUnits(proposer protocol.PublicKey) (maxUnits int) {
	for _, known := range c.demands {
		units := 0
		for _, walk := range known.walks {
			for _, batch := range walk.batches {
				units += batch.units
			}
		}
		if known.source == (Source{Proposer: proposer}) {
			maxUnits = max(maxUnits, units)
		}
	}
	return maxUnits
}
