package vfs_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
)

// runOnEachFS keeps the in-memory file system consistent with the real one.
func runOnEachFS(t *testing.T, test func(t *testing.T, fs vfs.FS, directory string)) {
	t.Helper()
	for name, fs := range map[string]vfs.FS{"os": vfs.OS, "memory": memfs.New()} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "parent", "child")
			require.NoError(t, fs.MkdirAll(directory))
			require.NoError(t, fs.MkdirAll(directory))
			test(t, fs, directory)
		})
	}
}

func TestFileOperations(t *testing.T) {
	runOnEachFS(t, func(t *testing.T, fs vfs.FS, directory string) {
		t.Helper()
		path := filepath.Join(directory, "file")
		_, err := fs.Open(path, vfs.ReadWrite)
		require.ErrorIs(t, err, os.ErrNotExist)
		require.ErrorContains(t, err, path)

		file, err := fs.Open(path, vfs.OpenOrCreate)
		require.NoError(t, err)
		require.NoError(t, vfs.WriteDurably(file, []byte("abc"), 1))
		require.NoError(t, file.Truncate(3))
		require.NoError(t, file.Truncate(4))
		file.Advise(0, 0, vfs.AdviseDontNeed)
		require.Error(t, fs.Remove(directory))
		require.NoError(t, fs.Remove(path))

		contents, err := vfs.ReadRange(file, 0, 4)
		require.NoError(t, err)
		require.Equal(t, "\x00ab\x00", string(contents))
		_, err = vfs.ReadRange(file, 1, 4)
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, file.Close())
		require.ErrorIs(t, vfs.WriteDurably(file, contents, 0), os.ErrClosed)
	})
}

func TestDirectoryOperations(t *testing.T) {
	runOnEachFS(t, func(t *testing.T, fs vfs.FS, directory string) {
		t.Helper()
		for index, name := range []string{"b", "a", "b"} {
			require.NoError(t, vfs.WriteFileAtomically(fs, filepath.Join(directory, name), []byte{byte(index)}))
		}
		renamed := directory + "-renamed"
		require.NoError(t, fs.Rename(directory, renamed))
		names, err := fs.List(renamed)
		require.NoError(t, err)
		require.Equal(t, []string{"a", "b"}, names)
		contents, err := vfs.ReadFile(fs, filepath.Join(renamed, "b"))
		require.NoError(t, err)
		require.Equal(t, []byte{2}, contents)

		require.NoError(t, fs.RemoveAll(renamed))
		require.NoError(t, fs.RemoveAll(renamed))
		_, err = fs.List(renamed)
		require.ErrorIs(t, err, os.ErrNotExist)
	})
}

func TestDirectoryLockIsExclusive(t *testing.T) {
	runOnEachFS(t, func(t *testing.T, fs vfs.FS, directory string) {
		t.Helper()
		for range 2 {
			lock, err := fs.LockDirectory(directory)
			require.NoError(t, err)
			_, err = fs.LockDirectory(directory)
			require.ErrorIs(t, err, vfs.ErrLocked)
			require.NoError(t, lock.Close())
		}
	})
}
