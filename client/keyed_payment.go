package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

// The errors of PayOnce and CancelPayment for an ID whose key is consumed. Do not pay
// under another ID before you have compared the payment with the account's statement.
var (
	// ErrPaymentConflict reports PaymentConflict.
	ErrPaymentConflict = errors.New("the payment ID was paid with other contents")
	// ErrPaymentConsumed reports PaymentConsumed. An archive node can resolve it.
	ErrPaymentConsumed = errors.New("the payment ID was paid, but no endpoint shows with which contents")
)

// Payment is a payment that succeeds at most once, however often it is made.
type Payment struct {
	// ID is the payer's name for it, in the syntax of payment.ParseID. Of the payments
	// of one account with one ID, at most one succeeds. The account of a settlement is
	// its lowest debited address.
	ID string
	// From is the paying account. If it is zero, that is the account of the first signer.
	From protocol.Address
	// Operation is a protocol.Transfer, Mint or Burn, or a settlement.Settlement.
	Operation protocol.Operation
	// Reference is optional. Unlike ID, it is recorded in the block.
	Reference string
}

// PaymentResult is the verified result of PayOnce or CancelPayment.
type PaymentResult struct {
	Resolution
	// Account is the account to which Key belongs.
	Account protocol.Address
	Key     protocol.IdempotencyKey
	// IsPaid means that Status is PaymentPaid, through this call or an earlier one.
	IsPaid bool
	// Receipt is that of this call's transaction. If Status is PaymentOpen, it has the
	// reason, and another call can still pay. It is nil if nodes refused the cancel of a consumed key.
	Receipt *protocol.Receipt
	// Release4KeyError is the error of CloseRelease4Key, which PayOnce calls unless Status is PaymentOpen. It does not affect IsPaid.
	Release4KeyError error
}

// GenerateSeries returns a random series, whose keys are all unused.
func GenerateSeries() (series protocol.Series) {
	rand.Read(series[:])
	return series
}

// PayOnce signs and submits p with the idempotency key of its ID. After an error or a
// crash, call it again with an equal p: nothing needs to be stored.
// ErrPaymentConflict and ErrPaymentConsumed come with a complete result.
func (c *Client) PayOnce(ctx context.Context, p Payment, signers ...protocol.Signer) (PaymentResult, error) {
	p.From = selectAccount(p.From, signers)
	operation, contents, err := c.PreparePayment(ctx, p)
	if err != nil {
		return PaymentResult{}, err
	}
	result, err := c.submitAndResolve(ctx, operation, contents, signers)
	// An earlier build may have paid or canceled the ID, and left the old key open.
	if result.Receipt != nil && result.Status != PaymentOpen {
		_, result.Release4KeyError = c.CloseRelease4Key(ctx, p, signers...)
	}
	return result, err
}

// CancelPayment closes the ID of p. The status is then PaymentCanceled, unless a payment
// succeeded first. For a settlement, signers must be those of its lowest debited address.
func (c *Client) CancelPayment(ctx context.Context, p Payment, signers ...protocol.Signer) (PaymentResult, error) {
	p.From = selectAccount(p.From, signers)
	result, err := c.cancelSelectedKey(ctx, p, signers)
	if err != nil || result.IsPaid {
		return result, err
	}
	switch status, err := c.closeRelease4Key(ctx, p, signers, true); {
	case err != nil:
		return PaymentResult{}, err
	case status == keyed.StatusConsumed:
		// If its own read of the consumed key fails, cancelSelectedKey selects the canceled key of the ID.
		if result, err = c.cancelSelectedKey(ctx, p, signers); result.Status == PaymentCanceled {
			return PaymentResult{}, fmt.Errorf("%w: the ID's key of release 4 is consumed, but a second read of that key failed", ErrOutcomeUnknown)
		}
		return result, err
	default:
		return result, nil
	}
}

func (c *Client) cancelSelectedKey(ctx context.Context, p Payment, signers []protocol.Signer) (PaymentResult, error) {
	cancel, contents, err := c.buildCancel(ctx, p)
	if err != nil {
		return PaymentResult{}, err
	}
	result, err := c.submitAndResolve(ctx, cancel, contents, signers)
	if err == nil && result.Status == PaymentOpen {
		err = fmt.Errorf("the result is %s", result.Receipt.Result.Code)
	} else if GetRefusalCode(err) == protocol.RefusalUnknownSender {
		// Release 4 may have paid a settlement with the key of another payer, for whom signers cannot act.
		if status, readErr := c.GetKeyStatus(ctx, contents.Account, contents.Key); readErr == nil && status.Status == keyed.StatusConsumed {
			result, err = c.resolveConsumedKey(ctx, result, contents)
		}
	}
	if err != nil {
		err = fmt.Errorf("cancel payment ID %q, which belongs to account %s: %w", p.ID, contents.Account, err)
	}
	return result, err
}

