package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
)

func TestBackupLinksNoDamagedBlockFileOfItsBase(t *testing.T) {
	t.Parallel()
	n := createAgedNetwork(t, testAccounts)
	n.startWithoutLoad()
	base, incremental := t.TempDir(), t.TempDir()
	n.runCommand(1, "backup", base)
	flipBit(t, listBlockFiles(t, config.BlocksDirectory(base))[0])
	n.runCommand(1, "backup", "--base", base, incremental)
	verifyBackup(t, incremental)
}

func TestBackupThatCannotBeRestoredFails(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t, newFastScenario(1, latestRelease))
	n.waitForBlocks(5)
	base, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	n.runCommand(0, "backup", base)
	requireFailure := func(damagedPath string, offset int, flags ...string) {
		contents, err := os.ReadFile(damagedPath)
		require.NoError(t, err)
		file, err := os.OpenFile(damagedPath, os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.WriteAt([]byte{contents[offset] ^ 1}, int64(offset))
		require.NoError(t, err)
		output, err := captureCommand(t, append([]string{"backup", "--home", n.getHome(0), backup}, flags...)...)
		require.Error(t, err, output)
		require.Contains(t, output, "corrupt")
		require.NoDirExists(t, backup)
	}
	requireFailure(filepath.Join(config.StateDirectory(base), "pages"), 100, "--base", base, "--reuse-state")
	requireFailure(listBlockFiles(t, config.BlocksDirectory(n.getHome(0)))[0], 400)
}
