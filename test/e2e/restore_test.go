package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

func TestRestoreLosesNoBlock(t *testing.T) {
	t.Parallel()
	n := createAgedNetwork(t, testAccounts)
	n.startWithoutLoad()
	base, full, stateOnly := t.TempDir(), t.TempDir(), t.TempDir()
	n.runCommand(1, "backup", base)
	n.waitForHeight(verifyBackup(t, base).Height+3, 1)
	n.runCommand(1, "backup", "--base", base, "--reuse-state", full)
	n.runCommand(1, "backup", "--state-only", stateOnly)
	for index := 1; index < 4; index++ {
		n.applyAction(scenario.Kill, index)
	}

	// The subtests are serial, because a verification locks the backup that they share.
	t.Run("incomplete backup", func(t *testing.T) {
		requireDamagedBackupsAreRefused(t, full, n.getHome(1))
	})
	t.Run("archive", func(t *testing.T) {
		home := n.getHome(returning)
		editConfig(t, home, func(settings *config.Config) { settings.Sync.AllowSnapshots = false })
		restoreBackup(t, home, base)
		paths := listBlockFiles(t, config.BlocksDirectory(home))
		flipBit(t, paths[len(paths)-1])
		restoreBackup(t, home, stateOnly)
		restored := verifyBackup(t, home)
		require.EqualValues(t, 1, restored.EarliestHeight)
		require.Equal(t, verifyBackup(t, stateOnly).Height, restored.Height)

		// The backup ends earlier, and repairs an old block.
		flipBit(t, paths[0])
		n.runCommand(returning, "restore", "--delete-state", base)
		require.Equal(t, restored.BlockHash, verifyBackup(t, home).BlockHash)

		// The backup both starts and ends earlier.
		require.NoError(t, os.RemoveAll(config.BlocksDirectory(home)))
		restoreBackup(t, home, stateOnly)
		restoreBackup(t, home, base)
		joined := verifyBackup(t, home)
		require.Equal(t, []any{uint64(1), restored.BlockHash}, []any{joined.EarliestHeight, joined.BlockHash})
	})
	t.Run("older blocks of a validator", func(t *testing.T) {
		expected := fmt.Sprintf("an archive or this node holds blocks 1 to %d", verifyBackup(t, stateOnly).EarliestHeight-1)
		require.Contains(t, restoreBackup(t, n.getHome(2), stateOnly), expected)
	})
	t.Run("repeated", func(t *testing.T) {
		home := n.getHome(3)
		height := readStoredHeight(t, home)
		restoreBackup(t, home, base)
		previous, err := filepath.Glob(config.BlocksDirectory(home) + ".*")
		require.NoError(t, err)
		output := restoreBackup(t, home, base)
		require.Contains(t, output, fmt.Sprintf("%s. Delete them once the node runs and an archive or this node holds blocks %d to %d,",
			previous[0], verifyBackup(t, base).Height+1, height))

		output, err = captureCommand(t, "restore", "--json", "--home", home, base)
		require.NoError(t, err, output)
		var restored datadir.Restoration
		require.NoError(t, json.Unmarshal([]byte(output), &restored))
		require.Equal(t, verifyBackup(t, base).Height, restored.Height)
		require.Len(t, restored.Previous, 3)
		require.Contains(t, restored.Previous[0].Directories, previous[0])
		require.Equal(t, height, restored.Previous[0].LastHeight)
	})
}

func TestRestoreRepairsTheTransitionsOfAnArchive(t *testing.T) {
	t.Parallel()
	n := createAgedNetwork(t, testAccounts)
	home := n.getHome(1)
	editConfig(t, home, func(settings *config.Config) { settings.Sync.AllowSnapshots = false })
	n.startWithoutLoad()
	backup := t.TempDir()
	n.runCommand(1, "backup", backup)
	n.waitForHeight(verifyBackup(t, backup).Height+3, 1)
	require.NoError(t, n.Close())
	expected := verifyBackup(t, home)
	paths, err := filepath.Glob(filepath.Join(config.BlocksDirectory(home), "*.transition"))
	require.NoError(t, err)
	// Without its oldest block file, the archive extends the backup's log instead of its own.
	for _, removedPath := range []string{paths[1], listBlockFiles(t, config.BlocksDirectory(home))[0]} {
		flipBit(t, paths[0])
		require.NoError(t, os.Remove(removedPath))
		n.runCommand(1, "restore", "--delete-state", backup)
		require.Equal(t, expected.BlockHash, verifyBackup(t, home).BlockHash)
	}
}

func restoreBackup(t *testing.T, home, backup string) (output string) {
	t.Helper()
	output, err := captureCommand(t, "restore", "--home", home, backup)
	require.NoError(t, err, output)
	return output
}

func requireDamagedBackupsAreRefused(t *testing.T, backup, home string) {
	t.Helper()
	editLastFile := func(paths []string, edit func([]byte) []byte) error {
		contents, err := os.ReadFile(paths[len(paths)-1])
		require.NoError(t, err)
		return os.WriteFile(paths[len(paths)-1], edit(contents), 0o600)
	}
	truncateLastFile := func(paths []string) error {
		return editLastFile(paths, func(contents []byte) []byte { return contents[:len(contents)-1] })
	}
	for name, test := range map[string]struct {
		damageFiles   func(paths []string) error
		lacksManifest bool
	}{
		"truncated":                        {damageFiles: truncateLastFile},
		"truncated, of an earlier release": {damageFiles: truncateLastFile, lacksManifest: true},
		"oldest file missing":              {damageFiles: func(paths []string) error { return os.Remove(paths[0]) }},
		"last bit flipped": {damageFiles: func(paths []string) error {
			return editLastFile(paths, func(contents []byte) []byte {
				contents[len(contents)-1] ^= 1
				return contents
			})
		}},
	} {
		damaged := t.TempDir()
		require.NoError(t, os.CopyFS(damaged, os.DirFS(backup)))
		require.NoError(t, test.damageFiles(listBlockFiles(t, config.BlocksDirectory(damaged))))
		if test.lacksManifest {
			require.NoError(t, os.RemoveAll(filepath.Join(damaged, "backup.json")))
		}
		for _, arguments := range [][]string{{"verify", "--home", damaged}, {"restore", "--home", home, damaged}} {
			output, err := captureCommand(t, arguments...)
			require.Error(t, err, name)
			require.Contains(t, output, "is not a complete backup", name)
		}
	}
}
