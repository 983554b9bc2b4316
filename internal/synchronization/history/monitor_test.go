package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
)

func TestArchiveDirectoryBoundsTheLogOnlyOnAnotherVolume(t *testing.T) {
	directory := t.TempDir()
	archiveVolume, err := vfs.GetVolume(directory)
	require.NoError(t, err)
	runCluster(t, func(c *cluster) {
		config := c.validators[0].config
		config.Retention, config.ArchiveDirectory = nodeinfo.RetentionFixed, directory
		for _, device := range []uint64{archiveVolume.Device, archiveVolume.Device + 1} {
			config.ListVolumes = func() ([]vfs.Volume, error) {
				return []vfs.Volume{{Device: device, TotalSize: 1 << 55, AvailableSize: 1 << 55}}, nil
			}
			retainer, err := NewRetainer(config)
			require.NoError(c.t, err)
			require.Equal(c.t, device != archiveVolume.Device, retainer.GetStorage().IsBounded)
		}
	})
}

func TestLostBlockFileDoesNotHideTheRemainingDays(t *testing.T) {
	runCluster(t, func(c *cluster) {
		node := c.validators[0]
		volume := vfs.Volume{TotalSize: 4 * node.fs.UsedSize(), AvailableSize: 3 * node.fs.UsedSize()}
		expectedDays := EstimateDaysLeft(node.log, volume)
		require.NoError(c.t, node.log.UseFiles(0, func(files []blocklog.File) error { return node.fs.Remove(files[0].Path) }))
		require.InEpsilon(c.t, expectedDays, EstimateDaysLeft(node.log, volume), 0.1)
	})
}