// PreparePayment returns the operation that PayOnce would sign, and its contents.
// Unless p is a settlement, p.From must be set.
//
// The clients of release 4 derived the key from the ID and the contents. If that key is
// consumed, or canceled beside an open ID, or a statement shows the ID paid with other contents,
// the operation carries the old key instead of the key of the ID, so it cannot succeed.
// If no payer of p owns that key, PreparePayment returns an error.
func (c *Client) PreparePayment(ctx context.Context, p Payment) (protocol.Operation, payment.Payment, error) {
	return c.selectKey(ctx, p, false)
}

// PrepareCancel is PreparePayment for CancelPayment.
func (c *Client) PrepareCancel(ctx context.Context, p Payment) (keyed.Cancel, error) {
	cancel, _, err := c.buildCancel(ctx, p)
	return cancel, err
}

func (c *Client) buildCancel(ctx context.Context, p Payment) (keyed.Cancel, payment.Payment, error) {
	_, contents, err := c.selectKey(ctx, p, true)
	if err != nil {
		return keyed.Cancel{}, contents, err
	}
	asset, _, err := c.findCancelAsset(ctx, contents)
	return keyed.Cancel{Key: contents.Key, Asset: asset}, contents, err
}

// selectKey ignores a canceled key of release 4 if isCancel, because it closes the ID only for these contents.
func (c *Client) selectKey(ctx context.Context, p Payment, isCancel bool) (protocol.Operation, payment.Payment, error) {
	keys, err := c.fetchPaymentKeys(ctx, p, isCancel)
	if err == nil && !isCancel {
		err = keys.release4ReadError
	}
	if err != nil {
		return nil, payment.Payment{}, err
	}
	operation, contents, status := keys.current.operation, keys.current.contents, keys.current.status
	if isCancel {
		status = keyed.StatusCanceled
	}
	if payment.PrefersRelease4Key(keys.release4.status, status) {
		operation, contents = keys.release4.operation, keys.release4.contents
	}
	if keys.release4.status == keyed.StatusConsumed || keys.current.status == keyed.StatusConsumed {
		return operation, contents, nil
	}
	if earlier, isFound := c.FindRelease4Payment(ctx, p); isFound {
		if !slices.Contains(payment.ListAuthorizingAccounts(p.Operation, p.From), earlier.Account) {
			return nil, payment.Payment{}, fmt.Errorf("nothing was submitted, because release 4 has paid ID %q with other payers and idempotency key %s of account %s", p.ID, earlier.Key, earlier.Account)
		}
		return p.attachKey(payment.MoveLegToFront(p.Operation, earlier.Account), earlier.Key)
	} else if err := c.checkContext(ctx); err != nil {
		return nil, payment.Payment{}, convertLookupError(fmt.Errorf("search the statements: %w", err))
	}
	return operation, contents, nil
}

func (p Payment) attachKey(operation protocol.Operation, key protocol.IdempotencyKey) (_ protocol.Operation, contents payment.Payment, err error) {
	if operation, err = payment.AttachDetails(operation, key, p.Reference); err == nil {
		contents, err = payment.DecodeOperation(operation, p.From)
	}
	if err == nil && contents.Account == (protocol.Address{}) {
		err = errors.New("the payment's From is zero")
	}
	return operation, contents, err
}

// convertLookupError gives the error of a read the meaning of those of Submit.
func convertLookupError(err error) error {
	switch _, isRefusal := errors.AsType[*protocol.Refusal](err); {
	case isUnimplemented(err):
		// A proxy's HTTP 404 and a node that has missed the upgrade give this error too.
		refusal := protocol.NewRefusal(protocol.RefusalFeatureNotActive, "a payment ID needs protocol version %d: %v", keyed.Version, err)
		err = &InconclusiveRefusalError{Code: refusal.Code, description: refusal.Error()}
	case isRefusal:
		// Wrapped, the refusal of a read would state that the payment has not executed.
		err = fmt.Errorf("%w: look up earlier payments: %s", ErrOutcomeUnknown, err.Error())
	case err != nil:
		err = fmt.Errorf("%w: look up earlier payments: %w", ErrOutcomeUnknown, err)
	}
	return err
}

