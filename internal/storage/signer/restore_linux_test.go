package signer

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
)

func TestCopyThatReusesTheInodeIsDetectedWithoutBirthTimes(t *testing.T) {
	home, image := t.TempDir(), filepath.Join(t.TempDir(), "image")
	// An inode of 128 bytes has no birth time.
	const script = `truncate -s 8m "$0" && mkfs.ext4 -q -I 128 "$0" && mount -o loop "$0" "$1"`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", script, image, home).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a volume: %s", output)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(home, 0)) })
	require.NoError(t, CreateRecord(vfs.OS, home+signerDirectory, testKey.PublicKey()))
	require.NoError(t, errors.Join(findDefect(t, home), findDefect(t, home)))

	original, statErr := os.Stat(home + recordPath)
	contents, readErr := os.ReadFile(home + recordPath)
	require.NoError(t, errors.Join(statErr, readErr, os.Remove(home+recordPath)))
	for index := 0; ; index++ {
		path := home + recordPath + strconv.Itoa(index)
		require.NoError(t, os.WriteFile(path, contents, 0o600))
		if copied, _ := os.Stat(path); os.SameFile(original, copied) {
			require.NoError(t, os.Rename(path, home+recordPath))
			break
		}
	}
	require.ErrorIs(t, findDefect(t, home), ErrRestored)
}
