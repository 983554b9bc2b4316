package lanes

import "nerova.example/ledger/protocol"

const (
	// maxLanesPerOwner bounds the restarts within a term after which an owner's pushed batches are still stored.
	maxLanesPerOwner = 4
	// withholdingSampleCount is about the number of recent batches by which an owner is judged.
	withholdingSampleCount = 16
)

// ownershipID names a validator in a term.
type ownershipID struct {
	term  uint64
	index uint16
}

// ownership is what the lanes of one validator in one term have in common. A correct validator has one for each process.
type ownership struct {
	ownershipID
	layout *Layout
	// newest is the last of its laneCount admitted lanes.
	newest    *lane
	laneCount int
	// unsettledUnits is the sum over its lanes, which share one window.
	unsettledUnits int
	// lastRank is that of its last batch in the verifier's queue.
	lastRank int
	// latest is its last batch since a block last freed its window, or nil.
	latest *heldBatch
	// isFaulty means that the owner equivocated or included an invalid signature. Its lanes are then only pulled, for proposals of others.
	isFaulty bool
	// evidence holds the batches that show that to any validator, until this node has published them.
	evidence []*heldBatch
	// This node had to request requestedCount of the last committedCount committed batches, and a holder lacked scarceCount too.
	committedCount, requestedCount, scarceCount int
}

func (o *ownership) getKey() protocol.PublicKey { return o.layout.getKey(o.index) }

func (o *ownership) getRegion() int { return o.layout.regionOf[o.index] }

func (o *ownership) recordDelivery(committed *heldBatch) {
	if o.committedCount == 2*withholdingSampleCount {
		o.committedCount, o.requestedCount, o.scarceCount = withholdingSampleCount, o.requestedCount/2, o.scarceCount/2
	}
	if o.committedCount++; committed.wasRequested {
		o.requestedCount++
	}
	if committed.wasScarce {
		o.scarceCount++
	}
}

// isWithheld reports that the owner may send only to proposers, and not that this node's own relays fail. Congestion
// can cause that too, so this node still stores and relays the lanes, but does not use them.
func (o *ownership) isWithheld() bool {
	return o.committedCount >= withholdingSampleCount/2 && 4*o.requestedCount > 3*o.committedCount && 8*o.scarceCount >= o.committedCount
}
