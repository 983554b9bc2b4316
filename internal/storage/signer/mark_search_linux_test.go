package signer

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
)

func TestMarkSearchEntersNoOtherMountOrLink(t *testing.T) {
	require.FileExists(t, "/proc/version")
	require.NotContains(t, findFiles(vfs.OS, "/", "version", 1), "/proc/version")
	root := t.TempDir()
	expected := filepath.Join(root, "unit", "mark")
	require.NoError(t, errors.Join(os.Mkdir(filepath.Dir(expected), 0o700), os.WriteFile(expected, nil, 0o600), os.Symlink("unit", filepath.Join(root, "link"))))
	require.Equal(t, []string{expected}, findFiles(vfs.OS, root, "mark", 1))
}
