// Package keyed defines the payment formats that protocol version 4 adds, and
// the state entries of their idempotency keys.
//
// A key belongs to the paying account: the sender of a transfer, the issuer of a
// mint or burn, or the account that the first leg of a settlement debits. Of all
// payments with one key at most one succeeds, so signing a payment again is safe.
// A failure leaves the key open.
package keyed

import (
	"errors"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

// Version is the protocol version that introduced this package's formats.
const Version protocol.Version = 4

// KindCancel identifies a Cancel.
const KindCancel protocol.Kind = 9

// The bits of the first byte of Details.
const (
	hasKey = 1 << iota
	hasReference
)

// Details follows the fields of an earlier payment format. At least one of its
// fields is set, so a payment without either has only the earlier encoding.
type Details struct {
	Key       protocol.IdempotencyKey `json:"idempotency_key,omitzero"`
	Reference string                  `json:"reference,omitempty"`
}

// Validate checks that at least one field is set, and each field that is.
func (d Details) Validate() (err error) {
	if d == (Details{}) {
		return errors.New("payment has neither an idempotency key nor a reference")
	}
	if !d.Key.IsZero() {
		err = d.Key.Validate()
	}
	if d.Reference != "" {
		err = errors.Join(err, reference.Validate(d.Reference))
	}
	return err
}

// EncodeTo implements codec.Encoder.
func (d Details) EncodeTo(w *codec.Writer) {
	flagsOffset := len(*w)
	w.Uint8(0)
	if !d.Key.IsZero() {
		(*w)[flagsOffset] |= hasKey
		d.Key.EncodeTo(w)
	}
	if d.Reference != "" {
		(*w)[flagsOffset] |= hasReference
		w.Bytes([]byte(d.Reference))
	}
}

func readDetails(r *codec.Reader) (details Details) {
	flags := r.Uint8()
	if flags == 0 || flags > hasKey|hasReference {
		r.Failf("payment flags are %d, expected 1 to %d", flags, hasKey|hasReference)
	}
	if flags&hasKey != 0 {
		details.Key = protocol.ReadIdempotencyKey(r)
	}
	if flags&hasReference != 0 {
		details.Reference = reference.Read(r)
	}
	return details
}

// Transfer is a protocol.Transfer with Details. It must have a key, because
// reference.Transfer is the encoding of a transfer with only a reference.
type Transfer struct {
	protocol.Transfer
	Details
}

// Format implements protocol.Operation.
func (Transfer) Format() protocol.Format {
	return protocol.Format{Version: Version, Kind: protocol.KindTransfer}
}

// EncodeTo implements codec.Encoder.
func (t Transfer) EncodeTo(w *codec.Writer) {
	t.Transfer.EncodeTo(w)
	t.Details.EncodeTo(w)
}

// ReadTransfer decodes a Transfer.
func ReadTransfer(r *codec.Reader) Transfer {
	transfer := Transfer{Transfer: protocol.ReadTransfer(r), Details: readDetails(r)}
	if transfer.Key.IsZero() {
		r.Failf("transfer of protocol version %d has no idempotency key", Version)
	}
	return transfer
}

// Mint is a protocol.Mint with Details.
type Mint struct {
	protocol.Mint
	Details
}

// Format implements protocol.Operation.
func (Mint) Format() protocol.Format {
	return protocol.Format{Version: Version, Kind: protocol.KindMint}
}

// EncodeTo implements codec.Encoder.
func (m Mint) EncodeTo(w *codec.Writer) {
	m.Mint.EncodeTo(w)
	m.Details.EncodeTo(w)
}

// ReadMint decodes a Mint.
func ReadMint(r *codec.Reader) Mint { return Mint{Mint: protocol.ReadMint(r), Details: readDetails(r)} }

// Burn is a protocol.Burn with Details.
type Burn struct {
	protocol.Burn
	Details
}

// Format implements protocol.Operation.
func (Burn) Format() protocol.Format {
	return protocol.Format{Version: Version, Kind: protocol.KindBurn}
}

// EncodeTo implements codec.Encoder.
func (b Burn) EncodeTo(w *codec.Writer) {
	b.Burn.EncodeTo(w)
	b.Details.EncodeTo(w)
}

// ReadBurn decodes a Burn.
func ReadBurn(r *codec.Reader) Burn { return Burn{Burn: protocol.ReadBurn(r), Details: readDetails(r)} }

// Settlement is a settlement.Settlement with Details.
type Settlement struct {
	settlement.Settlement
	Details
}

// Format implements protocol.Operation.
func (Settlement) Format() protocol.Format {
	return protocol.Format{Version: Version, Kind: settlement.Kind}
}

// EncodeTo implements codec.Encoder.
func (s Settlement) EncodeTo(w *codec.Writer) {
	s.Settlement.EncodeTo(w)
	s.Details.EncodeTo(w)
}

// ReadSettlement decodes a Settlement.
func ReadSettlement(r *codec.Reader) Settlement {
	return Settlement{Settlement: settlement.ReadSettlement(r), Details: readDetails(r)}
}

// Cancel closes a key of its signer's account, so that no payment with that key
// can succeed. It fails only if a payment has consumed the key.
type Cancel struct {
	Key protocol.IdempotencyKey `json:"idempotency_key"`
	// Asset is any asset that the account has held or issues. Nodes refuse a
	// cancel from an account without one. It does not limit what is canceled.
	Asset protocol.AssetID `json:"asset"`
}

// Format implements protocol.Operation.
func (Cancel) Format() protocol.Format { return protocol.Format{Version: Version, Kind: KindCancel} }

// EncodeTo implements codec.Encoder.
func (c Cancel) EncodeTo(w *codec.Writer) {
	c.Key.EncodeTo(w)
	w.Uint32(uint32(c.Asset))
}

// ReadCancel decodes a Cancel.
func ReadCancel(r *codec.Reader) Cancel {
	return Cancel{Key: protocol.ReadIdempotencyKey(r), Asset: protocol.AssetID(r.Uint32())}
}

// FindStatusAfterCancel returns the status of the key that the result of its cancel proves, or StatusOpen if the cancel has failed.
func FindStatusAfterCancel(code protocol.ResultCode) Status {
	switch code {
	case protocol.ResultSucceeded:
		return StatusCanceled
	case protocol.ResultKeyConsumed:
		return StatusConsumed
	default:
		return StatusOpen
	}
}
