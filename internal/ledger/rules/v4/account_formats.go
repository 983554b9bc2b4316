package v4

import (
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

// accountFormat is an operation of an account, which a transaction carries directly or in an account.Delegated.
type accountFormat struct {
	format protocol.Format
	decode func(*codec.Reader, origin) rules.Instruction
}

// accountFormats includes the formats of earlier versions, so that none of them bypasses the signers.
var accountFormats = []accountFormat{
	{protocol.Transfer{}.Format(), decodeTransfer},
	{protocol.Mint{}.Format(), decodeMint},
	{protocol.Burn{}.Format(), decodeBurn},
	{reference.Transfer{}.Format(), decodeReferenceTransfer},
	{settlement.Settlement{}.Format(), decodeSettlement},
	{keyed.Transfer{}.Format(), decodeKeyedTransfer},
	{keyed.Mint{}.Format(), decodeKeyedMint},
	{keyed.Burn{}.Format(), decodeKeyedBurn},
	{keyed.Settlement{}.Format(), decodeKeyedSettlement},
	{keyed.Cancel{}.Format(), decodeCancel},
	{account.SetSigners{}.Format(), decodeSetSigners},
	{account.Freeze{}.Format(), decodeFreeze},
	{account.Pause{}.Format(), decodePause},
}

func addAccountFormats(definition *rules.Definition) {
	for _, entry := range accountFormats {
		definition.SetOperation(entry.format, entry.decodeDirect)
	}
	definition.SetOperation(account.Delegated{}.Format(), decodeDelegated)
}

func (f accountFormat) decodeDirect(r *codec.Reader, transaction *protocol.Transaction, signer protocol.Address) rules.Instruction {
	if f.format.Kind != settlement.Kind {
		v1.CheckSingleSigner(r, transaction)
	}
	return f.decode(r, origin{transaction: transaction, sender: signer})
}

func decodeDelegated(r *codec.Reader, transaction *protocol.Transaction, _ protocol.Address) rules.Instruction {
	sender, format := account.ReadDelegatedPrefix(r)
	return DecodeOperation(r, transaction, sender, format, true)
}

// DecodeOperation decodes an operation of sender that has a format of versions 1 to 4. Unless
// isDelegated, sender is the address of the first signer.
func DecodeOperation(r *codec.Reader, transaction *protocol.Transaction, sender protocol.Address, format protocol.Format, isDelegated bool) rules.Instruction {
	index := slices.IndexFunc(accountFormats, func(entry accountFormat) bool { return entry.format == format })
	if index < 0 {
		r.Failf("kind %d of protocol version %d cannot be delegated", format.Kind, format.Version)
		return nil
	}
	if !isDelegated {
		return accountFormats[index].decodeDirect(r, transaction, sender)
	}
	return accountFormats[index].decode(r, origin{transaction: transaction, sender: sender, isDelegated: true})
}
