package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
)

// runSmallFleet keeps the fault of seed for 10 s, and the load for 5 s more.
func runSmallFleet(t *seededTest, fault FleetFault, seed uint64, releases []int) FleetResult {
	t.Helper()
	result := RunFleet(FleetOptions{
		Options: Options{Seed: seed, ValidatorCount: 13}, Fault: fault, Rate: 50, Releases: releases,
		BlockInterval: time.Second, OutageDuration: 10 * time.Second, LoadDuration: 15 * time.Second, FailoverDelay: 500 * time.Millisecond,
	})
	require.Nil(t, result.Violation)
	require.Zero(t, result.RefusedCount)
	return result
}

// runAtEachStep interrupts each step of a round in a subtest.
func runAtEachStep(t *testing.T, fault FleetFault, releases []int, checkResult func(*seededTest, FleetResult)) {
	t.Helper()
	t.Parallel()
	for index, offset := range faultOffsets {
		runCaseOnSeeds(t, offset.String(), func(t *seededTest) {
			checkResult(t, runSmallFleet(t, fault, t.seed*uint64(len(faultOffsets))+uint64(index), releases))
		})
	}
}

func TestPausedThirdCostsOneShortRound(t *testing.T) {
	runAtEachStep(t, FleetPause, nil, func(t *seededTest, result FleetResult) {
		require.LessOrEqual(t, result.FaultRoundCount, 1)
		requireAtMost(t, result.ReturnRoundCount, 0, "the return fails a round")
		requireLess(t, result.MaxBlockGap, 2200*time.Millisecond, "the gap exceeds the limit")
	})
}

func TestPausedThirdCostsOneRoundBesideEarlierReleases(t *testing.T) {
	runAtEachStep(t, FleetPause, []int{OldestRelease, release.Number - 1, release.Number}, func(t *seededTest, result FleetResult) {
		require.LessOrEqual(t, result.FaultRoundCount, 1)
		requireLess(t, result.MaxBlockGap, 4*time.Second, "the gap exceeds the limit")
	})
}

func TestSlowMembersOfAnExactQuorumFailNoRound(t *testing.T) {
	runAtEachStep(t, FleetSlow, nil, func(t *seededTest, result FleetResult) {
		require.Zero(t, result.FaultRoundCount+result.ReturnRoundCount)
		require.Greater(t, result.MaxBlockGap, 4*300*time.Millisecond, "each block needs four syncs of the slow disk")
		requireLess(t, result.MaxBlockGap, 4*time.Second, "the gap exceeds the limit")
	})
}
