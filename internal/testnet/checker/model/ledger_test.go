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
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/keyed"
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

// drawVersion4Form uses few keys, so that they repeat. Indexes 31 and 95 give a key
// range the size of a balance.
func drawVersion4Form(t *rapid.T, operation protocol.Operation) protocol.Operation {
	key := protocol.IdempotencyKey{
		Series: protocol.Series{rapid.ByteRange(1, 2).Draw(t, "series")}, Index: rapid.SampledFrom([]uint64{31, 30, 95, 256 + 31, 0}).Draw(t, "index"),
	}
	details := rapid.SampledFrom([]keyed.Details{{Key: key}, {Key: key, Reference: "INV"}, {Reference: "INV"}}).Draw(t, "details")
	switch rapid.SampledFrom([]string{"details", "details", "cancel", "unchanged"}).Draw(t, "form") {
	case "cancel":
		return keyed.Cancel{Key: key, Asset: rapid.SampledFrom([]protocol.AssetID{0, 2}).Draw(t, "asset")}
	case "unchanged":
		return operation
	}
	switch payment := operation.(type) {
	case protocol.Transfer:
		return keyed.Transfer{Transfer: payment, Details: keyed.Details{Key: key, Reference: details.Reference}}
	case protocol.Mint:
		return keyed.Mint{Mint: payment, Details: details}
	case protocol.Burn:
		return keyed.Burn{Burn: payment, Details: details}
	case settlement.Settlement:
		return keyed.Settlement{Settlement: payment, Details: details}
	default:
		return operation
	}
}

// drawAccountForm may replace operation with a restriction or a change of signers,
// and may let any keys sign for its account.
func drawAccountForm(t *rapid.T, operation protocol.Operation, signers []*protocol.PrivateKey) (protocol.Operation, []*protocol.PrivateKey) {
	switch key, transfer := drawTransfer(t); rapid.IntRange(0, 19).Draw(t, "command") {
	case 4, 5:
		operation, signers = account.Freeze{Holder: transfer.To, Asset: transfer.Asset, IsFrozen: rapid.Bool().Draw(t, "isFrozen")}, []*protocol.PrivateKey{key}
	case 6:
		operation, signers = account.Pause{Asset: transfer.Asset, IsPaused: rapid.Bool().Draw(t, "isPaused")}, []*protocol.PrivateKey{key}
	case 7, 8:
		members := rapid.Permutation(keys).Draw(t, "members")[:rapid.IntRange(1, len(keys)).Draw(t, "memberCount")]
		set, err := protocol.NewSignerSet(rapid.IntRange(1, len(members)).Draw(t, "threshold"), protocol.ListPublicKeys(members)...)
		require.NoError(t, err)
		operation, signers = account.SetSigners{Signers: set}, signers[:1]
	}
	if rapid.Bool().Draw(t, "isDelegated") {
		return account.NewDelegated(signers[0].PublicKey().Address(), operation), rapid.SliceOfN(rapid.SampledFrom(keys), 1, 5).Draw(t, "signers")
	}
	return operation, signers
}

func TestModelAgreesWithRules(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		registry, version, issuer := release.NewRegistry(), rapid.IntRange(1, release.Number).Draw(t, "version"), keys[0].PublicKey().Address()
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
		ledger.SetGenesisPolicy(system.Version, 0)

		input := rules.Input{Parent: document.Checkpoint().Header, TimeMs: 2, NextVersion: system.Version}
		for nonce := range uint64(30) {
			operation, signers := drawOperation(t, version)
			if system.Version >= keyed.Version {
				operation = drawVersion4Form(t, operation)
			}
			if operation.Format().Kind == keyed.KindCancel {
				signers = signers[:1]
			}
			if system.Version >= account.Version {
				operation, signers = drawAccountForm(t, operation, signers)
			}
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
			actual, err := ledger.ExecuteTransaction(&execution.Header, transaction)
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
