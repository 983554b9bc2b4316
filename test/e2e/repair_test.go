package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

// invertBytes damages one byte in every stride bytes of a file, in place.
func invertBytes(t *testing.T, path string, stride int) {
	t.Helper()
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := 0; offset < len(contents); offset += stride {
		contents[offset] ^= 0xff
	}
	require.NoError(t, os.WriteFile(path, contents, 0o600))
}

func TestDamagedDataIsRepairedUnattended(t *testing.T) {
	network := createAgedNetwork(t, manyBalances)
	network.startUnderLoad()
	network.applyAction(scenario.Start, returning)
	home := network.getHome(returning)
	findLastBlockFile := func() string {
		paths := listBlockFiles(t, config.BlocksDirectory(home))
		return paths[len(paths)-1]
	}
	for index, damage := range []func(){
		func() { invertBytes(t, filepath.Join(config.StateDirectory(home), "pages"), 16*4096) },
		func() { invertBytes(t, filepath.Join(config.StateDirectory(home), "manifest"), 64) },
		func() { require.NoError(t, os.Truncate(findLastBlockFile(), 100<<10)) },
		func() { invertBytes(t, findLastBlockFile(), 4096) },
	} {
		network.waitUntilVoting(returning)
		network.applyAction(scenario.Kill, returning)
		damage()
		_, err := datadir.Verify(t.Context(), home)
		require.Error(t, err, "damage %d", index)
		network.applyAction(scenario.Start, returning)
		waitUntil(t, func() bool { return network.countLogLines(returning, "loaded a snapshot") == index+1 })
	}
	require.EqualValues(t, 1, network.stopAndVerify()[returning].EarliestHeight, "no block is skipped in a short gap")
	require.NotEmpty(t, listBlockFiles(t, config.BlocksDirectory(home)+".*"), "the corrupt log is renamed")
}

func TestRepairCommandEndsDivergence(t *testing.T) {
	network := createAgedNetwork(t, testAccounts)
	network.startUnderLoad()
	// A socket address cannot hold this path.
	home := filepath.Join(t.TempDir(), strings.Repeat("h", 120))
	require.NoError(t, os.Symlink(network.getHome(returning), home))
	for index, isRunning := range []bool{true, false} {
		network.applyAction(scenario.Kill, returning)
		require.NoError(t, os.WriteFile(config.DivergencePath(home), []byte(`{"height": 1, "is_committed": true}`), 0o600))
		network.applyAction(scenario.Start, returning)
		waitForStatus(t, network.Network, returning, func(status devnet.ValidatorStatus) bool { return status.Status == "diverged" })
		if !isRunning {
			network.applyAction(scenario.Kill, returning)
		}
		require.NoError(t, newCommand(t, "repair", "--home", home).Run())
		network.applyAction(scenario.Start, returning)
		network.waitUntilVoting(returning)
		reports, err := filepath.Glob(config.DivergencePath(home) + ".*")
		require.NoError(t, err)
		require.Len(t, reports, index+1)
	}
	network.stopAndVerify()
}

func TestBackupOfRunningNodeRestoresAnotherNode(t *testing.T) {
	network, backup := createAgedNetwork(t, testAccounts), t.TempDir()
	network.startUnderLoad()
	requireFailure := func(expected string, arguments ...string) {
		t.Helper()
		output, err := captureCommand(t, arguments...)
		require.Error(t, err)
		require.Contains(t, output, expected)
	}
	home := network.getHome(returning)
	requireFailure("no node is running", "backup", "--home", home, backup)
	requireFailure("is not a complete backup", "restore", "--home", home, backup)
	require.NoError(t, newCommand(t, "backup", "--home", network.getHome(1), backup).Run())
	require.NoError(t, newCommand(t, "verify", "--home", backup).Run())
	requireFailure("is not empty", "backup", "--home", network.getHome(1), backup)
	requireFailure("stop the node first", "restore", "--home", network.getHome(1), backup)
	requireFailure("stop the node first", "verify", "--home", network.getHome(1))

	damaged := t.TempDir()
	require.NoError(t, os.CopyFS(damaged, os.DirFS(backup)))
	invertBytes(t, listBlockFiles(t, config.BlocksDirectory(damaged))[0], 50<<10)
	requireFailure("block log is corrupt", "restore", "--home", home, damaged)
	require.NoDirExists(t, config.BlocksDirectory(home))

	require.NoError(t, newCommand(t, "restore", "--home", home, backup).Run())
	require.Greater(t, readStoredHeight(t, home), uint64(generatedBlockCount))
	network.applyAction(scenario.Start, returning)
	network.stopAndVerify()
	require.Zero(t, network.countLogLines(returning, "snapshot"))
	require.Equal(t, 1, network.countLogLines(returning, "signing nothing up to the fence"), "it has not replayed the restored certificates")
}
