package replica

import (
	"cmp"
	"slices"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
)

const (
	// maxDeferredMessages bounds the early messages kept per peer. The oldest is dropped.
	maxDeferredMessages = 24
	// maxDeferredShards is their own bound. It covers a block, so that a node that catches up can vote on the first live one.
	maxDeferredShards = broadcast.MaxSegments
	// maxDeferredBulkSize bounds the early shards, batches and bundles of all peers in bytes.
	maxDeferredBulkSize = 64 << 20
)

// isEarly also keeps the bundles of the height after the next, whose early prevotes begin before the next one commits.
func (r *Replica) isEarly(message wire.Message) bool {
	if bundle, isBundle := message.(wire.Bundle); isBundle && r.canOverlap() && bundle.Height == r.next.Height()+1 {
		return true
	}
	return isEarly(message, r.current.Height(), r.machine.Round())
}

// isEarly reports whether a message of consensus must wait for a later height or round than the current ones.
func isEarly(message wire.Message, height uint64, round uint32) bool {
	isAhead := func(messageHeight uint64, messageRound uint32) bool {
		return messageHeight > height || (messageHeight == height && messageRound > round)
	}
	switch message := message.(type) {
	case wire.Vote:
		return message.Vote.Height > height
	case wire.Complaint:
		return message.Height > height
	case wire.Bundle:
		// A collector that is further behind has been replaced by the time that it could serve.
		return message.Height == height+1 || message.Height > height && message.Stage == wire.BundleDeliver
	case wire.Dispute:
		return message.Height > height
	case wire.Proposal:
		return isAhead(message.Vote.Height, message.Vote.Round)
	case wire.Outline:
		return isAhead(message.Height, message.Round)
	}
	return false
}

// deferredMessages holds the early messages of each sender.
type deferredMessages struct {
	// listSenders returns every possible sender, in a stable order.
	listSenders   func() []*peers.Peer
	messages      map[*peers.Peer][]wire.Message
	bulkSizes     map[*peers.Peer]int
	totalBulkSize int
}

func newDeferredMessages(listSenders func() []*peers.Peer) *deferredMessages {
	return &deferredMessages{listSenders: listSenders, messages: map[*peers.Peer][]wire.Message{}, bulkSizes: map[*peers.Peer]int{}}
}

// addMessage takes any excess from the peer that holds the most, so that none can displace the others' messages.
func (d *deferredMessages) addMessage(sender *peers.Peer, message wire.Message) {
	if oldestIndex, isFull := findOldestOfClass(d.messages[sender], isShard(message)); isFull {
		d.dropMessage(sender, oldestIndex)
	}
	d.messages[sender] = append(d.messages[sender], message)
	d.addBulkSize(sender, computeBulkSize(message))
	for d.totalBulkSize > maxDeferredBulkSize {
		d.dropMessage(slices.MaxFunc(d.listSenders(), func(a, b *peers.Peer) int { return cmp.Compare(d.bulkSizes[a], d.bulkSizes[b]) }), 0)
	}
}

// isShard includes the batches of lanes, which are as many.
func isShard(message wire.Message) bool {
	kind := message.Kind()
	return kind == wire.KindShard || kind == wire.KindPackedShard || kind == wire.KindBatch || kind == wire.KindLaneForward
}

// findOldestOfClass returns the first of the shards, or of the other messages, and whether those have reached their bound.
func findOldestOfClass(messages []wire.Message, selectsShards bool) (oldestIndex int, isFull bool) {
	remainingCount := maxDeferredMessages
	if selectsShards {
		remainingCount = maxDeferredShards
	}
	for index, message := range slices.Backward(messages) {
		if isShard(message) == selectsShards {
			oldestIndex, remainingCount = index, remainingCount-1
		}
	}
	return oldestIndex, remainingCount == 0
}

func (d *deferredMessages) dropMessage(sender *peers.Peer, index int) {
	d.addBulkSize(sender, -computeBulkSize(d.messages[sender][index]))
	d.messages[sender] = slices.Delete(d.messages[sender], index, index+1)
}

func (d *deferredMessages) dropMessages(sender *peers.Peer) {
	d.totalBulkSize -= d.bulkSizes[sender]
	delete(d.messages, sender)
	delete(d.bulkSizes, sender)
}

func (d *deferredMessages) addBulkSize(sender *peers.Peer, size int) {
	d.bulkSizes[sender] += size
	d.totalBulkSize += size
}

func computeBulkSize(message wire.Message) int {
	switch message := message.(type) {
	case wire.Shard:
		return len(message.Data)
	case wire.Bundle:
		return message.EstimateSize()
	case wire.Forward:
		return message.Transactions.ComputeSize()
	case wire.Batch:
		return len(message.Data) + message.Transactions.ComputeSize()
	case wire.LaneForward:
		return len(message.Data) + message.Transactions.ComputeSize()
	}
	return 0
}

// replayMessages removes each message and passes it to handle, which may add it again.
func (d *deferredMessages) replayMessages(handle func(*peers.Peer, wire.Message)) {
	for _, sender := range d.listSenders() {
		messages := d.messages[sender]
		d.dropMessages(sender)
		for _, message := range messages {
			handle(sender, message)
		}
	}
}
