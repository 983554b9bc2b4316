package model

import (
	"go/build"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
	"nerova.example/ledger/protocol/trie"
)

var keys = []*protocol.PrivateKey{
	protocol.NewKeyFromSeed([32]byte{1}), protocol.NewKeyFromSeed([32]byte{2}), protocol.NewKeyFromSeed([32]byte{3}),
}

func TestModelImportsNoNodeCode(t *testing.T) {
	description, err := build.ImportDir(".", 0)
	require.NoError(t, err)
	for _, path := range description.Imports {
		require.NotContains(t, path, "/internal/")
	}
}

func TestOpeningBalancesMustSumToSupply(t *testing.T) {
	balances := []trie.Entry{genesis.NewBalanceEntry(protocol.Address{}, 0, protocol.NewAmount(9))}
	_, err := NewLedger([]Asset{{Supply: protocol.NewAmount(10)}}, entryfile.IterateSlice(balances), nil)
	require.ErrorContains(t, err, "sum to 9, expected the total genesis supply 10")
}

func drawTransfer(t *rapid.T) (*protocol.PrivateKey, protocol.Transfer) {
	amounts := []protocol.Amount{
		protocol.NewAmount(1), protocol.NewAmount(9), protocol.NewAmount(10), protocol.NewAmountFromBytes([16]byte{0x80}), protocol.MaxAmount(),
	}
	return rapid.SampledFrom(keys).Draw(t, "from"), protocol.Transfer{
		To:     rapid.SampledFrom(keys).Draw(t, "to").PublicKey().Address(),
		Asset:  rapid.SampledFrom([]protocol.AssetID{0, 0, 0, 1, 2, 0}).Draw(t, "asset"),
		Amount: rapid.SampledFrom(amounts).Draw(t, "amount"),
	}
}

func drawOperation(t *rapid.T, version int) (protocol.Operation, []*protocol.PrivateKey) {
	key, transfer := drawTransfer(t)
	operations := []protocol.Operation{
		transfer, protocol.Mint(transfer), protocol.Burn{Asset: transfer.Asset, Amount: transfer.Amount},
		reference.Transfer{Transfer: transfer, Reference: "INV"},
	}
	if index := rapid.IntRange(0, version+1).Draw(t, "operation"); index < len(operations) {
		return operations[index], []*protocol.PrivateKey{key}
	}
	var operation settlement.Settlement
	var signers []*protocol.PrivateKey
	for range rapid.IntRange(2, 4).Draw(t, "legCount") {
		key, leg := drawTransfer(t)
		operation.Legs = append(operation.Legs, settlement.Leg{From: key.PublicKey().Address(), To: leg.To, Asset: leg.Asset, Amount: leg.Amount})
		if !slices.Contains(signers, key) {
			signers = append(signers, key)
		}
	}
	return operation, signers
}

func TestModelAgreesWithRules(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		registry, version, issuer := release.NewRegistry(), rapid.IntRange(1, 3).Draw(t, "version"), keys[0].PublicKey().Address()
		document := genesis.New("test", 1, registry.Supported()[version-1])
		document.AddValidator(keys[0].PublicKey(), 1, "operator", "")
		document.AddAsset(protocol.Asset{Code: "EUR", Issuer: issuer}, protocol.Amount{})
		document.AddAsset(protocol.Asset{Code: "USD", Issuer: issuer}, protocol.Amount{})
		supply := protocol.NewAmount(10)
		state, err := document.SealBalances([]genesis.Balance{{Address: issuer, Amount: supply}})
		require.NoError(t, err)
		system, err := rules.LoadSystem(document.Hash(), state)
		require.NoError(t, err)
		ledger, err := NewLedger([]Asset{{issuer, supply}, {Issuer: issuer}}, entryfile.IterateSlice([]trie.Entry{genesis.NewBalanceEntry(issuer, 0, supply)}), nil)
		require.NoError(t, err)

		input := rules.Input{Parent: document.Checkpoint().Header, TimeMs: 2, NextVersion: system.Version}
		for nonce := range uint64(30) {
			operation, signers := drawOperation(t, version)
			body := protocol.NewBody(system.Genesis, input.TimeMs, nonce, operation)
			for _, signer := range signers {
				body.Signers = append(body.Signers, signer.PublicKey())
			}
			transaction, err := body.AttachSignatures(make([]protocol.Signature, len(signers))...)
			require.NoError(t, err)
			input.Transactions = append(input.Transactions, transaction)
		}
		execution, err := registry.Execute(system, state, input)
		require.NoError(t, err)
		for index, transaction := range input.Transactions {
			actual, err := ledger.ExecuteTransaction(system.Version, transaction)
			require.NoError(t, err)
			require.Equal(t, execution.Results[index].Code, actual)
		}
		var expected Digest
		for _, entry := range state.ApplyWrites(execution.Writes) {
			expected += ComputeEntryDigest(entry.Key, entry.Value)
		}
		require.Equal(t, expected, ledger.Digest())
	})
}
