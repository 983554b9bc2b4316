package replica

import (
	"slices"

	"nerova.example/ledger/internal/ledger/sigverify"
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

// advanceSegments runs one verification and prefetch at a time. Segments of the
// next height wait while the current block executes, which is on the latency
// path, and those of a decided height are skipped, which lets a slow node keep up.
func (r *Replica) advanceSegments() {
	h := r.current
	if !r.isVerifyingSegment && h.machine.CommitCertificate() == nil {
		r.verifySegments(h, h.machine.Round())
	}
	if !r.isVerifyingSegment && !h.isExecuting() {
		r.verifySegments(r.next, 0)
	}
}

// isSegmentNeeded reports whether held may be part of a block that this node proposes or prevotes
// in round. Any other segment waits, because a faulty validator's invalid signatures take seconds.
func (r *Replica) isSegmentNeeded(h *height, round uint32, held *segment) bool {
	if index := held.collector.Header().ProposerIndex; int(index) == h.SelfIndex() || r.ranksWithin(1, h, round, index) {
		return true
	}
	// An undisputed subset names the segments of an earlier proposer.
	return slices.ContainsFunc(h.proposals, func(proposed *proposal) bool {
		return proposed.Vote.Round == round && slices.Contains(proposed.Segments, held.id) && r.ranksWithin(1, h, round, proposed.Vote.ValidatorIndex)
	})
}

// verifySegments joins the needed segments, because a signature costs less in a larger batch.
func (r *Replica) verifySegments(h *height, round uint32) {
	const efficientBatchCount = 4096
	var joined []*segment
	var transactions protocol.Transactions
	var hints []sigverify.Hints
	h.unverifiedSegments = slices.DeleteFunc(h.unverifiedSegments, func(held *segment) bool {
		isJoined := len(transactions) < efficientBatchCount && r.isSegmentNeeded(h, round, held)
		if isJoined {
			joined, transactions, hints = append(joined, held), append(transactions, held.transactions...), append(hints, held.hints...)
		}
		return isJoined
	})
	if len(joined) == 0 {
		return
	}
	startedAt := r.environment.Now()
	r.isVerifyingSegment = true
	r.prefetch(transactions)
	r.findInvalid(transactions, hints, func(invalidIndexes []int) {
		offset := 0
		for _, held := range joined {
			for ; len(invalidIndexes) > 0 && invalidIndexes[0] < offset+len(held.transactions); invalidIndexes = invalidIndexes[1:] {
				held.invalidIndexes = append(held.invalidIndexes, invalidIndexes[0]-offset)
			}
			held.verification, offset = taskDone, offset+len(held.transactions)
			if slices.Contains(h.draft.segments, held) {
				r.banSenders(&h.draft, held)
			}
		}
		r.isVerifyingSegment = false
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
