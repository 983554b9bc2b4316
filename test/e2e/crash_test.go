package e2e

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func TestLostQuorumCommitsNothingAndResumesWithoutAnOperator(t *testing.T) {
	t.Parallel()
	// Exactly one third is cut off.
	run := startBackgroundLoad(t, newFastScenario(3, latestRelease, newEvent(0, scenario.Partition, 2)))
	stalled := run.waitForStatus(0, func(status *nerovav1.GetStatusResponse) bool { return !status.GetIsCurrent() })
	// The outage outlasts the sessions.
	run.waitForLogEntries(0, "peer disconnected", 1)
	status := run.getStatus(0)
	require.Equal(t, stalled.GetHeight(), status.GetHeight())
	require.Equal(t, stalled.GetRound(), status.GetRound(), "rounds, and so timeouts, do not grow without a quorum")
	_, err := run.readUnverifiedBalance(t.Context(), 0)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))

	run.applyAction(scenario.Heal)
	run.waitForBlocks(3)

	requireAllVotingOnLatestRelease(t, run.requirePromisesAfterOutage().Report)
}

func TestValidatorsKilledInALateRoundResume(t *testing.T) {
	t.Parallel()
	const lateRound = 3
	run := startBackgroundLoad(t, newByzantineScenario(4, latestRelease, map[int]string{3: faultWithheldVotes}))
	// A quorum of timeouts remains, but none of prevotes.
	run.applyAction(scenario.Kill, 2)
	signedBeforeKill := readSigningRecord(t, run.getHome(2)).Ballots
	stalled := run.waitForStatus(0, func(status *nerovav1.GetStatusResponse) bool { return status.GetRound() >= lateRound })
	run.applyAction(scenario.Kill, 0, 1)
	run.applyAction(scenario.Start, 0, 1, 2)
	run.waitForBlocks(3)

	result := run.requirePromisesAfterOutage()

	requireAllVotingOnLatestRelease(t, result.Report)
	// A precommit that was stored but not yet sent at the kill completes its own round after the restart.
	committed := run.readHeaders(0)[stalled.GetHeight()].Certificate.Ballot
	require.True(t, committed.Round >= lateRound || slices.Contains(signedBeforeKill, committed), "%+v", committed)
}

func TestKillsAtRandomTimesLoseNothing(t *testing.T) {
	t.Parallel()
	const validatorCount = 4
	run := startBackgroundLoad(t, newFastScenario(validatorCount, latestRelease))
	random := rand.New(rand.NewPCG(1, 0))
	for iteration := range 16 {
		// One, two, three and then all validators, at any stage of a block or of their recovery.
		targets := random.Perm(validatorCount)[:1+iteration%validatorCount]
		time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
		run.applyAction(scenario.Kill, targets...)
		run.applyAction(scenario.Start, targets...)
		if len(targets) == validatorCount {
			run.waitForBlocks(2)
		}
	}
	requireAllVotingOnLatestRelease(t, run.requirePromisesAfterOutage().Report)
}

func TestReturningValidatorCatchesUpBeforeItAnswers(t *testing.T) {
	t.Parallel()
	const target = 3
	run := startBackgroundLoad(t, newFastScenario(4, latestRelease, newEvent(0, scenario.Partition, target), newEvent(0, scenario.Heal)))
	run.waitForBlocks(2)
	run.applyAction(scenario.SaveDisk, target)
	for _, outage := range []struct {
		actions    []scenario.Action
		blockCount uint64
		recovery   scenario.Action
	}{
		{[]scenario.Action{scenario.Kill}, 8, scenario.Start},
		{[]scenario.Action{scenario.Kill, scenario.RestoreDisk}, 1, scenario.Start},
		{[]scenario.Action{scenario.Kill, scenario.WipeDisk}, 1, scenario.Start},
		// A running node counts as current for the block interval plus 4 s.
		{[]scenario.Action{scenario.Pause}, 24, scenario.Resume},
		{[]scenario.Action{scenario.Partition}, 40, scenario.Heal},
	} {
		for _, action := range outage.actions {
			run.applyAction(action, target)
		}
		run.waitForBlocks(outage.blockCount)
		networkHeight := run.getStatus(0).GetHeight()
		run.applyAction(outage.recovery, target)
		var balance *nerovav1.GetBalanceResponse
		require.Eventually(t, func() bool {
			balance, _ = run.readUnverifiedBalance(t.Context(), target)
			return balance != nil
		}, waitTimeout, time.Millisecond)
		// Votes prove only the parent of their height, and a current node may lack one more block.
		require.GreaterOrEqual(t, balance.GetHeight()+2, networkHeight, "after %v", outage.actions)
		requireConvergence(t, run.Network)
	}
	run.requirePromises()
}

// Blocks are limited to about 100 transactions a second, so that ten times the capacity costs little CPU time.
func TestOverloadIsRefusedWhileBlocksCommit(t *testing.T) {
	t.Parallel()
	const maxPendingCount, maxBlockTransactionCount = 200, 50
	plan := newFastScenario(4, latestRelease)
	plan.Binaries = map[int]string{latestRelease: faultSmallBlocks}
	run := startCheckedRun(t, plan, writeTrace(t, newWorkload(4, 10_000, 1000)))
	for range 8 {
		run.waitForBlocks(4)
		for index := range plan.Validators {
			require.LessOrEqual(t, int(run.getStatus(index).GetPendingCount()), maxPendingCount)
		}
	}

	result := run.collectResult()

	require.Empty(t, result.Violations)
	for _, block := range result.Blocks {
		require.LessOrEqual(t, int(block.TransactionCount), maxBlockTransactionCount, "faultSmallBlocks had no effect at height %d", block.Height)
	}
	require.Greater(t, result.Outcomes[loadgen.OutcomeRefused], result.Outcomes[loadgen.OutcomeSucceeded])
	require.Equal(t, result.Outcomes[loadgen.OutcomeSucceeded], result.Checked.Transactions, "no refused transaction executes")
	for _, record := range result.history {
		require.True(t, record.HasReceipt() || record.Code == string(protocol.RefusalOverloaded), "%+v", record)
	}
}
