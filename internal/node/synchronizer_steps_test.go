package node

import (
	"context"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/synchronization/recovery"
	"nerova.example/ledger/internal/synchronization/snapshot"
	"nerova.example/ledger/protocol"
)

// newSynchronizerWithoutPeers returns the Synchronizer of a sole validator with an intact genesis state.
func newSynchronizerWithoutPeers(t *testing.T) *Synchronizer {
	t.Helper()
	options := Options{Home: t.TempDir(), Config: &config.Config{}, Registry: release.NewRegistry(), Logger: slog.New(slog.DiscardHandler)}
	key := protocol.NewKeyFromSeed([32]byte{1})
	document := genesis.New("test", 1_000_000_000, options.Registry.Supported()[0])
	document.AddValidator(key.PublicKey(), 1, "operator", "")
	_, err := document.SealBalances(nil)
	require.NoError(t, err)
	require.NoError(t, importGenesisState(config.StateDirectory(options.Home), document, ""))
	s := &Synchronizer{options: options, key: key, document: document, genesis: document.Checkpoint(), storage: &storage{}}
	require.NoError(t, s.storage.openLog(options.Home, blocklog.Options{}))
	t.Cleanup(func() { require.NoError(t, s.storage.close()) })
	s.network = &network{fetcher: snapshot.NewFetcher(snapshot.FetcherConfig{History: snapshot.NewGenesisChain(s.genesis), Logger: options.Logger})}
	return s
}

// runSnapshotRequest must run in a synctest bubble. It returns context.DeadlineExceeded if request is pending after 5 minutes.
func runSnapshotRequest(t *testing.T, s *Synchronizer, request recovery.Request) error {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	s.request, s.stateHeight = &request, readStateHeight(s.options.Home, &request)
	return s.loadSnapshot(ctx, s.openClient(s.storage.signer))
}

// The node has no blocks, so its rebuild is only the import of the genesis state.
func TestShortOutageDiscardsNoLargeDownload(t *testing.T) {
	const downloadedSize = 20e9
	synctest.Test(t, func(t *testing.T) {
		s := newSynchronizerWithoutPeers(t)
		pagesPath := filepath.Join(config.StateDirectory(s.options.Home), "pages")
		require.NoError(t, os.Truncate(pagesPath, downloadedSize)) // The file is sparse.

		err := runSnapshotRequest(t, s, recovery.Request{Cause: recovery.CauseBlocksPruned, Height: new(uint64(7))})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		info, err := os.Stat(pagesPath)
		require.NoError(t, err)
		require.EqualValues(t, downloadedSize, info.Size())
	})
}

func TestMissingStateIsRebuiltWithoutPeers(t *testing.T) {
	// Release 5 stores no cause.
	request := recovery.Request{Reason: "open data: a snapshot is needed: the state is missing at height 22"}
	for name, removedPath := range map[string]string{"manifest": "manifest", "directory": "."} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSynchronizerWithoutPeers(t)
				directory := config.StateDirectory(s.options.Home)
				require.NoError(t, os.RemoveAll(filepath.Join(directory, removedPath)))

				require.NoError(t, runSnapshotRequest(t, s, request))
				require.Equal(t, uint64(math.MaxUint64), s.stateHeight, "the node must not resume on a missing state")
				store, err := state.Open(vfs.OS, directory, state.Options{ReadOnly: true})
				require.NoError(t, err)
				require.NoError(t, store.Close())
			})
		})
	}
}

func TestEverySnapshotRequestEndsWithoutPeers(t *testing.T) {
	for name, test := range map[string]struct {
		request  recovery.Request
		hasState bool
	}{
		"long replay":   {recovery.Request{Cause: recovery.CauseLongReplay}, true},
		"blocks pruned": {recovery.Request{Cause: recovery.CauseBlocksPruned}, true},
		"state missing": {recovery.Request{Cause: recovery.CauseStateMissing}, false},
		// Release 5 stores these.
		"faster than a replay": {recovery.Request{Reason: "a snapshot is faster than replaying 60000 blocks at 9.0 blocks/s"}, true},
		"pruned block":         {recovery.Request{Reason: "peers have pruned block 1"}, true},
		"selected target":      {recovery.Request{Reason: state.ErrCorrupt.Error(), Height: new(uint64(7))}, false},
		"corrected setting":    {recovery.Request{Reason: "genesis_balances is not set"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSynchronizerWithoutPeers(t)
				if !test.hasState {
					require.NoError(t, vfs.RemoveContents(vfs.OS, config.StateDirectory(s.options.Home)))
				}
				require.NoError(t, runSnapshotRequest(t, s, test.request))
				summary, err := state.Verify(vfs.OS, config.StateDirectory(s.options.Home))
				require.NoError(t, err)
				require.Equal(t, s.genesis.Header.StateRoot, summary.Root)
			})
		})
	}
}
