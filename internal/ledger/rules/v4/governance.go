package v4

import (
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
)

var governanceFormats = []protocol.Format{
	protocol.Propose{}.Format(), protocol.Approve{}.Format(), protocol.Withdraw{}.Format(), {Version: 4, Kind: protocol.KindPropose},
}

// addGovernanceFormats makes governance require the authority of the validator's
// account. Votes and signals stay with the voting key, which the node holds.
func addGovernanceFormats(definition *rules.Definition) {
	for _, format := range governanceFormats {
		definition.SetOperation(format, decodeGovernance)
	}
	definition.SetOperation(account.DelegatedGovernance{}.Format(), decodeDelegatedGovernance)
}

func decodeGovernance(r *codec.Reader, transaction *protocol.Transaction) rules.Instruction {
	from := origin{transaction: transaction, sender: transaction.Signer(0).Address()}
	return from.requireAuthority(v1.DecodeGovernance(r, transaction))
}

func decodeDelegatedGovernance(r *codec.Reader, transaction *protocol.Transaction) rules.Instruction {
	validator, format := account.ReadGovernancePrefix(r)
	if !slices.Contains(governanceFormats, format) {
		r.Failf("kind %d of protocol version %d is not a governance operation", format.Kind, format.Version)
		return nil
	}
	from := origin{transaction: transaction, sender: validator.Address(), isDelegated: true}
	return from.requireAuthority(v1.DecodeGovernanceFor(r, transaction, format, validator))
}
