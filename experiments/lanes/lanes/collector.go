package lanes

import (
	"math"
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

const (
	// Batches wait up to verificationDelay for verificationUnits, because a signature costs less
	// in a larger group. Nothing waits while a proposal does.
	verificationDelay = 50 * time.Millisecond
	verificationUnits = 1024
	// maxDemands bounds the proposals that are collected at once. A further one replaces the oldest.
	maxDemands = 4
)

// Collected reports that every batch of a proposal has arrived and is verified.
type Collected struct {
	Ranges Ranges
	// Transactions is the concatenation of the batches, to which the proposal's exclusions refer.
	Transactions protocol.Transactions
	// InvalidIndexes holds the wrongly signed Transactions, which a valid block excludes.
	InvalidIndexes []int
}

// demand is a proposal whose batches are being collected.
type demand struct {
	proposer protocol.PublicKey
	ranges   Ranges
	// walks is parallel to ranges.
	walks []chainWalk
	// excessSize counts the bytes that were stored for it outside the windows.
	excessSize int
}

// chainWalk is the progress through one range.
type chainWalk struct {
	// batches descends from the tip, and next is the one that the last of them names.
	batches []*heldBatch
	next    BatchRequest
	// scanned is the lowest sequence that has been checked for a gap.
	scanned uint32
}

// collector verifies the batches, and joins them into the payloads of proposals.
type collector struct {
	store           *store
	repairer        *repairer
	demands         []*demand
	unverified      []*heldBatch
	unverifiedUnits int
	isVerifying     bool
	// oldestAt is when the first batch of the running task arrived.
	oldestAt time.Duration
	timer    timer
}

func (c *collector) addDemand(now time.Duration, proposer protocol.PublicKey, ranges Ranges) effect.List {
	if slices.ContainsFunc(c.demands, func(other *demand) bool { return slices.Equal(other.ranges, ranges) }) {
		return nil
	}
	if len(c.demands) == maxDemands {
		for _, missing := range c.repairer.gaps {
			if missing.demand == c.demands[0] {
				missing.demand = nil
			}
		}
		c.demands = c.demands[1:]
	}
	added := &demand{proposer: proposer, ranges: ranges}
	for _, named := range ranges {
		added.walks = append(added.walks, chainWalk{next: BatchRequest{Position: named.Position, Hash: named.Tip}, scanned: named.Sequence})
	}
	c.demands = append(c.demands, added)
	return c.advance(now)
}

func (c *collector) addBatch(now time.Duration, held *heldBatch) effect.List {
	if !held.isVerified {
		c.unverified, c.unverifiedUnits = append(c.unverified, held), c.unverifiedUnits+held.units
	}
	if len(c.demands) > 0 || c.unverifiedUnits >= verificationUnits {
		return c.advance(now)
	}
	return c.timer.schedule(now + verificationDelay)
}

func (c *collector) advance(now time.Duration) effect.List {
	effects := c.verifyBatches()
	c.demands = slices.DeleteFunc(c.demands, func(pending *demand) bool {
		requests, isComplete := c.resolveRanges(now, pending)
		if effects.Add(requests...); isComplete {
			c.detectWithholding(pending)
			effects.Add(joinBatches(pending))
		}
		return isComplete
	})
	return effects
}

// resolveRanges follows each chain back from its tip, and records the gaps. A batch counts only
// if the tip commits to it, so all validators resolve the same ranges to the same transactions.
func (c *collector) resolveRanges(now time.Duration, pending *demand) (effects effect.List, isComplete bool) {
	isComplete = true
	for index, named := range pending.ranges {
		held, walk := c.store.openLane(named.Lane), &pending.walks[index]
		if held == nil {
			return effects, false
		}
		for len(walk.batches) < int(named.Count) {
			// A zero hash would match any batch. No correct owner signs one as Previous after the first batch.
			if walk.next.Hash == (protocol.Hash{}) {
				return effects, false
			}
			batch := held.findBatch(walk.next)
			if batch == nil {
				effects.Add(c.requireBatches(now, pending, held, walk, named)...)
				isComplete = false
				break
			}
			walk.batches, walk.next.Sequence, walk.next.Hash = append(walk.batches, batch), batch.Sequence-1, batch.Previous
		}
		isComplete = isComplete && !slices.ContainsFunc(walk.batches, func(batch *heldBatch) bool { return !batch.isVerified })
	}
	return effects, isComplete
}

// requireBatches records the gap at which walk has stopped, and those among the preceding maxScanLength batches.
func (c *collector) requireBatches(now time.Duration, pending *demand, held *lane, walk *chainWalk, named Range) effect.List {
	effects := c.repairer.addGap(now, held, walk.next, pending)
	walk.scanned = min(walk.scanned, walk.next.Sequence)
	for walk.scanned > named.Sequence-uint32(named.Count)+1 && walk.scanned+maxScanLength > walk.next.Sequence {
		if walk.scanned--; held.bySequence[walk.scanned] == nil {
			effects.Add(c.repairer.addGap(now, held, BatchRequest{Position: Position{Lane: held.id, Sequence: walk.scanned}}, pending)...)
		}
	}
	return effects
}

// detectWithholding uses a threshold that a third of the relays cannot reach.
func (c *collector) detectWithholding(complete *demand) {
	const minBatchCount = 8
	for index, walk := range complete.walks {
		requestedCount := 0
		for _, batch := range walk.batches {
			if batch.wasRequested {
				requestedCount++
			}
		}
		if len(walk.batches) >= minBatchCount {
			c.store.laneByID[complete.ranges[index].Lane].isWithheld = 4*requestedCount > 3*len(walk.batches)
		}
	}
}

func joinBatches(complete *demand) Collected {
	var batches []*heldBatch
	for _, walk := range complete.walks {
		slices.Reverse(walk.batches)
		batches = append(batches, walk.batches...)
	}
	count := 0
	for _, batch := range batches {
		count += len(batch.transactions)
	}
	joined := Collected{Ranges: complete.ranges, Transactions: make(protocol.Transactions, 0, count)}
	for _, batch := range batches {
		for _, index := range batch.invalidIndexes {
			joined.InvalidIndexes = append(joined.InvalidIndexes, len(joined.Transactions)+index)
		}
		joined.Transactions = append(joined.Transactions, batch.transactions...)
	}
	return joined
}

// computeBacklogMs returns how much longer than verificationDelay the oldest unverified batch has waited.
func (c *collector) computeBacklogMs(now time.Duration) uint16 {
	if !c.isVerifying {
		return 0
	}
	return uint16(min(math.MaxUint16, max(0, now-c.oldestAt-verificationDelay).Milliseconds()))
}

// verifyBatches starts one task for all waiting batches, unless one is running.
func (c *collector) verifyBatches() effect.List {
	if c.isVerifying || len(c.unverified) == 0 {
		return nil
	}
	joined, transactions, hints := c.unverified, make(protocol.Transactions, 0, c.unverifiedUnits), make([]sigverify.Hints, 0, c.unverifiedUnits)
	for _, held := range joined {
		transactions, hints = append(transactions, held.transactions...), append(hints, held.hints...)
	}
	c.unverified, c.unverifiedUnits, c.isVerifying, c.oldestAt = nil, 0, true, joined[0].arrivedAt
	var invalidIndexes []int
	return effect.List{effect.Prefetch{Transactions: transactions}, effect.Run{Name: "verify batches", Transactions: transactions, Work: func() error {
		invalidIndexes = c.store.config.Verifier.FindInvalid(transactions, hints)
		return nil
	}, Done: func(now time.Duration) effect.List {
		c.isVerifying = false
		c.markVerified(joined, invalidIndexes)
		if len(c.demands) > 0 || c.unverifiedUnits >= verificationUnits {
			return c.advance(now)
		}
		return c.timer.schedule(now + verificationDelay)
	}}}
}

// markVerified closes the lane of an invalid signature. A correct owner verifies before it signs, so that owner is faulty.
func (c *collector) markVerified(joined []*heldBatch, invalidIndexes []int) {
	offset := 0
	for _, held := range joined {
		for ; len(invalidIndexes) > 0 && invalidIndexes[0] < offset+len(held.transactions); invalidIndexes = invalidIndexes[1:] {
			held.invalidIndexes = append(held.invalidIndexes, invalidIndexes[0]-offset)
		}
		held.isVerified, offset = true, offset+len(held.transactions)
		if faulty := c.store.laneByID[held.Lane]; faulty != nil && len(held.invalidIndexes) > 0 && !faulty.isFaulty {
			faulty.isFaulty = true
			c.store.config.Logger.Warn("closed a lane that holds an invalid signature", "owner", faulty.getOwnerKey(), "term", held.Lane.Term)
		}
	}
}
