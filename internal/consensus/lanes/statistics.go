package lanes

import "sync/atomic"

// Statistics counts what a Plane does. Other goroutines may read it.
type Statistics struct {
	// These count batches: those that this node cut, and those that arrived unasked, on request, and once more.
	CutBatches, PushedBatches, PulledBatches, DuplicateBatches atomic.Uint64
	// ResentTransactions counts each further forward of a transaction that this node admitted.
	ResentTransactions atomic.Uint64
	// FaultyOwners counts, once in each term, those that equivocated or included an invalid signature.
	// AbandonedOwners counts the times that this node left an owner that did not deliver its transactions.
	FaultyOwners, AbandonedOwners atomic.Uint64
	// BacklogUnits is what this node has admitted and no batch has held yet.
	BacklogUnits atomic.Int64
	// Limit is the wire.LaneLimit for which most of those waited at the last flush.
	Limit atomic.Uint32
	// BlockLimit is the size of the largest block that this node would propose.
	BlockLimit atomic.Int64
	// Queueing is the median time for which batches are queued on their way to this node, in nanoseconds.
	Queueing atomic.Int64
	// StoredBytes is the size of the transactions in all batches that were stored at the last commit.
	StoredBytes atomic.Int64
}
