package datadir

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

// createForkedArchive returns a home with a checkpoint at height 8, after a fork with the common height 4.
func createForkedArchive(t *testing.T, lastHeight uint64, isAbandoned bool) string {
	t.Helper()
	newRecord := func(height uint64) *blocklog.Record {
		record := newEmptyRecord(height, height)
		record.Header.ValidatorsHash, record.Header.NextValidatorsHash = protocol.Hash{1}, protocol.Hash{1}
		record.Header.Version, record.Header.NextVersion = 1, 1
		return record
	}
	home, log := createArchive(t, 0)
	for height := uint64(1); height <= lastHeight; height++ {
		record := newRecord(height)
		if isAbandoned && height > 4 {
			record.Header.TimeMs++
		}
		record.CertifiedHeader = *apitest.NewCommittee(t, 1).CertifyHeader(protocol.Hash{}, record.Header)
		require.NoError(t, log.Append(record))
	}
	require.NoError(t, log.Close())
	settings := fmt.Appendf(nil, "[sync]\nallow_snapshots = false\ncheckpoint_height = 8\ncheckpoint_common_height = 4\n"+
		"checkpoint_block_hash = %q\ncheckpoint_validators_hash = %q\n", newRecord(8).Header.ComputeHash(), protocol.Hash{1})
	require.NoError(t, os.WriteFile(config.FilePath(home), settings, 0o600))
	return home
}

func TestRestoreRefusesABackupOfAnAbandonedChain(t *testing.T) {
	for _, heights := range []struct{ own, backup uint64 }{{0, 8}, {0, 10}, {9, 6}} {
		plan := restorePlan{home: createForkedArchive(t, heights.own, false), backupDirectory: createForkedArchive(t, heights.backup, false)}
		require.NoError(t, plan.compareBackupWithCheckpoint(), "%+v", heights)
		plan.backupDirectory = createForkedArchive(t, heights.backup, true)
		require.ErrorIs(t, plan.compareBackupWithCheckpoint(), errAbandonedChain, "%+v", heights)
	}
}

func TestRestoredArchiveKeepsNoAbandonedBlock(t *testing.T) {
	for _, own := range []struct {
		height      uint64
		isAbandoned bool
	}{{6, true}, {9, true}, {9, false}} {
		plan := restorePlan{home: createForkedArchive(t, own.height, own.isAbandoned), backupDirectory: createForkedArchive(t, 2, false)}
		require.NoError(t, plan.selectBlockLog())
		require.True(t, plan.joinsLogs)
		require.Equal(t, !own.isAbandoned, plan.keepsBlocks, "%+v", own)
		require.Equal(t, own.isAbandoned, plan.lastKeptHeight == 4, "%+v", own)
	}
}
