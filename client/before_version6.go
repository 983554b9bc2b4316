package client

import (
	"context"
	"errors"
	"fmt"

	"nerova.example/ledger/client/internal/legacy"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

// This file connects package legacy to the Client. No other file depends on how an ID is paid before protocol version 6.

// ErrPaidByRelease4Too means that payments succeeded under both the key of an ID and its key of release 4.
var ErrPaidByRelease4Too = legacy.ErrPaidByRelease4Too

// errRecordsActive means that version 6 became active before anything succeeded, so the call continues in its formats.
var errRecordsActive = errors.New("protocol version 6 is active")

func (c *Client) newLegacyLedger() *legacy.Ledger {
	return &legacy.Ledger{
		GetKeyStatus: func(ctx context.Context, account protocol.Address, key protocol.IdempotencyKey, stopsAtDenial bool) (keyed.Status, error) {
			status, err := c.GetKeyStatus(ctx, account, key, func(options *requestOptions) { options.stopsAtDenial = stopsAtDenial })
			return status.Status, convertLookupError(err)
		},
		ListRecentPayments: c.listRecentPayments,
		CheckSearch: func(ctx context.Context) error {
			if err := c.checkContext(ctx); err != nil {
				return convertLookupError(fmt.Errorf("search the statements: %w", err))
			}
			return nil
		},
		CancelKey: c.cancelKeyOfPayment,
	}
}

func (p Payment) toLegacy() legacy.Payment {
	return legacy.Payment{ID: p.ID, From: p.From, Operation: p.Operation, Reference: p.Reference}
}

// selectKey requires p.From. Its reads may reveal the activation, after which an account that has not migrated must pay no ID.
func (c *Client) selectKey(ctx context.Context, p Payment, isCancel bool) (protocol.Operation, payment.Payment, error) {
	if c.knowsActivation(ctx) {
		return nil, payment.Payment{}, errRecordsActive
	} else if p.Operation == nil {
		return nil, payment.Payment{}, fmt.Errorf("before protocol version %d, Payment.Operation is required", record.Version)
	}
	operation, contents, err := c.newLegacyLedger().SelectKey(ctx, p.toLegacy(), isCancel)
	if c.hasVerifiedActivation() {
		err = errRecordsActive
	} else if err == nil && !isCancel && p.MessageDigest != (protocol.Hash{}) {
		refusal := protocol.NewRefusal(protocol.RefusalFeatureNotActive, "a message digest needs protocol version %d", record.Version)
		err = &InconclusiveRefusalError{Code: refusal.Code, description: refusal.Error()}
	}
	return operation, contents, err
}

// submitBeforeVersion6 may commit after the activation. The ledger then fails it if the account has migrated meanwhile.
func (c *Client) submitBeforeVersion6(
	ctx context.Context, id string, operation protocol.Operation, contents payment.Payment, signers []protocol.Signer,
) (PaymentResult, error) {
	committed, err := c.signAndSubmit(ctx, contents.Account, operation, signers)
	if err != nil {
		return PaymentResult{Account: contents.Account, Key: contents.Key}, err
	}
	// The ID's key may be consumed by a record, which only a payment of version 6 compares with its contents.
	mayHaveRecord := committed.Receipt.Block.Header.Version >= record.Version && contents.Key == record.DeriveKey(id)
	if code := committed.Receipt.Result.Code; code == protocol.ResultMigrated || code == protocol.ResultKeyConsumed && mayHaveRecord {
		return PaymentResult{}, errRecordsActive
	}
	_, isCancel := operation.(keyed.Cancel)
	return c.resolveResult(ctx, committed, contents, isCancel)
}

func (c *Client) payBeforeVersion6(ctx context.Context, p Payment, signers []protocol.Signer) (PaymentResult, error) {
	p.From = selectAccount(p.From, signers)
	operation, contents, err := c.selectKey(ctx, p, false)
	if err != nil {
		return PaymentResult{}, err
	}
	result, err := c.submitBeforeVersion6(ctx, p.ID, operation, contents, signers)
	// Release 5.0 may have paid or canceled the ID, and left the old key open.
	if result.Receipt != nil && result.Status != PaymentOpen {
		_, result.Release4KeyError = c.CloseRelease4Key(ctx, p, signers...)
	}
	return result, err
}

func (c *Client) cancelBeforeVersion6(ctx context.Context, p Payment, signers []protocol.Signer) (PaymentResult, error) {
	p.From = selectAccount(p.From, signers)
	result, err := c.cancelSelectedKey(ctx, p, signers)
	if err != nil || result.IsPaid {
		return result, err
	}
	switch status, err := c.newLegacyLedger().CloseRelease4Key(ctx, p.toLegacy(), signers, true); {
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
	_, contents, err := c.selectKey(ctx, p, true)
	if err != nil {
		return PaymentResult{}, err
	}
	asset, _, err := c.findCancelAsset(ctx, contents)
	if err != nil {
		return PaymentResult{}, err
	}
	result, err := c.submitBeforeVersion6(ctx, p.ID, keyed.Cancel{Key: contents.Key, Asset: asset}, contents, signers)
	if err == nil && result.Status == PaymentOpen {
		err = fmt.Errorf("the result is %s", result.Receipt.Result.Code)
	} else if GetRefusalCode(err) == protocol.RefusalUnknownSender {
		// Release 4 may have paid a settlement with the key of another payer, for whom signers cannot act.
		if status, readErr := c.GetKeyStatus(ctx, contents.Account, contents.Key); readErr == nil && status.Status == keyed.StatusConsumed {
			result, err = c.resolveFromState(ctx, result, contents)
		}
	}
	if err != nil {
		err = fmt.Errorf("cancel payment ID %q, which belongs to account %s: %w", p.ID, contents.Account, err)
	}
	return result, err
}

// PreparePayment returns the operation that PayOnce would sign before protocol version 6, and its contents.
// From then on, use Payment.BuildOperation. Unless p is a settlement, p.From must be set.
//
// The clients of release 4 derived the key from the ID and the contents. If that key is
// consumed, or canceled beside an open ID, or a statement shows the ID paid with other contents,
// the operation carries the old key instead of the key of the ID, so it cannot succeed.
// If no payer of p owns that key, PreparePayment returns an error.
func (c *Client) PreparePayment(ctx context.Context, p Payment) (protocol.Operation, payment.Payment, error) {
	return c.newLegacyLedger().SelectKey(ctx, p.toLegacy(), false)
}

// PrepareCancel is PreparePayment for CancelPayment. From protocol version 6, use Payment.BuildCancel.
func (c *Client) PrepareCancel(ctx context.Context, p Payment) (keyed.Cancel, error) {
	_, contents, err := c.newLegacyLedger().SelectKey(ctx, p.toLegacy(), true)
	if err != nil {
		return keyed.Cancel{}, err
	}
	asset, _, err := c.findCancelAsset(ctx, contents)
	return keyed.Cancel{Key: contents.Key, Asset: asset}, err
}

// CloseRelease4Key cancels the key with which a client of release 4 would pay p, if the key of p.ID is closed. Beside
// an open ID, every client would take that cancel for one of the payment. It returns the status of the old key, which
// stays open if signers cannot cancel it. PayOnce and CancelPayment call it before protocol version 6.
func (c *Client) CloseRelease4Key(ctx context.Context, p Payment, signers ...protocol.Signer) (keyed.Status, error) {
	p.From = selectAccount(p.From, signers)
	return c.newLegacyLedger().CloseRelease4Key(ctx, p.toLegacy(), signers, false)
}

func (c *Client) cancelKeyOfPayment(ctx context.Context, contents payment.Payment, signers []protocol.Signer) (keyed.Status, error) {
	if contents.Kind == "settlement" {
		var err error
		// The key belongs to the first leg's payer, who may not sign the settlement's cancel.
		if signers, err = c.selectSigners(ctx, contents.Account, signers); err != nil || signers == nil {
			return keyed.StatusOpen, err
		}
	}
	asset, isHeld, err := c.findCancelAsset(ctx, contents)
	if err != nil || !isHeld {
		return keyed.StatusOpen, err
	}
	return c.cancelKey(ctx, contents.Account, keyed.Cancel{Key: contents.Key, Asset: asset}, false, signers)
}

// FindRelease4Payment returns a recent payment that release 4 made under the ID of p, with any
// contents. Its absence proves nothing: the key hashes the contents, so only a statement
// shows it, and nodes need not keep one. Unless p is a settlement, p.From must be set.
// The end of ctx interrupts the search, so check ctx.Err() after a false isFound.
func (c *Client) FindRelease4Payment(ctx context.Context, p Payment) (_ payment.Payment, isFound bool) {
	return c.newLegacyLedger().FindRelease4Payment(ctx, p.toLegacy())
}

// FindRelease4Payments is FindRelease4Payment for many IDs of account. It covers about
// 800 recent entries, and fewer for over 1,000 ids. The result is indexed by ID.
func (c *Client) FindRelease4Payments(ctx context.Context, account protocol.Address, ids []string) map[string]payment.Payment {
	return c.newLegacyLedger().FindRelease4Payments(ctx, account, ids)
}
