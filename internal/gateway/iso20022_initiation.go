package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

const maxConcurrentDebtors = 64

// debtor has the valid transactions of a pain.001 that one account pays.
type debtor struct {
	address      protocol.Address
	transactions []*iso20022.Transaction
	balances     map[protocol.AssetID]*client.Balance
	markers      markerStates
	// openAliasKeys are the alias keys that restoreUnscopedIDs requires to be canceled.
	openAliasKeys []protocol.IdempotencyKey
	// isUnfunded means that selectDue has withheld transactions for their balance.
	isUnfunded bool
}

// payInitiation pays a pain.001.
func (e *execution) payInitiation(ctx context.Context) {
	debtors := map[protocol.Address]*debtor{}
	for _, transaction := range e.separateDefective(ctx) {
		address := transaction.Payer.Address
		if debtors[address] == nil {
			debtors[address] = &debtor{address: address}
		}
		debtors[address].transactions = append(debtors[address].transactions, transaction)
	}
	var preparations errgroup.Group
	preparations.SetLimit(maxConcurrentDebtors)
	for _, d := range debtors {
		preparations.Go(func() error {
			due, err := e.prepareDebtor(ctx, d)
			if err != nil {
				setOutcomes(due, newReadFailureOutcome(err))
			}
			return nil
		})
	}
	_ = preparations.Wait()
	if e.IsDryRun {
		return
	}
	var firsts, repetitions []*iso20022.Transaction
	for _, transaction := range e.message.Transactions {
		if transaction.Outcome.Status == iso20022.StatusAccepted && transaction.First == nil {
			firsts = append(firsts, transaction)
		} else if transaction.Outcome.Status == iso20022.StatusAccepted {
			repetitions = append(repetitions, transaction)
		}
	}
	e.runTransactions(ctx, firsts, e.payTransaction)
	e.runTransactions(ctx, slices.DeleteFunc(repetitions, inheritFailure), e.payTransaction)
}

// prepareDebtor is selectDue, followed by the cancels that must precede the payments of d.
func (e *execution) prepareDebtor(ctx context.Context, d *debtor) ([]*iso20022.Transaction, error) {
	due, err := e.selectDue(ctx, d)
	if err == nil && d.isUnfunded {
		if due, err = d.transactions, e.catchUp(ctx); err == nil {
			due, err = e.selectDue(ctx, d)
		}
	}
	if err != nil || e.IsDryRun {
		return due, err
	}
	if len(due) > 0 {
		err = e.writeMarkers(ctx, d.markers, due)
	}
	if err == nil && len(d.openAliasKeys) > 0 && !d.markers.scope.hasOtherValue {
		if err = e.cancelKeys(ctx, d.transactions[0], d.openAliasKeys); err != nil {
			due = d.transactions
		}
	}
	return due, err
}

func (e *execution) payTransaction(ctx context.Context, transaction *iso20022.Transaction) (iso20022.Outcome, error) {
	return translateOutcome(e.Pay(ctx, buildPaymentRequest(transaction)))
}

// inheritFailure gives transaction the status of its First, if that is rejected or pending, and reports whether it did.
func inheritFailure(transaction *iso20022.Transaction) bool {
	first := transaction.First
	if first == nil || first.Outcome.Status != iso20022.StatusRejected && first.Outcome.Status != iso20022.StatusPending {
		return false
	}
	reason := iso20022.NewReason(first.Outcome.Reason.Code, "it waits for a transaction with the same creditor and EndToEndId: %s", first.Outcome.Reason.Text)
	transaction.Outcome = iso20022.Outcome{Status: first.Outcome.Status, Reason: reason}
	return true
}

// selectDue returns the transactions of d to send, which get iso20022.StatusAccepted, and sets the
// final outcome of the others. With an error, it returns those whose outcome it could not decide.
func (e *execution) selectDue(ctx context.Context, d *debtor) (due []*iso20022.Transaction, _ error) {
	if e.isStalled(ctx) {
		return d.transactions, errStalled
	} else if mode, err := e.ledger.GetPaymentMode(ctx, d.address); err != nil {
		return d.transactions, err
	} else if mode != client.PaymentModeRecords {
		setOutcomes(d.transactions, newRejectedOutcome(iso20022.NewReason(iso20022.CodeForbidden, "account %s has not migrated: run `nerova account migrate`", d.address)))
		return nil, nil
	} else if err := e.readDebtor(ctx, d); err != nil {
		return d.transactions, err
	}
	if err := e.restoreUnscopedIDs(ctx, d); err != nil {
		return d.transactions, err
	}
	outcomes := map[client.PaymentStatus]iso20022.Outcome{
		client.PaymentOpen: {Status: iso20022.StatusAccepted}, client.PaymentPaid: paidEarlierOutcome, client.PaymentConflict: conflictOutcome, client.PaymentCanceled: canceledOutcome,
	}
	err := e.visitStatuses(ctx, d.address, d.transactions, func(transaction *iso20022.Transaction, status client.PaymentStatus) {
		outcome, isKnown := outcomes[status]
		if status.IsHold() {
			outcome = conflictOutcome
		} else if !isKnown {
			outcome = newPendingOutcome("", "the ledger's status of the payment ID is %s", status)
		} else if reason := d.markers.findReuse(transaction); status == client.PaymentOpen && reason != nil {
			outcome = newRejectedOutcome(reason)
		}
		transaction.Outcome = outcome
	})
	if err != nil {
		return d.transactions, err
	}
	for _, transaction := range d.transactions {
		if transaction.Outcome.Status == iso20022.StatusAccepted && !inheritFailure(transaction) {
			due = append(due, transaction)
		}
	}
	return e.withholdUnfunded(d, due), nil
}

