package datadir

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

func newEmptyRecord(height, timeMs uint64) *blocklog.Record {
	return &blocklog.Record{CertifiedHeader: protocol.CertifiedHeader{Header: protocol.Header{Height: height, TimeMs: timeMs}}}
}

// createArchive returns a home with the uncertified blocks 1 to lastHeight, and its open log.
func createArchive(t *testing.T, lastHeight uint64) (string, *blocklog.Log) {
	t.Helper()
	home := t.TempDir()
	require.NoError(t, os.WriteFile(config.FilePath(home), []byte("[sync]\nallow_snapshots = false\n"), 0o600))
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{})
	require.NoError(t, err)
	for height := uint64(1); height <= lastHeight; height++ {
		require.NoError(t, log.Append(newEmptyRecord(height, height)))
	}
	return home, log
}

func TestRestoreNeedsSpaceForAppendedBlocks(t *testing.T) {
	home, own := createArchive(t, 2)
	backupDirectory, backup := createArchive(t, 0)
	require.NoError(t, backup.InstallSnapshot(nil, func(yield func(*blocklog.Record, error) bool) {
		_ = yield(newEmptyRecord(1, 1), nil) && yield(newEmptyRecord(2, 2), nil)
	}))
	expectedSize := -backup.ListExtents()[0].Size
	for height := uint64(3); height <= 100; height++ {
		require.NoError(t, backup.Append(newEmptyRecord(height, height)))
	}
	for _, extent := range backup.ListExtents() {
		expectedSize += extent.Size
	}
	require.NoError(t, own.Close())
	require.NoError(t, backup.Close())

	plan := restorePlan{home: home, backupDirectory: backupDirectory}
	require.NoError(t, plan.selectBlockLog())
	require.InEpsilon(t, expectedSize, plan.sumRequiredSize(config.BlocksDirectory(home)), 0.1)
	require.Zero(t, plan.sumRequiredSize(config.StateDirectory(home)))
}

func TestStateIsNotDeletedForABackupThatEndsBeforeTheGapOfAnArchive(t *testing.T) {
	home, own := createArchive(t, 5)
	require.NoError(t, own.InstallSnapshot(nil, func(yield func(*blocklog.Record, error) bool) {
		_ = yield(newEmptyRecord(20, 20), nil) && yield(newEmptyRecord(21, 20+protocol.MaxValidityMs), nil)
	}))
	require.NoError(t, own.Append(newEmptyRecord(22, 21+protocol.MaxValidityMs)))
	backupDirectory, backup := createArchive(t, 0)
	require.NoError(t, own.Close())
	require.NoError(t, backup.Close())

	plan := restorePlan{home: home, backupDirectory: backupDirectory}
	require.NoError(t, plan.selectBlockLog())
	require.ErrorContains(t, plan.verifyKeptBlocks(t.Context(), 4), "state is at height 4, but the blocks start at height 22")
}
