package e2e

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/daemon"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func verifyBackup(t *testing.T, directory string) datadir.Summary {
	t.Helper()
	summary, err := datadir.Verify(t.Context(), directory)
	require.NoError(t, err)
	return summary
}

func requireSameFirstBlockFile(t *testing.T, directories ...string) {
	t.Helper()
	var files []os.FileInfo
	for _, directory := range directories {
		file, err := os.Stat(listBlockFiles(t, directory)[0])
		require.NoError(t, err)
		files = append(files, file)
		require.True(t, os.SameFile(files[0], file), directory)
	}
}

func TestIncrementalAndStateOnlyBackupsRestoreWithoutASecondCopy(t *testing.T) {
	t.Parallel()
	n := createAgedNetwork(t, testAccounts)
	n.startWithoutLoad()
	full, incremental, blocksOnly, stateOnly := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	n.runCommand(1, "backup", full)
	expected := verifyBackup(t, full)
	paidHeight := settleTransfer(t, n.client, protocol.Address{1}).Block.Header.Height
	n.waitForHeight(paidHeight, 1)
	n.runCommand(1, "backup", "--base", full, incremental)
	n.runCommand(1, "backup", "--base", full, "--reuse-state", blocksOnly)
	n.runCommand(1, "backup", "--state-only", stateOnly)

	requireSameFirstBlockFile(t, config.BlocksDirectory(full), config.BlocksDirectory(incremental), config.BlocksDirectory(blocksOnly))
	require.Equal(t, expected, verifyBackup(t, full))
	require.NoError(t, os.RemoveAll(config.DataDirectory(full)))
	require.GreaterOrEqual(t, verifyBackup(t, incremental).StateHeight, paidHeight)
	require.Equal(t, expected.StateHeight, verifyBackup(t, blocksOnly).StateHeight)
	require.GreaterOrEqual(t, verifyBackup(t, blocksOnly).Height, paidHeight)
	require.Greater(t, verifyBackup(t, stateOnly).EarliestHeight, uint64(1))

	n.runCommand(returning, "restore", stateOnly)
	n.applyAction(scenario.Start, returning)
	n.waitUntilVoting(returning)

	home := n.getHome(1)
	n.applyAction(scenario.Kill, 1)
	require.NoError(t, os.Truncate(filepath.Join(config.StateDirectory(incremental), "pages"), 0))
	_, err := captureCommand(t, "restore", "--delete-state", "--home", home, incremental)
	require.Error(t, err)
	verifyBackup(t, home)
	n.runCommand(1, "restore", "--delete-state", blocksOnly)
	previous, err := filepath.Glob(filepath.Join(config.DataDirectory(home), "*.*Z"))
	require.NoError(t, err)
	require.Len(t, previous, 1, "only the previous blocks are kept")
	requireSameFirstBlockFile(t, config.BlocksDirectory(home), previous[0])
	n.applyAction(scenario.Start, 1)
	n.waitUntilVoting(1)
}

func TestNodePrunesDuringABackup(t *testing.T) {
	t.Parallel()
	n := createNetworkWithHistory(t, testAccounts, generatedBlockCount, 10<<10)
	n.editConfig(1, func(settings *config.Config) { settings.History.RetainedBlocks = generatedBlockCount })
	n.startWithoutLoad()
	var pause sync.Once
	var earliestHeight uint64
	backup := datadir.Backup{Home: n.getHome(1), Directory: t.TempDir(), Progress: func(string, float64) {
		pause.Do(func() {
			earliestHeight = n.getStatus(1).GetStorage().GetEarliestHeight() + 20
			n.waitForStatus(1, func(status *nerovav1.GetStatusResponse) bool {
				return status.GetStorage().GetEarliestHeight() > earliestHeight
			})
		})
	}}
	_, err := daemon.FetchBackup(t.Context(), backup)
	require.NoError(t, err)
	require.Greater(t, verifyBackup(t, backup.Directory).EarliestHeight, earliestHeight)
}
