package v5

import (
	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	v4 "nerova.example/ledger/internal/ledger/rules/v4"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// addGovernanceFormats adds proposals of burns, and makes all governance require the
// authority of the validator's governance account, which a key rotation keeps.
func addGovernanceFormats(definition *rules.Definition) {
	definition.Config.KeepsGovernanceAccounts = true
	SetGovernanceFormats(definition, 4, v4.ListGovernanceFormats()...)
	SetGovernanceFormats(definition, 5, protocol.Format{Version: 5, Kind: protocol.KindPropose})
}

// SetGovernanceFormats accepts formats directly, and in the delegated governance of format version delegatedVersion.
func SetGovernanceFormats(definition *rules.Definition, delegatedVersion protocol.Version, formats ...protocol.Format) {
	for _, format := range formats {
		definition.SetOperation(format, decodeGovernance)
	}
	definition.SetOperation(protocol.Format{Version: delegatedVersion, Kind: protocol.KindDelegatedGovernance}, newDelegatedGovernanceDecoder(formats))
}

func decodeGovernance(r *codec.Reader, transaction *protocol.Transaction, signer protocol.Address) rules.Instruction {
	return &governance{Instruction: v1.DecodeGovernance(r, transaction, signer), transaction: transaction, validator: transaction.Signer(0)}
}

func newDelegatedGovernanceDecoder(formats []protocol.Format) rules.Decoder {
	return func(r *codec.Reader, transaction *protocol.Transaction, _ protocol.Address) rules.Instruction {
		instruction, validator := v4.DecodeDelegatedGovernance(r, transaction, formats)
		return &governance{Instruction: instruction, transaction: transaction, validator: validator}
	}
}

// governance executes its Instruction only if the signers of the validator's governance account signed.
type governance struct {
	rules.Instruction
	transaction *protocol.Transaction
	validator   protocol.PublicKey
}

// FindSigningAccount implements rules.SignerReader.
func (g *governance) FindSigningAccount(system *rules.System) protocol.Address {
	return system.GovernanceAccounts.FindAccount(g.validator)
}

func (g *governance) Admit(system *rules.System, values [][]byte) *protocol.Refusal {
	if refusal := v4.AdmitSigners(g.transaction, g.FindSigningAccount(system), values[0]); refusal != nil {
		return refusal
	}
	return g.Instruction.Admit(system, nil)
}

func (g *governance) Apply(context *rules.Context) protocol.ResultCode {
	// This check comes first so that a block cannot cause unbatched reads of arbitrary accounts.
	if _, isValidator := context.GetSystem().NextValidators.FindIndex(g.validator); !isValidator {
		return protocol.ResultUnauthorized
	}
	if account := g.FindSigningAccount(context.GetSystem()); !context.ReadSigners(account).Authorizes(account, g.transaction.Body().Signers) {
		return protocol.ResultUnauthorized
	}
	return g.Instruction.Apply(context)
}
