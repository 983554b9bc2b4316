package gateway

import (
	"context"
	"fmt"
	"slices"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/protocol"
)

// debtor has the valid transactions of a pain.001 that one account pays.
type debtor struct {
	address      protocol.Address
	transactions []*iso20022.Transaction
	balances     map[protocol.AssetID]*client.Balance
	markers      markerStates
	// isUnfunded means that selectDue has withheld transactions for their balance.
	isUnfunded bool
}

// payInitiation pays a pain.001.
func (e *execution) payInitiation(ctx context.Context) {
	groups := groupByPayer(e.prepareTransactions(ctx))
	runForAccounts(sortAccounts(groups), func(account protocol.Address) error {
		if due, err := e.prepareDebtor(ctx, &debtor{address: account, transactions: groups[account]}); err != nil {
			setOutcomes(due, newReadFailureOutcome(err))
		}
		return nil
	})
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
	e.runTransactions(ctx, e.takeOverIDs(ctx, firsts), e.payTransaction)
	e.runTransactions(ctx, e.takeOverIDs(ctx, slices.DeleteFunc(repetitions, inheritFailure)), e.payTransaction)
}

// prepareDebtor is selectDue, followed by the cancels that must precede the payments of d.
func (e *execution) prepareDebtor(ctx context.Context, d *debtor) ([]*iso20022.Transaction, error) {
	due, err := e.selectDue(ctx, d)
	if err == nil && d.isUnfunded {
		if due, err = d.transactions, e.catchUp(ctx); err == nil {
			due, err = e.selectDue(ctx, d)
		}
	}
	if err != nil || e.IsDryRun || len(due) == 0 {
		return due, err
	}
	return due, e.writeMarkers(ctx, d.markers, due)
}

func (e *execution) payTransaction(ctx context.Context, transaction *iso20022.Transaction) (iso20022.Outcome, error) {
	outcome, err := e.Pay(ctx, buildPaymentRequest(transaction))
	return e.translateDebit(ctx, outcome, err)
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
		return e.rejectUnmigrated(ctx, d)
	} else if err := e.readDebtor(ctx, d); err != nil {
		return d.transactions, err
	}
	outcomes := map[client.PaymentStatus]iso20022.Outcome{
		client.PaymentOpen: {Status: iso20022.StatusAccepted}, client.PaymentPaid: paidEarlierOutcome, client.PaymentConflict: conflictOutcome,
		client.PaymentCanceled: canceledOutcome, statusTakenOver: takenOverOutcome,
	}
	err := e.visitStatuses(ctx, d.address, d.transactions, func(transaction *iso20022.Transaction, status client.PaymentStatus, _ protocol.Address) {
		outcome, isKnown := outcomes[status]
		switch {
		case status.IsHold():
			outcome = conflictOutcome
		case !isKnown:
			outcome = newPendingOutcome("", "the ledger's status of the payment ID is %s", status)
		case status == client.PaymentOpen && d.markers.isReused[transaction.Debtor]:
			outcome = reusedMessageIDOutcome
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

// rejectUnmigrated is selectDue for an account that cannot pay. A former account of its debtors may have paid.
func (e *execution) rejectUnmigrated(ctx context.Context, d *debtor) ([]*iso20022.Transaction, error) {
	if err := e.catchUp(ctx); err != nil {
		return d.transactions, err
	}
	defect := iso20022.NewReason(iso20022.CodeForbidden, "account %s has not migrated: run `nerova account migrate`", d.address)
	for _, transaction := range d.transactions {
		transaction.Defect = defect
	}
	e.rejectUnlessUsed(ctx, d.address, d.transactions)
	return nil, nil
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
	if len(d.markers.hasContentKey) > 0 {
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
