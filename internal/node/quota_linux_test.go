package node

import (
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
)

// mountBtrfs returns a function that runs a script with mountPoint as $1 and home as $2.
func mountBtrfs(t *testing.T) (mountPoint, home string, runScript func(string) ([]byte, error)) {
	t.Helper()
	mountPoint = t.TempDir()
	home = filepath.Join(mountPoint, "home")
	runScript = func(script string) ([]byte, error) {
		return exec.CommandContext(t.Context(), "sh", "-ec", script, filepath.Join(t.TempDir(), "image"), mountPoint, home).CombinedOutput()
	}
	if output, err := runScript(`truncate -s 512m "$0"; mkfs.btrfs -q "$0"; mount -o loop "$0" "$1"`); err != nil {
		t.Skipf("cannot mount a Btrfs volume: %s", output)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
	return mountPoint, home, runScript
}

func TestVolumesReflectTheQuotaOfAGroupOfBtrfsSubvolumes(t *testing.T) {
	mountPoint, home, runScript := mountBtrfs(t)
	output, err := runScript(`btrfs quota enable "$1"; btrfs quota rescan -w "$1"; btrfs qgroup create 1/1 "$1"
		btrfs subvolume create -i 1/1 "$2"; btrfs qgroup limit 64m 1/1 "$1"`)
	require.NoError(t, err, string(output))
	volumes, err := ListVolumes(home)
	require.NoError(t, err)
	require.InDelta(t, 64<<20, volumes[0].AvailableSize, 2<<20)
	volumes, err = ListVolumes(mountPoint)
	require.NoError(t, err)
	require.EqualValues(t, 512<<20, volumes[0].TotalSize, "the top-level subvolume is not in the group")
}

func TestVolumesReflectTheQuotaOfABtrfsSubvolume(t *testing.T) {
	mountPoint, home, runScript := mountBtrfs(t)
	for _, script := range []string{
		`btrfs quota enable "$1"; btrfs quota rescan -w "$1"; btrfs subvolume create "$2"; btrfs qgroup limit 64m "$2"
		dd if=/dev/urandom of="$2/filler" bs=1M count=20 conv=fsync`,
		`sync --file-system "$2"`,
	} {
		output, err := runScript(script)
		require.NoError(t, err, string(output))
		volumes, err := ListVolumes(home)
		require.NoError(t, err)
		require.EqualValues(t, 64<<20, volumes[0].TotalSize)
		require.InDelta(t, 44<<20, volumes[0].AvailableSize, 2<<20)
		// Backups and restores measure the same sizes, and the subvolume still shares the space of its pool.
		subvolume, err := vfs.GetVolume(filepath.Join(home, "backup"))
		require.NoError(t, err)
		require.InDelta(t, 44<<20, subvolume.AvailableSize, 2<<20)
		pool, err := vfs.GetVolume(mountPoint)
		require.NoError(t, err)
		require.True(t, subvolume.MayShareSpace(pool))
	}
}
