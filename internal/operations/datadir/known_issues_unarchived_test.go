package datadir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

// A follower replaces its log without an override, and then prunes the kept chain into the same directory.
func TestFollowerServesNoAbandonedUnarchivedBlock(t *testing.T) {
	source := createPrunedNode(t)
	directory := config.UnarchivedDirectory(source.home)
	abandoned, err := blocklog.ReadPruned(source.chain.Log(), directory, 1, (*blocklog.Log).ReadRecord)
	require.NoError(t, err)
	log, err := blocklog.Open(vfs.OS, t.TempDir(), blocklog.Options{BlockFileSize: 1})
	require.NoError(t, err)
	defer log.Close()
	header := abandoned.Header
	for range 4 {
		header.TimeMs += 2 * protocol.MaxValidityMs
		require.NoError(t, log.Append(&blocklog.Record{CertifiedHeader: *apitest.NewCommittee(t, 1).CertifyHeader(source.document.Hash(), header)}))
		header.Height, header.ParentHash = header.Height+1, header.ComputeHash()
	}
	require.NoError(t, log.Prune(2, directory))
	require.EqualValues(t, 2, log.EarliestHeight())
	served, err := blocklog.ReadPruned(log, directory, 1, (*blocklog.Log).ReadRecord)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "served the abandoned block", func(t require.TestingT) {
		require.NotEqual(t, abandoned.Header, served.Header, "served the abandoned block")
	})
}

func TestRestoreReinstatesNoAbandonedUnarchivedFile(t *testing.T) {
	source := createPrunedNode(t)
	backup, _ := source.writeBackup(t, Backup{})
	home := source.createEmptyHome(t)
	_, err := Restore(t.Context(), backup, home, RestoreOptions{})
	require.NoError(t, err)
	require.NoError(t, moveAbandonedFiles(home, 0))
	_, err = Restore(t.Context(), backup, home, RestoreOptions{})
	require.NoError(t, err)
	files, err := listUnarchivedFiles(home)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "the abandoned file is back", func(t require.TestingT) {
		require.Empty(t, files, "the abandoned file is back")
	})
}
