package gateway

import (
	"context"
	"slices"

	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

// maxMarkerBatch bounds the markers of one read.
const maxMarkerBatch = 64

// markerStates is what the ledger has of the markers of some transactions with one payer. A marker is
// in every account that has registered its debtor, so two requests with different payers share at least one copy of it.
type markerStates struct {
	// openKeys has, by debtor, the keys of the MsgId's marker that are still to be canceled.
	openKeys map[string][]payment.AccountKey
	// isReused has the debtors whose marker has the value of other transactions.
	isReused map[string]bool
	// hasContentKey has the accounts in which a request may have signed these transactions, under any MsgId.
	hasContentKey map[protocol.Address]bool
}

func (e *execution) readMarkers(ctx context.Context, transactions []*iso20022.Transaction) (markerStates, error) {
	states := markerStates{openKeys: map[string][]payment.AccountKey{}, isReused: map[string]bool{}, hasContentKey: map[protocol.Address]bool{}}
	groups := groupTransactions(transactions, e.listOtherAccounts)
	groups[transactions[0].Payer.Address] = transactions
	for _, account := range sortAccounts(groups) {
		for debtors := range slices.Chunk(listDebtors(groups[account]), maxMarkerBatch) {
			if err := e.readMarkerBatch(ctx, account, debtors, states); err != nil {
				return states, err
			}
		}
		content, err := e.ledger.GetKeyStatus(ctx, account, e.message.DeriveContentKey())
		if err != nil {
			return states, err
		} else if content.Status != keyed.StatusOpen {
			states.hasContentKey[account] = true
		}
	}
	return states, nil
}

// readMarkerBatch adds the markers of debtors in account to states.
func (e *execution) readMarkerBatch(ctx context.Context, account protocol.Address, debtors []string, states markerStates) error {
	markers, keys := make([]iso20022.Marker, len(debtors)), make([]protocol.IdempotencyKey, len(debtors)*keyed.RangeSize)
	for index, debtor := range debtors {
		markers[index] = e.message.DeriveIDMarker(debtor)
	}
	for index := range keys {
		keys[index] = protocol.IdempotencyKey{Series: markers[index/keyed.RangeSize][0].Series, Index: uint64(index % keyed.RangeSize)}
	}
	statuses, err := e.ledger.GetKeyStatuses(ctx, account, keys)
	for index, status := range statuses {
		debtor, isOwn := debtors[index/keyed.RangeSize], slices.Contains(markers[index/keyed.RangeSize][:], keys[index])
		if isOpen := status.Status == keyed.StatusOpen; isOwn && isOpen {
			states.openKeys[debtor] = append(states.openKeys[debtor], payment.AccountKey{Account: account, Key: keys[index]})
		} else if !isOwn && !isOpen {
			states.isReused[debtor] = true
		}
	}
	return err
}

// writeMarkers must precede every payment of due, which have one payer. It rejects those that a concurrent request with an edited message may pay.
func (e *execution) writeMarkers(ctx context.Context, before markerStates, due []*iso20022.Transaction) error {
	var keys []payment.AccountKey
	if account := due[0].Payer.Address; !before.hasContentKey[account] {
		keys = append(keys, payment.AccountKey{Account: account, Key: e.message.DeriveContentKey()})
	}
	for _, debtor := range listDebtors(due) {
		keys = append(keys, before.openKeys[debtor]...)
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
	}
	for _, transaction := range due {
		if after.isReused[transaction.Debtor] {
			transaction.Outcome = reusedMessageIDOutcome
		}
	}
	return nil
}
