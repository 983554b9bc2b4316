package hold

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/reference"
)

// The kinds of this package's operations.
const (
	KindReserve protocol.Kind = 20
	KindSettle  protocol.Kind = 21
	KindReject  protocol.Kind = 22
	KindExpire  protocol.Kind = 23
	KindReturn  protocol.Kind = 24
)

// MaxPreimageSize is the greatest length of the preimage of a hash lock in bytes.
const MaxPreimageSize = 255

// The errors of Settle.Validate and Reject.Validate that do not concern the hold itself.
var (
	ErrNotResolver   = errors.New("the account may not end this hold")
	ErrWrongPreimage = errors.New("the preimage does not match the hash lock")
	ErrAboveHold     = errors.New("the amount exceeds the hold")
)

// ErrAboveOriginal is an error of Return.Validate.
var ErrAboveOriginal = errors.New("the amount of the return exceeds the original")

func newFormat(kind protocol.Kind) protocol.Format {
	return protocol.Format{Version: record.Version, Kind: kind}
}

// Reserve moves an amount from the available to the held balance of its account, at most once for each payment ID.
type Reserve struct {
	Terms
	// Details has an ID.
	record.Details
}

// Format implements protocol.Operation.
func (Reserve) Format() protocol.Format { return newFormat(KindReserve) }

// EncodeTo implements codec.Encoder.
func (o Reserve) EncodeTo(w *codec.Writer) {
	o.encode(w)
	o.Details.EncodeTo(w)
}

// BuildHold returns the hold that a success of payer creates.
func (o Reserve) BuildHold(payer protocol.Address) Hold {
	return Hold{Payer: payer, Terms: o.Terms, Label: NewLabel(&o.Details)}
}

// ReadReserve decodes a Reserve of payer.
func ReadReserve(r *codec.Reader, payer protocol.Address) Reserve {
	operation := Reserve{Terms: readTerms(r), Details: readDetailsWithID(r)}
	failOnError(r, operation.Terms.Validate(payer))
	return operation
}

// Settle pays Amount of a hold to its payee, and releases the rest.
type Settle struct {
	Hold   Hold
	Amount protocol.Amount
	// Preimage is empty unless the hold has a hash lock.
	Preimage []byte
}

// Format implements protocol.Operation.
func (Settle) Format() protocol.Format { return newFormat(KindSettle) }

// EncodeTo implements codec.Encoder. Preimage must pass Validate.
func (o Settle) EncodeTo(w *codec.Writer) {
	o.Hold.encode(w)
	o.Amount.EncodeTo(w)
	w.ShortBytes(o.Preimage)
}

// Validate checks the amount and the preimage, and that account may settle with them.
func (o Settle) Validate(account protocol.Address) error {
	switch held := &o.Hold; {
	case o.Amount.IsZero():
		return errors.New("amount of the settlement is 0")
	case o.Amount.Compare(held.Amount) > 0:
		return fmt.Errorf("%w: it is %s units, and the hold has %s", ErrAboveHold, o.Amount, held.Amount)
	case !held.HasHashLock() && len(o.Preimage) > 0:
		return fmt.Errorf("%w: the hold has none", ErrWrongPreimage)
	case !held.HasHashLock() && account != held.GetResolver():
		return fmt.Errorf("%w: only its resolver %s settles it, and the account is %s", ErrNotResolver, held.GetResolver(), account)
	case !held.HasHashLock():
		return nil
	case len(o.Preimage) == 0 || len(o.Preimage) > MaxPreimageSize:
		return fmt.Errorf("%w %s: it has %d bytes, expected 1 to %d", ErrWrongPreimage, held.HashLock, len(o.Preimage), MaxPreimageSize)
	case sha256.Sum256(o.Preimage) != held.HashLock:
		return fmt.Errorf("%w %s: its SHA-256 is %x", ErrWrongPreimage, held.HashLock, sha256.Sum256(o.Preimage))
	case o.Amount != held.Amount && account != held.Payee:
		// The payer may learn the preimage, and could otherwise release all but one unit.
		return fmt.Errorf("%w: only its payee %s takes less than the whole amount, and the account is %s", ErrNotResolver, held.Payee, account)
	default:
		return nil
	}
}

// ReadSettle decodes a Settle by account. Its Preimage aliases the input.
func ReadSettle(r *codec.Reader, account protocol.Address) Settle {
	operation := Settle{Hold: ReadHold(r), Amount: protocol.ReadAmount(r), Preimage: r.ShortBytes()}
	failOnError(r, operation.Validate(account))
	return operation
}

// Reject releases a hold before its deadline.
type Reject struct {
	Hold Hold
	// Reason is optional, and has the syntax of a reference.
	Reason string
}

// Format implements protocol.Operation.
func (Reject) Format() protocol.Format { return newFormat(KindReject) }

// EncodeTo implements codec.Encoder. Reason must pass Validate.
func (o Reject) EncodeTo(w *codec.Writer) {
	o.Hold.encode(w)
	w.ShortBytes([]byte(o.Reason))
}

