package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
)

func TestRestoreWithUnarchivedFilesOnAnotherVolume(t *testing.T) {
	source := createPrunedNode(t)
	backup, _ := source.writeBackup(t, Backup{})
	home := source.createEmptyHome(t)
	directory := config.UnarchivedDirectory(home)
	require.NoError(t, vfs.OS.MkdirAll(directory))
	err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=16m")
	if errors.Is(err, os.ErrPermission) {
		t.Skip("mounting a tmpfs needs root, or `unshare --map-root-user --mount go test`")
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })

	// The first restore copies the file, and the second links it.
	for range 2 {
		_, err := Restore(t.Context(), backup, home, RestoreOptions{})
		require.NoError(t, err)
		names, listErr := vfs.OS.List(directory)
		contents, err := os.ReadFile(filepath.Join(directory, source.name))
		require.NoError(t, errors.Join(listErr, err))
		require.Equal(t, []string{source.name}, names)
		require.Equal(t, source.contents, contents)
	}
}

func TestUnarchivedFilesNeedNoSpaceOnTheVolumeOfTheLog(t *testing.T) {
	source := createPrunedNode(t)
	backup, _ := source.writeBackup(t, Backup{})
	plan := restorePlan{backupDirectory: backup, home: source.createEmptyHome(t)}
	require.NoError(t, plan.addUnarchivedFiles())
	require.Zero(t, plan.sumRequiredSize(config.BlocksDirectory(plan.home)))
	require.EqualValues(t, len(source.contents), plan.sumRequiredSize(config.UnarchivedDirectory(plan.home)))
}
