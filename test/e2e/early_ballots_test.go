package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

// newOverlappingScenario has four validators, whose heights last over twice the block interval.
func newOverlappingScenario() *scenario.Scenario {
	plan := newFastScenario(4, latestRelease)
	plan.BlockIntervalMs, plan.LinkDelayMs = 100, 75
	return plan
}

// startOverlappingRun runs newOverlappingScenario under load. Validator 0 is a pair.
func startOverlappingRun(t *testing.T) *checkedRun {
	t.Helper()
	plan := newOverlappingScenario()
	plan.Standbys = []int{0}
	return startBackgroundLoad(t, plan)
}

// readSigningRecord returns the zero record while the file is missing or being replaced.
func (r *checkedRun) readSigningRecord(index int) signer.Record {
	home := r.getHome(index)
	if index == 0 {
		home = devnet.GetSignerDirectory(r.Directory, index)
	}
	record, _ := signer.ReadRecord(vfs.OS, config.SignerDirectory(home))
	return record
}

// waitForEarlyBallot returns the height of the validator's next early ballot above those that it has signed so far.
func (r *checkedRun) waitForEarlyBallot(index int) (height uint64) {
	r.t.Helper()
	signedHeight := r.readSigningRecord(index).GetHighestSignedHeight()
	waitUntil(r.t, func() bool {
		record := r.readSigningRecord(index)
		height = record.GetHighestSignedHeight()
		return len(record.EarlyBallots) > 0 && height > signedHeight
	})
	return height
}

func TestLostDisksAreFencedAboveTheirEarlyBallots(t *testing.T) {
	t.Parallel()
	run := startOverlappingRun(t)
	for index, action := range []scenario.Action{scenario.RestoreDisk, scenario.RestoreDisk, scenario.WipeDisk} {
		run.waitForEarlyBallot(index)
		run.applyAction(scenario.SaveDisk, index)
		forgottenHeight := run.waitForEarlyBallot(index)
		run.applyAction(action, index)
		waitUntil(t, func() bool { return run.readSigningRecord(index).FenceHeight+1 >= forgottenHeight })
		run.waitForEarlyBallot(index)
	}
	run.requirePromises()
}

func TestPromotionsAndKillsBetweenTwoHeightsNeedNoFence(t *testing.T) {
	t.Parallel()
	run := startOverlappingRun(t)
	run.waitForEarlyBallot(0)
	run.applyAction(scenario.Promote, 0)
	for _, indexes := range [][]int{{0}, {1}, {0, 1, 2, 3}} {
		run.waitForEarlyBallot(indexes[0])
		run.applyAction(scenario.Kill, indexes...)
		run.applyAction(scenario.Start, indexes...)
		run.waitForMode(nodeinfo.ModeVoting, 1)
	}
	for index := range 4 {
		run.waitForEarlyBallot(index)
		require.Zero(t, run.readSigningRecord(index).FenceHeight, "validator %d", index)
	}
	run.requirePromisesAfterOutage()
}

// The marks of the three restored validators hold both heights of the abandoned chain. The quorum needs all three.
func TestValidatorsThatAbandonTwoOverlappingHeightsVoteWithoutAFence(t *testing.T) {
	t.Parallel()
	run, restored := startBackgroundLoad(t, newOverlappingScenario()), []int{1, 2, 3}
	run.waitForEarlyBallot(1)
	run.applyAction(scenario.SaveDisk, restored...)
	run.waitForBlocks(10)
	abandonedHeight := run.waitForEarlyBallot(1)
	run.applyAction(scenario.Kill, 0, 1, 2, 3)
	run.applyAction(scenario.RestoreDisk, restored...)
	for _, index := range restored {
		run.runCommand(index, "fence", "override", overrideFlag, "--abandon-blocks-after", fmt.Sprint(readStoredHeight(t, run.getHome(index))))
		require.Zero(t, run.readSigningRecord(index).GetHighestSignedHeight())
	}
	run.applyAction(scenario.Start, restored...)
	run.waitForEarlyBallot(1)
	run.waitForHeight(abandonedHeight+2, restored...)
	for _, index := range restored {
		require.Zero(t, run.readSigningRecord(index).FenceHeight, "validator %d", index)
	}
}
