package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

func TestEveryActionUnderLoad(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(7, oldestRelease,
		newEvent(500, scenario.SaveDisk, 0, 1),
		newEvent(1000, scenario.Kill, 2), newEvent(3000, scenario.Start, 2),
		newEvent(2000, scenario.Pause, 3), newEvent(5000, scenario.Resume, 3),
		newEvent(7000, scenario.Partition, 4, 5), newEvent(10_000, scenario.Heal, 4, 5),
		newEvent(12_000, scenario.RestoreDisk, 0),
		newEvent(15_000, scenario.Kill, 1), newEvent(15_000, scenario.RestoreDisk, 1), newEvent(15_000, scenario.Start, 1),
		newEvent(18_000, scenario.WipeDisk, 6),
		newUpgrade(21_000, latestRelease, 2), newUpgrade(22_000, oldestRelease, 2),
	)
	// Validators that lose their disks hold under a third of the power, so the
	// test does not depend on how fast each of them recovers.
	plan.Power.List = []uint64{1, 1, 2, 2, 2, 1, 1}
	workload := newWorkload(7, 24_000, 200)
	workload.ReferenceShare, workload.ResubmitShare = 0.1, 0.1

	result := runScenario(t, plan, writeTrace(t, workload))

	requireVoting(t, result.Report, slices.Repeat([]int{oldestRelease}, 7)...)
	for _, record := range result.history {
		require.True(t, record.HasReceipt(), "%+v", record)
	}
}

// A fault that had no effect would let every fault test pass.
func TestFaultsTakeEffect(t *testing.T) {
	t.Parallel()
	const target = 3
	network, _ := startNetwork(t, newFastScenario(4, latestRelease, newEvent(0, scenario.Partition, target)))
	home := devnet.GetHomeDirectory(network.Directory, target)
	applyActions := func(actions ...scenario.Action) {
		for _, action := range actions {
			require.NoError(t, network.ApplyEvent(newEvent(0, action, target)))
		}
	}

	applyActions(scenario.Pause, scenario.SaveDisk)
	savedHeight := readStoredHeight(t, home)
	waitForBlocks(t, network, 2)
	require.Equal(t, savedHeight, readStoredHeight(t, home))

	applyActions(scenario.Resume)
	requireConvergence(t, network)
	applyActions(scenario.Partition)
	waitForBlocks(t, network, 5)
	statuses := network.PollStatuses(t.Context())
	require.LessOrEqual(t, statuses[target].Height+3, statuses[0].Height)
	applyActions(scenario.Heal)
	requireConvergence(t, network)

	applyActions(scenario.Kill, scenario.RestoreDisk)
	require.Equal(t, devnet.StatusStopped, network.PollStatuses(t.Context())[target].Status)
	require.Equal(t, savedHeight, readStoredHeight(t, home))

	applyActions(scenario.Repair)
	require.FileExists(t, config.SnapshotRequestPath(home))

	applyActions(scenario.WipeDisk)
	require.NoDirExists(t, config.DataDirectory(home))
	applyActions(scenario.Start)
	requireConvergence(t, network)
}

func newLinkCut(atMs int64, target int, peers ...int) scenario.Event {
	event := newEvent(atMs, scenario.CutLinks, target)
	event.Peers.Validators = peers
	return event
}

// Three validators need every vote, so no block commits while one cannot send.
func TestCutOfEveryPathStopsBlocksWithoutAViolation(t *testing.T) {
	t.Parallel()
	const cutMs, healMs = 1000, 9000
	oneWayCut := newLinkCut(cutMs, 0, 2)
	oneWayCut.IsOneWay = true
	plan := newFastScenario(3, latestRelease, newLinkCut(cutMs, 0, 1), oneWayCut, newEvent(healMs, scenario.Heal, 0))

	result := runScenario(t, plan, writeTrace(t, newWorkload(3, healMs+1000, 20)))

	requireAllVotingOnLatestRelease(t, result.Report)
	require.Greater(t, result.LongestGapMs, int64(healMs-cutMs-2000))
}

func TestCrashOfANamedBinaryFailsTheRun(t *testing.T) {
	t.Parallel()
	upgrade := newUpgrade(0, latestRelease, 1)
	upgrade.Binary = writeLines(t, "#!/bin/sh", `echo "$MARKER"; exit 7`)
	require.NoError(t, os.Chmod(upgrade.Binary, 0o700))

	result := executeScenario(t, newFastScenario(4, latestRelease, upgrade), writeTrace(t, newWorkload(4, 2000, 50)), "--node-env", "MARKER=index {index}")

	require.ErrorContains(t, result.exitErr, "exit status 1")
	require.Len(t, result.Violations, 1)
	require.EqualValues(t, "crash", result.Violations[0].Kind)
	require.Equal(t, devnet.StatusCrashed, result.Validators[1].Status)
	log, err := os.ReadFile(filepath.Join(devnet.GetHomeDirectory(result.directory, 1), devnet.LogFileName))
	require.NoError(t, err)
	require.Contains(t, string(log), "index 1\n")
}
