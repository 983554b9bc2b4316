// Package payment presents every operation that moves an asset in one form, for
// receipts, statements and signers.
package payment

import (
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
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
	// Kind is "transfer", "mint", "burn", "burn_frozen" or "settlement", or else names an
	// operation that has no legs.
	Kind      string
	Legs      []Leg
	Reference string
	// Key is the idempotency key of a payment or a cancel, or zero.
	Key protocol.IdempotencyKey
	// Account is the account for which the signers act, and to which Key belongs.
	// It is zero in the operations of validators.
	Account protocol.Address
	// NewSigners is nil unless Kind is "set_signers".
	NewSigners *protocol.SignerSet
	// Restriction is nil unless Kind is "freeze", "unfreeze", "pause" or "unpause".
	Restriction *Restriction
}

// Restriction names the payments that an issuer blocks or allows.
type Restriction struct {
	Asset protocol.AssetID
	// Holder is nil if the restriction covers the whole asset.
	Holder *protocol.Address
}

// Involves reports whether any leg debits or credits the account.
func (p Payment) Involves(address protocol.Address) bool {
	return slices.ContainsFunc(p.Legs, func(leg Leg) bool { return leg.Debits(address) || leg.Credits(address) })
}

// ListAssets returns the asset of each leg, or that of the restriction.
func (p Payment) ListAssets() (assets []protocol.AssetID) {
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
}

// readFunc overwrites d.sender if the payload names another account.
type readFunc func(d *Decoder, r *codec.Reader) Payment

// readers is extended by the files of later protocol versions.
var readers = map[protocol.Format]readFunc{
	protocol.Transfer{}.Format(): func(d *Decoder, r *codec.Reader) Payment {
		return d.newCredit("transfer", &d.sender, protocol.ReadTransfer(r))
	},
	protocol.Mint{}.Format(): func(d *Decoder, r *codec.Reader) Payment {
		return d.newCredit("mint", nil, protocol.Transfer(protocol.ReadMint(r)))
	},
	protocol.Burn{}.Format(): func(d *Decoder, r *codec.Reader) Payment {
		return newBurn(&d.sender, protocol.ReadBurn(r))
	},
}

var systemKinds = map[protocol.Format]string{
	{Version: 1, Kind: protocol.KindSignal}: "signal", {Version: 1, Kind: protocol.KindPropose}: "propose",
	{Version: 1, Kind: protocol.KindApprove}: "approve", {Version: 1, Kind: protocol.KindWithdraw}: "withdraw",
}

func (d *Decoder) newCredit(kind string, from *protocol.Address, transfer protocol.Transfer) Payment {
	d.recipient, d.legs[0] = transfer.To, Leg{From: from, To: &d.recipient, Asset: transfer.Asset, Amount: transfer.Amount}
	return Payment{Kind: kind, Legs: d.legs[:]}
}

func newBurn(from *protocol.Address, burn protocol.Burn) Payment {
	return Payment{Kind: "burn", Legs: []Leg{{From: from, Asset: burn.Asset, Amount: burn.Amount}}}
}

// Decode interprets the payload of body, which must have a signer.
func Decode(body protocol.Body) (Payment, error) {
	return new(Decoder).DecodePayload(body.Format, body.Payload, body.Signers[0].Address())
}

// DecodeOperation is Decode for an operation of sender that is not signed yet.
// A settlement ignores sender.
func DecodeOperation(operation protocol.Operation, sender protocol.Address) (Payment, error) {
	return new(Decoder).DecodePayload(operation.Format(), codec.Encode(operation), ListAuthorizingAccounts(operation, sender)[0])
}

// DecodePayload is Decode for a transaction whose first signer has the address signer.
func (d *Decoder) DecodePayload(format protocol.Format, payload []byte, signer protocol.Address) (Payment, error) {
	read := readers[format]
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

// NewTransfer returns the oldest operation that can carry reference, which may be empty.
func NewTransfer(transfer protocol.Transfer, reference string) (protocol.Operation, error) {
	if reference == "" {
		return transfer, nil
	}
	return attachReference(transfer, reference)
}
