package e2e

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

func TestBuildThatReadsTheNextVersionDifferentlyIsNotReady(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(6, 3)
	plan.InitialBinaries = map[int]string{4: faultWrongVersion4, 5: faultWrongVersion4}
	run := startBackgroundLoad(t, plan)
	run.switchRelease(4, 0, 1, 2, 3)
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
	require.EqualValues(t, 3, status.GetActiveVersion())

	run.switchRelease(4, 4)
	run.waitForVersion(4)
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
	run.switchRelease(4, 5)
	requireVoting(t, run.requirePromises().Report, 4, 4, 4, 4, 4, 4)
	require.Greater(t, uint64(len(run.readHeaders(5))), halted.GetHeight(), "the log continues from height 1, without a snapshot")
}

func TestStaleReleaseStopsAtActivationAndResumesFromItsDisk(t *testing.T) {
	t.Parallel()
	const stale = 4
	plan := newFastScenario(5, 3)
	plan.Power.List = []uint64{2, 2, 2, 2, 1}
	run := startBackgroundLoad(t, plan)
	run.switchRelease(4, 0, 1, 2, 3)

	status := run.waitForMode(nodeinfo.ModeUnsupportedVersion, stale)
	require.Contains(t, status.GetReason(), "requires protocol version 4")
	run.applyAction(scenario.Kill, stale)
	run.applyAction(scenario.Start, stale)
	run.waitForMode(nodeinfo.ModeUnsupportedVersion, stale)
	run.waitForBlocks(5)
	require.Equal(t, status.GetHeight(), readStoredHeight(t, run.getHome(stale)))
	_, err := run.readUnverifiedBalance(t.Context(), stale)
	require.ErrorContains(t, err, "requires protocol version 4")
	run.switchRelease(4, stale)

	result := run.requirePromises()

	requireVoting(t, result.Report, 4, 4, 4, 4, 4)
	require.Equal(t, status.GetHeight()+1, result.Activations[0].Height)
	require.Greater(t, uint64(len(run.readHeaders(stale))), status.GetHeight(), "the log continues from height 1, without a snapshot")
}

func TestRollbackJustBeforeTheConfirmingBlockKeepsTheOldRules(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(4, 3)
	plan.BlockIntervalMs, plan.ActivationDelay = 500, 8
	run := startBackgroundLoad(t, plan)
	waitForLastBlocks := func() (scheduledHeight uint64) {
		return run.waitForUpgradeStatus(func(status *nerovav1.GetUpgradeStatusResponse) bool {
			return status.GetScheduledHeight() != 0 && status.GetHeight()+4 >= status.GetScheduledHeight()
		}).GetScheduledHeight()
	}
	requireOldRulesAfter := func(height uint64) {
		status := run.waitForStatus(0, func(status *nerovav1.GetStatusResponse) bool { return status.GetHeight() > height })
		require.EqualValues(t, 3, status.GetProtocolVersion())
	}

	// One validator is between its releases at the scheduled height, so its signal still stands.
	run.switchRelease(4, 0, 1, 2, 3)
	scheduledHeight := waitForLastBlocks()
	run.applyAction(scenario.Kill, 3)
	requireOldRulesAfter(scheduledHeight)
	run.switchRelease(3, 3)
	run.waitForUpgradeStatus(func(status *nerovav1.GetUpgradeStatusResponse) bool { return status.GetScheduledHeight() == 0 })

	// Half of the power rolls back at once. A confirmation would leave no quorum for the new rules.
	run.switchRelease(4, 3)
	scheduledHeight = waitForLastBlocks()
	run.applyAction(scenario.Kill, 2, 3)
	run.switchRelease(3, 2, 3)
	requireOldRulesAfter(scheduledHeight)

	result := run.requirePromises()
	requireVoting(t, result.Report, 4, 4, 3, 3)
	require.Empty(t, result.Activations)
}

func TestThreeReleasesStayConnectedAndAllPropose(t *testing.T) {
	t.Parallel()
	run := startBackgroundLoad(t, newFastScenario(4, 2))
	run.switchRelease(4, 2, 3)
	run.switchRelease(3, 2)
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
		// Validator i runs release i + 1.
		if proposalCounts[block.Header.ProposerIndex]++; min(proposalCounts[1], proposalCounts[2], proposalCounts[3]) >= 2 {
			break
		}
	}

	require.Equal(t, expectedCount, countDisconnections())
	requireVoting(t, run.requirePromises().Report, 2, 2, 3, 4)
}
