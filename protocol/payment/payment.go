// Package payment presents every operation that moves an asset in one form, for
// receipts, statements and signers.
package payment

import (
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/reference"
)

// ErrUnknownFormat means that a payload may be valid although Decode cannot read it.
var ErrUnknownFormat = errors.New("this release cannot read operation")

// Leg is one movement of an asset.
type Leg struct {
	// From is nil in a mint, and To is nil in a burn.
	From, To *protocol.Address
	Asset    protocol.AssetID
	Amount   protocol.Amount
}

// Debits reports whether the leg takes from the account.
func (l Leg) Debits(address protocol.Address) bool { return l.From != nil && *l.From == address }

// Credits reports whether the leg pays into the account.
func (l Leg) Credits(address protocol.Address) bool { return l.To != nil && *l.To == address }

// Payment is what a transaction moves if it succeeds.
type Payment struct {
	// Kind is "transfer", "mint", "burn", "burn_frozen", "settlement", "settle" or "return", or else names an
	// operation that has no legs.
	Kind      string
	Legs      []Leg
	Reference string
	// Key is the idempotency key of a payment or a cancel, or zero. If ID is set, it is the key of that ID.
	Key protocol.IdempotencyKey
	// ID, MessageDigest and CreatedMs are those of record.Details, and zero before protocol version 6.
	ID            string
	MessageDigest protocol.Hash
	CreatedMs     uint64
	// HasRecordFormat means that this is a payment, a cancel or an operation on a hold of protocol version 6.
	HasRecordFormat bool
	// Account is the account for which the signers act, and to which Key belongs.
	// It is the lowest debited address in a settlement with an ID, and zero in an expiry and the operations of validators. See also EndsHold.
	Account protocol.Address
	// NewSigners is nil unless Kind is "set_signers".
	NewSigners *protocol.SignerSet
	// Restriction is nil unless Kind is "freeze", "unfreeze", "pause" or "unpause".
	Restriction *Restriction
	// Migration is nil unless Kind is "migrate".
	Migration *record.Migrate
	// Hold is nil unless Kind is "reserve", "settle", "reject" or "expire". ID, Reference and MessageDigest are then those of the hold.
	Hold *hold.Hold
	// Preimage is that of the hash lock in a settlement of a hold.
	Preimage []byte
	// Original is nil unless Kind is "return".
	Original *hold.Original
	// Reason is optional in a rejection and a return.
	Reason string
}

// Restriction names the payments that an issuer blocks or allows.
type Restriction struct {
	Asset protocol.AssetID
	// Holder is nil if the restriction covers the whole asset.
	Holder *protocol.Address
}

// Involves reports whether any leg debits or credits the account, or it is a party to the hold.
func (p Payment) Involves(address protocol.Address) bool {
	if p.Hold != nil {
		return slices.Contains(p.Hold.ListParties(), address)
	}
	return slices.ContainsFunc(p.Legs, func(leg Leg) bool { return leg.Debits(address) || leg.Credits(address) })
}

// MatchesFilter reports whether p has exactly reference, and the key of id. That key ignores the letter case,
// and release 5 has paid id with it. An empty argument matches all.
func (p Payment) MatchesFilter(reference, id string) bool {
	return (reference == "" || p.Reference == reference) && (id == "" || p.Key == record.DeriveKey(id))
}

// ListAssets returns the asset of each leg, or that of the hold or the restriction.
func (p Payment) ListAssets() (assets []protocol.AssetID) {
	if p.Hold != nil {
		return []protocol.AssetID{p.Hold.Asset}
	}
	if p.Restriction != nil {
		return []protocol.AssetID{p.Restriction.Asset}
	}
	for _, leg := range p.Legs {
		assets = append(assets, leg.Asset)
	}
	return assets
}

// Decoder decodes transfers without allocating. Each call invalidates the previous result.
type Decoder struct {
	reader            codec.Reader
	sender, recipient protocol.Address
	legs              [1]Leg
	hold              hold.Hold
}

// Decode interprets the payload of body, which must have a signer.
func Decode(body protocol.Body) (Payment, error) {
	return new(Decoder).DecodePayload(body.Format, body.Payload, body.Signers[0].Address())
}

// DecodeOperation is Decode for an operation of sender that is not signed yet.
// A settlement ignores sender.
func DecodeOperation(operation protocol.Operation, sender protocol.Address) (Payment, error) {
	return new(Decoder).DecodePayload(operation.Format(), protocol.EncodeOperation(operation), ListAuthorizingAccounts(operation, sender)[0])
}

// DecodePayload is Decode for a transaction whose first signer has the address signer.
func (d *Decoder) DecodePayload(format protocol.Format, payload []byte, signer protocol.Address) (Payment, error) {
	read := findReader(format)
	if read == nil {
		if kind, isSystem := systemKinds[format]; isSystem {
			return Payment{Kind: kind}, nil
		}
		return Payment{}, fmt.Errorf("%w kind %d of protocol version %d", ErrUnknownFormat, format.Kind, format.Version)
	}
	d.reader, d.sender = *codec.NewReader(payload), signer
	decoded := read(d, &d.reader)
	if err := d.reader.Finish(); err != nil {
		return Payment{}, err
	}
	decoded.Account = d.sender
	if decoded.ID != "" && decoded.Kind == "settlement" {
		decoded.Account = record.FindOwner(decoded.ListAuthorizingAccounts())
	}
	return decoded, nil
}

// ListAuthorizingAccounts returns the accounts whose signers must sign operation:
// the debited accounts of a settlement, or else sender.
func ListAuthorizingAccounts(operation protocol.Operation, sender protocol.Address) []protocol.Address {
	if settlement, isSettlement := operation.(interface{ ListSigners() []protocol.Address }); isSettlement {
		if debited := settlement.ListSigners(); len(debited) > 0 {
			return debited
		}
	}
	return []protocol.Address{sender}
}

// NewTransfer returns the oldest operation that can carry referenceText, which may be empty.
func NewTransfer(transfer protocol.Transfer, referenceText string) (protocol.Operation, error) {
	if referenceText == "" {
		return transfer, nil
	}
	return reference.Transfer{Transfer: transfer, Reference: referenceText}, reference.Validate(referenceText)
}
