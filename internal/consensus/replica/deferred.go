package replica

import (
	"cmp"
	"slices"

	"nerova.example/ledger/internal/network/wire"
)

const (
	// maxDeferredMessages bounds the early messages kept per peer. The oldest is dropped.
	maxDeferredMessages = 24
	// maxDeferredBulkSize bounds the early shards and batches of all peers in bytes.
	maxDeferredBulkSize = 64 << 20
)

// deferMessage takes any excess from the peer that holds the most, so that none can displace the others' messages.
func (r *Replica) deferMessage(sender *peer, message wire.Message) {
	if len(sender.deferred) == maxDeferredMessages {
		r.dropOldestDeferred(sender)
	}
	sender.deferred = append(sender.deferred, message)
	r.addDeferredSize(sender, computeBulkSize(message))
	for r.deferredBulkSize > maxDeferredBulkSize {
		r.dropOldestDeferred(slices.MaxFunc(r.listSenders(), func(a, b *peer) int { return cmp.Compare(a.deferredBulkSize, b.deferredBulkSize) }))
	}
}

func (r *Replica) dropOldestDeferred(sender *peer) {
	r.addDeferredSize(sender, -computeBulkSize(sender.deferred[0]))
	sender.deferred = slices.Delete(sender.deferred, 0, 1)
}

func (r *Replica) addDeferredSize(sender *peer, size int) {
	sender.deferredBulkSize += size
	r.deferredBulkSize += size
}

// listSenders includes this node, which forwards to itself.
func (r *Replica) listSenders() []*peer { return append(slices.Clip(r.peers), r.self) }

func computeBulkSize(message wire.Message) int {
	switch message := message.(type) {
	case wire.Shard:
		return len(message.Data)
	case wire.Forward:
		return message.Transactions.ComputeSize()
	}
	return 0
}

// replayDeferred handles the early messages again. Those still early are deferred again.
func (r *Replica) replayDeferred() {
	for _, sender := range r.listSenders() {
		messages := sender.deferred
		sender.deferred = nil
		r.addDeferredSize(sender, -sender.deferredBulkSize)
		for _, message := range messages {
			if !r.isStopped() {
				r.handleWhileRunning(sender, message)
			}
		}
	}
}
