package api

import (
	"context"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// reservation holds the entries of one request that fit the client's quota.
// It must be passed to admitEntries.
type reservation struct {
	transactions                        [][]byte
	ids                                 []protocol.TransactionID
	firstTransactionIndex, firstIDIndex uint64
	maxBlockTimeMs                      uint64
}

func (r reservation) countEntries() int { return len(r.transactions) + len(r.ids) }

// reserveEntries refuses the entries beyond the client's quota without examining them.
func (t *tracker) reserveEntries(ctx context.Context, transactions [][]byte, hexIDs []string) (reserved reservation, err error) {
	count := len(transactions) + len(hexIDs)
	if count > maxBatchEntries {
		return reserved, protocol.NewRefusal(protocol.RefusalOversized, "request has %d entries, maximum is %d", count, maxBatchEntries)
	}
	ids := make([]protocol.TransactionID, len(hexIDs))
	for index, text := range hexIDs {
		if err := ids[index].UnmarshalText([]byte(text)); err != nil {
			return reserved, protocol.NewRefusal(protocol.RefusalMalformed, "transaction_ids[%d]: %v", index, err)
		}
	}
	reserved.firstTransactionIndex, reserved.transactions = reservePrefix(t, transactions)
	reserved.firstIDIndex, reserved.ids = reservePrefix(t, ids)
	t.quota.waitAfterUnproductiveWork(ctx, time.Duration(count-reserved.countEntries())*excessEntryCost)
	t.quota.reservedCount.Add(int64(len(reserved.transactions)))
	return reserved, nil
}

func reservePrefix[T any](t *tracker, entries []T) (firstEntryIndex uint64, granted []T) {
	firstEntryIndex, limit := t.nextEntryIndex, t.quota.inFlight.limit
	t.nextEntryIndex += uint64(len(entries))
	grantedCount := t.quota.inFlight.acquireWithin(len(entries), func(used int) int {
		limit = min(limit, t.computeShare(used))
		return limit
	})
	if grantedCount < len(entries) {
		t.refuseEntries(firstEntryIndex+uint64(grantedCount), t.nextEntryIndex, limit)
		clear(entries[grantedCount:]) // The granted prefix would retain them.
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.heldCount += grantedCount
	return firstEntryIndex, entries[:grantedCount]
}

// admitEntries passes reserved to the backend, unless ctx ends first.
func (t *tracker) admitEntries(ctx context.Context, reserved reservation) error {
	err := ctx.Err()
	if reserved.countEntries() >= minBulkEntryCount {
		if err = t.quota.admissionSlots.Acquire(ctx, 1); err == nil {
			defer t.quota.admissionSlots.Release(1)
		}
	}
	if err != nil {
		t.quota.reservedCount.Add(-int64(len(reserved.transactions)))
		return err
	}
	cost := subscribeEntries(t, reserved.firstTransactionIndex, reserved.transactions, func(encoded [][]byte, deliver func([]nodeinfo.Outcome)) func() {
		return t.submitTransactions(encoded, deliver, reserved.maxBlockTimeMs)
	})
	cost += subscribeEntries(t, reserved.firstIDIndex, reserved.ids, t.backend.Watch)
	t.quota.waitAfterUnproductiveWork(ctx, cost)
	return nil
}

// subscribeEntries returns the estimated CPU time of the entries that were answered at once.
func subscribeEntries[T any](t *tracker, firstEntryIndex uint64, entries []T, subscribe func([]T, func([]nodeinfo.Outcome)) func()) time.Duration {
	if len(entries) == 0 {
		return 0
	}
	added := &subscription{
		firstEntryIndex: firstEntryIndex, nodeHeight: t.backend.GetLastHeader().Header.Height, pendingCount: len(entries),
	}
	t.mutex.Lock()
	if t.subscriptions[added] = struct{}{}; len(t.subscriptions) == 1 {
		sendSignal(t.changed)
	}
	t.mutex.Unlock()
	added.cancel = subscribe(entries, func(outcomes []nodeinfo.Outcome) { t.deliverOutcomes(added, outcomes) })
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return added.answerCost
}
