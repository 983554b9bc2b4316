package lanes

import (
	"cmp"
	"maps"
	"time"

	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// heldBatch is a batch with a valid owner's signature.
type heldBatch struct {
	wire.Batch
	hash protocol.Hash
	// size is that of the transactions in a block.
	units, size int
	// invalidIndexes holds the wrongly signed transactions once isVerified. isQueued means that the verifier has the batch.
	isVerified, isQueued bool
	invalidIndexes       []int
	// isRequired means that a proposal waits for the verification.
	isRequired bool
	// rank orders the verifier's queue.
	rank int
	// wasScarce means that it was requested, and that a holder lacked it too.
	wasRequested, wasScarce bool
	arrivedAt               time.Duration
	// awaitedRelays is set at the owner, and holds the relays that have not acknowledged the batch.
	awaitedRelays []protocol.PublicKey
	// storedAt is the count of commits at which the batch entered its lane.
	storedAt uint64
	// expiresAt is the count of commits at which the batch is dropped, or zero while it may be proposed.
	expiresAt uint64
}

func newHeldBatch(now time.Duration, batch wire.Batch, genesis protocol.Hash) *heldBatch {
	return &heldBatch{
		Batch: batch, hash: batch.ComputeHash(genesis), arrivedAt: now,
		units: flowcontrol.CountUnits(batch.Transactions...), size: batch.Transactions.ComputeSize(),
	}
}

func (b *heldBatch) createMessage(priority sendqueue.Priority) wire.Batch {
	message := b.Batch
	message.Priority = priority
	return message
}

// lane is what a validator holds of one chain.
type lane struct {
	id        wire.LaneID
	ownership *ownership
	// isAdmitted means that the lane counts toward maxLanesPerOwner. Any other one only serves proposals.
	isAdmitted bool
	// settled <= contiguous <= highest. These are the last sequences that a
	// committed block named, that follows settled without a gap, and that arrived.
	settled, contiguous, highest uint32
	// scanned is the last sequence that the repairer has checked for a gap.
	scanned uint32
	// verified is a sequence up to which the batches that arrived in order are verified.
	verified uint32
	// bySequence holds the first version of each unsettled batch.
	bySequence map[uint32]*heldBatch
	// retained holds the settled batches, for validators that lag.
	retained map[uint32]*heldBatch
	// byHash holds both, and the other versions that a proposal named.
	byHash map[protocol.Hash]*heldBatch
	// isSettledStale means that the lane is new here or a block with unknown ranges has committed, so settled may be too low.
	isSettledStale bool
	// settledAt is the commit count of the last block that named the lane.
	settledAt uint64
	transit   transitMeter
	// streamingUntil is streamTimeout after the last batch that raised highest without a request.
	streamingUntil time.Duration
	// supplier, unless it is zero, has supplied a batch at this height that another holder lacked. It probably has the neighboring ones.
	supplier protocol.PublicKey
}

func newLane(id wire.LaneID, owned *ownership) *lane {
	return &lane{
		id: id, ownership: owned, isSettledStale: true,
		bySequence: map[uint32]*heldBatch{}, retained: map[uint32]*heldBatch{}, byHash: map[protocol.Hash]*heldBatch{},
	}
}

func (l *lane) getPosition(sequence uint32) wire.Position {
	return wire.Position{Lane: l.id, Sequence: sequence}
}

func (l *lane) findBatch(request wire.BatchRequest) *heldBatch {
	if request.Hash == (protocol.Hash{}) {
		return cmp.Or(l.bySequence[request.Sequence], l.retained[request.Sequence])
	}
	if held := l.byHash[request.Hash]; held != nil && held.Sequence == request.Sequence {
		return held
	}
	return nil
}

// isInSpan reports whether sequence is unsettled, and near enough that one range can reach it.
func (l *lane) isInSpan(sequence uint32) bool {
	return sequence > l.settled && sequence <= l.settled+wire.MaxRangeLength
}

// findConflict returns a stored batch that no correct owner signs together with added, or nil.
func (l *lane) findConflict(added *heldBatch) *heldBatch {
	findVersion := func(sequence uint32) *heldBatch {
		return l.findBatch(wire.BatchRequest{Position: l.getPosition(sequence)})
	}
	if previous := findVersion(added.Sequence - 1); previous != nil && previous.hash != added.Previous {
		return previous
	}
	if next := findVersion(added.Sequence + 1); next != nil && next.Previous != added.hash {
		return next
	}
	return findVersion(added.Sequence)
}

// appendBatch stores an unsettled batch without a conflict, so the contiguous ones form a chain.
func (l *lane) appendBatch(held *heldBatch) {
	assertInvariant(l.isInSpan(held.Sequence) && l.findConflict(held) == nil, "batch %v has a conflict, or is outside the span after %d", held.Position, l.settled)
	l.bySequence[held.Sequence], l.byHash[held.hash], l.highest = held, held, max(l.highest, held.Sequence)
	l.ownership.unsettledUnits += held.units
	if held.Sequence == l.highest {
		l.ownership.latest = held
	}
	l.extendChain()
}

func (l *lane) extendChain() {
	for l.bySequence[l.contiguous+1] != nil {
		l.contiguous++
	}
}

// settleBatches records that no correct proposer names a batch up to sequence again.
func (l *lane) settleBatches(sequence uint32, expiresAt uint64) {
	if sequence <= l.settled {
		return
	}
	maps.DeleteFunc(l.bySequence, func(_ uint32, held *heldBatch) bool {
		if held.Sequence <= sequence {
			held.expiresAt, l.retained[held.Sequence] = expiresAt, held
			l.ownership.unsettledUnits -= held.units
		}
		return held.Sequence <= sequence
	})
	assertInvariant(l.ownership.unsettledUnits >= 0, "the owner of lane %v has %d unsettled units", l.id, l.ownership.unsettledUnits)
	l.settled, l.contiguous, l.highest = sequence, max(l.contiguous, sequence), max(l.highest, sequence)
	l.ownership.latest = nil
	l.extendChain()
}

// dropExpired returns the size of the batches that were stored before.
func (l *lane) dropExpired(commitCount uint64) (storedSize int) {
	maps.DeleteFunc(l.retained, func(_ uint32, held *heldBatch) bool { return held.expiresAt <= commitCount })
	maps.DeleteFunc(l.byHash, func(_ protocol.Hash, held *heldBatch) bool {
		storedSize += held.size
		return held.expiresAt != 0 && held.expiresAt <= commitCount
	})
	return storedSize
}

func (l *lane) isProposable() bool { return !l.ownership.isFaulty && l.contiguous > l.settled }
