package lanes

import (
	"cmp"
	"maps"
	"time"

	"nerova.example/ledger/protocol"
)

// retainedHeights is how long a settled batch is still served to validators that lag.
const retainedHeights = 2

// heldBatch is a batch with a valid owner's signature.
type heldBatch struct {
	*Batch
	hash protocol.Hash
	// invalidIndexes holds the wrongly signed transactions once isVerified.
	isVerified     bool
	invalidIndexes []int
	wasRequested   bool
	arrivedAt      time.Duration
	// awaitedRelays is set at the owner, and holds the relays that have not acknowledged the batch.
	awaitedRelays []protocol.PublicKey
	// expiresAt is the count of commits at which the batch is dropped, or zero while it may be proposed.
	expiresAt uint64
}

// lane is what a validator holds of one chain.
type lane struct {
	id     ID
	layout *Layout
	// settled <= contiguous <= highest. These are the last sequences that a
	// committed block named, that follows settled without a gap, and that arrived.
	settled, contiguous, highest uint32
	// scanned is the last sequence that the repairer has checked for a gap.
	scanned uint32
	// bySequence holds the first version of each unsettled batch, and unsettledUnits their sum.
	bySequence     map[uint32]*heldBatch
	unsettledUnits int
	// retained holds the settled batches, for validators that lag.
	retained map[uint32]*heldBatch
	// byHash holds both, and the other versions that a proposal named.
	byHash map[protocol.Hash]*heldBatch
	// isFaulty means that the owner equivocated or included an invalid signature. The lane is then only pulled, for proposals of others.
	isFaulty bool
	// isWithheld means that this node had to request most batches of the last proposed range, so the owner may send only
	// to proposers. This node's own link can cause that too, so it still stores and relays the lane, but does not use it.
	isWithheld bool
	// isSettledStale means that the lane is new here or a block with unknown ranges has committed, so settled may be too low.
	isSettledStale bool
}

func newLane(id ID, layout *Layout) *lane {
	return &lane{
		id: id, layout: layout, isSettledStale: true,
		bySequence: map[uint32]*heldBatch{}, retained: map[uint32]*heldBatch{}, byHash: map[protocol.Hash]*heldBatch{},
	}
}

func (l *lane) getOwnerKey() protocol.PublicKey { return l.layout.getKey(l.id.Owner) }

func (l *lane) findBatch(request BatchRequest) *heldBatch {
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
	return sequence > l.settled && sequence <= l.settled+maxRangeLength
}

// appendBatch stores the first version of an unsettled batch.
func (l *lane) appendBatch(held *heldBatch) {
	assertInvariant(l.isInSpan(held.Sequence) && l.bySequence[held.Sequence] == nil, "batch %v is stored, or outside the span after %d", held.Position, l.settled)
	l.bySequence[held.Sequence], l.byHash[held.hash] = held, held
	l.unsettledUnits, l.highest = l.unsettledUnits+held.units, max(l.highest, held.Sequence)
	l.extendChain()
}

func (l *lane) extendChain() {
	for next := l.bySequence[l.contiguous+1]; next != nil; next = l.bySequence[l.contiguous+1] {
		if last := l.bySequence[l.contiguous]; last != nil && last.hash != next.Previous {
			l.isFaulty = true
			return
		}
		l.contiguous++
	}
}

// settleBatches records that no correct proposer names a batch up to sequence again.
func (l *lane) settleBatches(sequence uint32, commitCount uint64) {
	if sequence <= l.settled {
		return
	}
	maps.DeleteFunc(l.bySequence, func(_ uint32, held *heldBatch) bool {
		if held.Sequence <= sequence {
			held.expiresAt, l.unsettledUnits = commitCount+retainedHeights, l.unsettledUnits-held.units
			l.retained[held.Sequence] = held
		}
		return held.Sequence <= sequence
	})
	assertInvariant((l.unsettledUnits == 0) == (len(l.bySequence) == 0), "lane %v has %d units in %d batches", l.id, l.unsettledUnits, len(l.bySequence))
	l.settled, l.contiguous, l.highest = sequence, max(l.contiguous, sequence), max(l.highest, sequence)
	l.extendChain()
}

func (l *lane) dropExpired(commitCount uint64) {
	maps.DeleteFunc(l.retained, func(_ uint32, held *heldBatch) bool { return held.expiresAt <= commitCount })
	maps.DeleteFunc(l.byHash, func(_ protocol.Hash, held *heldBatch) bool {
		return held.expiresAt != 0 && held.expiresAt <= commitCount
	})
}
