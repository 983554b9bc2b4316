package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// reservation holds the entries of one request that fit the client's quota.
// If it has transactions, it must be passed to admitTransactions.
type reservation struct {
	transactions                        [][]byte
	ids                                 []protocol.TransactionID
	firstTransactionIndex, firstIDIndex uint64
	transactionRefusals, idRefusals     entryRefusals
	maxBlockTimeMs                      uint64
	// excessCost is the CPU time of the entries that did not fit.
	excessCost time.Duration
}

func (r reservation) countEntries() int { return len(r.transactions) + len(r.ids) }

// reserveEntries refuses the entries beyond the client's quota without examining them.
func (t *tracker) reserveEntries(transactions [][]byte, hexIDs []string) (reserved reservation, err error) {
	count := len(transactions) + len(hexIDs)
	if count > maxBatchEntries {
		return reserved, protocol.NewRefusal(protocol.RefusalOversized, "request has %d entries, maximum is %d", count, maxBatchEntries)
	}
	var maxEntryCount int
	maxEntryCount, reserved.transactionRefusals = t.call.checkTransactions(transactions)
	ids := make([]protocol.TransactionID, len(hexIDs))
	for index, text := range hexIDs {
		if err := ids[index].UnmarshalText([]byte(text)); err != nil {
			refusal := protocol.NewRefusal(protocol.RefusalMalformed, "transaction_ids[%d]: %v", index, err)
			reserved.idRefusals = append(reserved.idRefusals, nodeinfo.Outcome{Index: index, Refusal: refusal})
		}
	}
	t.call.unproductiveSize -= count * productiveEntrySize
	reserved.firstTransactionIndex = t.nextEntryIndex
	reserved.firstIDIndex = t.nextEntryIndex + uint64(len(transactions))
	t.nextEntryIndex += uint64(count)
	if refusal := t.quota.chargeGrowth(maxEntryCount, 0); refusal != nil {
		err = t.refuseEntries(reserved.firstTransactionIndex, len(transactions), refusal)
	} else {
		reserved.transactions, err = t.reserveTransactions(reserved.firstTransactionIndex, transactions)
	}
	if err != nil {
		return reservation{}, err
	}
	// An ID does not enter the mempool, so only memory bounds it.
	if t.holdEntries(len(ids) * entrySize) {
		reserved.ids = ids
	} else if err := t.refuseEntries(reserved.firstIDIndex, len(ids), newMemoryRefusal(&t.quota.memory)); err != nil {
		return reservation{}, err
	}
	reserved.excessCost = time.Duration(count-reserved.countEntries()) * excessEntryCost
	t.quota.reservedCount.Add(int64(len(reserved.transactions)))
	return reserved, nil
}

// reserveTransactions returns the prefix that fits the client's share of the mempool
// and its memory, and refuses the rest.
func (t *tracker) reserveTransactions(firstEntryIndex uint64, transactions [][]byte) ([][]byte, error) {
	limit := t.quota.inFlight.limit
	count := t.quota.inFlight.acquireWithin(len(transactions), func(used int) int {
		limit = min(limit, t.computeShare(used))
		return limit
	})
	if !t.holdEntries(count * estimateTransactionSize(transactions[:count])) {
		t.quota.inFlight.release(count)
		return nil, t.refuseEntries(firstEntryIndex, len(transactions), newMemoryRefusal(&t.quota.memory))
	}
	t.mutex.Lock()
	t.held.transactionCount += count
	t.mutex.Unlock()
	if count == len(transactions) {
		return transactions, nil
	}
	if limit < t.quota.inFlight.limit {
		t.backend.CountPoolRefusals(len(transactions) - count)
	}
	// A copy does not retain the refused transactions.
	return slices.Clone(transactions[:count]),
		t.refuseEntries(firstEntryIndex+uint64(count), len(transactions)-count, newOverloadRefusal(limit, "transactions in flight"))
}

