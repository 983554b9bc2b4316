package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
)

func TestSmallBackupLeavesTheReserveOfALargeBlockLog(t *testing.T) {
	const logSize, nodeReserveSize = 36 << 30, 4 << 30
	home := writeDataFiles(t, "blocks/1.blocks=")
	require.NoError(t, os.Truncate(filepath.Join(config.BlocksDirectory(home), "1.blocks"), logSize))
	volume, err := vfs.GetVolume(home)
	require.NoError(t, err)
	require.GreaterOrEqual(t, computeBackupReserve(home, home, 1), min(nodeReserveSize, volume.TotalSize/100*backupReservePercent))
}
