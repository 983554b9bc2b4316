package gateway

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

const (
	// maxMarkerBatch and maxConcurrentCancels bound the reads and the writes of the markers of one account.
	maxMarkerBatch       = 64
	maxConcurrentCancels = 512
)

// markerState is what the ledger has of an iso20022.Marker.
type markerState struct {
	// openKeys are those of the marker that are still to be canceled.
	openKeys               []protocol.IdempotencyKey
	hasKeys, hasOtherValue bool
}

// markerStates are those of one paying account for one pain.001.
type markerStates struct {
	// byDebtor has the markers of the MsgId.
	byDebtor map[string]markerState
	// unscopedByDebtor is empty without a scope. A message with one also sets these markers, unless an
	// earlier period has. An edited copy that omits the scope has other payment IDs, so only they stop it.
	unscopedByDebtor   map[string]markerState
	scope              markerState
	isSentWithoutScope bool
}

// isSent reports whether a request may have signed transactions of the message.
func (s markerStates) isSent() bool { return s.isSentWithoutScope || s.scope.hasKeys }

func listDebtors(transactions []*iso20022.Transaction) []string {
	debtors := map[string]bool{}
	for _, transaction := range transactions {
		debtors[transaction.Debtor] = true
	}
	return slices.Collect(maps.Keys(debtors))
}

// readMarkers reads the markers that concern transactions, which have one payer.
func (e *execution) readMarkers(ctx context.Context, transactions []*iso20022.Transaction) (markerStates, error) {
	account, debtors := transactions[0].Payer.Address, listDebtors(transactions)
	markers := []iso20022.Marker{e.message.DeriveScopeMarker()}
	for _, debtor := range debtors {
		markers = append(markers, e.message.DeriveIDMarker(debtor))
	}
	if e.message.Scope != "" {
		for _, debtor := range debtors {
			markers = append(markers, e.message.DeriveUnscopedIDMarker(debtor))
		}
	}
	var states []markerState
	for batch := range slices.Chunk(markers, maxMarkerBatch) {
		keys := make([]protocol.IdempotencyKey, len(batch)*keyed.RangeSize)
		for index := range keys {
			keys[index] = protocol.IdempotencyKey{Series: batch[index/keyed.RangeSize][0].Series, Index: uint64(index % keyed.RangeSize)}
		}
		statuses, err := e.ledger.GetKeyStatuses(ctx, account, keys)
		if err != nil {
			return markerStates{}, err
		}
		for markerIndex, marker := range batch {
			var state markerState
			for index := markerIndex * keyed.RangeSize; index < (markerIndex+1)*keyed.RangeSize; index++ {
				if isOwn := slices.Contains(marker[:], keys[index]); statuses[index].Status != keyed.StatusOpen {
					state.hasKeys, state.hasOtherValue = true, state.hasOtherValue || !isOwn
				} else if isOwn {
					state.openKeys = append(state.openKeys, keys[index])
				}
			}
			states = append(states, state)
		}
	}
	states[0].hasOtherValue = states[0].hasOtherValue || e.message.Scope == "" && states[0].hasKeys
	content, err := e.ledger.GetKeyStatus(ctx, account, e.message.DeriveContentKey())
	result := markerStates{
		byDebtor: map[string]markerState{}, unscopedByDebtor: map[string]markerState{}, scope: states[0], isSentWithoutScope: content.Status != keyed.StatusOpen,
	}
	for index, debtor := range debtors {
		result.byDebtor[debtor] = states[index+1]
	}
	for index, state := range states[1+len(debtors):] {
		result.unscopedByDebtor[debtors[index]] = state
	}
	return result, err
}

// findReuse returns why s forbids paying transaction, whose ID is open, or nil.
func (s markerStates) findReuse(transaction *iso20022.Transaction) *iso20022.Reason {
	switch {
	case s.scope.hasOtherValue:
		return reusedContentReason
	case s.byDebtor[transaction.Debtor].hasOtherValue:
		return reusedMessageIDReason
	default:
		return nil
	}
}

// writeMarkers must precede every payment of due, which have one payer. It rejects
// those that a concurrent request with an edited message or another scope may pay.
func (e *execution) writeMarkers(ctx context.Context, before markerStates, due []*iso20022.Transaction) error {
	var keys []protocol.IdempotencyKey
	if e.message.Scope != "" {
		keys = slices.Clone(before.scope.openKeys)
	} else if !before.isSentWithoutScope {
		keys = append(keys, e.message.DeriveContentKey())
	}
	for _, debtor := range listDebtors(due) {
		keys = append(keys, before.byDebtor[debtor].openKeys...)
		if unscoped := before.unscopedByDebtor[debtor]; !unscoped.hasOtherValue {
			keys = append(keys, unscoped.openKeys...)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	if err := e.cancelKeys(ctx, due[0], keys); err != nil {
		return err
	}
	after, err := e.readMarkers(ctx, due)
	if err != nil {
		return err
	} else if e.message.Scope != "" && after.isSentWithoutScope != before.isSentWithoutScope {
		return errSentWithoutScope
	}
	for _, transaction := range due {
		if reason := after.findReuse(transaction); reason != nil {
			transaction.Outcome = newRejectedOutcome(reason)
		}
	}
	return nil
}

// cancelKeys cancels keys of transaction's payer.
func (e *execution) cancelKeys(ctx context.Context, transaction *iso20022.Transaction, keys []protocol.IdempotencyKey) error {
	account, asset := transaction.Payer.Address, e.assets[transaction.Currency].ID
	cancels, cancelContext := errgroup.WithContext(ctx)
	cancels.SetLimit(maxConcurrentCancels)
	for _, key := range keys {
		cancels.Go(func() error {
			ctx, cancel := context.WithTimeout(cancelContext, e.config.RequestTimeout)
			defer cancel()
			_, err := e.ledger.CancelKeyFor(ctx, account, keyed.Cancel{Key: key, Asset: asset}, e.config.Accounts[account]...)
			if err == nil {
				e.recordAnswer()
			}
			return err
		})
	}
	return cancels.Wait()
}
