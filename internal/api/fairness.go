package api

import (
	"context"
	"math"
)

const (
	// A client may fill shareNumerator/shareDenominator of the mempool capacity
	// that other clients leave, so a new client always has capacity and competing
	// clients converge on equal shares.
	shareNumerator, shareDenominator = 7, 8
	// minShare entries always reach the node, which may already have their receipts.
	minShare = 64
	// minBulkEntryCount is the size from which a batch waits for an admission slot.
	minBulkEntryCount = 64
)

// poolReporter is a Backend that has a mempool.
type poolReporter interface {
	// GetPoolOccupancy returns the number of pending transactions and its current limit.
	GetPoolOccupancy() (count, limit int)
}

// computeShare returns the number of entries that a client may have in flight now.
func computeShare(backend Backend, inFlightCount int) int {
	pool, hasPool := backend.(poolReporter)
	if !hasPool {
		return math.MaxInt
	}
	pendingCount, limit := pool.GetPoolOccupancy()
	otherClientsCount := max(0, pendingCount-inFlightCount)
	return max(minShare, (limit-otherClientsCount)*shareNumerator/shareDenominator)
}

// waitForRate reports whether the client's request rate admits another request.
// It delays an excess request and also its refusal, which costs the node as much
// as an answer and would only be repeated at once.
func (q *quota) waitForRate(ctx context.Context) bool {
	if q.requestRate.Allow() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, overloadRetryDelay)
	defer cancel()
	if q.requestRate.Wait(ctx) == nil {
		return true
	}
	<-ctx.Done()
	return false
}
