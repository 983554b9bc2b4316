package dissemination

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// maxPendingSize reserves the length prefix of each segment.
	maxPendingSize = protocol.MaxPayloadSize - 4*broadcast.MaxSegments
	// reservedPendingSize is divided equally among the senders.
	reservedPendingSize = maxPendingSize / 4
	// maxPrioritizedCount signals and governance transactions of each sender enter a full block.
	maxPrioritizedCount = 2
)

// pendingBlock collects the transactions that were forwarded to this node for the height of view.
type pendingBlock struct {
	view *peers.View
	// count and size cover every accepted transaction.
	count, size int
	// creditCount is the total that senders were granted beyond their forward limits.
	creditCount   int
	usageBySender map[*peers.Peer]senderUsage
	// senders holds the first sender of each transaction, by digest.
	senders map[protocol.Hash]*peers.Peer
	// queued is not yet in one of segments. Its first dueCount transactions wait only for maxUnverifiedCount.
	queued    sigverify.HintedList
	segments  []*segment
	dueCount  int
	segmentAt time.Duration
	// isClosed is set once later transactions miss the block.
	isClosed bool
}

// senderUsage is what a pendingBlock has accepted from one sender.
type senderUsage struct {
	count, size, systemCount, creditCount int
	hasLastBatch                          bool
}

func newPendingBlock(view *peers.View) *pendingBlock {
	return &pendingBlock{view: view, usageBySender: map[*peers.Peer]senderUsage{}, senders: map[protocol.Hash]*peers.Peer{}}
}

// addBatch keeps shareCount transactions and shareSize bytes for each sender, so
// that none can starve the others.
func (b *pendingBlock) addBatch(sender *peers.Peer, batch wire.Forward, blockLimit, shareCount, shareSize int) {
	usage := b.usageBySender[sender]
	previous := usage
	usage.hasLastBatch = batch.IsLast
	for _, transaction := range batch.Transactions {
		size, isPrioritized := transaction.ComputeSize(), usage.systemCount < maxPrioritizedCount && rules.IsSystemTransaction(transaction.Transaction)
		maxSize := maxPendingSize - reservedPendingSize
		if usage.size+size <= shareSize || (isPrioritized && size <= shareSize) {
			maxSize = maxPendingSize
		}
		if b.size+size > maxSize || (b.count >= blockLimit && usage.count >= shareCount && !isPrioritized) {
			continue
		}
		if b.senders[transaction.ID().Digest()] != nil {
			continue
		}
		b.senders[transaction.ID().Digest()] = sender
		b.count, b.size, usage.count, usage.size = b.count+1, b.size+size, usage.count+1, usage.size+size
		if isPrioritized {
			usage.systemCount++
			b.queued, b.dueCount = slices.Insert(b.queued, 0, transaction), b.dueCount+min(b.dueCount, 1)
		} else {
			b.queued = append(b.queued, transaction)
		}
	}
	b.usageBySender[sender] = usage
	// A transaction retains its whole message, which size would not bound.
	if 2*(usage.size-previous.size) < batch.Transactions.ComputeSize() {
		insertedCount := usage.systemCount - previous.systemCount
		appendedCount := usage.count - previous.count - insertedCount
		b.queued[:insertedCount].ReplaceWithCopies()
		b.queued[len(b.queued)-appendedCount:].ReplaceWithCopies()
	}
}

// grantCredit grants one block in all. A sender never holds more unused credit than remains for the others.
func (b *pendingBlock) grantCredit(sender *peers.Peer, requestedCount, blockLimit int) int {
	usage := b.usageBySender[sender]
	unusedCount := max(0, usage.creditCount-usage.count)
	count := max(0, min(requestedCount, (blockLimit-max(b.count, b.creditCount)-unusedCount)/2))
	b.creditCount, usage.creditCount = b.creditCount+count, usage.creditCount+count
	b.usageBySender[sender] = usage
	return count
}

// isComplete reports whether the senders whose last batch is missing have supplied
// at most 5% of the transactions. Those batches then hold under 0.5% of a block.
func (b *pendingBlock) isComplete() bool {
	awaitedCount := 0
	for _, usage := range b.usageBySender {
		if !usage.hasLastBatch {
			awaitedCount += usage.count
		}
	}
	return 20*awaitedCount <= b.count
}

// releaseCommitted frees the capacity held by transactions that were also forwarded to the
// proposer of a later round of the parent.
func (b *pendingBlock) releaseCommitted(results []protocol.Result) {
	for index := 0; index < len(results) && len(b.senders) > 0; index++ {
		if b.senders[results[index].ID.Digest()] != nil {
			b.count--
		}
	}
}

func (b *pendingBlock) countUnverified() int {
	count := 0
	for _, sent := range b.segments {
		if !sent.isVerified {
			count += len(sent.transactions)
		}
	}
	return count
}
