package node

import (
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// deliveryQueueLength holds the deliveries of eight blocks. A full queue blocks the event loop.
const deliveryQueueLength = 16

// startDeliveries runs the queued deliveries in order. Their cost grows with the
// client load, so on the event loop they would delay votes. stop, which must
// follow the end of the event loop, returns once the queue is empty.
func (n *Node) startDeliveries() (stop func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for deliver := range n.deliveries {
			deliver()
		}
	}()
	return func() {
		close(n.deliveries)
		<-done
	}
}

// refuseExpired answers the awaited IDs that no block after head can include.
func (n *Node) refuseExpired(head *chain.Head) {
	n.waiters.refuseIf(func(id protocol.TransactionID) *protocol.Refusal {
		refusal := n.checkExpired(id, head)
		if refusal == nil {
			return nil
		}
		// An ID that was registered after its block committed gets its receipt from resolveCommitted.
		if _, isCommitted, err := n.chain.Log().FindTransaction(id); err != nil {
			return convertToRefusal(err)
		} else if isCommitted {
			return nil
		}
		return refusal
	})
}