// submitAndResolve submits operation, which pays or cancels contents.
func (c *Client) submitAndResolve(ctx context.Context, operation protocol.Operation, contents payment.Payment, signers []protocol.Signer) (PaymentResult, error) {
	result := PaymentResult{Account: contents.Account, Key: contents.Key}
	committed, err := c.signAndSubmit(ctx, contents.Account, operation, signers)
	if err != nil {
		return result, err
	}
	result.Receipt, result.Resolution = committed.Receipt, Resolution{Status: PaymentOpen, Block: committed.Receipt.Block}
	_, isCancel := operation.(keyed.Cancel)
	switch code := committed.Receipt.Result.Code; {
	case code == protocol.ResultKeyCanceled || (code == protocol.ResultSucceeded && isCancel):
		result.Status = PaymentCanceled
	case code == protocol.ResultSucceeded:
		result.Status, result.Consumer, result.IsPaid = PaymentPaid, &committed, true
	case code == protocol.ResultKeyConsumed:
		return c.resolveConsumedKey(ctx, result, contents)
	}
	return result, nil
}

// resolveConsumedKey completes result with the payment that consumed the key of contents.
func (c *Client) resolveConsumedKey(ctx context.Context, result PaymentResult, contents payment.Payment) (PaymentResult, error) {
	resolution, err := c.resolvePayment(ctx, contents)
	if err != nil {
		return PaymentResult{}, fmt.Errorf("an earlier payment has used the key, but its contents were not compared: %w", convertLookupError(err))
	}
	switch result.Resolution = resolution; result.Status {
	case PaymentPaid:
		result.IsPaid = true
		return result, nil
	case PaymentConflict:
		return result, fmt.Errorf("%w, by transaction %s", ErrPaymentConflict, result.Consumer.Receipt.Result.ID)
	default:
		result.Status = PaymentConsumed
		return result, ErrPaymentConsumed
	}
}

// CancelKey closes an idempotency key of the signer's account, and returns its final
// status: keyed.StatusCanceled, or keyed.StatusConsumed if a payment succeeded first.
// It does not stop a settlement whose first leg debits another account.
func (c *Client) CancelKey(ctx context.Context, cancel keyed.Cancel, signers ...protocol.Signer) (keyed.Status, error) {
	return c.CancelKeyFor(ctx, protocol.Address{}, cancel, signers...)
}

// CancelKeyFor is CancelKey on behalf of account, which is as Payment.From.
func (c *Client) CancelKeyFor(ctx context.Context, account protocol.Address, cancel keyed.Cancel, signers ...protocol.Signer) (keyed.Status, error) {
	committed, err := c.signAndSubmit(ctx, selectAccount(account, signers), cancel, signers)
	switch receipt := committed.Receipt; {
	case err != nil:
		return keyed.StatusOpen, err
	case receipt.Result.Code == protocol.ResultSucceeded:
		return keyed.StatusCanceled, nil
	case receipt.Result.Code == protocol.ResultKeyConsumed:
		return keyed.StatusConsumed, nil
	default:
		return keyed.StatusOpen, fmt.Errorf("cancel of idempotency key %s failed: %s", cancel.Key, receipt.Result.Code)
	}
}

// selectAccount replaces a zero account by that of the first signer.
func selectAccount(account protocol.Address, signers []protocol.Signer) protocol.Address {
	if account == (protocol.Address{}) && len(signers) > 0 {
		return signers[0].PublicKey().Address()
	}
	return account
}

// signAndSubmit requires that operation has an idempotency key. The expiry of its
// transaction says nothing about other transactions with that key.
func (c *Client) signAndSubmit(ctx context.Context, account protocol.Address, operation protocol.Operation, signers []protocol.Signer) (CommittedTransaction, error) {
	transaction, err := c.signUntilCanceled(ctx, account, operation, signers)
	if err != nil {
		return CommittedTransaction{}, err
	}
	receipt, err := c.Submit(ctx, transaction)
	if hasRefusalCode(err, protocol.RefusalExpired) {
		err = fmt.Errorf("%w: %s", ErrOutcomeUnknown, err.Error())
	}
	return CommittedTransaction{Body: transaction.Body(), Receipt: receipt}, err
}
