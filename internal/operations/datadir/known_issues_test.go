package datadir

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

func TestRestoreOnAnEmptyDiskRefusesAShortAbandonedChain(t *testing.T) {
	plan := restorePlan{home: createForkedArchive(t, 0, false), backupDirectory: createForkedArchive(t, 6, true)}
	err := plan.compareBackupWithCheckpoint()
	knownissue.ExpectFailure(t, "the abandoned chain is accepted", func(t require.TestingT) {
		require.Error(t, err, "the abandoned chain is accepted")
	})
}

func TestBackupIncludesUnarchivedBlocks(t *testing.T) {
	home, document := t.TempDir(), genesis.New("test", 1, release.NewRegistry().Supported()[0])
	document.AddValidator(protocol.GenerateKey().PublicKey(), 1, "operator", "")
	document.AddAsset(protocol.Asset{Code: "EUR", Issuer: protocol.Address{1}}, protocol.Amount{})
	entries, err := document.SealBalances(nil)
	require.NoError(t, err)
	require.NoError(t, document.Save(config.GenesisPath(home)))
	_, err = state.Import(vfs.OS, config.StateDirectory(home), 0, entryfile.IterateSlice(entries))
	require.NoError(t, err)
	store, err := state.Open(vfs.OS, config.StateDirectory(home), state.Options{})
	require.NoError(t, err)
	defer store.Close()
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{})
	require.NoError(t, err)
	defer log.Close()
	source, err := chain.Open(document.Checkpoint(), release.NewRegistry(), store, log)
	require.NoError(t, err)
	contents := []byte("the only copy of a block file")
	require.NoError(t, vfs.OS.MkdirAll(config.UnarchivedDirectory(home)))
	require.NoError(t, createCertifiedLog(t, t.TempDir(), protocol.Hash{}).UseFiles(0, func(files []blocklog.File) error {
		return os.WriteFile(filepath.Join(config.UnarchivedDirectory(home), filepath.Base(files[0].Path)), contents, 0o600)
	}))

	var stream bytes.Buffer
	require.NoError(t, SendBackup(t.Context(), home, source, 0, bytes.NewReader(nil), &stream))
	knownissue.ExpectFailure(t, "the backup omits the file", func(t require.TestingT) {
		require.True(t, bytes.Contains(stream.Bytes(), contents), "the backup omits the file")
	})
}
