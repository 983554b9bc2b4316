package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
)

// DefaultHoldDuration is the lifetime of the holds of a pacs.008.
const DefaultHoldDuration = time.Hour

const (
	// paymentWindow and interbankWindow bound the transactions of one message that are in progress. An interbank
	// transaction may need a read of its own, and a node must answer all of those within the client's timeout.
	paymentWindow   = 32768
	interbankWindow = 8192
	// progressInterval counts transactions.
	progressInterval = 50_000
	// maxStatusBatch bounds the memory of one read of statuses. More keys share more proofs.
	maxStatusBatch     = 1 << 17
	overloadRetryDelay = time.Second
	// maxConcurrentAccounts bounds the accounts of one message whose reads and cancels are in progress.
	maxConcurrentAccounts = 64
)

var errStalled = errors.New("the ledger did not answer")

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
	// holds has the results of readHolds for the transactions in progress.
	holds map[holdKey]*client.HoldState
	// registrationErrors has the accounts that must not pay, because registerDebtors has failed.
	registrationErrors map[protocol.Address]error
	// registeredAccounts has the results of findDebtorAccounts.
	registeredAccounts map[iso20022.Registration][]protocol.Address
	// answeredAt is the time since startedAt at which the ledger last decided a transaction.
	startedAt             time.Time
	answeredAt, doneCount atomic.Int64
}

