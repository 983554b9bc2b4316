package api

import (
	"context"

	"golang.org/x/sync/semaphore"

	"nerova.example/ledger/internal/nodeinfo"
)

// slotWeight is the weight of a batch that is verified alone. Shared requests weigh their entries, so a slot admits no more
// signatures than one small batch has. They always fill a shared batch, and so never wait for its timer at a full lane.
const slotWeight = nodeinfo.FullSharedBatchSize + nodeinfo.MaxSharedRequestSize

// admissionLane bounds the concurrency and the CPU time of one kind of a client's batches.
// A batch takes a slot before it waits for the debt, so only that many can start uncharged,
// and only that many can precede another client's batch in a queue of the node.
type admissionLane struct {
	slots *semaphore.Weighted
	debt  *cpuDebt
}

// enterLane holds weight until ticket.FinishVerification.
func (l admissionLane) enterLane(ctx context.Context, weight int, ticket *admissionTicket) error {
	if err := l.slots.Acquire(ctx, int64(weight)); err != nil {
		return err
	}
	ticket.releases = append(ticket.releases, func() { l.slots.Release(int64(weight)) })
	return waitForDelay(ctx, l.debt.getDelay())
}

// admissionLanes keeps a client's small batches from queuing behind its bulk ones.
// The debt of bulk also takes the costs of the calls, which wait for it before they are decoded.
type admissionLanes struct{ small, bulk admissionLane }

func newAdmissionLanes(slotCount int, cpu *cpuAccount) admissionLanes {
	newLane := func() admissionLane {
		return admissionLane{slots: semaphore.NewWeighted(int64(slotCount * slotWeight)), debt: &cpuDebt{account: cpu}}
	}
	return admissionLanes{small: newLane(), bulk: newLane()}
}

func (l admissionLanes) selectLane(entryCount int) admissionLane {
	if entryCount < minBulkEntryCount {
		return l.small
	}
	return l.bulk
}
