// Package account defines the formats with which protocol version 4 separates an
// account from the keys that sign for it, and lets an issuer restrict payments.
package account

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Version is the protocol version that introduced this package's formats, except BurnFrozen.
const Version protocol.Version = 4

// The kinds of this package's operations.
const (
	KindDelegated  protocol.Kind = 10
	KindSetSigners protocol.Kind = 11
	KindFreeze     protocol.Kind = 12
	KindPause      protocol.Kind = 13
)

// Nested is an encoded operation at the end of another one.
type Nested struct {
	Format  protocol.Format
	Payload []byte
}

func newNested(operation protocol.Operation) Nested {
	return Nested{Format: operation.Format(), Payload: codec.Encode(operation)}
}

// EncodeTo implements codec.Encoder.
func (n Nested) EncodeTo(w *codec.Writer) {
	w.Uint16(uint16(n.Format.Version))
	w.Uint8(uint8(n.Format.Kind))
	w.Fixed(n.Payload)
}

func readFormat(r *codec.Reader) protocol.Format {
	return protocol.Format{Version: protocol.Version(r.Uint16()), Kind: protocol.Kind(r.Uint8())}
}

// Delegated executes Operation for Account instead of the account of the first
// signer. In a settlement, Account is the one that the first leg debits.
type Delegated struct {
	Account   protocol.Address
	Operation Nested
}

// NewDelegated returns operation on behalf of account.
func NewDelegated(account protocol.Address, operation protocol.Operation) Delegated {
	return Delegated{Account: account, Operation: newNested(operation)}
}

// Format implements protocol.Operation. Its version is at least that of the nested operation.
func (d Delegated) Format() protocol.Format {
	return protocol.Format{Version: max(Version, d.Operation.Format.Version), Kind: KindDelegated}
}

// EncodeTo implements codec.Encoder.
func (d Delegated) EncodeTo(w *codec.Writer) {
	d.Account.EncodeTo(w)
	d.Operation.EncodeTo(w)
}

// ReadDelegatedPrefix decodes a Delegated up to the payload of its operation.
func ReadDelegatedPrefix(r *codec.Reader) (protocol.Address, protocol.Format) {
	return protocol.ReadAddress(r), readFormat(r)
}
