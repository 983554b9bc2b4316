package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"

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
	// isContentSent and isIDUsed are the statuses of the message's markers.
	isContentSent, isIDUsed bool
}

// payInitiation pays a pain.001.
func (e *execution) payInitiation(ctx context.Context) {
	debtors := map[protocol.Address]*debtor{}
	for _, transaction := range e.separateDefective(ctx) {
		address := transaction.Payer.Address
		if debtors[address] == nil {
			debtors[address] = &debtor{address: address, balances: map[protocol.AssetID]*client.Balance{}}
		}
		debtors[address].transactions = append(debtors[address].transactions, transaction)
	}
	var preparations errgroup.Group
	var markings sync.WaitGroup
	defer markings.Wait()
	preparations.SetLimit(maxConcurrentDebtors)
	for _, d := range debtors {
		preparations.Go(func() error {
			contentKey, idKey := e.message.DeriveMarkers(d.address)
			due, err := e.selectDue(ctx, d, contentKey, idKey)
			if err == nil && len(due) > 0 && !e.IsDryRun && !d.isContentSent {
				err = e.closeMarker(ctx, due[0], contentKey)
			}
			if err != nil {
				setOutcomes(due, newReadFailureOutcome(err))
			} else if len(due) > 0 && !e.IsDryRun && !d.isIDUsed {
				// This marker only guards against a later, edited message, so its failure stops nothing.
				markings.Go(func() { _ = e.closeMarker(ctx, due[0], idKey) })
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
func (e *execution) selectDue(ctx context.Context, d *debtor, contentKey, idKey protocol.IdempotencyKey) (due []*iso20022.Transaction, _ error) {
	if e.isStalled(ctx) {
		return d.transactions, errStalled
	} else if mode, err := e.ledger.GetPaymentMode(ctx, d.address); err != nil {
		return d.transactions, err
	} else if mode != client.PaymentModeRecords {
		setOutcomes(d.transactions, newRejectedOutcome(iso20022.NewReason(iso20022.CodeForbidden, "account %s has not migrated: run `nerova account migrate`", d.address)))
		return nil, nil
	} else if err := e.readDebtor(ctx, d, contentKey, idKey); err != nil {
		return d.transactions, err
	}
	reusedID := newRejectedOutcome(iso20022.NewReason(iso20022.CodeDuplicateMessage,
		"MsgId %q was used for other transactions, so this may be a changed copy of a paid one: if it is not, send it under a new MsgId", e.message.ID))
	outcomes := map[client.PaymentStatus]iso20022.Outcome{
		client.PaymentOpen: {Status: iso20022.StatusAccepted}, client.PaymentPaid: paidEarlierOutcome, client.PaymentConflict: conflictOutcome, client.PaymentCanceled: canceledOutcome,
	}
	err := e.visitStatuses(ctx, d.address, d.transactions, func(transaction *iso20022.Transaction, status client.PaymentStatus) {
		outcome, isKnown := outcomes[status]
		if !isKnown {
			outcome = newPendingOutcome("", "the ledger's status of the payment ID is %s", status)
		} else if status == client.PaymentOpen && d.isIDUsed && !d.isContentSent {
			outcome = reusedID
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
	if d.isContentSent {
		// Transactions that an earlier call has signed may still succeed, so only the ledger can reject these.
		return due, nil
	}
	return e.rejectUnfunded(d, due), nil
}

// readDebtor reads in an order that a concurrent call with the same message cannot mislead. That call closes
// contentKey first, so if it is still open, the call has not closed idKey or spent any of the balances.
func (e *execution) readDebtor(ctx context.Context, d *debtor, contentKey, idKey protocol.IdempotencyKey) (err error) {
	for _, transaction := range d.transactions {
		if asset := e.assets[transaction.Currency]; d.balances[asset.ID] == nil {
			if d.balances[asset.ID], err = e.ledger.GetBalance(ctx, d.address, asset.ID); err != nil {
				return fmt.Errorf("read the balance of %s: %w", asset.Code, err)
			}
		}
	}
	idStatus, err := e.ledger.GetKeyStatus(ctx, d.address, idKey)
	if err != nil {
		return err
	}
	contentStatus, err := e.ledger.GetKeyStatus(ctx, d.address, contentKey)
	d.isIDUsed, d.isContentSent = idStatus.Status != keyed.StatusOpen, contentStatus.Status != keyed.StatusOpen
	return err
}

// rejectUnfunded returns those of due in whose asset d can pay all. A failure on the ledger would close
// the IDs of the others, while this rejection lets the same message pay once the account is funded.
func (e *execution) rejectUnfunded(d *debtor, due []*iso20022.Transaction) []*iso20022.Transaction {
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
			defects[currency] = iso20022.NewReason(iso20022.CodeBlockedAccount, "the balance of %s is frozen, so no payment in it was sent", currency)
		} else if balance.Amount.Compare(sum) < 0 {
			defects[currency] = iso20022.NewReason(iso20022.CodeInsufficientFunds,
				"the account has %s %s and the payments need %s, so none was sent", asset.formatAmount(balance.Amount), currency, asset.formatAmount(sum))
		}
	}
	return slices.DeleteFunc(due, func(transaction *iso20022.Transaction) bool {
		if defect := defects[transaction.Currency]; defect != nil {
			transaction.Outcome = newRejectedOutcome(defect)
		}
		return transaction.Outcome.Status == iso20022.StatusRejected
	})
}

// closeMarker cancels key for the payer of transaction.
func (e *execution) closeMarker(ctx context.Context, transaction *iso20022.Transaction, key protocol.IdempotencyKey) error {
	ctx, cancel := context.WithTimeout(ctx, e.config.RequestTimeout)
	defer cancel()
	account := transaction.Payer.Address
	_, err := e.ledger.CancelKeyFor(ctx, account, keyed.Cancel{Key: key, Asset: e.assets[transaction.Currency].ID}, e.config.Accounts[account]...)
	if err == nil {
		e.recordAnswer()
	}
	return err
}
