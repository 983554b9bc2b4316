package laneplane

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/storage/chain"
)

func TestSlowExecutionLowersTheBlockLimitAtOnceAndAStallOnlyBriefly(t *testing.T) {
	limit := newBlockLimit()
	for range 3 {
		limit.recordExecution(10_000, 100*time.Millisecond)
	}
	fastUnits := limit.getUnits()
	require.Greater(t, fastUnits, 50_000)

	limit.recordExecution(10_000, fixedExecutionTime+2*executionBudget)
	require.Equal(t, 5000, limit.getUnits())
	limit.recordExecution(0, time.Millisecond)
	require.Equal(t, 5000, limit.getUnits(), "an empty block raised the limit")
	limit.recordExecution(10_000, 100*time.Millisecond)
	require.Equal(t, fastUnits, limit.getUnits())
}

func TestOnlyRepeatedFailuresLimitTheLanes(t *testing.T) {
	limit := newBlockLimit()
	failHeight := func() {
		limit.beginHeight()
		limit.recordFailure(4000, true)
		require.Equal(t, 2000, limit.getUnits())
	}
	failHeight()
	require.Equal(t, initialBlockUnits, limit.getLaneUnits())
	limit.recordCommit(2000, time.Second)
	require.Equal(t, initialBlockUnits, limit.getUnits())

	failHeight()
	limit.recordCommit(2000, time.Second)
	require.Equal(t, 2250, limit.getLaneUnits())
}

func TestFollowerAdmitsLittleMoreThanItCommitsWhileItHasABacklog(t *testing.T) {
	const burstUnits, committedUnits = 20_000, 1000
	var follower followerLimit
	var now time.Duration
	runSeconds := func(count, pendingUnits int) (limit int) {
		for range count {
			now += time.Second
			limit = follower.recordCommit(followerSample{at: now, committedUnits: committedUnits, pendingUnits: pendingUnits}, burstUnits)
		}
		return limit
	}
	require.Equal(t, burstUnits, runSeconds(10, committedUnits))
	require.Equal(t, 3750, runSeconds(4, 10*committedUnits))
	require.Equal(t, burstUnits, runSeconds(10, committedUnits))
}

func TestProposerAnnouncesTwoPartsHoweverBusyItIs(t *testing.T) {
	const blockUnits = 50_000
	countParts := func(executionDuration time.Duration) (count int) {
		p := Plane{blockLimit: newBlockLimit(), parentUnits: blockUnits}
		p.Parent = &chain.Head{System: &rules.System{}}
		p.Parent.System.Parameters.BlockIntervalMs = 1000
		for range 3 {
			p.blockLimit.recordExecution(blockUnits, executionDuration)
		}
		for nowMs, announcedMs := 0, 0; nowMs < 980; nowMs += 25 {
			if (nowMs-announcedMs)*blockUnits/1000 >= p.computeMinPartUnits(time.Duration(1000-nowMs)*time.Millisecond) {
				announcedMs, count = nowMs, count+1
			}
		}
		return count
	}
	require.Equal(t, 2, countParts(200*time.Millisecond))
	require.Equal(t, 2, countParts(800*time.Millisecond))
}

func TestBypassGrowsWhileAQuorumAgreesAndEndsOtherwise(t *testing.T) {
	var detector censorshipDetector
	detector.updateBypass(time.Second, false, false)
	require.False(t, detector.isBypassing)

	for _, step := range []struct{ startAt, expectedDuration time.Duration }{{time.Second, minBypass}, {time.Minute, bypassFactor * minBypass}, {time.Hour, minBypass}} {
		detector.updateBypass(step.startAt, true, false)
		detector.updateBypass(step.startAt+step.expectedDuration-1, true, false)
		require.True(t, detector.isBypassing)
		detector.updateBypass(step.startAt+step.expectedDuration, true, false)
		require.False(t, detector.isBypassing)
	}

	detector.updateBypass(2*time.Hour, true, false)
	detector.updateBypass(2*time.Hour, false, false)
	require.False(t, detector.isBypassing)
}

func TestRoundThatAnEndedBypassFailedBeginsNoBypass(t *testing.T) {
	var detector censorshipDetector
	detector.updateBypass(time.Second, true, false)
	detector.updateBypass(2*time.Second, true, true)
	require.True(t, detector.isBypassing)

	// The omissions of the standbys are found after this node has given up round 0 of the next height.
	detector.endBypass(2 * time.Second)
	detector.updateBypass(3*time.Second, true, true)
	require.False(t, detector.isBypassing)
}
