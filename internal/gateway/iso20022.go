package gateway

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/protocol"
)

// DefaultHoldDuration is the lifetime of the holds of a pacs.008.
const DefaultHoldDuration = time.Hour

const (
	// maxMessageWindow bounds the transactions of one message that are in progress.
	maxMessageWindow = 32768
	// maxStatusBatch bounds the memory of one read of statuses. More keys share more proofs.
	maxStatusBatch     = 1 << 18
	overloadRetryDelay = time.Second
)

// MessageOptions say how ExecuteMessage treats a message.
type MessageOptions struct {
	// IsIncoming means that another bank wrote the message. It is then only compared with the ledger, whatever accounts it names.
	IsIncoming bool
	// HoldDuration is that of the holds of an outgoing pacs.008.
	HoldDuration time.Duration
	// IsDryRun gives iso20022.StatusAccepted to the transactions of a pain.001 that would be sent.
	IsDryRun bool
	// ReportProgress is optional, and is called concurrently.
	ReportProgress func(doneCount, totalCount int)
}

// execution is one call of ExecuteMessage.
type execution struct {
	*Service
	MessageOptions
	message *iso20022.Message
	// assets has those currencies of the message that the ledger has.
	assets map[string]Asset
}

// ExecuteMessage sets the Outcome of each transaction of message, within Config.RequestTimeout of the
// last answer of a node. An *Error means that nothing was submitted, and leaves every outcome pending.
func (s *Service) ExecuteMessage(ctx context.Context, message *iso20022.Message, options MessageOptions) error {
	if message.Type == iso20022.TypeInitiation && options.IsIncoming {
		return NewError(CodeInvalidRequest, "a pain.001 is always an instruction to pay, so it cannot be an incoming message")
	}
	e := &execution{Service: s, MessageOptions: options, message: message}
	_, err := runCall(ctx, s, func(ctx context.Context) (_ struct{}, err error) {
		if err = s.requireRecords(ctx, "ISO 20022"); err == nil {
			e.assets, err = s.findCurrencies(ctx, message)
		}
		return struct{}{}, err
	})
	if err != nil {
		return err
	}
	switch {
	case message.Type == iso20022.TypeInitiation:
		e.payInitiation(ctx)
	case message.Type == iso20022.TypeCreditTransfer && options.IsIncoming:
		e.runTransactions(ctx, message.Transactions, e.checkCreditTransfer)
	case message.Type == iso20022.TypeCreditTransfer:
		e.submitValid(ctx, e.reserveCreditTransfer)
	case message.Type == iso20022.TypeReturn && options.IsIncoming:
		e.runTransactions(ctx, message.Transactions, e.checkReturn)
	case message.Type == iso20022.TypeReturn:
		e.submitValid(ctx, e.payReturn)
	case message.Type == iso20022.TypeStatusReport && !options.IsIncoming:
		e.runTransactions(ctx, message.Transactions, e.applyStatus)
	default:
		e.runTransactions(ctx, message.Transactions, e.reportStatus)
	}
	return nil
}

func (s *Service) findCurrencies(ctx context.Context, message *iso20022.Message) (_ map[string]Asset, err error) {
	table := s.assets.Load()
	for _, transaction := range message.Transactions {
		if _, isKnown := table.byCode[transaction.Currency]; !isKnown && transaction.Currency != "" {
			if table, err = s.readAssets(ctx); err != nil {
				return nil, err
			}
			break
		}
	}
	return table.byCode, nil
}

// transactionHandler returns the outcome of transaction. An error makes it pending, unless it shows that the transaction is invalid.
type transactionHandler func(ctx context.Context, transaction *iso20022.Transaction) (iso20022.Outcome, error)

// runTransactions runs handle concurrently. It repeats a call that met overload, and starts
// no further call once Config.RequestTimeout has passed without any answer.
func (e *execution) runTransactions(ctx context.Context, transactions []*iso20022.Transaction, handle transactionHandler) {
	var nextIndex, doneCount, answeredAt atomic.Int64
	startedAt, notSent := time.Now(), newPendingOutcome("", "it was not processed, because the ledger did not answer: send the message again")
	isStalled := func() bool {
		return ctx.Err() != nil || time.Since(startedAt)-time.Duration(answeredAt.Load()) > e.config.RequestTimeout
	}
	runTransaction := func(transaction *iso20022.Transaction) {
		for transaction.Outcome = notSent; !isStalled(); {
			outcome, err := handle(ctx, transaction)
			if err == nil {
				transaction.Outcome = outcome
				answeredAt.Store(int64(time.Since(startedAt)))
				return
			}
			failure := ConvertError(err)
			transaction.Outcome = newPendingOutcome("", "%s; send the message again", failure.Message)
			if failure.Code != CodeOverloaded {
				return
			}
			select {
			case <-time.After(overloadRetryDelay):
			case <-ctx.Done():
			}
		}
	}
	var workers sync.WaitGroup
	for range min(len(transactions), maxMessageWindow) {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(len(transactions)); index = nextIndex.Add(1) - 1 {
				runTransaction(transactions[index])
				if count := doneCount.Add(1); count%maxMessageWindow == 0 && e.ReportProgress != nil {
					e.ReportProgress(int(count), len(transactions))
				}
			}
		})
	}
	workers.Wait()
}

// getLedgerID returns the account that pays transaction, which may be nil, and the ID under which it does.
func (e *execution) getLedgerID(transaction *iso20022.Transaction) (*iso20022.Party, string) {
	if e.message.Type == iso20022.TypeReturn {
		return transaction.Payee, transaction.Original.ReturnPaymentID
	}
	return transaction.Payer, transaction.PaymentID
}

