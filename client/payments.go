package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

// Payment is a payment that succeeds at most once, however often it is made.
type Payment struct {
	// ID is the payer's name for it, in the syntax of record.ValidateID. Of the payments of one account with
	// one ID, in any letter case, at most one succeeds. The account of a settlement is its lowest debited address.
	ID string
	// From is the paying account. If it is zero, that is the account of the first
	// signer, which the ledger accepts only from a key that has never signed for another.
	From protocol.Address
	// Operation is a protocol.Transfer, Mint or Burn, or a settlement.Settlement.
	Operation protocol.Operation
	// Reference is optional.
	Reference string
	// MessageDigest is optional: the hash of a message that is not on the ledger. It needs protocol version 6.
	MessageDigest protocol.Hash
	// CreatedAt is optional, and lets the ledger prune the ID's record after its retention. Take it from the
	// payment's source, never from a clock: a repetition with a later time, or with none, would then pay again.
	CreatedAt time.Time
}

func (p Payment) buildDetails() (record.Details, error) {
	details := record.Details{ID: p.ID, Reference: p.Reference, MessageDigest: p.MessageDigest, IsAccountExplicit: p.From != protocol.Address{}}
	if !p.CreatedAt.IsZero() {
		if p.CreatedAt.UnixMilli() <= 0 {
			return details, fmt.Errorf("Payment.CreatedAt is %s, expected a time after 1970", p.CreatedAt)
		}
		details.CreatedMs = uint64(p.CreatedAt.UnixMilli())
	}
	return details, details.Validate()
}

// BuildOperation returns the operation of protocol version 6 that pays p.
func (p Payment) BuildOperation() (record.Payment, error) {
	details, err := p.buildDetails()
	if err != nil {
		return record.Payment{}, err
	}
	return payment.NewRecorded(p.Operation, details)
}

// BuildCancel returns the operation of protocol version 6 that closes the ID of p. asset is as in keyed.Cancel.
func (p Payment) BuildCancel(asset protocol.AssetID) (record.Cancel, error) {
	details, err := p.buildDetails()
	details.Reference, details.MessageDigest = "", protocol.Hash{}
	details.IsAccountExplicit = details.IsAccountExplicit || len(record.Payment{Operation: p.Operation}.ListSigners()) > 0
	return record.Cancel{Details: details, Asset: asset}, err
}

// decodeFor returns the operation that pays p from account, and its contents. If p.Operation is nil, both are those of a cancel.
func (p Payment) decodeFor(account protocol.Address) (operation protocol.Operation, contents payment.Payment, err error) {
	if p.Operation == nil {
		operation, err = p.BuildCancel(0)
	} else {
		operation, err = p.BuildOperation()
	}
	if err == nil {
		contents, err = payment.DecodeOperation(operation, account)
	}
	if err == nil && contents.Account == (protocol.Address{}) {
		err = errors.New("the payment's From is zero")
	}
	return operation, contents, err
}

// GenerateSeries returns a random series, whose keys are all unused.
func GenerateSeries() (series protocol.Series) {
	rand.Read(series[:])
	return series
}

// PayOnce signs and submits p. From protocol version 6, a first payment is one transaction and no read.
// After an error or a crash, call it again with an equal p: nothing needs to be stored.
// The errors that PaymentResult lists come with a complete result.
func (c *Client) PayOnce(ctx context.Context, p Payment, signers ...protocol.Signer) (PaymentResult, error) {
	if p.Operation == nil {
		return PaymentResult{}, errors.New("Payment.Operation is nil")
	}
	operation, contents, err := p.decodeFor(selectAccount(p.From, signers))
	if err != nil {
		return PaymentResult{}, err
	}
	// The ledger checks the keys of the earlier formats, so this pays once whatever became of an attempt in those.
	if result, err := c.payBeforeVersion6(ctx, p, signers); !errors.Is(err, errRecordsActive) {
		return result, err
	}
	return c.submitRecorded(ctx, operation, contents, signers)
}

// CancelPayment permanently closes the ID of p. The status is then PaymentCanceled, unless a payment succeeded
// first, or the ID is that of a hold, whose status it then has. For a settlement, signers must be those of its lowest debited address. From protocol version 6,
// p.Operation may be nil. PaymentPaid then says nothing about the contents.
func (c *Client) CancelPayment(ctx context.Context, p Payment, signers ...protocol.Signer) (PaymentResult, error) {
	_, contents, err := p.decodeFor(selectAccount(p.From, signers))
	if err != nil {
		return PaymentResult{}, err
	}
	if result, err := c.cancelBeforeVersion6(ctx, p, signers); !errors.Is(err, errRecordsActive) {
		return result, err
	}
	asset, _, err := c.findCancelAsset(ctx, contents)
	if err != nil {
		return PaymentResult{}, err
	}
	cancel, err := p.BuildCancel(asset)
	if err != nil {
		return PaymentResult{}, err
	}
	result, err := c.submitRecorded(ctx, cancel, contents, signers)
	if err == nil && result.Status == PaymentOpen {
		err = fmt.Errorf("the result is %s", result.Receipt.Result.Code)
	} else if err == nil && result.Status == PaymentCanceled && len(contents.Legs) > 0 && !c.hasOnlyRecords() {
		// A cancel has no contents, so the ledger has not read the key of release 4. After the migration, that key is final.
		result, err = c.resolveFromState(ctx, result, contents)
	}
	if err != nil {
		err = fmt.Errorf("cancel payment ID %q, which belongs to account %s: %w", p.ID, contents.Account, err)
	}
	return result, err
}

