package state

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
)

type unreadableManifestFS struct{ vfs.FS }

func (fs unreadableManifestFS) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	if filepath.Base(path) == manifestFileName {
		return nil, syscall.EIO
	}
	return fs.FS.Open(path, mode)
}

func TestUnreadableManifestIsDamageThatAnImportRepairs(t *testing.T) {
	fs := unreadableManifestFS{memfs.New()}
	require.NoError(t, fs.MkdirAll("/state"))
	_, err := Open(fs, "/state", Options{})
	require.ErrorIs(t, err, ErrCorrupt)
	importer, err := OpenImporter(fs, "/state", Options{})
	require.NoError(t, err)
	require.NoError(t, importer.Close())
}
