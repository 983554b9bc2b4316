package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/synchronization/recovery"
	"nerova.example/ledger/protocol"
)

func TestUnreadableReportsDoNotPreventTheStart(t *testing.T) {
	home := writeDataFiles(t, "state/pages=")
	for _, path := range []string{config.SnapshotRequestPath(home), config.DivergencePath(home), config.EvidencePath(home)} {
		require.NoError(t, os.Symlink("/proc/self/mem", path)) // A read at offset 0 fails with EIO.
	}
	request, err := LoadSnapshotRequest(home)
	require.NoError(t, err)
	require.NotNil(t, request)
	require.Equal(t, recovery.Suspect, request.GetCondition(), "a failed read proves no damage to the state")
	require.ErrorIs(t, CheckDivergenceReport(home), ErrReportDamaged)

	isRepaired, err := RepairEvidence(home, protocol.Hash{})
	require.NoError(t, err)
	require.True(t, isRepaired)
	_, err = vfs.ReadFile(vfs.OS, config.EvidencePath(home))
	require.ErrorIs(t, err, os.ErrNotExist)
	kept, err := filepath.Glob(config.EvidencePath(home) + "*.damaged")
	require.NoError(t, err)
	require.Len(t, kept, 1)
}