// Validate checks the reason, and that account may reject the hold.
func (o Reject) Validate(account protocol.Address) error {
	switch held := &o.Hold; {
	case account != held.Payee && held.HasHashLock():
		return fmt.Errorf("%w: only its payee %s rejects a hold with a hash lock, and the account is %s", ErrNotResolver, held.Payee, account)
	case account != held.Payee && account != held.GetResolver():
		return fmt.Errorf("%w: only its payee %s or its resolver rejects it, and the account is %s", ErrNotResolver, held.Payee, account)
	default:
		return validateReason(o.Reason)
	}
}

func validateReason(reason string) error {
	if reason == "" {
		return nil
	} else if err := reference.Validate(reason); err != nil {
		return fmt.Errorf("reason must have the syntax of a reference: %w", err)
	}
	return nil
}

// ReadReject decodes a Reject by account.
func ReadReject(r *codec.Reader, account protocol.Address) Reject {
	operation := Reject{Hold: ReadHold(r), Reason: string(r.ShortBytes())}
	failOnError(r, operation.Validate(account))
	return operation
}

// Expire releases a hold after its deadline. Any key may sign it, because the block time has decided the outcome. Validators submit it, and nodes refuse it from clients.
type Expire struct {
	Hold Hold
}

// Format implements protocol.Operation.
func (Expire) Format() protocol.Format { return newFormat(KindExpire) }

// EncodeTo implements codec.Encoder.
func (o Expire) EncodeTo(w *codec.Writer) { o.Hold.encode(w) }

// Original is the payment that a Return repays. The record of a transfer has only a digest, so the return repeats its contents.
type Original struct {
	// Amount is that of the transfer, or the settled part of the hold.
	Amount protocol.Amount `json:"amount"`
	Label
}

// Return repays a part of a transfer or a settled hold to its payer, at most once for each payment ID. Its account is the payee.
type Return struct {
	// Transfer.To is the payer of Original.
	Transfer protocol.Transfer
	Original Original
	// Reason is as in Reject.
	Reason string
	// Details has an ID.
	record.Details
}

// Format implements protocol.Operation.
func (Return) Format() protocol.Format { return newFormat(KindReturn) }

// EncodeTo implements codec.Encoder. The fields must pass Validate.
func (o Return) EncodeTo(w *codec.Writer) {
	o.encodePlain(w)
	o.Details.EncodeTo(w)
}

func (o Return) encodePlain(w *codec.Writer) {
	o.Transfer.EncodeTo(w)
	o.Original.Amount.EncodeTo(w)
	o.Original.BuildDetails().EncodeTo(w)
	w.ShortBytes([]byte(o.Reason))
}

// ComputeDigest returns what the record of o.ID holds after a success of account.
func (o Return) ComputeDigest(account protocol.Address) record.Digest {
	var payload codec.Writer
	o.encodePlain(&payload)
	return record.ComputeDigest(&account, KindReturn, payload, &o.Details)
}

// Validate checks a return by account, as far as that needs no state.
func (o Return) Validate(account protocol.Address) error {
	switch {
	case o.Transfer.To == account:
		return fmt.Errorf("account %s cannot return a payment to itself", account)
	case o.Transfer.Amount.IsZero():
		return errors.New("amount of the return is 0")
	case o.Transfer.Amount.Compare(o.Original.Amount) > 0:
		return fmt.Errorf("%w: it is %s units, and the original has %s", ErrAboveOriginal, o.Transfer.Amount, o.Original.Amount)
	default:
		return cmp.Or(record.ValidateID(o.ID), o.Details.Validate(), new(o.Original.BuildDetails()).Validate(), validateReason(o.Reason))
	}
}

// MatchesOriginal reports whether stored is the record of the transfer or the settled hold with which o.Transfer.To paid o.Original to account.
func (o Return) MatchesOriginal(account protocol.Address, stored *record.Record) bool {
	payer, asset := o.Transfer.To, o.Transfer.Asset
	if stored.Status == record.StatusPaid {
		payload := codec.Encode(protocol.Transfer{To: account, Asset: asset, Amount: o.Original.Amount})
		return stored.Digest == record.ComputeDigest(&payer, protocol.KindTransfer, payload, new(o.Original.BuildDetails()))
	}
	settled, err := DecodeContents(payer, stored.HoldContents)
	return err == nil && stored.Status == record.StatusSettled && stored.SettledAmount == o.Original.Amount &&
		settled.Payee == account && settled.Asset == asset && settled.Label == o.Original.Label
}

// ReadReturn decodes a Return by account.
func ReadReturn(r *codec.Reader, account protocol.Address) Return {
	operation := Return{
		Transfer: protocol.ReadTransfer(r), Original: Original{Amount: protocol.ReadAmount(r), Label: readLabel(r)},
		Reason: string(r.ShortBytes()), Details: readDetailsWithID(r),
	}
	failOnError(r, operation.Validate(account))
	return operation
}
