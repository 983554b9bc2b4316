package replica

import (
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
)

const (
	// minSegmentCount is the fewest transactions streamed ahead of the cutoff.
	// Smaller segments cost more messages than they save time after it.
	minSegmentCount = 400
	// segmentDelay lets most of a wave of batches arrive before its segment leaves.
	segmentDelay = 15 * time.Millisecond
	// After maxFlushDuration from the cutoff, a busy proposer leaves the rest of its
	// queue out of the block instead of missing the round.
	maxFlushDuration = 300 * time.Millisecond
	// A proposer sends segments before it has verified them, so that it and the
	// validators verify at the same time. maxUnverifiedCount bounds the work that a
	// faulty sender can cause that way.
	maxUnverifiedCount = 24_000
)

// streamDraft sends a segment ahead of cutoffAt after each wave of forwarded
// batches, so that the last segment holds only the last, short wave. It leaves
// half of the segments for the cutoff and for later rounds.
func (r *Replica) streamDraft(h *height, round uint32, cutoffAt time.Duration) {
	d := &h.draft
	if r.isDue(computeFlushTime(d.segmentAt, cutoffAt+segmentDelay)) {
		d.segmentAt = r.environment.Now()
		r.requestAdvance()
		if len(d.queued) >= minSegmentCount {
			d.dueCount = len(d.queued)
		}
	}
	if len(d.segments) < broadcast.MaxSegments/2 {
		r.flushDraft(h, round)
	}
}

func (d *draft) countUnverified() int {
	count := 0
	for _, sent := range d.segments {
		if sent.verification != taskDone {
			count += len(sent.transactions)
		}
	}
	return count
}

// flushDraft sends the due transactions in segments.
func (r *Replica) flushDraft(h *height, round uint32) {
	d := &h.draft
	count := min(d.dueCount, maxUnverifiedCount-d.countUnverified())
	if count < min(d.dueCount, maxUnverifiedCount/4) {
		return
	}
	for _, transactions := range splitBySize(d.queued[:count:count], broadcast.MaxSegmentSize) {
		if h.hasSegmentCapacity(uint16(h.SelfIndex()), transactions.ComputeSize()) {
			d.segments = append(d.segments, r.sendSegment(h, round, transactions))
		}
	}
	d.queued, d.dueCount = d.queued[count:], d.dueCount-count
}

// splitBySize cuts transactions into runs whose encodings have at most maxSize bytes.
func splitBySize(transactions sigverify.HintedList, maxSize int) []sigverify.HintedList {
	var runs []sigverify.HintedList
	start, size := 0, 4
	for index, transaction := range transactions {
		encodedSize := transaction.ComputeSize()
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
