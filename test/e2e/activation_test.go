package e2e

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

func TestBuildThatReadsTheNextVersionDifferentlyIsNotReady(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(6, previousRelease)
	plan.InitialBinaries = map[int]string{4: faultWrongLatestVersion, 5: faultWrongLatestVersion}
	run := startBackgroundLoad(t, plan)
	run.switchRelease(latestRelease, 0, 1, 2, 3)
	hasAllSignals := func(status *nerovav1.GetUpgradeStatusResponse) bool {
		var mismatchedPower uint64
		for _, operator := range status.GetOperators() {
			mismatchedPower += operator.GetMismatchedPower()
		}
		return status.GetReadyPower() == 4 && mismatchedPower == 2
	}
	run.waitForUpgradeStatus(hasAllSignals)
	run.waitForBlocks(2 * fastActivationDelay)
	status := run.waitForUpgradeStatus(hasAllSignals)
	require.Zero(t, status.GetScheduledHeight())
	require.EqualValues(t, previousRelease, status.GetActiveVersion())

	run.switchRelease(latestRelease, 4)
	run.waitForVersion(latestRelease)
	halted := run.waitForMode(nodeinfo.ModeUnsupportedVersion, 5)
	require.Contains(t, halted.GetReason(), "rules digest mismatch")

	// Only a faulty build can make the working tree lack the active version.
	run.applyAction(scenario.Kill, 5)
	run.applyAction(scenario.Start, 5)
	run.waitForMode(nodeinfo.ModeUnsupportedVersion, 5)
	run.waitForBlocks(5)
	require.Equal(t, halted.GetHeight(), readStoredHeight(t, run.getHome(5)))
	_, err := run.readUnverifiedBalance(t.Context(), 5)
	require.ErrorContains(t, err, "rules digest mismatch")
	run.switchRelease(latestRelease, 5)
	requireAllVotingOnLatestRelease(t, run.requirePromises().Report)
	require.Greater(t, uint64(len(run.readHeaders(5))), halted.GetHeight(), "the log continues from height 1, without a snapshot")
}

func TestStaleReleaseStopsAtActivationAndResumesFromItsDisk(t *testing.T) {
	t.Parallel()
	const stale = 4
	plan := newFastScenario(5, previousRelease)
	plan.Power.List = []uint64{2, 2, 2, 2, 1}
	run := startBackgroundLoad(t, plan)
	run.switchRelease(latestRelease, 0, 1, 2, 3)

	status := run.waitForMode(nodeinfo.ModeUnsupportedVersion, stale)
	require.Contains(t, status.GetReason(), fmt.Sprint("requires protocol version ", latestRelease))
	run.applyAction(scenario.Kill, stale)
	run.applyAction(scenario.Start, stale)
	run.waitForMode(nodeinfo.ModeUnsupportedVersion, stale)
	run.waitForBlocks(5)
	require.Equal(t, status.GetHeight(), readStoredHeight(t, run.getHome(stale)))
	_, err := run.readUnverifiedBalance(t.Context(), stale)
	require.ErrorContains(t, err, fmt.Sprint("requires protocol version ", latestRelease))
	run.switchRelease(latestRelease, stale)

	result := run.requirePromises()

	requireAllVotingOnLatestRelease(t, result.Report)
	require.Equal(t, status.GetHeight()+1, result.Activations[0].Height)
	require.Greater(t, uint64(len(run.readHeaders(stale))), status.GetHeight(), "the log continues from height 1, without a snapshot")
}

func TestRollbackJustBeforeTheConfirmingBlockKeepsTheOldRules(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(4, previousRelease)
	plan.BlockIntervalMs, plan.ActivationDelay = 500, 8
	run := startBackgroundLoad(t, plan)
	waitForLastBlocks := func() (scheduledHeight uint64) {
		return run.waitForUpgradeStatus(func(status *nerovav1.GetUpgradeStatusResponse) bool {
			return status.GetScheduledHeight() != 0 && status.GetHeight()+4 >= status.GetScheduledHeight()
		}).GetScheduledHeight()
	}
	requireOldRulesAfter := func(height uint64) {
		status := run.waitForStatus(0, func(status *nerovav1.GetStatusResponse) bool { return status.GetHeight() > height })
		require.EqualValues(t, previousRelease, status.GetProtocolVersion())
	}

	// One validator is between its releases at the scheduled height, so its signal still stands.
	run.switchRelease(latestRelease, 0, 1, 2, 3)
	scheduledHeight := waitForLastBlocks()
	run.applyAction(scenario.Kill, 3)
	requireOldRulesAfter(scheduledHeight)
	run.switchRelease(previousRelease, 3)
	run.waitForUpgradeStatus(func(status *nerovav1.GetUpgradeStatusResponse) bool { return status.GetScheduledHeight() == 0 })

	// Half of the power rolls back at once. A confirmation would leave no quorum for the new rules.
	run.switchRelease(latestRelease, 3)
	scheduledHeight = waitForLastBlocks()
	run.applyAction(scenario.Kill, 2, 3)
	run.switchRelease(previousRelease, 2, 3)
	requireOldRulesAfter(scheduledHeight)

	result := run.requirePromises()
	requireVoting(t, result.Report, latestRelease, latestRelease, previousRelease, previousRelease)
	require.Empty(t, result.Activations)
}

func TestThreeReleasesStayConnectedAndAllPropose(t *testing.T) {
	t.Parallel()
	run := startBackgroundLoad(t, newFastScenario(4, oldestRelease))
	run.switchRelease(latestRelease, 2, 3)
	run.switchRelease(previousRelease, 2)
	requireConvergence(t, run.Network)
	countDisconnections := func() (count int) {
		for index := range 4 {
			count += len(run.findLogEntries(index, "peer disconnected"))
		}
		return count
	}
	expectedCount := countDisconnections()
	require.NotZero(t, expectedCount, "the restarts are logged")

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	proposalCounts := map[uint16]int{}
	for block, err := range run.client.StreamBlocks(ctx, client.BlockRange{From: run.getStatus(0).GetHeight() + 1, HeadersOnly: true}) {
		require.NoError(t, err)
		// Validators 1 to 3 run one release each.
		if proposalCounts[block.Header.ProposerIndex]++; min(proposalCounts[1], proposalCounts[2], proposalCounts[3]) >= 2 {
			break
		}
	}

	require.Equal(t, expectedCount, countDisconnections())
	requireVoting(t, run.requirePromises().Report, oldestRelease, oldestRelease, previousRelease, latestRelease)
}