// submitRecorded submits an operation of version 6 that pays or cancels contents.
func (c *Client) submitRecorded(ctx context.Context, operation protocol.Operation, contents payment.Payment, signers []protocol.Signer) (PaymentResult, error) {
	committed, err := c.submitAfterMigration(ctx, operation, contents, signers)
	if err != nil {
		return PaymentResult{Account: contents.Account, Key: contents.Key}, err
	}
	_, isCancel := operation.(record.Cancel)
	return c.resolveResult(ctx, committed, contents, isCancel)
}

// submitAfterMigration is signAndSubmit, which it repeats after a planned migration.
func (c *Client) submitAfterMigration(ctx context.Context, operation protocol.Operation, contents payment.Payment, signers []protocol.Signer) (CommittedTransaction, error) {
	_, isCancel := operation.(record.Cancel)
	committed, err := c.signAndSubmit(ctx, contents.Account, operation, signers)
	if err == nil && committed.Receipt.Result.Code == protocol.ResultNotMigrated {
		var hasMigrated bool
		if hasMigrated, err = c.migrateAsPlanned(ctx, contents, isCancel, signers); err == nil && hasMigrated {
			committed, err = c.signAndSubmit(ctx, contents.Account, operation, signers)
		}
	}
	return committed, err
}

// CancelKey closes an idempotency key of the signer's account, and returns its final status: keyed.StatusCanceled, or
// keyed.StatusConsumed if a payment succeeded first. Of the settlements of format version 4, it stops only those whose first leg debits the account.
func (c *Client) CancelKey(ctx context.Context, cancel keyed.Cancel, signers ...protocol.Signer) (keyed.Status, error) {
	return c.CancelKeyFor(ctx, protocol.Address{}, cancel, signers...)
}

// CancelKeyFor is CancelKey on behalf of account, which is as Payment.From.
func (c *Client) CancelKeyFor(ctx context.Context, account protocol.Address, cancel keyed.Cancel, signers ...protocol.Signer) (keyed.Status, error) {
	return c.cancelKey(ctx, account, cancel, c.knowsActivation(ctx), signers)
}

// cancelKey uses the format of version 4 unless prefersRecorded or the account has migrated.
func (c *Client) cancelKey(ctx context.Context, account protocol.Address, cancel keyed.Cancel, prefersRecorded bool, signers []protocol.Signer) (keyed.Status, error) {
	recorded := record.Cancel{Details: record.Details{Key: cancel.Key, IsAccountExplicit: account != protocol.Address{}}, Asset: cancel.Asset}
	var operation protocol.Operation = cancel
	if prefersRecorded {
		operation = recorded
	}
	account = selectAccount(account, signers)
	committed, err := c.signAndSubmit(ctx, account, operation, signers)
	if err == nil && committed.Receipt.Result.Code == protocol.ResultMigrated {
		committed, err = c.signAndSubmit(ctx, account, recorded, signers)
	}
	if err != nil {
		return keyed.StatusOpen, err
	}
	code := committed.Receipt.Result.Code
	if status := keyed.FindStatusAfterCancel(code); status != keyed.StatusOpen {
		return status, nil
	}
	return keyed.StatusOpen, fmt.Errorf("cancel of idempotency key %s failed: %s", cancel.Key, code)
}

// AttachKey returns the operation that carries a transfer, mint, burn or settlement with a numbered key, in the format that
// the network needs now. account is as Payment.From. Sign again with a new result after protocol.ResultMigrated.
func (c *Client) AttachKey(
	ctx context.Context, account protocol.Address, operation protocol.Operation, key protocol.IdempotencyKey, reference string,
) (protocol.Operation, error) {
	if err := key.Validate(); err != nil {
		return nil, err
	} else if !c.knowsActivation(ctx) {
		return payment.AttachDetails(operation, key, reference)
	}
	return payment.NewRecorded(operation, record.Details{Key: key, Reference: reference, IsAccountExplicit: account != protocol.Address{}})
}

// selectAccount replaces a zero account by that of the first signer.
func selectAccount(account protocol.Address, signers []protocol.Signer) protocol.Address {
	if account == (protocol.Address{}) && len(signers) > 0 {
		return signers[0].PublicKey().Address()
	}
	return account
}

// signAndSubmit requires that operation can be repeated safely. The expiry of its
// transaction says nothing about other transactions with the same ID or key.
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
