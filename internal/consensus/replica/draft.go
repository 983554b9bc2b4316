package replica

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	forwardBanDuration = time.Hour
	// maxDraftSize reserves the length prefix of each segment.
	maxDraftSize = protocol.MaxPayloadSize - 4*broadcast.MaxSegments
	// reservedDraftSize is divided equally among the senders.
	reservedDraftSize = maxDraftSize / 4
	// maxPrioritizedCount signals and governance transactions of each sender enter a full draft.
	maxPrioritizedCount = 2
)

// draft collects the transactions that were forwarded to this node for one height.
type draft struct {
	// count and size cover every accepted transaction.
	count, size int
	// creditCount is the total that senders were granted beyond their allowances.
	creditCount   int
	usageBySender map[*peer]draftUsage
	// senders holds the first sender of each transaction, by digest.
	senders map[protocol.Hash]*peer
	// queued is not yet in one of segments. Its first dueCount transactions wait only for maxUnverifiedCount.
	queued    sigverify.HintedList
	segments  []*segment
	dueCount  int
	segmentAt time.Duration
	// isClosed is set once later transactions miss the block.
	isClosed bool
}

// draftUsage is what a draft has accepted from one sender.
type draftUsage struct {
	count, size, systemCount, creditCount int
	hasLastBatch                          bool
}

func newDraft() draft {
	return draft{usageBySender: map[*peer]draftUsage{}, senders: map[protocol.Hash]*peer{}}
}

// handleForward drops what does not fit. The sender forwards it again.
func (r *Replica) handleForward(sender *peer, message wire.Forward) {
	if message.Height == relayHeight {
		r.adoptTransactions(sender, message.Transactions)
		return
	}
	if message.Height == r.next.Height()+1 {
		r.deferMessage(sender, message)
		return
	}
	h := r.findHeight(message.Height)
	if h == nil || !h.IsValidator() || r.environment.Now() < sender.bannedUntil {
		return
	}
	d, blockLimit := &h.draft, r.capacity.blockLimit/r.getRoundDivisor(h.Height())
	d.addBatch(sender, message, blockLimit, len(h.peers))
	if message.IsLast && h.round.cutoffTimeMs != 0 && !h.round.isBuilding && d.isComplete() {
		r.requestAdvance()
	}
	count := d.grantCredit(sender, int(message.RequestedCount), blockLimit)
	if count == 0 {
		return
	}
	if credit := (wire.Credit{Height: h.Height(), Count: uint32(count)}); sender == r.self {
		r.handleCredit(r.self, credit)
	} else {
		r.environment.Send(credit, sender.Key())
	}
}

// grantCredit grants one block in all. A sender never holds more unused credit than remains for the others.
func (d *draft) grantCredit(sender *peer, requestedCount, blockLimit int) int {
	usage := d.usageBySender[sender]
	unusedCount := max(0, usage.creditCount-usage.count)
	count := max(0, min(requestedCount, (blockLimit-max(d.count, d.creditCount)-unusedCount)/2))
	d.creditCount, usage.creditCount = d.creditCount+count, usage.creditCount+count
	d.usageBySender[sender] = usage
	return count
}

// isComplete reports whether the senders whose last batch is missing have supplied
// at most 5% of the draft. Those batches then hold under 0.5% of a block.
func (d *draft) isComplete() bool {
	awaitedCount := 0
	for _, usage := range d.usageBySender {
		if !usage.hasLastBatch {
			awaitedCount += usage.count
		}
	}
	return 20*awaitedCount <= d.count
}

// addBatch keeps a share of the count and of the size for each sender, so
// that none can starve the others.
func (d *draft) addBatch(sender *peer, batch wire.Forward, blockLimit, validatorCount int) {
	shareCount, shareSize := max(1, blockLimit/(4*validatorCount)), reservedDraftSize/validatorCount
	usage := d.usageBySender[sender]
	previous := usage
	usage.hasLastBatch = batch.IsLast
	for _, transaction := range batch.Transactions {
		size, isPrioritized := transaction.ComputeSize(), usage.systemCount < maxPrioritizedCount && rules.IsSystemTransaction(transaction.Transaction)
		maxSize := maxDraftSize - reservedDraftSize
		if usage.size+size <= shareSize || (isPrioritized && size <= shareSize) {
			maxSize = maxDraftSize
		}
		if d.size+size > maxSize || (d.count >= blockLimit && usage.count >= shareCount && !isPrioritized) {
			continue
		}
		if d.senders[transaction.ID().Digest()] != nil {
			continue
		}
		d.senders[transaction.ID().Digest()] = sender
		d.count, d.size, usage.count, usage.size = d.count+1, d.size+size, usage.count+1, usage.size+size
		if isPrioritized {
			usage.systemCount++
			d.queued, d.dueCount = slices.Insert(d.queued, 0, transaction), d.dueCount+min(d.dueCount, 1)
		} else {
			d.queued = append(d.queued, transaction)
		}
	}
	d.usageBySender[sender] = usage
	// A transaction retains its whole message, which size would not bound.
	if 2*(usage.size-previous.size) < batch.Transactions.ComputeSize() {
		insertedCount := usage.systemCount - previous.systemCount
		appendedCount := usage.count - previous.count - insertedCount
		d.queued[:insertedCount].ReplaceWithCopies()
		d.queued[len(d.queued)-appendedCount:].ReplaceWithCopies()
	}
}

// banSenders ignores, for a while, the senders of a segment's invalid
// signatures. Correct nodes verify at admission, so those senders are faulty.
func (r *Replica) banSenders(d *draft, verified *segment) {
	for _, index := range verified.invalidIndexes {
		sender := d.senders[verified.transactions[index].ID().Digest()]
		if now := r.environment.Now(); sender.bannedUntil <= now {
			sender.bannedUntil = now + forwardBanDuration
			r.logger.Warn("ignoring transactions from a peer that forwarded an invalid signature", "peer", sender.Key())
			d.queued = slices.DeleteFunc(d.queued, func(entry sigverify.Hinted) bool { return d.senders[entry.ID().Digest()] == sender })
			// What waits behind an invalid signature misses a closed block, so that faulty senders cannot take turns.
			d.dueCount = 0
		}
	}
}

// releaseCommitted frees the capacity held by transactions that were also forwarded to the
// proposer of a later round of the parent.
func (d *draft) releaseCommitted(results []protocol.Result) {
	for index := 0; index < len(results) && len(d.senders) > 0; index++ {
		if d.senders[results[index].ID.Digest()] != nil {
			d.count--
		}
	}
}
