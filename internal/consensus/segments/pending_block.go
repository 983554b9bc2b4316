package segments

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/idmap"
	"nerova.example/ledger/protocol"
)

const (
	// maxPendingSize reserves the length prefix of each segment.
	maxPendingSize = protocol.MaxPayloadSize - 4*broadcast.MaxSegments
	// A proposer sends segments before it has verified them, so that it and the validators
	// verify at the same time. These signature counts bound the work that faulty senders can cause that way.
	maxUnverifiedCount     = 24_000
	maxUnverifiedPerSender = maxUnverifiedCount / 3
	// maxFloodFraction of a block is available to floods. It exceeds half, so that a capacity that is far too low can grow.
	maxFloodFraction = 0.55
)

// pendingBlock collects the transactions that were forwarded to this node for the
// height of view. It divides the block among their senders with max-min fairness.
type pendingBlock struct {
	view *peers.View
	// format determines whether hints count toward maxPendingSize.
	format broadcast.Format
	// queues is in the order of the senders' first batches.
	queues        []*senderQueue
	queueBySender map[*peers.Peer]*senderQueue
	// These are the sums of the queues' fields, less what the parent has committed.
	receivedUnits, receivedSize, creditUnits int
	// load and size cover the selected transactions. A transaction adds its units to load,
	// or more if a block of such transactions would reach maxPendingSize first.
	load float64
	size int
	// maxBlockLimit is the highest limit of any selection in the current round.
	maxBlockLimit int
	// selected holds nil for the parent's transactions. An ID omits the signatures, so a
	// copy with other signatures is indexed with the hash of its bytes in place of the digest.
	selected  idmap.Map[*protocol.Transaction]
	hasCopies bool
	segments  []*segment
	// flushedAt is the time of the last flush, and streamedAt that of the last which selected a segment.
	flushedAt, streamedAt time.Duration
	// streamingTime is how long before the cutoff streaming began.
	streamingTime time.Duration
	// isClosed is set once later transactions miss the block.
	isClosed bool
}

func newPendingBlock(view *peers.View) *pendingBlock {
	return &pendingBlock{view: view, queueBySender: map[*peers.Peer]*senderQueue{}}
}

func (b *pendingBlock) getQueue(sender *peers.Peer) *senderQueue {
	if b.queueBySender[sender] == nil {
		b.queueBySender[sender] = &senderQueue{sender: sender}
		b.queues = append(b.queues, b.queueBySender[sender])
	}
	return b.queueBySender[sender]
}

// addBatch queues the transactions that expire after parentTimeMs. The senders share
// maxPendingSize bytes, and each of senderCount has an equal part of as much again.
func (b *pendingBlock) addBatch(sender *peers.Peer, batch wire.Forward, parentTimeMs uint64, senderCount int) {
	queue, accepted := b.getQueue(sender), make(sigverify.HintedList, 0, len(batch.Transactions))
	queue.hasLastBatch = batch.IsLast
	for _, transaction := range batch.Transactions {
		size, maxSize := b.format.ComputeEntrySize(transaction), maxPendingSize
		if queue.receivedSize+size <= maxPendingSize/senderCount {
			maxSize *= 2
		}
		if b.receivedSize+size <= maxSize && transaction.ID().ExpiryMs() > parentTimeMs {
			accepted = append(accepted, transaction)
			b.receivedSize, queue.receivedSize = b.receivedSize+size, queue.receivedSize+size
		}
	}
	// A transaction retains its whole message, which receivedSize would not bound.
	if len(accepted) < len(batch.Transactions) && 2*accepted.ComputeSize() < batch.Transactions.ComputeSize() {
		accepted.ReplaceWithCopies()
	}
	for _, transaction := range accepted {
		units := flowcontrol.CountUnits(transaction.Transaction)
		queue.addTransaction(transaction, units)
		b.receivedUnits += units
	}
}

func (b *pendingBlock) grantCredit(sender *peers.Peer, requestedUnits, blockLimit int) int {
	queue := b.getQueue(sender)
	count := min(requestedUnits, flowcontrol.ComputeCredit(blockLimit, max(b.receivedUnits, b.creditUnits), max(0, queue.creditUnits-queue.receivedUnits)))
	b.creditUnits, queue.creditUnits = b.creditUnits+count, queue.creditUnits+count
	return count
}

// selectTransactions raises the senders' loads to a common level, until none waits or their sum reaches maxLoad.
// Segments cannot be withdrawn, so two rules protect the senders whose batches arrive later.
func (b *pendingBlock) selectTransactions(maxLoad, blockLimit int) {
	b.maxBlockLimit = max(b.maxBlockLimit, blockLimit)
	reachedLevel := 0.0
	for _, queue := range b.queues {
		reachedLevel = max(reachedLevel, queue.load)
	}
	// A blockLimit that has fallen keeps no sender below the level that another has reached.
	b.raiseLoads(maxLoad*b.maxBlockLimit/blockLimit, blockLimit, func(queue *senderQueue) bool { return !queue.isFlooding && queue.load < reachedLevel })
	// A flood also delays the other batches on the link, so it leaves a part of the block free.
	b.raiseLoads(maxLoad, blockLimit, func(queue *senderQueue) bool {
		return !queue.isFlooding || b.load < maxFloodFraction*float64(blockLimit)
	})
}

