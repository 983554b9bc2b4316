package e2e

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func startTestNetwork(t *testing.T, plan *scenario.Scenario) *testNetwork {
	t.Helper()
	network, connection := startNetwork(t, plan)
	return &testNetwork{Network: network, t: t, client: connection}
}

func (n *testNetwork) waitForHeight(height uint64, indexes ...int) {
	n.t.Helper()
	for _, index := range indexes {
		n.waitForStatus(index, func(status *nerovav1.GetStatusResponse) bool { return status.GetHeight() >= height })
	}
}

func (n *testNetwork) waitForReason(text string, indexes ...int) {
	n.t.Helper()
	for _, index := range indexes {
		n.waitForStatus(index, func(status *nerovav1.GetStatusResponse) bool { return strings.Contains(status.GetReason(), text) })
	}
}

func TestRestoredAndLaggingValidatorsCommitNoSecondChain(t *testing.T) {
	t.Parallel()
	n, recipient := startTestNetwork(t, newFastScenario(7, latestRelease)), protocol.Address{1}
	n.applyAction(scenario.Kill, 5, 6)
	n.applyAction(scenario.SaveDisk, 0, 1, 2)
	n.waitForBlocks(3)
	paidHeight := settleTransfer(t, n.client, recipient).Block.Header.Height
	n.waitForHeight(paidHeight, 3)
	n.applyAction(scenario.Kill, 0, 1, 2, 3, 4)
	n.applyAction(scenario.RestoreDisk, 0, 1, 2)
	n.applyAction(scenario.Start, 0, 1, 2, 5, 6)
	n.waitForHeight(0, 0, 1, 2, 5, 6)

	otherClient, err := n.NewClient()
	require.NoError(t, err)
	transfer, err := otherClient.Sign(protocol.Transfer{To: protocol.Address{2}, Amount: protocol.NewAmount(1)}, loadgen.DeriveKey(1))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	_, err = otherClient.Submit(ctx, transfer)
	require.Error(t, err, "a second chain has settled the transfer")
	n.waitForReason("signing record", 0, 1, 2)

	storedHeight := readStoredHeight(t, n.getHome(3))
	n.applyAction(scenario.Start, 3, 4)
	n.waitForHeight(max(paidHeight, storedHeight), 0)
	n.applyAction(scenario.Kill, 0)
	n.overrideFences(0)
	n.applyAction(scenario.Start, 0)
	n.waitForMode(nodeinfo.ModeVoting, 1)
	requireConvergence(t, n.Network)
	balance, err := n.client.GetBalance(t.Context(), recipient, 0)
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(1), balance.Amount)
}

// restoreInPlace overwrites the files of directory with those of backup. With deletesOtherFiles
// it acts like rsync --inplace --delete.
func restoreInPlace(t *testing.T, directory, backup string, deletesOtherFiles bool) {
	t.Helper()
	script := `cp -r "$0"/. .`
	if deletesOtherFiles {
		script = `find . -type f | while read -r path; do [ -e "$0/$path" ] || rm "$path"; done && ` + script
	}
	command := exec.CommandContext(t.Context(), "sh", "-c", script, backup)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestHomesRestoredInPlaceAreStale(t *testing.T) {
	t.Parallel()
	n, backups := startTestNetwork(t, newFastScenario(7, latestRelease)), []string{t.TempDir(), t.TempDir(), t.TempDir()}
	n.applyAction(scenario.Kill, 5, 6)
	n.applyAction(scenario.Pause, 0, 1, 2)
	for index, backup := range backups {
		require.NoError(t, exec.CommandContext(t.Context(), "cp", "-r", n.getHome(index)+"/.", backup).Run())
	}
	n.applyAction(scenario.Resume, 0, 1, 2)
	n.waitForBlocks(3)
	n.applyAction(scenario.Kill, 0, 1, 2, 3, 4)
	for index, backup := range backups {
		restoreInPlace(t, n.getHome(index), backup, index == 0)
	}
	n.applyAction(scenario.Start, 0, 1, 2, 5, 6)
	n.waitForReason("signing record", 0, 1, 2)
}

// A recreated container keeps only the data directory.
func TestValidatorsVoteAfterTheirMarksAreLost(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t, newFastScenario(4, latestRelease))
	n.applyAction(scenario.Kill, 0, 1)
	require.NoError(t, os.Remove(config.Default().SigningMarkPath(n.getHome(0))))
	n.editConfig(1, func(settings *config.Config) { settings.SigningMark = filepath.Join(n.Directory, "other.mark") })
	n.applyAction(scenario.Start, 0, 1)
	n.waitForBlocks(3)
	require.Empty(t, append(n.findLogEntries(0, "signing record"), n.findLogEntries(1, "signing record")...))
}