// estimateTransactionSize returns the mean memory of the transactions until their outcomes are sent.
func estimateTransactionSize(transactions [][]byte) int {
	totalSize := 0
	for _, encoded := range transactions {
		totalSize += len(encoded)
	}
	return entrySize + transactionSizeFactor*totalSize/max(1, len(transactions))
}

// admitTransactions passes the transactions of reserved to the backend, unless ctx ends first.
func (t *tracker) admitTransactions(ctx context.Context, reserved reservation, ticket *admissionTicket) error {
	endReservation := sync.OnceFunc(func() { t.quota.reservedCount.Add(-int64(len(reserved.transactions))) })
	defer endReservation()
	return admitBatch(ctx, t.quota.submissions.selectLane(len(reserved.transactions)), t.computeWeight(reserved), ticket, func() time.Duration {
		defer endReservation()
		entryUsage := usage{memorySize: estimateTransactionSize(reserved.transactions), transactionCount: 1}
		var copyCost time.Duration
		chargeCopy := func(signatureCount int) { copyCost += time.Duration(signatureCount) * resubmissionCost }
		submit := func(encoded [][]byte, deliver func([]nodeinfo.Outcome)) func() {
			return t.submitTransactions(encoded, deliver, reserved.maxBlockTimeMs, ticket, chargeCopy)
		}
		answerCost := subscribeEntries(t, reserved.firstTransactionIndex, reserved.transactions, entryUsage, excludeRefused(reserved.transactionRefusals, submit))
		return answerCost + copyCost
	})
}

// computeWeight returns the part of an admissionLane that the transactions of reserved take.
func (t *tracker) computeWeight(reserved reservation) int {
	if count := len(reserved.transactions); t.quota.signatures.permitsSharing(count) {
		return count
	}
	return slotWeight
}

// admitIDs is admitTransactions for the IDs of reserved. Each is charged, also if it gets no answer.
func (t *tracker) admitIDs(ctx context.Context, reserved reservation, ticket *admissionTicket) error {
	return admitBatch(ctx, t.quota.lookups.selectLane(len(reserved.ids)), slotWeight, ticket, func() time.Duration {
		return time.Duration(len(reserved.ids))*watchedIDCost +
			subscribeEntries(t, reserved.firstIDIndex, reserved.ids, usage{memorySize: entrySize}, excludeRefused(reserved.idRefusals, t.watchTransactions))
	})
}

// admitBatch runs subscribe in lane, and waits for the debt of the cost that it returns.
func admitBatch(ctx context.Context, lane admissionLane, weight int, ticket *admissionTicket, subscribe func() time.Duration) error {
	defer ticket.FinishVerification()
	if err := lane.enterLane(ctx, weight, ticket); err != nil {
		return err
	}
	if cost := subscribe(); cost > 0 {
		delay := lane.debt.chargeUnproductiveWork(cost)
		ticket.FinishVerification()
		_ = waitForDelay(ctx, delay) // The entries are admitted in any case.
	}
	return nil
}

// subscribeEntries returns the estimated CPU time of the entries that were answered at once.
func subscribeEntries[T any](t *tracker, firstEntryIndex uint64, entries []T, entryUsage usage, subscribe func([]T, func([]nodeinfo.Outcome)) func()) time.Duration {
	if len(entries) == 0 {
		return 0
	}
	added := &subscription{
		firstEntryIndex: firstEntryIndex, nodeHeight: t.backend.GetLastHeader().Header.Height, pendingCount: len(entries), entryUsage: entryUsage,
	}
	t.mutex.Lock()
	if t.subscriptions[added] = struct{}{}; len(t.subscriptions) == 1 {
		sendSignal(t.changed)
	}
	t.mutex.Unlock()
	cancel := subscribe(entries, func(outcomes []nodeinfo.Outcome) { t.deliverOutcomes(added, outcomes) })
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added.cancel = cancel
	return added.answerCost
}
