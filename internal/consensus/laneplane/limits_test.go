package laneplane

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
