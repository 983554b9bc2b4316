package datadir

import (
	"bytes"
	"encoding/gob"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// createCertifiedLog gives home a genesis and one block with stateRoot.
func createCertifiedLog(t *testing.T, home string, stateRoot protocol.Hash) *blocklog.Log {
	t.Helper()
	committee, document := apitest.NewCommittee(t, 1), genesis.New("test", 1, release.NewRegistry().Supported()[0])
	document.AddValidator(committee.Keys[0].PublicKey(), 1, "operator", "")
	document.AddAsset(protocol.Asset{Code: "EUR", Issuer: protocol.Address{1}}, protocol.Amount{})
	_, err := document.SealBalances(nil)
	require.NoError(t, err)
	require.NoError(t, document.Save(config.GenesisPath(home)))
	header := document.Checkpoint().Header
	header.Height, header.TimeMs, header.ParentHash, header.StateRoot = 1, 2, document.Hash(), stateRoot
	header.PayloadHash, header.ReceiptsRoot = protocol.Transactions{}.ComputeHash(), protocol.NewReceiptsTree(nil).Root()
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	require.NoError(t, log.Append(&blocklog.Record{CertifiedHeader: *committee.CertifyHeader(document.Hash(), header)}))
	return log
}

func TestBackupOfSeveralChunksIsCompleteOrAbsent(t *testing.T) {
	home, entries := t.TempDir(), make([]trie.Entry, 10_000)
	for index := range entries {
		// The common prefix gives the chunks empty siblings on both sides.
		entries[index] = trie.Entry{Key: protocol.Hash{0x50, byte(index >> 8), byte(index)}, Value: bytes.Repeat([]byte{1}, 1000)}
	}
	root, err := state.Import(vfs.OS, config.StateDirectory(home), 1, entryfile.IterateSlice(entries))
	require.NoError(t, err)
	store, err := state.Open(vfs.OS, config.StateDirectory(home), state.Options{})
	require.NoError(t, err)
	defer store.Close()
	view := store.AcquireView()
	defer view.Release()
	var stream bytes.Buffer
	encoder := gob.NewEncoder(&stream)
	require.NoError(t, encoder.Encode(backupHeader{StateHeight: 1, StateRoot: root}))
	sendPart := func(part backupPart) error { return encoder.Encode(part) }
	require.NoError(t, createCertifiedLog(t, home, root).UseFiles(0, func(files []blocklog.File) error {
		return sendBlockFile(files[0].Path, files[0].Size, sendPart)
	}))
	require.NoError(t, sendSubtree(view, trie.Prefix{}, sendPart))

	backup := filepath.Join(t.TempDir(), "backup")
	receiveStream := func(stream []byte) (uint64, error) {
		return Backup{Home: home, Directory: backup}.Receive(t.Context(), func(io.Reader) (io.Reader, error) { return bytes.NewReader(stream), nil })
	}
	_, err = receiveStream(stream.Bytes()[:stream.Len()-1])
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.NoDirExists(t, backup)

	height, err := receiveStream(stream.Bytes())
	require.NoError(t, err)
	actual, err := state.Verify(vfs.OS, config.StateDirectory(backup))
	require.NoError(t, err)
	require.Equal(t, []any{uint64(1), root}, []any{height, actual.Root})
}

func TestBackupInADirectoryOfTheNodeIsRefused(t *testing.T) {
	home, link := writeDataFiles(t, "state/a=1 blocks/1=1"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(config.StateDirectory(home), link))
	for _, backup := range []string{filepath.Join(config.BlocksDirectory(home), "backups", "1"), filepath.Join(link, "backup"), config.StatementsDirectory(home)} {
		require.ErrorContains(t, fillBackupDirectory(home, backup, 0, func() error { return nil }), "may delete")
		require.NoDirExists(t, backup)
	}
}

func TestBackupWithACopyOfTheKeyIsStillABackup(t *testing.T) {
	require.True(t, isBackup(writeDataFiles(t, "../backup.json= ../node.key= blocks/1=1")))
	require.True(t, isBackup(writeDataFiles(t, "../node.key= blocks/1=1")), "an earlier build writes no manifest")
	require.False(t, isBackup(writeDataFiles(t, "../config.toml= ../node.key= blocks/1=1")), "a node can start in it")
	require.False(t, isBackup(writeDataFiles(t, "../backup.json= ../node.key= signer/record=")), "a node has run in it")
}

func TestRestoreIgnoresAForeignDirectoryInABackup(t *testing.T) {
	source := createPrunedNode(t)
	backup, _ := source.writeBackup(t, Backup{})
	require.NoError(t, os.MkdirAll(filepath.Join(config.BlocksDirectory(backup), ".snapshot", "daily"), 0o700))
	home := source.createEmptyHome(t)
	for range 2 {
		_, err := Restore(t.Context(), backup, home, RestoreOptions{DeletesState: true})
		require.NoError(t, err)
	}
}

func TestHomeOfANodeIsRefusedAsTheBaseOfABackup(t *testing.T) {
	source := createPrunedNode(t)
	require.NoError(t, vfs.OS.MkdirAll(config.SignerDirectory(source.home)))
	_, err := Backup{Home: source.home, BaseDirectory: source.home, Directory: t.TempDir()}.Receive(t.Context(),
		func(io.Reader) (io.Reader, error) { return nil, io.ErrClosedPipe })
	require.ErrorContains(t, err, "is the home of a node")
}
