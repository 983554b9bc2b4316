package datadir

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol"
)

// prunedNode has one unarchived file, which is called name.
type prunedNode struct {
	home, name string
	contents   []byte
	document   *genesis.Document
	chain      *chain.Chain
}

func createPrunedNode(t *testing.T) prunedNode {
	t.Helper()
	home, committee, document := t.TempDir(), apitest.NewCommittee(t, 1), genesis.New("test", 1, release.NewRegistry().Supported()[0])
	document.AddValidator(committee.Keys[0].PublicKey(), 1, "operator", "")
	document.AddAsset(protocol.Asset{Code: "EUR", Issuer: protocol.Address{1}}, protocol.Amount{})
	entries, err := document.SealBalances(nil)
	require.NoError(t, errors.Join(err, document.Save(config.GenesisPath(home))))
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{BlockFileSize: 1})
	require.NoError(t, err)
	header := document.Checkpoint().Header
	for range 4 {
		header.Height, header.TimeMs, header.ParentHash = header.Height+1, header.TimeMs+2*protocol.MaxValidityMs, header.ComputeHash()
		header.PayloadHash, header.ReceiptsRoot = protocol.Transactions{}.ComputeHash(), protocol.NewReceiptsTree(nil).Root()
		require.NoError(t, log.Append(&blocklog.Record{CertifiedHeader: *committee.CertifyHeader(document.Hash(), header)}))
	}
	require.NoError(t, log.Prune(2, config.UnarchivedDirectory(home)))
	_, err = state.Import(vfs.OS, config.StateDirectory(home), header.Height, entryfile.IterateSlice(entries))
	require.NoError(t, err)
	store, err := state.Open(vfs.OS, config.StateDirectory(home), state.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(store.Close(), log.Close())) })
	source, err := chain.Open(document.Checkpoint(), release.NewRegistry(), store, log)
	require.NoError(t, err)
	names, err := vfs.OS.List(config.UnarchivedDirectory(home))
	require.NoError(t, err)
	require.Len(t, names, 1)
	contents, err := os.ReadFile(filepath.Join(config.UnarchivedDirectory(home), names[0]))
	require.NoError(t, err)
	return prunedNode{home, names[0], contents, document, source}
}

// writeBackup returns the backup's directory and the path of its copy of the unarchived file.
func (n prunedNode) writeBackup(t *testing.T, backup Backup) (directory, copyPath string) {
	t.Helper()
	backup.Home, backup.Directory = n.home, t.TempDir()
	_, err := backup.Receive(t.Context(), func(request io.Reader) (io.Reader, error) {
		var stream bytes.Buffer
		return &stream, SendBackup(t.Context(), n.home, n.chain, 0, request, &stream)
	})
	require.NoError(t, err)
	return backup.Directory, filepath.Join(backup.Directory, "data", "unarchived", n.name)
}

func (n prunedNode) createEmptyHome(t *testing.T) string {
	t.Helper()
	home := t.TempDir()
	require.NoError(t, errors.Join(n.document.Save(config.GenesisPath(home)), keyfile.Create(config.KeyPath(home), protocol.GenerateKey()),
		os.WriteFile(config.FilePath(home), []byte("[sync]\nallow_snapshots = true\n"), 0o600)))
	return home
}

func TestBackupIncludesUnarchivedBlocks(t *testing.T) {
	source := createPrunedNode(t)
	base, basePath := source.writeBackup(t, Backup{})
	require.FileExists(t, basePath)
	backup, copyPath := source.writeBackup(t, Backup{BaseDirectory: base})
	baseFile, baseErr := os.Stat(basePath)
	copiedFile, err := os.Stat(copyPath)
	require.NoError(t, errors.Join(baseErr, err))
	require.True(t, os.SameFile(baseFile, copiedFile))
	_, omittedPath := source.writeBackup(t, Backup{IsStateOnly: true})
	require.NoFileExists(t, omittedPath)

	home := source.createEmptyHome(t)
	restoreFiles := func() (contents []string) {
		_, err := Restore(t.Context(), backup, home, RestoreOptions{})
		require.NoError(t, err)
		paths, _ := filepath.Glob(filepath.Join(config.UnarchivedDirectory(home), "*"))
		for _, path := range paths {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			contents = append(contents, string(data))
		}
		return contents
	}
	require.Equal(t, []string{string(source.contents)}, restoreFiles())
	require.Equal(t, []string{string(source.contents)}, restoreFiles(), "an equal file is stored once")
	require.NoError(t, os.WriteFile(filepath.Join(config.UnarchivedDirectory(home), source.name), []byte("other blocks"), 0o600))
	require.Equal(t, []string{"other blocks", string(source.contents)}, restoreFiles())
}

func TestVerifyFindsADamagedOrLostUnarchivedFile(t *testing.T) {
	source := createPrunedNode(t)
	backup, copyPath := source.writeBackup(t, Backup{})
	_, err := Verify(t.Context(), backup)
	require.NoError(t, err)
	source.contents[len(source.contents)/2]++
	require.NoError(t, os.WriteFile(copyPath, source.contents, 0o600))
	_, err = Verify(t.Context(), backup)
	require.ErrorIs(t, err, blocklog.ErrCorrupt)
	source.writeBackup(t, Backup{BaseDirectory: backup}) // It would fail with a link to the damaged file.

	require.NoError(t, os.Remove(copyPath))
	_, err = Verify(t.Context(), backup)
	require.ErrorContains(t, err, "not a complete backup")
}
