package v4

import (
	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	v3 "nerova.example/ledger/internal/ledger/rules/v3"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

// As in version 2, a reference is part of the block and not of the state.

func decodeTransfer(r *codec.Reader, from origin) rules.Instruction {
	return from.requireAuthority(v1.NewTransfer(from.sender, protocol.ReadTransfer(r)))
}

func decodeReferenceTransfer(r *codec.Reader, from origin) rules.Instruction {
	return from.requireAuthority(v1.NewTransfer(from.sender, reference.ReadTransfer(r).Transfer))
}

func decodeKeyedTransfer(r *codec.Reader, from origin) rules.Instruction {
	operation := keyed.ReadTransfer(r)
	return attachKey(from.requireAuthority(v1.NewTransfer(from.sender, operation.Transfer)), operation.Key)
}

func decodeMint(r *codec.Reader, from origin) rules.Instruction {
	return from.requireAuthority(v1.NewMint(from.sender, protocol.ReadMint(r)))
}

func decodeKeyedMint(r *codec.Reader, from origin) rules.Instruction {
	operation := keyed.ReadMint(r)
	return attachKey(from.requireAuthority(v1.NewMint(from.sender, operation.Mint)), operation.Key)
}

func decodeBurn(r *codec.Reader, from origin) rules.Instruction {
	return from.requireAuthority(v1.NewBurn(from.sender, protocol.ReadBurn(r)))
}

func decodeKeyedBurn(r *codec.Reader, from origin) rules.Instruction {
	operation := keyed.ReadBurn(r)
	return attachKey(from.requireAuthority(v1.NewBurn(from.sender, operation.Burn)), operation.Key)
}

func decodeSettlement(r *codec.Reader, from origin) rules.Instruction {
	return newSettlement(r, from, settlement.ReadSettlement(r))
}

func decodeKeyedSettlement(r *codec.Reader, from origin) rules.Instruction {
	operation := keyed.ReadSettlement(r)
	return attachKey(newSettlement(r, from, operation.Settlement), operation.Key)
}

// newSettlement requires the authority of every debited account.
func newSettlement(r *codec.Reader, from origin, operation settlement.Settlement) *authorization {
	debited, instruction := operation.ListSigners(), from.requireAuthority(v3.NewSettlement(operation))
	if !from.isDelegated {
		v3.CheckSigners(r, from.transaction, debited)
	}
	if len(debited) > 0 && debited[0] == from.sender {
		instruction.otherAccounts = debited[1:]
	} else {
		r.Failf("the first leg does not debit account %s", from.sender)
	}
	return instruction
}
