package replica

import (
	"slices"

	"nerova.example/ledger/internal/sigverify"
	"nerova.example/ledger/protocol"
)

// findSegments returns copies of those segments that are decoded and, if
// required, verified. Workers may read the copies while the originals change.
func (h *height) findSegments(ids []protocol.Hash, requiresVerification bool) []*segment {
	var segments []*segment
	for _, id := range ids {
		if held := h.segments[id]; held != nil && held.decoding == taskDone && (held.verification == taskDone || !requiresVerification) {
			segments = append(segments, new(*held))
		}
	}
	return segments
}

func (r *Replica) decodeSegment(h *height, held *segment) {
	held.decoding = taskRunning
	collector := held.collector.Snapshot()
	var transactions sigverify.HintedList
	var err error
	r.runAsync(func() error {
		transactions, err = collector.Decode()
		return nil
	}, func() {
		held.decoding, held.err = taskDone, err
		held.transactions, held.hints = transactions.Unzip()
		h.unverifiedSegments = append(h.unverifiedSegments, held)
	})
}

// advanceSegments verifies and prefetches one segment at a time. Segments of the
// next height wait while the current block executes, which is on the latency
// path, and those of a decided height are skipped, which lets a slow node keep up.
func (r *Replica) advanceSegments() {
	h := r.current
	if len(h.unverifiedSegments) == 0 || h.machine.CommitCertificate() != nil {
		if h.isExecuting() {
			return
		}
		h = r.next
	}
	if r.isVerifyingSegment || len(h.unverifiedSegments) == 0 {
		return
	}
	held, startedAt := h.unverifiedSegments[0], r.environment.Now()
	h.unverifiedSegments, r.isVerifyingSegment = h.unverifiedSegments[1:], true
	r.prefetch(held.transactions)
	r.findInvalid(held.transactions, held.hints, func(invalidIndexes []int) {
		held.verification, held.invalidIndexes, r.isVerifyingSegment = taskDone, invalidIndexes, false
		if slices.Contains(h.draft.segments, held) {
			r.banSenders(&h.draft, held)
		}
		r.observeSince(StageSignatures, startedAt)
	})
}

func (h *height) isExecuting() bool {
	return h.ownExecutionCount > 0 || h.isExecutingOutline() ||
		slices.ContainsFunc(h.candidates, func(block *candidate) bool { return block.execution == taskRunning })
}

func (r *Replica) findInvalid(transactions protocol.Transactions, hints []sigverify.Hints, done func(invalidIndexes []int)) {
	var invalidIndexes []int
	r.runAsync(func() error {
		invalidIndexes = r.config.Verifier.FindInvalid(transactions, hints)
		return nil
	}, func() { done(invalidIndexes) })
}

// prefetch only warms the state cache, so nothing waits for it.
func (r *Replica) prefetch(transactions protocol.Transactions) {
	startedAt := r.environment.Now()
	r.runAsync(func() error {
		r.config.Chain.Prefetch(transactions)
		return nil
	}, func() { r.observeSince(StagePrefetch, startedAt) })
}