// Each of three validators is needed for a quorum, so one false detection would halt the network.
func TestRollbackAndMoveDoNotLookLikeARestore(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t, newFastScenario(3, latestRelease-1))
	for _, release := range []int{latestRelease, latestRelease - 1, latestRelease} {
		n.applyAction(scenario.Kill, 0)
		n.switchRelease(release, 0)
		n.waitForBlocks(3)
	}

	n.applyAction(scenario.Kill, 0)
	home, previousHome := n.getHome(0), filepath.Join(n.Directory, "previous-home")
	require.NoError(t, os.Rename(home, previousHome))
	require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", previousHome, home).Run())
	require.True(t, readSigningRecord(t, home).IsStale)
	code, err := captureCommand(t, "move", "begin", "--home", previousHome, strings.TrimSpace(n.runCommand(0, "move", "prepare")))
	require.NoError(t, err, code)
	output, err := captureCommand(t, "move", "finish", "--home", previousHome, strings.TrimSpace(code))
	require.Error(t, err)
	require.Contains(t, output, "does not match")
	n.runCommand(0, "move", "finish", strings.TrimSpace(code))
	n.applyAction(scenario.Start, 0)
	n.waitForBlocks(3)
	require.Empty(t, n.findLogEntries(0, "signing record"))
}

// restoreEveryValidator returns a network whose validators have all restored one backup and
// kept their signing records. Only laterBackup holds a payment of 1 to recipient.
func restoreEveryValidator(t *testing.T, recipient protocol.Address) (n *testNetwork, laterBackup string) {
	n, all := startTestNetwork(t, newFastScenario(4, latestRelease)), []int{0, 1, 2, 3}
	backup, laterBackup := t.TempDir(), t.TempDir()
	n.runCommand(0, "backup", backup)
	n.waitForBlocks(3)
	n.waitForHeight(settleTransfer(t, n.client, recipient).Block.Header.Height, all...)
	n.applyAction(scenario.Kill, all...)
	latest := slices.MaxFunc(all, func(a, b int) int {
		return cmp.Compare(readStoredHeight(t, n.getHome(a)), readStoredHeight(t, n.getHome(b)))
	})
	require.NoError(t, os.CopyFS(config.DataDirectory(laterBackup), os.DirFS(config.DataDirectory(n.getHome(latest)))))
	require.NoError(t, n.Genesis.Save(config.GenesisPath(laterBackup)))
	for _, index := range all {
		n.runCommand(index, "restore", backup)
	}
	n.applyAction(scenario.Start, all...)
	n.waitForReason("that no connected validator stores", all...)
	require.NotContains(t, n.runCommand(0, "status"), "unreachable")
	return n, laterBackup
}

func (n *testNetwork) requireBalanceAfterPayment(recipient protocol.Address, expected uint64) {
	n.t.Helper()
	n.waitForBlocks(1)
	requireConvergence(n.t, n.Network)
	connection, err := n.NewClient()
	require.NoError(n.t, err)
	settleTransfer(n.t, connection, recipient)
	balance, err := connection.GetBalance(n.t.Context(), recipient, 0)
	require.NoError(n.t, err)
	require.Equal(n.t, protocol.NewAmount(expected), balance.Amount)
}

func TestEveryValidatorRestoresAndOneCopyOfTheBlocksResumesTheChain(t *testing.T) {
	t.Parallel()
	n, laterBackup := restoreEveryValidator(t, protocol.Address{1})
	n.followRunbook("lost-history.md#1.", []string{"BACKUP=" + laterBackup}, 1)
	n.requireBalanceAfterPayment(protocol.Address{1}, 2)
}

func TestEveryValidatorRestoresAndAbandonsTheLostBlocks(t *testing.T) {
	t.Parallel()
	n, _ := restoreEveryValidator(t, protocol.Address{1})
	height := n.getStatus(0).GetHeight()
	n.applyAction(scenario.Kill, 0, 1, 2, 3)
	output, err := captureCommand(t, "fence", "override", "--home", n.getHome(0), overrideFlag, "--abandon-blocks-after", fmt.Sprint(height+1))
	require.Error(t, err)
	require.Contains(t, output, fmt.Sprint("end at height ", height))
	n.followRunbook("lost-history.md#2.", []string{fmt.Sprint("HEIGHT=", height)}, 0, 1, 2, 3)
	n.requireBalanceAfterPayment(protocol.Address{1}, 1)
}

func TestHalfOfTheValidatorsLoadSnapshotsAndKeepTheirRecords(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t, newFastScenario(4, latestRelease))
	n.waitForHeight(settleTransfer(t, n.client, protocol.Address{1}).Block.Header.Height, 0, 1)
	n.applyAction(scenario.Kill, 2, 3)
	for _, index := range []int{2, 3} {
		n.editConfig(index, func(settings *config.Config) { settings.GenesisBalances = "" })
		require.NoError(t, os.RemoveAll(config.StateDirectory(n.getHome(index))))
		require.NoError(t, os.RemoveAll(config.BlocksDirectory(n.getHome(index))))
	}
	startedAt := time.Now()
	n.applyAction(scenario.Start, 2, 3)
	n.waitForBlocks(2)
	t.Logf("blocks resumed after %s", time.Since(startedAt))
	n.requireBalanceAfterPayment(protocol.Address{1}, 2)
	require.Equal(t, 1, n.countLogLines(3, "loaded a snapshot"))
}
