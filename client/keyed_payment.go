package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

// Payment is a payment that succeeds at most once, however often it is made.
type Payment struct {
	// ID is the payer's name for it, such as an invoice number. Another ID, operation
	// or reference is another payment.
	ID string
	// From is the paying account. If it is zero, that is the account of the first signer.
	From protocol.Address
	// Operation is a protocol.Transfer, Mint or Burn, or a settlement.Settlement.
	Operation protocol.Operation
	// Reference is optional. Unlike ID, it is recorded in the block.
	Reference string
}

// PaymentResult is the verified result of PayOnce.
type PaymentResult struct {
	Key protocol.IdempotencyKey
	// IsPaid means that this call or an earlier one paid. Otherwise the receipt has
	// the reason, and unless that is "key_canceled", another call can still pay.
	IsPaid bool
	// Receipt is that of this call's transaction. "key_consumed" means that an earlier one paid.
	Receipt *protocol.Receipt
}

// GenerateSeries returns a random series, whose keys are all unused.
func GenerateSeries() (series protocol.Series) {
	rand.Read(series[:])
	return series
}

// PayOnce signs and submits p with an idempotency key derived from its contents.
// After any error or crash, call it again with an equal p: nothing needs to be stored.
func (c *Client) PayOnce(ctx context.Context, p Payment, signers ...protocol.Signer) (PaymentResult, error) {
	key, err := payment.DeriveKey(p.ID, p.Operation, p.Reference)
	if err != nil {
		return PaymentResult{}, err
	}
	operation, err := payment.AttachDetails(p.Operation, key, p.Reference)
	if err != nil {
		return PaymentResult{}, err
	}
	receipt, err := c.signAndSubmit(ctx, p.From, operation, signers)
	if err != nil {
		return PaymentResult{Key: key}, err
	}
	code := receipt.Result.Code
	return PaymentResult{Key: key, IsPaid: code == protocol.ResultSucceeded || code == protocol.ResultKeyConsumed, Receipt: receipt}, nil
}

// CancelKey closes an idempotency key of the signer's account, and returns its final
// status: keyed.StatusCanceled, or keyed.StatusConsumed if a payment succeeded first.
func (c *Client) CancelKey(ctx context.Context, cancel keyed.Cancel, signers ...protocol.Signer) (keyed.Status, error) {
	return c.CancelKeyFor(ctx, protocol.Address{}, cancel, signers...)
}

// CancelKeyFor is CancelKey on behalf of account, which is as Payment.From.
func (c *Client) CancelKeyFor(ctx context.Context, account protocol.Address, cancel keyed.Cancel, signers ...protocol.Signer) (keyed.Status, error) {
	receipt, err := c.signAndSubmit(ctx, account, cancel, signers)
	switch {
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

// signAndSubmit requires that operation has an idempotency key. The expiry of its
// transaction says nothing about other transactions with that key.
func (c *Client) signAndSubmit(ctx context.Context, account protocol.Address, operation protocol.Operation, signers []protocol.Signer) (*protocol.Receipt, error) {
	if account == (protocol.Address{}) && len(signers) > 0 {
		account = signers[0].PublicKey().Address()
	}
	transaction, err := c.SignFor(account, operation, signers...)
	if err != nil {
		return nil, err
	}
	receipt, err := c.Submit(ctx, transaction)
	if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal && refusal.Code == protocol.RefusalExpired {
		return nil, fmt.Errorf("%w: %s", ErrOutcomeUnknown, err.Error())
	}
	return receipt, err
}
