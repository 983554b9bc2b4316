package rules_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/rules/rulestest"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

func newAddValidator(validatorIndex int) protocol.AddValidator {
	return protocol.AddValidator{Validator: protocol.Validator{PublicKey: derivePublicKey(validatorIndex), Power: 1, Operator: "added"}}
}

func TestOldReleaseConfirmsVersionThatItLacksThenStops(t *testing.T) {
	registries, chain := newReleaseRegistries(), newChain(t, 1, 1)
	pending := signTransfer(chain, 0, 1, 5)
	chain.Registry = registries[0]
	activateVersion(t, chain, registries[1].Supported()[1])

	_, err := chain.AppendBlock("", chain.NewInput())
	require.ErrorIs(t, err, rules.ErrUnsupportedVersion)
	require.NotErrorIs(t, err, rules.ErrInvalidBlock)
	require.ErrorContains(t, err, "requires protocol version 2")
	requireRefusal(t, protocol.RefusalUnavailable, chain.Registry.Check(chain.System, pending))

	chain.Registry = registries[1]
	require.Equal(t, protocol.ResultSucceeded, commitBlock(t, chain, pending).Results[0].Code)
}

func TestBuildThatExecutesVectorsDifferentlyIsUnsupported(t *testing.T) {
	defective := rulestest.NewDefectiveRegistry(1, release.ListDefinitions()...)
	for _, supported := range defective.Supported() {
		require.ErrorIs(t, defective.CheckSupport(newChain(t, supported.Version, 1).System), rules.ErrRulesDigestMismatch)
	}
}

func TestSilentValidatorsCountAgainstReadiness(t *testing.T) {
	chain := newChain(t, 1, slices.Repeat([]uint64{1}, 150)...)
	target := chain.Registry.Supported()[1]
	var signals protocol.Transactions
	for index := range 125 {
		signals = append(signals, signSignal(chain, index, target))
	}
	commitBlock(t, chain, signals[:124]...)
	require.Equal(t, []rules.Tally{{VersionDigest: target, Power: 124}}, chain.System.TallySignals(2))
	for range 2 * v1.Define().Config.PostponementBlocks {
		require.Zero(t, commitBlock(t, chain).System.Schedule)
	}
	require.Equal(t, target, commitBlock(t, chain, signals[124]).System.Schedule.Target)
}

func TestReadinessFollowsValidatorSet(t *testing.T) {
	chain := newChain(t, 1, 5, 1)
	require.NotZero(t, commitBlock(t, chain, signSignal(chain, 0, chain.Registry.Supported()...)).System.Schedule)
	require.Zero(t, commitBlock(t, chain, signPropose(chain, 0, newAddValidator(2))).System.Schedule)
	require.NotZero(t, commitBlock(t, chain, signPropose(chain, 0, protocol.RemoveValidator{PublicKey: derivePublicKey(1)})).System.Schedule)
}

func TestReplacingMemberOfFullValidatorSet(t *testing.T) {
	powers := slices.Repeat([]uint64{1}, protocol.MaxValidators)
	powers[0] = protocol.MaxValidatorPower
	chain, add := newChain(t, 1, powers...), newAddValidator(protocol.MaxValidators)
	execution := commitBlock(t, chain, signPropose(chain, 0, add), signPropose(chain, 0, add, protocol.RemoveValidator{PublicKey: derivePublicKey(7)}))
	require.Equal(t, protocol.ResultInvalidValidatorSet, execution.Results[0].Code)
	require.Equal(t, protocol.ResultSucceeded, execution.Results[1].Code)
	require.Equal(t, add.Validator, commitBlock(t, chain).System.Validators.At(protocol.MaxValidators-1))
}

func TestInvalidProposalsConsumeOnlyTheirProposersQuota(t *testing.T) {
	chain := newChain(t, 1, 1, 1)
	var transactions protocol.Transactions
	for range v1.Define().Config.MaxActionsPerBlock / protocol.MaxProposalActions {
		transactions = append(transactions, signPropose(chain, 0, slices.Repeat([]protocol.Action{newAddValidator(2)}, protocol.MaxProposalActions)...))
	}
	results := commitBlock(t, chain, append(transactions, signPropose(chain, 0, newAddValidator(2)), signPropose(chain, 1, newAddValidator(2)))...).Results
	require.Equal(t, protocol.ResultInvalidValidatorSet, results[len(transactions)-1].Code)
	require.Equal(t, protocol.ResultTooManyProposals, results[len(transactions)].Code)
	require.Equal(t, protocol.ResultSucceeded, results[len(transactions)+1].Code)
	require.Equal(t, protocol.ResultSucceeded, commitBlock(t, chain, signPropose(chain, 0, newAddValidator(2))).Results[0].Code)
}

