package signer

import (
	"errors"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
)

// mountImageCopy mounts what the image at path holds now, which is what a power loss would leave of it.
func mountImageCopy(t *testing.T, path, options string) (home, copyPath string) {
	t.Helper()
	home, copyPath = t.TempDir(), filepath.Join(t.TempDir(), "image")
	const script = `cp "$0" "$1" && mount -o "$2" "$1" "$3"`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", script, path, copyPath, options, home).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a volume: %s", output)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(home, syscall.MNT_DETACH)) })
	return home, copyPath
}

func TestOverwriteAfterAPowerLossIsDetectedOnRealFileSystems(t *testing.T) {
	for fileSystem, options := range map[string]string{"ext4": "loop", "xfs": "loop,nouuid"} {
		t.Run(fileSystem, func(t *testing.T) {
			emptyImage := filepath.Join(t.TempDir(), "image")
			if output, err := exec.CommandContext(t.Context(), "sh", "-c", `truncate -s 300m "$0" && "mkfs.$1" -q "$0"`, emptyImage, fileSystem).CombinedOutput(); err != nil {
				t.Skipf("cannot create a volume: %s", output)
			}
			home, image := mountImageCopy(t, emptyImage, options)
			require.NoError(t, CreateRecord(vfs.OS, home+signerDirectory, testKey.PublicKey()))
			signer, err := Open(vfs.OS, home+signerDirectory, home+markPath, testKey, testGenesis)
			require.NoError(t, err)
			defer signer.Close()
			backup := filepath.Join(t.TempDir(), "record")
			require.NoError(t, errors.Join(signBallot(signer, newPrevote(1)), signer.syncMark(),
				exec.CommandContext(t.Context(), "cp", "-a", home+recordPath, backup).Run(), signBallot(signer, newPrevote(2))))

			intactHome, _ := mountImageCopy(t, image, options)
			require.NoError(t, findDefect(t, intactHome))
			restoredHome, _ := mountImageCopy(t, image, options)
			require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", backup, restoredHome+recordPath).Run())
			require.ErrorIs(t, findDefect(t, restoredHome), ErrRestored)
		})
	}
}