func (b *pendingBlock) raiseLoads(maxLoad, blockLimit int, isEligible func(*senderQueue) bool) {
	isDone := func(queue *senderQueue) bool {
		return queue.waitingUnits == 0 || b.load >= float64(maxLoad) || !isEligible(queue)
	}
	for active := slices.Clone(b.queues); ; {
		if active = slices.DeleteFunc(active, isDone); len(active) == 0 {
			return
		}
		lowest := slices.MinFunc(active, func(a, b *senderQueue) int { return cmp.Compare(a.load, b.load) })
		level := lowest.load + max(1, (float64(maxLoad)-b.load)/float64(len(active))-1)
		for _, queue := range active {
			for queue.load < level && !isDone(queue) {
				b.selectNext(queue, blockLimit)
			}
		}
	}
}

func (b *pendingBlock) selectNext(queue *senderQueue, blockLimit int) {
	list := queue.getNextList()
	transaction := (*list)[0]
	b.selected.Prefetch((*list)[min(idmap.PrefetchDistance, len(*list)-1)].ID())
	units := flowcontrol.CountUnits(transaction.Transaction)
	*list, queue.waitingUnits = (*list)[1:], queue.waitingUnits-units
	if size := b.format.ComputeEntrySize(transaction); b.size+size <= maxPendingSize && b.markSelected(transaction.Transaction) {
		load := max(float64(units), float64(size*blockLimit)/maxPendingSize)
		b.size, b.load, queue.load = b.size+size, b.load+load, queue.load+load
		queue.selected, queue.unsentCount = append(queue.selected, transaction), queue.unsentCount+transaction.SignerCount()
	}
}

// markSelected reports whether transaction is new. A copy with other signatures
// is, because a faulty sender may have sent a wrongly signed one first.
func (b *pendingBlock) markSelected(transaction *protocol.Transaction) bool {
	key := transaction.ID()
	first, exists := b.selected.Find(key)
	if first != nil && !bytes.Equal(first.Bytes(), transaction.Bytes()) {
		hash := sha256.Sum256(transaction.Bytes())
		copy(key[len(key)-len(hash):], hash[:])
		_, exists = b.selected.Find(key)
		b.hasCopies = true
	}
	if !exists {
		b.selected.Set(key, transaction)
	}
	return !exists
}

// takeSendable removes the selected transactions that may be sent now, and returns the queue of each.
// Short queues come first. It returns nothing until a segment of a useful size is possible.
func (b *pendingBlock) takeSendable() (transactions sigverify.HintedList, origins []*senderQueue) {
	count := min(b.sumQueues((*senderQueue).countSendable), maxUnverifiedCount-b.countUnverified())
	if count <= 0 || count < min(b.sumQueues(func(queue *senderQueue) int { return queue.unsentCount }), maxUnverifiedCount/4) {
		return nil, nil
	}
	transactions, origins = make(sigverify.HintedList, 0, count), make([]*senderQueue, 0, count)
	for _, queue := range slices.SortedStableFunc(slices.Values(b.queues), func(a, b *senderQueue) int { return len(a.selected) - len(b.selected) }) {
		for count > 0 && queue.countSendable() > 0 {
			transaction, signatureCount := queue.selected[0], queue.selected[0].SignerCount()
			queue.selected, count = queue.selected[1:], count-signatureCount
			queue.unsentCount, queue.unverifiedCount = queue.unsentCount-signatureCount, queue.unverifiedCount+signatureCount
			transactions, origins = append(transactions, transaction), append(origins, queue)
		}
	}
	return transactions, origins
}

// removeSender discards what a faulty sender has queued, and gives its load to the others.
func (b *pendingBlock) removeSender(sender *peers.Peer) {
	queue := b.getQueue(sender)
	b.load, b.receivedUnits = b.load-queue.load, b.receivedUnits-queue.receivedUnits
	for _, unsent := range queue.selected {
		b.size -= b.format.ComputeEntrySize(unsent)
	}
	*queue = senderQueue{sender: sender, unverifiedCount: queue.unverifiedCount}
}

// isComplete reports whether the senders whose last batch is missing have supplied
// at most 5% of the transactions. Those batches then hold under 0.5% of a block.
// It ignores a flood, whose last batch would not fit.
func (b *pendingBlock) isComplete() bool {
	awaitedCount, totalCount := 0, 0
	for _, queue := range b.queues {
		if queue.isFlooding {
			continue
		}
		if totalCount += queue.receivedUnits; !queue.hasLastBatch {
			awaitedCount += queue.receivedUnits
		}
	}
	return 20*awaitedCount <= totalCount
}

// releaseCommitted frees the capacity held by transactions that were also forwarded to a proposer of the parent.
func (b *pendingBlock) releaseCommitted(committed protocol.Transactions) {
	for index := 0; index < len(committed) && len(b.queues) > 0; index++ {
		b.selected.Prefetch(committed[min(index+idmap.PrefetchDistance, len(committed)-1)].ID())
		id := committed[index].ID()
		if b.selected.Get(id) != nil {
			units := flowcontrol.CountUnits(committed[index])
			b.load, b.receivedUnits = b.load-float64(units), b.receivedUnits-units
		}
		b.selected.Set(id, nil)
	}
}

func (b *pendingBlock) countUnverified() int {
	return b.sumQueues(func(queue *senderQueue) int { return queue.unverifiedCount })
}

func (b *pendingBlock) sumQueues(getCount func(*senderQueue) int) (sum int) {
	for _, queue := range b.queues {
		sum += getCount(queue)
	}
	return sum
}
