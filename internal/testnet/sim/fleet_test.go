package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
)

// runSmallFleet keeps the fault of seed for 10 s, and the load for 5 s more.
func runSmallFleet(t *testing.T, fault FleetFault, seed uint64, releases []int) FleetResult {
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
func runAtEachStep(t *testing.T, fault FleetFault, releases []int, checkResult func(*testing.T, FleetResult)) {
	t.Helper()
	if testing.Short() {
		t.Skip("a scenario runs on one goroutine, so the race detector adds nothing")
	}
	for seed, offset := range faultOffsets {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			checkResult(t, runSmallFleet(t, fault, uint64(seed), releases))
		})
	}
}

func TestPausedThirdCostsOneShortRound(t *testing.T) {
	runAtEachStep(t, FleetPause, nil, func(t *testing.T, result FleetResult) {
		require.LessOrEqual(t, result.FaultRoundCount, 1)
		require.Zero(t, result.ReturnRoundCount)
		require.Less(t, result.MaxBlockGap, 2200*time.Millisecond)
	})
}

func TestPausedThirdCostsOneRoundBesideThePreviousRelease(t *testing.T) {
	runAtEachStep(t, FleetPause, []int{release.Number - 1, release.Number}, func(t *testing.T, result FleetResult) {
		require.LessOrEqual(t, result.FaultRoundCount, 1)
		require.Less(t, result.MaxBlockGap, 4*time.Second)
	})
}

func TestSlowMembersOfAnExactQuorumFailNoRound(t *testing.T) {
	runAtEachStep(t, FleetSlow, nil, func(t *testing.T, result FleetResult) {
		require.Zero(t, result.FaultRoundCount+result.ReturnRoundCount)
		require.Greater(t, result.MaxBlockGap, 4*300*time.Millisecond, "each block needs four syncs of the slow disk")
		require.Less(t, result.MaxBlockGap, 4*time.Second)
	})
}
