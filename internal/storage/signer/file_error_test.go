package signer

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

// readOnlyFileFS refuses to open the file at path for writing.
type readOnlyFileFS struct {
	vfs.FS
	path string
}

func (fs readOnlyFileFS) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	if path == fs.path && mode != vfs.ReadOnly {
		return nil, syscall.EROFS
	}
	return fs.FS.Open(path, mode)
}

func TestOverrideFailsIfTheMarkCannotBeLowered(t *testing.T) {
	fs, key := memfs.New(), protocol.NewKeyFromSeed([protocol.SeedSize]byte{})
	opened, err := Open(fs, "/lost", "/signing.mark", key, protocol.Hash{1})
	require.NoError(t, err)
	require.NoError(t, opened.setFence(7))
	require.NoError(t, opened.Close())

	opened, err = Open(readOnlyFileFS{fs, "/signing.mark"}, "/empty", "/signing.mark", key, protocol.Hash{1})
	require.NoError(t, err)
	require.ErrorContains(t, opened.OverrideFence(), "/signing.mark")
	require.ErrorContains(t, opened.DiscardVotes(), "/signing.mark")
	require.False(t, opened.HasRecord())
	require.NoError(t, opened.setFence(9))
}
