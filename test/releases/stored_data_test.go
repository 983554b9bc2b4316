package releases_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/test/releases"
)

// storedHome is a copy of a home directory that ./writefixture stored.
type storedHome struct {
	directory string
	genesis   *genesis.Document
	// expected is the output of `nerova verify` of the release that wrote the data.
	expected datadir.Summary
}

// lastStoredRelease has its fixtures before its commit is known and pinned.
const lastStoredRelease = 6

func forEachStoredHome(t *testing.T, check func(t *testing.T, releaseNumber int, home storedHome)) {
	writers := readPins(t)
	if writers[len(writers)-1].number < lastStoredRelease {
		writers = append(writers, pin{name: fmt.Sprint(lastStoredRelease), number: lastStoredRelease})
	}
	for _, pinned := range writers {
		t.Run("release "+pinned.name, func(t *testing.T) {
			t.Parallel()
			home := storedHome{directory: releases.ExtractFixture(t, fmt.Sprintf("release-%s.zip", pinned.name))}
			var err error
			home.genesis, err = genesis.Load(config.GenesisPath(home.directory))
			require.NoError(t, err)
			summary, err := os.ReadFile(filepath.Join(home.directory, "verify.json"))
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(summary, &home.expected))
			check(t, pinned.number, home)
		})
	}
}

// replayChain executes the blocks above the state savepoint, which fails
// unless each yields its stored header.
func (h storedHome) replayChain(t *testing.T) *chain.Chain {
	store, err := state.Open(vfs.OS, config.StateDirectory(h.directory), state.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(h.directory), blocklog.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	replayed, err := chain.Open(h.genesis.Checkpoint(), release.NewRegistry(), store, log)
	require.NoError(t, err)
	require.Equal(t, h.expected.BlockHash, replayed.Head().Hash)
	return replayed
}

func TestStoredDataOpensAfterItsCrash(t *testing.T) {
	forEachStoredHome(t, func(t *testing.T, _ int, home storedHome) {
		actual, err := datadir.Verify(t.Context(), home.directory)
		require.NoError(t, err)
		require.Equal(t, home.expected, actual)
		require.NotZero(t, actual.StateHeight)
		require.Less(t, actual.StateHeight, actual.Height)
		home.replayChain(t)
	})
}

func TestStoredChainReplaysFromGenesis(t *testing.T) {
	forEachStoredHome(t, func(t *testing.T, releaseNumber int, home storedHome) {
		settings, err := config.Load(home.directory)
		require.NoError(t, err)
		balances := entryfile.Read(config.ResolvePath(home.directory, settings.GenesisBalances))
		require.NoError(t, os.RemoveAll(config.StateDirectory(home.directory)))
		_, err = state.Import(vfs.OS, config.StateDirectory(home.directory), 0, entryfile.Merge(home.genesis.SystemEntries(), balances))
		require.NoError(t, err)

		require.EqualValues(t, releaseNumber, home.replayChain(t).Head().Header.Version)
	})
}

// A transaction that the index loses would execute twice.
func TestStoredTransactionsStayValidAndIndexed(t *testing.T) {
	forEachStoredHome(t, func(t *testing.T, _ int, home storedHome) {
		log, verifier, transactionCount := home.replayChain(t).Log(), sigverify.New(), 0
		for height := uint64(1); height <= log.Height(); height++ {
			record, err := log.ReadRecord(height)
			require.NoError(t, err)
			require.Empty(t, verifier.FindInvalid(record.Transactions, nil))
			for index, transaction := range record.Transactions {
				location, _, err := log.FindTransaction(transaction.ID())
				require.NoError(t, err)
				require.Equal(t, blocklog.Location{Height: height, Index: uint32(index)}, location)
				transactionCount++
			}
		}
		require.NotZero(t, transactionCount)
	})
}

// The signer treats a record that it cannot read as missing, not as an error.
func TestStoredSigningRecordHoldsTheLastVote(t *testing.T) {
	forEachStoredHome(t, func(t *testing.T, releaseNumber int, home storedHome) {
		key, err := keyfile.Load(config.KeyPath(home.directory))
		require.NoError(t, err)
		opened, err := signer.Open(vfs.OS, config.SignerDirectory(home.directory), config.Default().SigningMarkPath(home.directory), key, home.genesis.Hash())
		require.NoError(t, err)
		defer opened.Close()
		if releaseNumber < 4 {
			require.NoError(t, opened.Defect())
		} else {
			require.ErrorIs(t, opened.Defect(), signer.ErrRestored, "the record names its file, and the fixture is a copy")
		}
		ballots := opened.Record().Ballots
		require.NotEmpty(t, ballots)
		ballot := ballots[len(ballots)-1]
		require.GreaterOrEqual(t, ballot.Height, home.expected.Height)

		require.True(t, opened.Record().Covers(ballot))
		ballot.BlockHash[0]++
		require.False(t, opened.Record().Covers(ballot))
	})
}