// convertMoney returns the transfer of transaction's amount, without a recipient.
func (e *execution) convertMoney(money iso20022.Money) (protocol.Transfer, *iso20022.Reason) {
	asset, isKnown := e.assets[money.Currency]
	if !isKnown {
		return protocol.Transfer{}, iso20022.NewReason(iso20022.CodeCurrency, "the ledger has no asset %s", money.Currency)
	}
	amount, err := protocol.ParseDecimal(money.Amount, asset.Scale)
	if err != nil {
		return protocol.Transfer{}, iso20022.NewReason(iso20022.CodeInvalidAmount, "%s %v", money.Currency, err)
	} else if amount.IsZero() {
		return protocol.Transfer{}, iso20022.NewReason(iso20022.CodeZeroAmount, "the amount is 0")
	}
	return protocol.Transfer{Asset: asset.ID, Amount: amount}, nil
}

// findDefect returns why an outgoing payment cannot be sent now, or nil.
func (e *execution) findDefect(ctx context.Context, transaction *iso20022.Transaction, now time.Time) *iso20022.Reason {
	// The sender's clock may be ahead when it asks for an immediate execution.
	const maxClockSkew = 5 * time.Second
	_, moneyDefect := e.convertMoney(transaction.Money)
	if defect := cmp.Or(transaction.Defect, moneyDefect); defect != nil {
		return defect
	}
	switch account, _ := e.getLedgerID(transaction); {
	case !e.HasAccount(ctx, account.Address) || len(e.config.Accounts[account.Address]) == 0 && !e.IsDryRun:
		return iso20022.NewReason(iso20022.CodeForbidden, "there is no key for %s, which is account %s", account.Identifier, account.Address)
	case transaction.NotBefore.Sub(now) > maxClockSkew:
		return iso20022.NewReason(iso20022.CodeFutureDate, "the payment is due at %s, and is not stored until then: send it again when it is due", transaction.NotBefore.Format(time.RFC3339))
	case e.message.Type != iso20022.TypeInitiation && transaction.Payer.Address == transaction.Payee.Address:
		return iso20022.NewReason(iso20022.CodeCreditorAccount, "the payer and the payee are both account %s", account.Address)
	default:
		return nil
	}
}

// separateDefective returns the transactions that can be sent, and sets the outcome of the others. One whose ID is used
// stays pending: an earlier message may have paid it, for example before a row was removed from the accounts file.
func (e *execution) separateDefective(ctx context.Context) (valid []*iso20022.Transaction) {
	now, defectiveByAccount := time.Now(), map[protocol.Address][]*iso20022.Transaction{}
	for _, transaction := range e.message.Transactions {
		if transaction.Defect = e.findDefect(ctx, transaction, now); transaction.Defect == nil {
			valid = append(valid, transaction)
		} else if account, id := e.getLedgerID(transaction); account != nil && id != "" && e.HasAccount(ctx, account.Address) {
			defectiveByAccount[account.Address] = append(defectiveByAccount[account.Address], transaction)
		} else {
			transaction.Outcome = newRejectedOutcome(transaction.Defect)
		}
	}
	for account, defective := range defectiveByAccount {
		buildCancel := func(transaction *iso20022.Transaction) (protocol.Operation, error) {
			_, id := e.getLedgerID(transaction)
			return client.Payment{ID: id, From: account}.BuildCancel(0)
		}
		err := e.visitStatuses(ctx, account, defective, buildCancel, func(transaction *iso20022.Transaction, status client.PaymentStatus) {
			if transaction.Outcome = newRejectedOutcome(transaction.Defect); status != client.PaymentOpen && status != client.PaymentCanceled {
				transaction.Outcome = newPendingOutcome(transaction.Defect.Code, "%s; an earlier message with this identifier has the status %s", transaction.Defect.Text, status)
			}
		})
		if err != nil {
			setOutcomes(defective, newReadFailureOutcome(err))
		}
	}
	return valid
}

func (e *execution) submitValid(ctx context.Context, submit transactionHandler) {
	e.runTransactions(ctx, e.separateDefective(ctx), submit)
}

// visitStatuses reads the statuses of the operations of transactions, which belong to account.
func (e *execution) visitStatuses(
	ctx context.Context, account protocol.Address, transactions []*iso20022.Transaction,
	buildOperation func(*iso20022.Transaction) (protocol.Operation, error), visit func(*iso20022.Transaction, client.PaymentStatus),
) error {
	for len(transactions) > 0 {
		batch := transactions[:min(len(transactions), maxStatusBatch)]
		err := e.ledger.VisitPayments(ctx, account, len(batch), func(index int) protocol.Operation {
			operation, err := buildOperation(batch[index])
			if err != nil {
				panic(fmt.Sprintf("a transaction without a defect has an invalid operation: %v", err))
			}
			return operation
		}, func(index int, resolution client.Resolution) { visit(batch[index], resolution.Status) })
		if err != nil {
			return err
		}
		transactions = transactions[len(batch):]
	}
	return nil
}

func buildPaymentRequest(transaction *iso20022.Transaction) PaymentRequest {
	return PaymentRequest{
		Identity{From: transaction.Payer.Address, PaymentID: transaction.PaymentID},
		Contents{
			To: transaction.Payee.Address, Asset: transaction.Currency, Amount: transaction.Amount,
			Reference: transaction.SelectReference(), MessageDigest: transaction.Digest,
		},
	}
}

func setOutcomes(transactions []*iso20022.Transaction, outcome iso20022.Outcome) {
	for _, transaction := range transactions {
		transaction.Outcome = outcome
	}
}
