// Package v1 defines protocol version 1: transfers, minting and burning,
// readiness signals and governance. Its behavior is frozen.
package v1

import (
	_ "embed"

	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

//go:embed vectors.json
var vectors []byte

// Define returns the rules of version 1.
func Define() rules.Definition {
	return rules.Definition{
		Version: 1,
		Config: rules.Config{
			Decoding: rules.NewDecodingLimits(), Formats: rules.NewFormatSamples(), ParameterRanges: protocol.NewGenesisRanges(),
			MaxBlockTransactions: protocol.MaxBlockTransactions, MaxPayloadSize: protocol.MaxPayloadSize, MaxAssets: protocol.MaxAssets,
			MaxOpenProposals: 4, MaxActionsPerBlock: 1024, PostponementBlocks: 20, Election: election.Schedule{LeaderlessPeriod: 3},
		},
		Vectors: vectors,
		Operations: []rules.Operation{
			{Format: protocol.Transfer{}.Format(), Decode: NewDecoder(protocol.ReadTransfer, NewTransfer)},
			{Format: protocol.Mint{}.Format(), Decode: NewDecoder(protocol.ReadMint, NewMint)},
			{Format: protocol.Burn{}.Format(), Decode: NewDecoder(protocol.ReadBurn, NewBurn)},
			{Format: protocol.Signal{}.Format(), Decode: NewSystemDecoder(protocol.ReadSignal, ApplySignal)},
			{Format: protocol.Propose{}.Format(), Decode: DecodeGovernance},
			{Format: protocol.Approve{}.Format(), Decode: DecodeGovernance},
			{Format: protocol.Withdraw{}.Format(), Decode: DecodeGovernance},
		},
		WriteBalance: func(w *codec.Writer, update rules.BalanceUpdate) { update.Amount.EncodeTo(w) },
	}
}

// NewDecoder returns the decoder of an operation that has exactly one signer.
func NewDecoder[T any](read func(*codec.Reader) T, newInstruction func(sender protocol.Address, operation T) rules.Instruction) rules.Decoder {
	return func(r *codec.Reader, transaction *protocol.Transaction, signer protocol.Address) rules.Instruction {
		CheckSingleSigner(r, transaction)
		return newInstruction(signer, read(r))
	}
}

// CheckSingleSigner reports an error through r unless transaction has exactly one signer.
func CheckSingleSigner(r *codec.Reader, transaction *protocol.Transaction) {
	if transaction.SignerCount() != 1 {
		r.Failf("signer count is %d, expected 1", transaction.SignerCount())
	}
}
