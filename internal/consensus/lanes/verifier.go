package lanes

import (
	"cmp"
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

const (
	// Batches wait up to verificationDelay for verificationUnits, because a signature
	// costs less in a larger group. Busy processors raise both. Nothing waits while a proposal does.
	verificationDelay = 40 * time.Millisecond
	verificationUnits = 1024
	// A task takes what commits within taskPeriod, and at least two groups.
	// That bounds the wait of a proposal, and the work that invalid signatures cause before their lane closes.
	taskPeriod = 50 * time.Millisecond
)

// verifier checks the signatures of the transactions in batches, one task at a time. The batches of proposals
// come first. The owners share the rest of the time equally, so that one that floods delays only its own lane.
type verifier struct {
	store *store
	// queue is in order of rank, which counts an owner's units from the servedRank at which it became busy.
	queue                   []*heldBatch
	queuedUnits, servedRank int
	isRunning               bool
	// isSuspended limits the work to the batches of proposals.
	isSuspended bool
	// dueAt is when the queue has waited long enough, or zero if a proposal waits for it.
	dueAt time.Duration
	timer timer
}

func (v *verifier) addBatch(owned *ownership, held *heldBatch) {
	if held.isVerified || held.isQueued {
		return
	}
	if len(v.queue) == 0 {
		_, delay := v.store.batching.getVerificationGroup()
		v.dueAt = held.arrivedAt + delay
	}
	owned.lastRank = max(owned.lastRank, v.servedRank) + held.units
	held.isQueued, held.rank, v.queuedUnits = true, owned.lastRank, v.queuedUnits+held.units
	index, _ := slices.BinarySearchFunc(v.queue, held.rank, func(other *heldBatch, rank int) int { return cmp.Compare(other.rank, rank) })
	v.queue = slices.Insert(v.queue, index, held)
}

// requireBatch queues held for a proposal, also if it has been skipped.
func (v *verifier) requireBatch(owned *ownership, held *heldBatch) {
	v.addBatch(owned, held)
	held.isRequired, v.dueAt = true, 0
}

// computeBacklog returns how much longer than the usual delay the first unverified batch of held has waited.
func (v *verifier) computeBacklog(now time.Duration, held *lane) time.Duration {
	_, delay := v.store.batching.getVerificationGroup()
	for held.verified = max(held.verified, held.settled); held.verified < held.highest; held.verified++ {
		if next := held.bySequence[held.verified+1]; next != nil && !next.isVerified {
			return max(0, now-next.arrivedAt-delay)
		}
	}
	return 0
}

// SuspendVerification stops or resumes the signature checks of batches that no proposal names. A node that downloads blocks relies on their
// certificates, and one whose processors have made it fall behind would otherwise stay behind. Advance must follow.
func (p *Plane) SuspendVerification(now time.Duration, isSuspended bool) {
	if p.verifier.isSuspended && !isSuspended {
		p.verifier.timer.schedule(now)
	}
	p.verifier.isSuspended = isSuspended
}

func (v *verifier) isAwaited() bool {
	return slices.ContainsFunc(v.queue, func(queued *heldBatch) bool { return queued.isRequired })
}

// isNeeded reports whether a proposal may still name queued.
func (v *verifier) isNeeded(queued *heldBatch) bool {
	held := v.store.laneByID[queued.Lane]
	return held != nil && !held.ownership.isFaulty && queued.Sequence > held.settled
}

// takeBatches skips those that no longer matter, which lets a slow node catch up.
func (v *verifier) takeBatches() (taken []*heldBatch, units int) {
	groupUnits, _ := v.store.batching.getVerificationGroup()
	maxUnits := max(2*groupUnits, int(v.store.window.rate*taskPeriod.Seconds()))
	// A proposal does not wait for the verification of later batches.
	isAwaited := v.isAwaited()
	v.queue = slices.DeleteFunc(v.queue, func(next *heldBatch) bool {
		if units >= maxUnits || isAwaited != next.isRequired {
			return false
		}
		if next.isQueued = next.isRequired || v.isNeeded(next); next.isQueued {
			taken, units = append(taken, next), units+next.units
		}
		if v.queuedUnits -= next.units; !isAwaited {
			v.servedRank = next.rank
		}
		return true
	})
	return taken, units
}

// finishHeight forgets which batches the proposals required, and drops those that no longer matter, so that a suspension retains none.
func (v *verifier) finishHeight() {
	v.queue = slices.DeleteFunc(v.queue, func(held *heldBatch) bool {
		if held.isRequired, held.isQueued = false, v.isNeeded(held); !held.isQueued {
			v.queuedUnits -= held.units
		}
		return !held.isQueued
	})
}

func (v *verifier) advance(now time.Duration) effect.List {
	if v.isRunning || len(v.queue) == 0 {
		return nil
	}
	if v.isSuspended && !v.isAwaited() {
		return nil
	}
	if groupUnits, _ := v.store.batching.getVerificationGroup(); now < v.dueAt && v.queuedUnits < groupUnits {
		return v.timer.schedule(v.dueAt)
	}
	taken, units := v.takeBatches()
	if len(taken) == 0 {
		return nil
	}
	transactions, hints := make(protocol.Transactions, 0, units), make([]sigverify.Hints, 0, units)
	for _, held := range taken {
		transactions, hints = append(transactions, held.Transactions...), append(hints, held.Hints...)
	}
	v.isRunning = true
	var invalidIndexes []int
	return effect.List{effect.Prefetch{Transactions: transactions}, effect.Run{Name: "verify batches", Transactions: transactions, Work: func() error {
		invalidIndexes = v.store.config.Verifier.FindInvalid(transactions, hints)
		return nil
	}, Done: func(finishedAt time.Duration) effect.List {
		v.isRunning = false
		v.markVerified(taken, invalidIndexes)
		return append(v.advance(finishedAt), effect.Observe{Stage: effect.StageSignatures, Duration: finishedAt - now})
	}}}
}

// markVerified closes the lane of an invalid signature. A correct owner verifies before it signs, so that owner is faulty.
func (v *verifier) markVerified(batches []*heldBatch, invalidIndexes []int) {
	offset := 0
	for _, held := range batches {
		for ; len(invalidIndexes) > 0 && invalidIndexes[0] < offset+len(held.Transactions); invalidIndexes = invalidIndexes[1:] {
			held.invalidIndexes = append(held.invalidIndexes, invalidIndexes[0]-offset)
		}
		held.isVerified, offset = true, offset+len(held.Transactions)
		if faulty := v.store.laneByID[held.Lane]; faulty != nil && len(held.invalidIndexes) > 0 {
			v.store.closeLanes(faulty.ownership, "invalid_signature", held)
		}
	}
}
