package v4

import (
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
)

// ListGovernanceFormats returns the formats of proposals, approvals and withdrawals.
func ListGovernanceFormats() []protocol.Format {
	return []protocol.Format{
		protocol.Propose{}.Format(), protocol.Approve{}.Format(), protocol.Withdraw{}.Format(), {Version: 4, Kind: protocol.KindPropose},
	}
}

// addGovernanceFormats makes governance require the authority of the validator's
// account. Votes and signals stay with the voting key, which the node holds.
func addGovernanceFormats(definition *rules.Definition) {
	for _, format := range ListGovernanceFormats() {
		definition.SetOperation(format, decodeGovernance)
	}
	definition.SetOperation(account.DelegatedGovernance{}.Format(), decodeDelegatedGovernance)
}

func decodeGovernance(r *codec.Reader, transaction *protocol.Transaction, signer protocol.Address) rules.Instruction {
	from := origin{transaction: transaction, sender: signer}
	return from.requireAuthority(v1.DecodeGovernance(r, transaction, signer))
}

func decodeDelegatedGovernance(r *codec.Reader, transaction *protocol.Transaction, _ protocol.Address) rules.Instruction {
	instruction, validator := DecodeDelegatedGovernance(r, transaction, ListGovernanceFormats())
	return RequireAuthority(instruction, transaction, validator.Address())
}

// DecodeDelegatedGovernance returns the nested instruction, which must have one of
// formats and does not check the signers, and the validator for which it acts.
func DecodeDelegatedGovernance(r *codec.Reader, transaction *protocol.Transaction, formats []protocol.Format) (rules.Instruction, protocol.PublicKey) {
	validator, format := account.ReadGovernancePrefix(r)
	if !slices.Contains(formats, format) {
		r.Failf("kind %d of protocol version %d is not a governance operation", format.Kind, format.Version)
		return nil, validator
	}
	return v1.DecodeGovernanceFor(r, transaction, format, validator), validator
}
