package api

import (
	"math"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

const (
	// A client may fill shareNumerator/shareDenominator of the mempool capacity
	// that other clients leave, so a new client always has capacity and competing
	// clients converge on equal shares.
	shareNumerator, shareDenominator = 7, 8
	// minShare entries always reach the node, which may already have their receipts.
	minShare = 64
	// A client is light while it has at most 1/lightClientDivisor of the mempool's
	// entries. It then does not wait behind the backlog of the others.
	lightClientDivisor = 16
	// minBulkEntryCount is the size from which a batch waits for an admission slot.
	minBulkEntryCount = 64
)

// poolBackend is a Backend that has a mempool.
type poolBackend interface {
	// GetPoolOccupancy returns the number of pending transactions and its current limit.
	GetPoolOccupancy() (count, limit int)
	SubmitWithOptions(encoded [][]byte, deliver func([]nodeinfo.Outcome), options nodeinfo.SubmitOptions) (cancel func())
}

// computeShare returns the number of entries that a client may have in flight now.
func (t *tracker) computeShare(inFlightCount int) int {
	pool, hasPool := t.backend.(poolBackend)
	if !hasPool {
		return math.MaxInt
	}
	pendingCount, limit := pool.GetPoolOccupancy()
	occupiedCount := pendingCount + int(t.quota.reservedCount.Load())
	// Copies of a pending transaction and unsent outcomes are in flight, but take only memory.
	outsidePoolCount, otherClientsCount := max(0, inFlightCount-occupiedCount), max(0, occupiedCount-inFlightCount)
	return outsidePoolCount + max(minShare, min(pendingCount, limit)/lightClientDivisor, (limit-otherClientsCount)*shareNumerator/shareDenominator)
}

// submitTransactions gives priority to a light client.
func (t *tracker) submitTransactions(encoded [][]byte, deliver func([]nodeinfo.Outcome), maxBlockTimeMs uint64) (cancel func()) {
	defer t.quota.reservedCount.Add(-int64(len(encoded)))
	pool, hasPool := t.backend.(poolBackend)
	if !hasPool {
		return t.backend.Submit(encoded, deliver)
	}
	pendingCount, _ := pool.GetPoolOccupancy()
	isLight := t.quota.inFlight.getUsedCount() <= pendingCount/lightClientDivisor
	return pool.SubmitWithOptions(encoded, deliver, nodeinfo.SubmitOptions{
		HasPriority: isLight, MaxBlockTimeMs: maxBlockTimeMs, ChargeGrowth: t.quota.chargeGrowth, ReceiptQuota: t.quota.receipts,
	})
}

// receiptBackend is a Backend that loads receipts from a block log.
type receiptBackend interface {
	WatchWithQuota(ids []protocol.TransactionID, deliver func([]nodeinfo.Outcome), quota *nodeinfo.ReceiptQuota) (cancel func())
}

func (t *tracker) watchTransactions(ids []protocol.TransactionID, deliver func([]nodeinfo.Outcome)) (cancel func()) {
	if backend, loadsReceipts := t.backend.(receiptBackend); loadsReceipts {
		return backend.WatchWithQuota(ids, deliver, t.quota.receipts)
	}
	return t.backend.Watch(ids, deliver)
}