func TestUnchangedSystemAndSetsKeepTheirPointers(t *testing.T) {
	chain := newChain(t, 3, 1)
	before := chain.System
	require.Empty(t, commitBlock(t, chain).Writes)
	require.Same(t, before, commitBlock(t, chain, signTransfer(chain, 0, 1, 5)).System)

	commitBlock(t, chain, signSignal(chain, 0), signPropose(chain, 0, protocol.AddAsset{Asset: protocol.Asset{Code: "EUR"}}))
	require.NotSame(t, before, chain.System)
	require.Same(t, before.Validators, chain.System.Validators)
	require.Same(t, before.Validators, chain.System.NextValidators)
}

// A node that restarts, or loads a snapshot, after any block must continue
// exactly as one that kept its System in memory.
func TestStoredSystemEqualsSystemInMemory(t *testing.T) {
	initial := newChain(t, 1, 3, 2, 1)
	paymentEntryCount := len(initial.State) - len(initial.System.ListEntries())
	rapid.Check(t, func(t *rapid.T) {
		chain := new(*initial)
		for range 8 {
			var transactions protocol.Transactions
			for range rapid.IntRange(0, 6).Draw(t, "transaction count") {
				signer := conformance.DeriveValidatorKey(rapid.IntRange(0, 3).Draw(t, "signer"))
				transactions = append(transactions, chain.SignOperation(drawSystemOperation(t, chain.System), signer))
			}
			parent, parentEntries := chain.System, chain.System.ListEntries()
			commitBlock(t, chain, transactions...)
			require.Equal(t, parentEntries, parent.ListEntries(), "execution modified the parent system")

			loaded, err := rules.LoadSystem(parent.Genesis, chain.State)
			require.NoError(t, err)
			require.Equal(t, chain.System.ListEntries(), loaded.ListEntries())
			require.Equal(t, chain.System.Signals, loaded.Signals)
			require.Len(t, chain.State, paymentEntryCount+len(loaded.ListEntries()), "the state has an unreachable entry")
		}
	})
}

func drawSystemOperation(t *rapid.T, system *rules.System) protocol.Operation {
	index, number := rapid.IntRange(0, 4).Draw(t, "validator"), rapid.Uint64Range(0, 4).Draw(t, "number")
	key := derivePublicKey(index)
	action := rapid.SampledFrom([]protocol.Action{
		protocol.RemoveValidator{PublicKey: key}, newAddValidator(index), protocol.SetPower{PublicKey: key, Power: number},
		protocol.RotateKey{OldKey: key, NewKey: derivePublicKey(int(number))}, protocol.AddAsset{Asset: protocol.Asset{Code: "ABCDE"[index:]}},
	}).Draw(t, "action")
	operations := []protocol.Operation{
		protocol.Propose{Actions: []protocol.Action{action}},
		protocol.Signal{Counter: number, Versions: []protocol.VersionDigest{{Version: 2}}},
	}
	for _, proposal := range system.Proposals {
		operations = append(operations, protocol.Approve{ProposalID: proposal.ID}, protocol.Withdraw{ProposalID: proposal.ID})
	}
	return rapid.SampledFrom(operations).Draw(t, "operation")
}

func FuzzLoadSystem(f *testing.F) {
	chain := newChain(f, 1, 1, 1)
	commitBlock(f, chain, signSignal(chain, 0), signPropose(chain, 0, newAddValidator(2)))
	entries := chain.System.ListEntries()
	for index, entry := range entries {
		f.Add(uint8(index), entry.Value)
		f.Add(uint8(index), []byte{})
	}
	f.Fuzz(func(t *testing.T, index uint8, value []byte) {
		state := chain.State.ApplyWrites([]trie.Entry{{Key: entries[int(index)%len(entries)].Key, Value: value}})
		system, err := rules.LoadSystem(chain.System.Genesis, state)
		if err != nil {
			require.ErrorContains(t, err, "at key")
			return
		}
		for _, entry := range system.ListEntries() {
			require.True(t, slices.ContainsFunc(state, func(stored trie.Entry) bool { return slices.Equal(stored.Value, entry.Value) }))
		}
	})
}
