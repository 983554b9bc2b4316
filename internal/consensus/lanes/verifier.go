package lanes

import (
	"math"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

const (
	// Batches wait up to verificationDelay for verificationUnits, because a signature
	// costs less in a larger group. Nothing waits while a proposal does.
	verificationDelay = 40 * time.Millisecond
	verificationUnits = 1024
	// A task takes what commits within taskPeriod, and at least twice verificationUnits.
	// That bounds the wait of a proposal, and the work that invalid signatures cause before their lane closes.
	taskPeriod = 50 * time.Millisecond
)

// verifier checks the signatures of the transactions in batches, one task at a time and in order of arrival.
type verifier struct {
	store       *store
	queue       []*heldBatch
	queuedUnits int
	isRunning   bool
	// isUrgent means that a proposal waits for a batch of the queue.
	isUrgent bool
	// oldestAt is when the first batch of the running task arrived.
	oldestAt time.Duration
	timer    timer
}

func (v *verifier) addBatch(held *heldBatch) {
	if !held.isVerified && !held.isQueued {
		held.isQueued, v.queue, v.queuedUnits = true, append(v.queue, held), v.queuedUnits+held.units
	}
}

// requireBatch queues held for a proposal, also if it has been skipped.
func (v *verifier) requireBatch(held *heldBatch) {
	held.isRequired, v.isUrgent = true, true
	v.addBatch(held)
}

// computeBacklogMs returns how much longer than verificationDelay the oldest unverified batch has waited.
func (v *verifier) computeBacklogMs(now time.Duration) uint16 {
	if !v.isRunning {
		return 0
	}
	return uint16(min(math.MaxUint16, max(0, now-v.oldestAt-verificationDelay).Milliseconds()))
}

// takeBatches skips those that no longer matter, which lets a slow node catch up.
func (v *verifier) takeBatches() (taken []*heldBatch, units int) {
	maxUnits := max(2*verificationUnits, int(v.store.window.rate*taskPeriod.Seconds()))
	for len(v.queue) > 0 && units < maxUnits {
		next := v.queue[0]
		v.queue[0], v.queue, v.queuedUnits = nil, v.queue[1:], v.queuedUnits-next.units
		held := v.store.laneByID[next.Lane]
		if next.isQueued = next.isRequired || (held != nil && !held.ownership.isFaulty && next.Sequence > held.settled); next.isQueued {
			taken, units = append(taken, next), units+next.units
		}
	}
	v.isUrgent = v.isUrgent && len(v.queue) > 0
	return taken, units
}

// finishHeight forgets which batches the proposals required.
func (v *verifier) finishHeight() {
	for _, held := range v.queue {
		held.isRequired = false
	}
}

func (v *verifier) advance(now time.Duration) effect.List {
	if v.isRunning || len(v.queue) == 0 {
		return nil
	}
	if dueAt := v.queue[0].arrivedAt + verificationDelay; now < dueAt && !v.isUrgent && v.queuedUnits < verificationUnits {
		return v.timer.schedule(dueAt)
	}
	taken, units := v.takeBatches()
	if len(taken) == 0 {
		return nil
	}
	transactions, hints := make(protocol.Transactions, 0, units), make([]sigverify.Hints, 0, units)
	for _, held := range taken {
		transactions, hints = append(transactions, held.Transactions...), append(hints, held.Hints...)
	}
	v.isRunning, v.oldestAt = true, taken[0].arrivedAt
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
