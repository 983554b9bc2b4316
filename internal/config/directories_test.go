package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnusableArchiveDirectoryIsRefused(t *testing.T) {
	home, settings := t.TempDir(), Default()
	require.NoError(t, os.MkdirAll(BlocksDirectory(home), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(home, "file"), nil, 0o700))
	require.NoError(t, os.Symlink("data/blocks", filepath.Join(home, "alias")))
	require.NoError(t, os.Symlink("unmounted", filepath.Join(home, "dangling")))
	for path, expected := range map[string]string{
		"file": "not a directory", "file/archive": "not a directory", "dangling": "no such file",
		"data/blocks": "must be outside", "alias": "must be outside", "data/state/archive": "must be outside",
	} {
		settings.History.ArchiveDirectory = filepath.Join(home, path)
		require.ErrorContains(t, settings.CheckDirectories(home), expected, path)
	}

	settings.History.ArchiveDirectory = filepath.Join(home, "new", "archive")
	require.NoError(t, settings.CheckDirectories(home))
	require.NoDirExists(t, filepath.Join(home, "new"))
}
