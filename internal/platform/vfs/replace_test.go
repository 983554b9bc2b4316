package vfs

import (
	"io"
	"os"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestAtomicWriteKeepsSymbolicLinkAndPermissions(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("etc", 0o700))
	require.NoError(t, os.WriteFile("etc/target", []byte("old"), 0o600))
	require.NoError(t, os.Chmod("etc/target", 0o640))
	require.NoError(t, os.WriteFile("etc/target"+TemporarySuffix, []byte("from a crash"), 0o400))
	require.NoError(t, os.Symlink("etc/target", "link"))

	require.NoError(t, WriteFileAtomically(OS, "link", []byte("new")))
	require.ErrorIs(t, WriteStreamAtomically(OS, "link", iotest.ErrReader(io.ErrUnexpectedEOF)), io.ErrUnexpectedEOF)

	target, err := os.Readlink("link")
	require.NoError(t, err)
	contents, err := os.ReadFile(target)
	require.NoError(t, err)
	require.Equal(t, "new", string(contents))
	file, err := os.Stat(target)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o640), file.Mode())
	require.NoFileExists(t, target+TemporarySuffix)
}

func TestAtomicWriteReplacesOnlyRegularFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Symlink("unmounted/target", "dangling"))
	require.NoError(t, os.Mkdir("directory", 0o700))

	require.ErrorContains(t, WriteFileAtomically(OS, "dangling", nil), "symbolic link")
	require.ErrorContains(t, WriteFileAtomically(OS, "directory", nil), "not a regular file")

	names, err := OS.List(".")
	require.NoError(t, err)
	require.Equal(t, []string{"dangling", "directory"}, names)
}
