package gateway

import (
	"context"
	"slices"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
)

// minHoldBatch is the number of a payer's transactions from which their holds are read together.
const minHoldBatch = 16

// runWithHolds is runTransactions for a handler that needs the hold of each transaction.
func (e *execution) runWithHolds(ctx context.Context, transactions []*iso20022.Transaction, handle transactionHandler) {
	for batch := range slices.Chunk(transactions, maxStatusBatch) {
		idsByPayer := map[protocol.Address][]string{}
		for _, transaction := range batch {
			if transaction.Defect == nil {
				idsByPayer[transaction.Payer.Address] = append(idsByPayer[transaction.Payer.Address], transaction.PaymentID)
			}
		}
		e.holds = map[holdKey]*client.HoldState{}
		unusedIDs := e.readHolds(ctx, idsByPayer)
		// A reservation needs no proof of absence, because the ledger decides it. Any other message may be ahead of this gateway's node.
		if isReservation := e.message.Type == iso20022.TypeCreditTransfer && !e.IsIncoming; !isReservation && len(unusedIDs) > 0 {
			e.confirmUnused(ctx, unusedIDs)
		}
		e.runTransactions(ctx, batch, handle)
	}
}

// readHolds adds the holds with those IDs to e.holds, and returns the IDs that are unused. What it cannot
// read, for example with a token that excludes the payer, the handlers read one by one.
func (e *execution) readHolds(ctx context.Context, idsByPayer map[protocol.Address][]string) (unusedIDs map[protocol.Address][]string) {
	unusedIDs = map[protocol.Address][]string{}
	for payer, ids := range idsByPayer {
		if len(ids) < minHoldBatch || e.isStalled(ctx) {
			continue
		}
		keys := make([]protocol.IdempotencyKey, len(ids))
		for index, id := range ids {
			keys[index] = record.DeriveKey(id)
		}
		statuses, err := e.ledger.GetKeyStatuses(ctx, payer, keys)
		if err != nil {
			continue
		}
		e.recordAnswer()
		for index, status := range statuses {
			if status.Status == keyed.StatusOpen {
				unusedIDs[payer] = append(unusedIDs[payer], ids[index])
			} else if !status.Record.Status.IsHold() {
				continue
			} else if state, err := client.DecodeHoldState(payer, status.Record, status.Block); err == nil {
				e.holds[newHoldKey(payer, ids[index])] = &state
			}
		}
	}
	return unusedIDs
}

// confirmUnused is confirmAbsence for many IDs. It adds those that are still unused to e.holds as nil.
func (e *execution) confirmUnused(ctx context.Context, idsByPayer map[protocol.Address][]string) {
	if e.catchUp(ctx) != nil {
		return
	}
	for payer, ids := range e.readHolds(ctx, idsByPayer) {
		for _, id := range ids {
			e.holds[newHoldKey(payer, id)] = nil
		}
	}
}

// findHold is GetHold, which it calls only if e.holds lacks the answer.
func (e *execution) findHold(ctx context.Context, payer protocol.Address, id string) (Outcome, error) {
	state, isRead := e.holds[newHoldKey(payer, id)]
	if !isRead {
		return e.GetHold(ctx, payer, id)
	} else if state == nil {
		return Outcome{}, newNoHoldError(payer, id)
	}
	return e.convertHoldState(ctx, *state)
}
