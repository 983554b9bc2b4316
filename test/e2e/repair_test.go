package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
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

func requireVerifiedByOldestRelease(t *testing.T, home string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), getReleasePath(oldestRelease), "verify", "--home", home).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "complete from height 1\n")
}

func TestDamagedStateIsRepairedUnattended(t *testing.T) {
	t.Parallel()
	network := createAgedNetwork(t, manyBalances)
	network.startUnderLoad()
	network.applyAction(scenario.Start, returning)
	home := network.getHome(returning)
	for index, damage := range []func(){
		func() { invertBytes(t, filepath.Join(config.StateDirectory(home), "pages"), 16*4096) },
		func() { invertBytes(t, filepath.Join(config.StateDirectory(home), "manifest"), 64) },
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
}

// flipBit damages the first third of a file in place, also while a node has it open.
func flipBit(t *testing.T, path string) {
	t.Helper()
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{contents[len(contents)/3] ^ 1}, int64(len(contents)/3))
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestOnlyDamagedBlocksAreFetchedAgain(t *testing.T) {
	t.Parallel()
	const repairMessage = "repaired the block log"
	network := createAgedNetwork(t, testAccounts)
	home := network.getHome(returning)
	directory := config.BlocksDirectory(home)
	// The other validators share their sealed block files through hard links.
	require.NoError(t, os.CopyFS(directory, os.DirFS(config.BlocksDirectory(network.getHome(1)))))
	network.startUnderLoad()
	network.applyAction(scenario.Start, returning)
	findNewestFile := func(age int) string {
		paths := listBlockFiles(t, directory)
		return paths[len(paths)-1-age]
	}
	for index, damage := range []func(){
		func() { flipBit(t, findNewestFile(0)) },
		func() { invertBytes(t, findNewestFile(0), 4096); invertBytes(t, findNewestFile(1), 4096) },
		func() { require.NoError(t, os.Truncate(findNewestFile(0), 100)) },
		func() { require.NoError(t, errors.Join(os.Remove(findNewestFile(2)), os.Remove(findNewestFile(0)))) },
	} {
		network.waitForBlocks(10)
		network.waitUntilVoting(returning)
		network.applyAction(scenario.Kill, returning)
		damage()
		_, err := datadir.Verify(t.Context(), home)
		require.Error(t, err, "damage %d", index)
		repairCount := network.countLogLines(returning, repairMessage)
		network.applyAction(scenario.Start, returning)
		network.waitForLogEntries(returning, repairMessage, repairCount+1)
		if index == 0 {
			require.Regexp(t, `fetched_block_count\W+[01]\b`, string(network.readLog(returning)))
		}
	}

	// No client or peer reads these files, so only the scrub finds their damage.
	network.waitUntilVoting(returning)
	repairCount, startCount := network.countLogLines(returning, repairMessage), network.countLogLines(returning, "node started")
	transitions, err := filepath.Glob(filepath.Join(directory, "*.transition"))
	require.NoError(t, err)
	flipBit(t, listBlockFiles(t, directory)[0])
	flipBit(t, transitions[1])
	require.NoError(t, errors.Join(os.Remove(listBlockFiles(t, directory)[2]), os.Remove(transitions[3])))
	network.waitForLogEntries(returning, repairMessage, repairCount+2)
	network.waitForLogEntries(returning, "transition file", 2)
	require.Equal(t, startCount, network.countLogLines(returning, "node started"))

	network.applyAction(scenario.Kill, returning)
	require.NoError(t, errors.Join(os.Remove(transitions[0]), os.Remove(transitions[len(transitions)-1])))
	require.NoError(t, os.WriteFile(config.EvidencePath(home), []byte("{damaged\n"), 0o600))
	network.applyAction(scenario.Start, returning)
	network.waitForLogEntries(returning, "transition file", 4)
	require.EqualValues(t, 1, network.stopAndVerify()[returning].EarliestHeight)
	require.Zero(t, network.countLogLines(returning, "snapshot"))
	require.FileExists(t, config.EvidencePath(home)+".damaged")
	requireVerifiedByOldestRelease(t, home)
}

func TestValidatorsThatAreAllDamagedRepairEachOther(t *testing.T) {
	t.Parallel()
	n, all := startTestNetwork(t, newFastScenario(4, latestRelease)), []int{0, 1, 2, 3}
	n.waitForHeight(30, all...)
	n.applyAction(scenario.Kill, all...)
	for _, index := range all {
		path := listBlockFiles(t, config.BlocksDirectory(n.getHome(index)))[0]
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		clear(contents[len(contents)*(index+1)/5:][:len(contents)/20])
		require.NoError(t, os.WriteFile(path, contents, 0o600))
	}
	n.applyAction(scenario.Start, all...)
	for _, index := range all {
		n.waitForLogEntries(index, "repaired the block log", 1)
		n.waitForMode(nodeinfo.ModeVoting, index)
		require.NotEmpty(t, n.findLogEntries(index, "recovering the data directory"))
		require.Empty(t, n.findLogEntries(index, "cannot be repaired"))
	}
	n.waitForBlocks(2)
}

func TestDamagedBlocksThatPeersHavePrunedAreSkipped(t *testing.T) {
	t.Parallel()
	network := createAgedNetwork(t, testAccounts)
	home := network.getHome(returning)
	require.NoError(t, os.CopyFS(config.BlocksDirectory(home), os.DirFS(config.BlocksDirectory(network.getHome(1)))))
	paths := listBlockFiles(t, config.BlocksDirectory(home))
	for _, path := range paths[3:] {
		require.NoError(t, os.Remove(path))
	}
	invertBytes(t, paths[2], 4096)
	require.NoError(t, os.WriteFile(config.DivergencePath(home), []byte("{damaged"), 0o600))
	for index := 1; index < 4; index++ {
		network.editConfig(index, func(settings *config.Config) {
			settings.History = config.History{RetainedBlocks: 1, ArchiveDirectory: "old-blocks"} // No node serves that directory.
		})
	}
	network.startWithoutLoad()
	for index := 1; index < 4; index++ {
		network.waitForLogLine(index, "pruned blocks")
	}
	network.applyAction(scenario.Start, returning)
	network.waitUntilVoting(returning)
	require.FileExists(t, paths[2]+".damaged")
	_, err := openBlockLog(t, home).ReadRecord(1)
	require.NoError(t, err, "the intact block files stay in the log")
}

func TestRepairCommandEndsDivergence(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
