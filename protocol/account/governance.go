package account

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// DelegatedGovernance executes a proposal, an approval or a withdrawal for Validator.
// The governance keys of a validator are the signers of its voting key's account.
type DelegatedGovernance struct {
	Validator protocol.PublicKey
	Operation Nested
}

// NewDelegatedGovernance returns operation on behalf of validator.
func NewDelegatedGovernance(validator protocol.PublicKey, operation protocol.Operation) DelegatedGovernance {
	return DelegatedGovernance{Validator: validator, Operation: newNested(operation)}
}

// Format implements protocol.Operation. Its version is at least that of the nested operation.
func (d DelegatedGovernance) Format() protocol.Format {
	return protocol.Format{Version: max(Version, d.Operation.Format.Version), Kind: protocol.KindDelegatedGovernance}
}

// EncodeTo implements codec.Encoder.
func (d DelegatedGovernance) EncodeTo(w *codec.Writer) {
	d.Validator.EncodeTo(w)
	d.Operation.EncodeTo(w)
}

// ReadGovernancePrefix decodes a DelegatedGovernance up to the payload of its operation.
func ReadGovernancePrefix(r *codec.Reader) (protocol.PublicKey, protocol.Format) {
	return protocol.ReadPublicKey(r), readFormat(r)
}