// restoreUnscopedIDs gives their UnscopedID to the transactions that a request without a scope has paid, or may still pay.
// A sender chooses a scope after such a request has paid some transactions, and rejected the others as possible repetitions.
// The scoped ID then stays open, so a canceled alias key records the restoration. An edited copy in that scope
// thus also gets its UnscopedID, and conflicts instead of paying again.
func (e *execution) restoreUnscopedIDs(ctx context.Context, d *debtor) error {
	// A set of repeated identities has the scope of its first transaction.
	var firsts, unscoped []*iso20022.Transaction
	for _, transaction := range d.transactions {
		if transaction.UnscopedID != "" && transaction.First == nil {
			firsts = append(firsts, transaction)
		}
	}
	originals := map[*iso20022.Transaction]*iso20022.Transaction{}
	err := e.visitStatuses(ctx, d.address, firsts, func(first *iso20022.Transaction, status client.PaymentStatus) {
		if status == client.PaymentOpen {
			candidate := *first
			candidate.PaymentID, originals[&candidate] = first.UnscopedID, first
			unscoped = append(unscoped, &candidate)
		}
	})
	if err != nil {
		return err
	}
	isRestored, hasAlias := map[*iso20022.Transaction]bool{}, map[*iso20022.Transaction]bool{}
	for batch := range slices.Chunk(unscoped, maxStatusBatch) {
		keys := make([]protocol.IdempotencyKey, len(batch))
		for index, candidate := range batch {
			keys[index] = originals[candidate].DeriveAliasKey()
		}
		statuses, err := e.ledger.GetKeyStatuses(ctx, d.address, keys)
		if err != nil {
			return err
		}
		e.recordAnswer()
		for index, status := range statuses {
			hasAlias[batch[index]] = status.Status != keyed.StatusOpen
		}
	}
	err = e.visitStatuses(ctx, d.address, unscoped, func(candidate *iso20022.Transaction, status client.PaymentStatus) {
		first := originals[candidate]
		isRestored[first] = hasAlias[candidate] || status == client.PaymentPaid || status == client.PaymentOpen && d.markers.isSentWithoutScope
		if isRestored[first] && !hasAlias[candidate] {
			d.openAliasKeys = append(d.openAliasKeys, first.DeriveAliasKey())
		}
	})
	for _, transaction := range d.transactions {
		if isRestored[cmp.Or(transaction.First, transaction)] {
			transaction.PaymentID, transaction.UnscopedID = transaction.UnscopedID, ""
		}
	}
	return err
}

// readDebtor reads in an order that a concurrent call with the same message cannot mislead.
// That call writes the markers first, so if they are absent, it has not spent any of the balances.
func (e *execution) readDebtor(ctx context.Context, d *debtor) (err error) {
	d.balances = map[protocol.AssetID]*client.Balance{}
	for _, transaction := range d.transactions {
		if asset := e.assets[transaction.Currency]; d.balances[asset.ID] == nil {
			if d.balances[asset.ID], err = e.ledger.GetBalance(ctx, d.address, asset.ID); err != nil {
				return fmt.Errorf("read the balance of %s: %w", asset.Code, err)
			}
		}
	}
	d.markers, err = e.readMarkers(ctx, d.transactions)
	return err
}

// withholdUnfunded returns those of due in whose asset d can pay all. A failure on the ledger would close the IDs of the others,
// while withholding lets the same message pay once the account is funded. They are pending if an earlier call may have signed them.
func (e *execution) withholdUnfunded(d *debtor, due []*iso20022.Transaction) []*iso20022.Transaction {
	sums, defects := map[string]protocol.Amount{}, map[string]*iso20022.Reason{}
	for _, transaction := range due {
		transfer, _ := e.convertMoney(transaction.Money)
		sum, isInRange := sums[transaction.Currency].Add(transfer.Amount)
		if sums[transaction.Currency] = sum; !isInRange {
			sums[transaction.Currency] = protocol.MaxAmount()
		}
	}
	for currency, sum := range sums {
		asset := e.assets[currency]
		if balance := d.balances[asset.ID]; balance.IsFrozen {
			defects[currency] = iso20022.NewReason(iso20022.CodeBlockedAccount, "the balance of %s is frozen, so this request sent no payment in it", currency)
		} else if balance.Amount.Compare(sum) < 0 {
			defects[currency] = iso20022.NewReason(iso20022.CodeInsufficientFunds,
				"the account has %s %s and the payments need %s, so this request sent none: fund the account, and send the message again", asset.formatAmount(balance.Amount), currency, asset.formatAmount(sum))
		}
	}
	d.isUnfunded = len(defects) > 0
	status := iso20022.StatusRejected
	if d.markers.isSent() {
		status = iso20022.StatusPending
	}
	return slices.DeleteFunc(due, func(transaction *iso20022.Transaction) bool {
		defect := defects[transaction.Currency]
		if defect != nil {
			transaction.Outcome = iso20022.Outcome{Status: status, Reason: defect}
		}
		return defect != nil
	})
}
