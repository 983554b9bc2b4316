package replica

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/broadcast"
	"nerova.example/ledger/internal/rules"
	"nerova.example/ledger/internal/wire"
	"nerova.example/ledger/protocol"
)

const (
	// A proposer streams a segment once minSegmentCount transactions wait and
	// minSegmentInterval has passed. Smaller segments cost more messages than
	// they save time after the cutoff.
	minSegmentCount    = 500
	minSegmentInterval = 120 * time.Millisecond
	// maxVerificationCount lets a backlog be streamed while its rest is verified.
	maxVerificationCount = 3000
	// maxDraftSize leaves room for the length prefix of each segment.
	maxDraftSize = protocol.MaxPayloadSize - 4*broadcast.MaxSegments
	// reservedDraftSize is divided equally among the senders.
	reservedDraftSize = maxDraftSize / 4
	// maxPrioritizedCount signals and governance transactions of each sender enter a full draft.
	maxPrioritizedCount = 2
)

// draft collects the transactions that were forwarded to this node for one height.
type draft struct {
	// count and size cover every accepted transaction, verified or not.
	count, size   int
	usageBySender map[*peer]draftUsage
	unverified    protocol.Transactions
	isVerifying   bool
	isQueued      map[protocol.Hash]bool
	// queued is verified and not yet in one of segments.
	queued    protocol.Transactions
	segments  []*segment
	segmentAt time.Duration
}

// draftUsage is what a draft has accepted from one sender.
type draftUsage struct{ count, size, systemCount int }

func newDraft() draft {
	return draft{usageBySender: map[*peer]draftUsage{}, isQueued: map[protocol.Hash]bool{}}
}

// handleForward drops what does not fit. The sender forwards it again.
func (r *Replica) handleForward(sender *peer, message wire.Forward) {
	if message.Height == relayHeight {
		r.adoptTransactions(sender, message.Transactions)
		return
	}
	h := r.findHeight(message.Height)
	if h == nil || !h.isValidator() {
		return
	}
	h.draft.addTransactions(sender, message.Transactions, r.capacity.blockLimit, len(h.peers))
	r.advanceDrafts()
}

// advanceDrafts checks forwarded signatures, except while they would compete with
// the execution of the current block or can no longer enter it.
func (r *Replica) advanceDrafts() {
	if h := r.current; !h.round.isBuilding && !h.round.isClosed {
		r.verifyDraft(&h.draft)
	}
	if !r.current.isExecuting() {
		r.verifyDraft(&r.next.draft)
	}
}

// addTransactions keeps a share of the count and of the size for each sender, so
// that none can crowd out the others.
func (d *draft) addTransactions(sender *peer, transactions protocol.Transactions, blockLimit, validatorCount int) {
	shareCount, shareSize := max(1, blockLimit/(4*validatorCount)), reservedDraftSize/validatorCount
	usage := d.usageBySender[sender]
	for _, transaction := range transactions {
		size, isPrioritized := 4+len(transaction.Bytes()), usage.systemCount < maxPrioritizedCount && rules.IsSystemTransaction(transaction)
		maxSize := maxDraftSize - reservedDraftSize
		if usage.size+size <= shareSize || (isPrioritized && size <= shareSize) {
			maxSize = maxDraftSize
		}
		if d.size+size > maxSize || (d.count >= blockLimit && usage.count >= shareCount && !isPrioritized) {
			continue
		}
		d.unverified = append(d.unverified, transaction)
		d.count, d.size, usage.count, usage.size = d.count+1, d.size+size, usage.count+1, usage.size+size
		if isPrioritized {
			usage.systemCount++
		}
	}
	d.usageBySender[sender] = usage
}

// verifyDraft runs one verification at a time, so batches grow with the load.
func (r *Replica) verifyDraft(d *draft) {
	if d.isVerifying || len(d.unverified) == 0 {
		return
	}
	transactions := d.unverified[:min(len(d.unverified), maxVerificationCount)]
	d.unverified, d.isVerifying = d.unverified[len(transactions):], true
	r.findInvalid(transactions, func(invalidIndexes []int) {
		for index, transaction := range transactions {
			if _, isInvalid := slices.BinarySearch(invalidIndexes, index); isInvalid || d.isQueued[transaction.ID().Digest()] {
				d.count, d.size = d.count-1, d.size-4-len(transaction.Bytes())
				continue
			}
			d.isQueued[transaction.ID().Digest()] = true
			d.queued = append(d.queued, transaction)
		}
		d.isVerifying = false
	})
}

// releaseCommitted frees the room of transactions that were also forwarded to the
// proposer of a later round of the parent.
func (d *draft) releaseCommitted(results []protocol.Result) {
	for index := 0; index < len(results) && len(d.isQueued) > 0; index++ {
		if d.isQueued[results[index].ID.Digest()] {
			d.count--
		}
	}
}

// streamDraft sends a segment ahead of the cutoff if enough transactions wait.
// It leaves half of the segments for the cutoff and for later rounds.
func (r *Replica) streamDraft(h *height, round uint32) {
	d := &h.draft
	if len(d.queued) >= minSegmentCount && len(d.segments) < broadcast.MaxSegments/2 && r.isDue(d.segmentAt+minSegmentInterval) {
		transactions := d.queued
		r.flushDraft(h, round)
		r.prefetch(transactions)
	}
}

// flushDraft sends every queued transaction in segments.
func (r *Replica) flushDraft(h *height, round uint32) {
	d := &h.draft
	for _, transactions := range splitBySize(d.queued, broadcast.MaxSegmentSize) {
		if h.hasSegmentRoom(uint16(h.selfIndex), transactions.ComputeSize()) {
			d.segments = append(d.segments, r.sendSegment(h, round, transactions))
		}
	}
	d.queued, d.segmentAt = nil, r.environment.Now()
}

// splitBySize cuts transactions into runs whose encodings have at most maxSize bytes.
func splitBySize(transactions protocol.Transactions, maxSize int) []protocol.Transactions {
	var runs []protocol.Transactions
	start, size := 0, 4
	for index, transaction := range transactions {
		encodedSize := 4 + len(transaction.Bytes())
		if size += encodedSize; size > maxSize {
			runs = append(runs, transactions[start:index])
			start, size = index, 4+encodedSize
		}
	}
	if start < len(transactions) {
		runs = append(runs, transactions[start:])
	}
	return runs
}
