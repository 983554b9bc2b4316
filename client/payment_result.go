package client

import (
	"context"
	"errors"
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// The errors of PayOnce and CancelPayment that come with a complete PaymentResult. After the first three,
// do not pay under another ID before you have compared the payment with the account's statement.
var (
	// ErrPaymentConflict reports PaymentConflict.
	ErrPaymentConflict = errors.New("the payment ID was paid with other contents, or belongs to a hold")
	// ErrPaymentConsumed reports PaymentConsumed. An archive node can resolve it, unless the migration listed the ID.
	ErrPaymentConsumed = errors.New("the payment ID was paid, but no endpoint shows with which contents")
	// ErrPaymentTooOld reports PaymentUnknown for a creation time below the watermark.
	ErrPaymentTooOld = errors.New("the creation time is older than the ledger's payment records, so the ID may have been paid")
	// ErrNotMigrated means that an account which the payment debits has not migrated to payment records.
	ErrNotMigrated = errors.New("payment IDs need the migration of each paying account: run `nerova account migrate`, or set Config.PlanMigration")
	// ErrAccountRequired means that the signer has signed for another account, and Payment.From is zero.
	ErrAccountRequired = errors.New("the key has signed for another account, so name the paying account with --from or Payment.From")
	// ErrEarlierFormat means that a transaction has a keyed format of version 4, which its account no longer accepts.
	ErrEarlierFormat = errors.New("the account has migrated to payment records, so sign the payment again with the same ID or key")
)

var errorsByResultCode = map[protocol.ResultCode]error{
	protocol.ResultTooOld: ErrPaymentTooOld, protocol.ResultNotMigrated: ErrNotMigrated,
	protocol.ResultAccountRequired: ErrAccountRequired, protocol.ResultMigrated: ErrEarlierFormat,
}

// PaymentResult is the verified result of PayOnce or CancelPayment. It is complete without an error, and with
// ErrPaymentConflict, ErrPaymentConsumed, ErrPaymentTooOld, ErrNotMigrated, ErrAccountRequired and ErrEarlierFormat.
type PaymentResult struct {
	Resolution
	// Account is the account to which the ID and Key belong.
	Account protocol.Address
	Key     protocol.IdempotencyKey
	// IsPaid means that Status is PaymentPaid or HoldSettled, through this call or an earlier one.
	IsPaid bool
	// Receipt is that of this call's transaction. If Status is PaymentOpen, it has the
	// reason, and another call can still pay. It is nil if nodes refused the cancel of a consumed key.
	Receipt *protocol.Receipt
	// Release4KeyError is the error of CloseRelease4Key, which PayOnce calls before protocol version 6. It does not affect IsPaid.
	Release4KeyError error
}

// ClassifyReceipt returns what the result code of a payment or a cancel proves about its ID or key.
func ClassifyReceipt(code protocol.ResultCode, isCancel bool) PaymentStatus {
	switch {
	case code == protocol.ResultKeyCanceled, code == protocol.ResultSucceeded && isCancel:
		return PaymentCanceled
	case code == protocol.ResultSucceeded, code == protocol.ResultAlreadyPaid:
		return PaymentPaid
	case code == protocol.ResultPaymentConflict:
		return PaymentConflict
	case code == protocol.ResultKeyConsumed:
		return PaymentConsumed
	case errorsByResultCode[code] != nil:
		return PaymentUnknown
	default:
		return PaymentOpen
	}
}

// ResolveReceipt returns what PayOnce or CancelPayment would for a transaction with body that has receipt.
func (c *Client) ResolveReceipt(ctx context.Context, body protocol.Body, receipt *protocol.Receipt) (PaymentResult, error) {
	contents, err := payment.Decode(body)
	if err != nil {
		return PaymentResult{}, err
	}
	return c.resolveResult(ctx, CommittedTransaction{Body: body, Receipt: receipt}, contents, contents.Kind == "cancel")
}

// resolveResult interprets committed, which has paid or canceled contents or failed to.
func (c *Client) resolveResult(ctx context.Context, committed CommittedTransaction, contents payment.Payment, isCancel bool) (PaymentResult, error) {
	code := committed.Receipt.Result.Code
	result := PaymentResult{Account: contents.Account, Key: contents.Key, Receipt: committed.Receipt}
	result.Status, result.Block = ClassifyReceipt(code, isCancel), committed.Receipt.Block
	if code == protocol.ResultKeyConsumed {
		return c.resolveFromState(ctx, result, contents)
	} else if code == protocol.ResultSucceeded && !isCancel {
		result.Consumer = &committed
	} else if err := errorsByResultCode[code]; err != nil {
		return result, fmt.Errorf("account %s: %w", contents.ListAuthorizingAccounts(), err)
	}
	return c.completeResult(ctx, result, contents)
}

// resolveFromState replaces the status of result, whose ID or key is closed, by that of contents.
func (c *Client) resolveFromState(ctx context.Context, result PaymentResult, contents payment.Payment) (PaymentResult, error) {
	resolution, err := c.resolvePayment(ctx, contents)
	if err != nil {
		return PaymentResult{}, fmt.Errorf("an earlier payment may have used the key, but its contents were not compared: %w", convertLookupError(err))
	}
	if isPaid := resolution.Status == PaymentPaid || resolution.Status == PaymentConflict; isPaid || resolution.Status == PaymentConsumed || resolution.Status.IsHold() {
		result.Resolution = resolution
	} else if resolution.Status == PaymentUnknown {
		result.Resolution = resolution
		return result, ErrPaymentTooOld
	} else if result.Status != PaymentCanceled {
		// The record that the receipt saw has been pruned.
		result.Status = PaymentConsumed
	}
	return c.completeResult(ctx, result, contents)
}

func (c *Client) completeResult(ctx context.Context, result PaymentResult, contents payment.Payment) (PaymentResult, error) {
	result.IsPaid = result.Status == PaymentPaid || result.Status == HoldSettled
	if result.Status == PaymentConsumed {
		return result, ErrPaymentConsumed
	} else if result.Status != PaymentConflict {
		return result, nil
	}
	if result.Consumer == nil {
		// The conflict is proven. The earlier payment only explains it, so a failed lookup changes nothing.
		lookupContext, cancel := context.WithTimeout(ctx, c.config.computeCallTimeout())
		defer cancel()
		result.Consumer, _ = c.FindPayment(lookupContext, contents.Account, contents.ID)
	}
	if result.Consumer == nil {
		return result, fmt.Errorf("%w, or in a spelling other than %q", ErrPaymentConflict, contents.ID)
	}
	transactionID := result.Consumer.Receipt.Result.ID
	if earlier, err := payment.Decode(result.Consumer.Body); err == nil && earlier.ID != "" && contents.ID != "" && earlier.ID != contents.ID {
		return result, fmt.Errorf("%w: transaction %s paid it in the spelling %q, and this one has %q", ErrPaymentConflict, transactionID, earlier.ID, contents.ID)
	}
	return result, fmt.Errorf("%w, by transaction %s", ErrPaymentConflict, transactionID)
}