// ExecuteMessage sets the Outcome of each transaction of message, within Config.RequestTimeout of the
// last answer of a node. An *Error means that nothing was submitted, and leaves every outcome pending.
func (s *Service) ExecuteMessage(ctx context.Context, message *iso20022.Message, options MessageOptions) error {
	if message.Type == iso20022.TypeInitiation && options.IsIncoming {
		return NewError(CodeInvalidRequest, "a pain.001 is always an instruction to pay, so it cannot be an incoming message")
	}
	e := &execution{Service: s, MessageOptions: options, message: message, startedAt: time.Now()}
	_, err := runCall(ctx, s, func(ctx context.Context) (_ struct{}, err error) {
		if err = s.requireRecords(ctx, "ISO 20022"); err == nil {
			e.assets, err = s.findCurrencies(ctx, message)
		}
		return struct{}{}, err
	})
	if err != nil {
		return err
	}
	e.recordAnswer()
	switch {
	case message.Type == iso20022.TypeInitiation:
		e.payInitiation(ctx)
	case message.Type == iso20022.TypeCreditTransfer && options.IsIncoming:
		e.runWithHolds(ctx, message.Transactions, e.checkCreditTransfer)
	case message.Type == iso20022.TypeCreditTransfer:
		e.runWithHolds(ctx, e.takeOverIDs(ctx, e.prepareTransactions(ctx)), e.reserveCreditTransfer)
	case message.Type == iso20022.TypeReturn && options.IsIncoming:
		e.runTransactions(ctx, message.Transactions, e.checkReturn)
	case message.Type == iso20022.TypeReturn:
		e.runTransactions(ctx, e.prepareTransactions(ctx), e.payReturn)
	case message.Type == iso20022.TypeStatusReport && !options.IsIncoming:
		e.runWithHolds(ctx, message.Transactions, e.applyStatus)
	default:
		e.runWithHolds(ctx, message.Transactions, e.reportStatus)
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

func (e *execution) recordAnswer() { e.answeredAt.Store(int64(time.Since(e.startedAt))) }

// isStalled reports whether the call has ended, or Config.RequestTimeout has passed without any answer.
func (e *execution) isStalled(ctx context.Context) bool {
	return ctx.Err() != nil || time.Since(e.startedAt)-time.Duration(e.answeredAt.Load()) > e.config.RequestTimeout
}

// runTransactions runs handle concurrently.
func (e *execution) runTransactions(ctx context.Context, transactions []*iso20022.Transaction, handle transactionHandler) {
	window := interbankWindow
	if e.message.Type == iso20022.TypeInitiation {
		window = paymentWindow
	}
	var handlers errgroup.Group
	handlers.SetLimit(window)
	for _, transaction := range transactions {
		// Each message has one waiter, so the messages take turns.
		if e.isStalled(ctx) || e.messageSlots.Acquire(ctx, 1) != nil {
			transaction.Outcome = stalledOutcome
			continue
		}
		handlers.Go(func() error {
			defer e.messageSlots.Release(1)
			transaction.Outcome = e.runTransaction(ctx, transaction, handle)
			if count := e.doneCount.Add(1); count%progressInterval == 0 && e.ReportProgress != nil {
				e.ReportProgress(int(count), len(e.message.Transactions))
			}
			return nil
		})
	}
	_ = handlers.Wait()
}

// runTransaction repeats handle while it meets overload, and does not call it once e is stalled.
func (e *execution) runTransaction(ctx context.Context, transaction *iso20022.Transaction, handle transactionHandler) iso20022.Outcome {
	pending := stalledOutcome
	for !e.isStalled(ctx) {
		outcome, err := handle(ctx, transaction)
		if err == nil {
			e.recordAnswer()
			return outcome
		}
		failure := ConvertError(err)
		if pending = newPendingOutcome("", "%s; send the message again", failure.Message); failure.Code != CodeOverloaded {
			break
		}
		select {
		case <-time.After(overloadRetryDelay):
		case <-ctx.Done():
		}
	}
	return pending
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

// prepareTransactions returns the transactions that have no defect, and sets the outcome of the others. It precedes takeOverIDs.
func (e *execution) prepareTransactions(ctx context.Context) (valid []*iso20022.Transaction) {
	now, defectiveByAccount := time.Now(), map[protocol.Address][]*iso20022.Transaction{}
	var unmapped []*iso20022.Transaction
	for _, transaction := range e.message.Transactions {
		transaction.Defect = e.findDefect(ctx, transaction, now)
		switch account, id := e.getLedgerID(transaction); {
		case transaction.Defect == nil:
			valid = append(valid, transaction)
		case transaction.PaymentID == "":
			transaction.Outcome = newRejectedOutcome(transaction.Defect)
		case id == "": // The ID of a return depends on the account of the original payer.
			transaction.Outcome = iso20022.Outcome{Status: iso20022.StatusPending, Reason: transaction.Defect}
		case account == nil:
			unmapped = append(unmapped, transaction)
		default:
			defectiveByAccount[account.Address] = append(defectiveByAccount[account.Address], transaction)
		}
	}
	// A return needs no registration, because only the account that has received the original can make it.
	hasDebtors := e.message.Type != iso20022.TypeReturn
	if hasDebtors && !e.IsDryRun {
		e.registerDebtors(ctx, valid)
	}
	var err error
	if len(unmapped) > 0 || len(defectiveByAccount) > 0 {
		err = e.catchUp(ctx)
	}
	if err == nil && hasDebtors {
		err = e.findDebtorAccounts(ctx)
	}
	if err != nil {
		for _, undecided := range append(slices.Collect(maps.Values(defectiveByAccount)), unmapped, valid) {
			setOutcomes(undecided, newReadFailureOutcome(err))
		}
		return nil
	}
	for account, defective := range defectiveByAccount {
		e.rejectUnlessUsed(ctx, account, defective)
	}
	if err := e.rejectUnmapped(ctx, unmapped); err != nil {
		setOutcomes(unmapped, newReadFailureOutcome(err))
	}
	return valid
}

// catchUp must precede the read on which a rejection rests, because another copy's node may be ahead of this one's.
func (e *execution) catchUp(ctx context.Context) error {
	_, err := runCall(ctx, e.Service, e.waitForCurrentBlock)
	if err == nil {
		e.recordAnswer()
	}
	return err
}

func newUsedIDOutcome(defect *iso20022.Reason) iso20022.Outcome {
	return newPendingOutcome(defect.Code, "%s; an earlier request has used its identifier", defect.Text)
}

// rejectUnmapped is rejectUnlessUsed for transactions whose paying account the accounts file lacks.
// An earlier or another copy of that file may have mapped it to any account of the gateway.
func (e *execution) rejectUnmapped(ctx context.Context, unmapped []*iso20022.Transaction) error {
	for batch := range slices.Chunk(unmapped, maxStatusBatch) {
		keys := make([]protocol.IdempotencyKey, len(batch))
		for index, transaction := range batch {
			_, id := e.getLedgerID(transaction)
			keys[index], transaction.Outcome = record.DeriveKey(id), newRejectedOutcome(transaction.Defect)
		}
		for _, account := range e.ListAccounts(ctx) {
			statuses, err := e.ledger.GetKeyStatuses(ctx, account, keys)
			if err != nil {
				return err
			}
			e.recordAnswer()
			for index, status := range statuses {
				if status.Status != keyed.StatusOpen && status.Record.Status != record.StatusCanceled {
					batch[index].Outcome = newUsedIDOutcome(batch[index].Defect)
				}
			}
		}
	}
	return nil
}

// rejectUnlessUsed rejects those of defective whose IDs are unused. An earlier request may have
// paid the others, for example with another key, or before a row was removed from the accounts file.
func (e *execution) rejectUnlessUsed(ctx context.Context, account protocol.Address, defective []*iso20022.Transaction) {
	err := e.visitStatuses(ctx, account, defective, func(transaction *iso20022.Transaction, status client.PaymentStatus, _ protocol.Address) {
		switch _, isComparable := e.buildTransfer(transaction); {
		case status == client.PaymentOpen, status == client.PaymentCanceled:
			transaction.Outcome = newRejectedOutcome(transaction.Defect)
		case status == client.PaymentPaid && isComparable:
			transaction.Outcome = paidEarlierOutcome
		default:
			transaction.Outcome = newUsedIDOutcome(transaction.Defect)
		}
	})
	if err == nil {
		return
	}
	// With a node token that excludes the account, no copy of this gateway can have paid from it.
	isForeign, pending := connect.CodeOf(err) == connect.CodePermissionDenied && !e.HasAccount(ctx, account), newReadFailureOutcome(err)
	for _, transaction := range defective {
		if transaction.Outcome = pending; isForeign {
			transaction.Outcome = newRejectedOutcome(transaction.Defect)
		}
	}
}

// buildTransfer returns the transfer of a pain.001 transaction, if its payee and its amount are valid.
func (e *execution) buildTransfer(transaction *iso20022.Transaction) (_ protocol.Transfer, isValid bool) {
	transfer, defect := e.convertMoney(transaction.Money)
	if defect != nil || transaction.Payee == nil || e.message.Type != iso20022.TypeInitiation {
		return transfer, false
	}
	transfer.To = transaction.Payee.Address
	return transfer, true
}

// buildOperation returns the payment of transaction or, if it has no transfer, the cancel of its ID, whose status says nothing about the contents.
func (e *execution) buildOperation(transaction *iso20022.Transaction) (operation protocol.Operation) {
	account, id := e.getLedgerID(transaction)
	p := client.Payment{ID: id, From: account.Address, Reference: transaction.SelectReference(), MessageDigest: transaction.Digest}
	var err error
	if transfer, isValid := e.buildTransfer(transaction); isValid {
		p.Operation = transfer
		operation, err = p.BuildOperation()
	} else {
		operation, err = p.BuildCancel(0)
	}
	if err != nil {
		panic(fmt.Sprintf("the reader has derived an invalid payment ID or reference: %v", err))
	}
	return operation
}

// visitAccountStatuses reads the status of buildOperation in account for each of transactions. It may be statusTakenOver.
func (e *execution) visitAccountStatuses(ctx context.Context, account protocol.Address, transactions []*iso20022.Transaction, visit func(*iso20022.Transaction, client.PaymentStatus)) error {
	for batch := range slices.Chunk(transactions, maxStatusBatch) {
		if e.isStalled(ctx) {
			return errStalled
		}
		err := e.ledger.VisitPayments(ctx, account, len(batch), func(index int) protocol.Operation { return e.buildOperation(batch[index]) },
			func(index int, resolution client.Resolution) {
				if resolution.Status == client.PaymentCanceled && resolution.RecordHeight == 0 {
					resolution.Status = statusTakenOver
				}
				visit(batch[index], resolution.Status)
			})
		if err != nil {
			return err
		}
		e.recordAnswer()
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
