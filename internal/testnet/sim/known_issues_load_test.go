package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
)

// measureLongestGap runs s until deadline, and returns the longest time without a commit.
func measureLongestGap(s *simulation, deadline time.Duration) (longestGap time.Duration) {
	for s.now < deadline {
		s.runTick()
		longestGap = max(longestGap, s.now-s.ledger.committedAt)
	}
	return longestGap
}

// newExactQuorum returns four validators, of which the last stops before the load starts.
func newExactQuorum(t *seededTest, loadDuration time.Duration) *simulation {
	t.Helper()
	s := newLoadedScenario(t, 4, release.Number, loadDuration)
	s.scheduleAt(loadStartAt-time.Second, func() { s.killHost(s.hosts[3], time.Hour) })
	return s
}

// One needed validator receives bulk messages at 2 Mbit/s, which is about half of the burst's rate.
// Small blocks fit that link, so no height may end in an empty block 10 to 30 s after the burst.
func TestBlocksAdaptToTheSlowLinkOfANeededValidator(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const burstDuration = 10 * time.Second
		s := newExactQuorum(t, burstDuration)
		s.hosts[2].ingressTimePerByte = 4 * time.Microsecond
		offerLoad(s, 3000)
		s.plan.faultsEndAt = time.Hour
		s.runTicksUntil(loadStartAt + 2*burstDuration)
		earlierCount := s.result.Counters["branch/empty_leaderless_block"]
		s.runTicksUntil(loadStartAt + 4*burstDuration)

		requireAtMost(t, s.result.Counters["branch/empty_leaderless_block"], earlierCount, "heights still fail after the burst")
	})
}

// offerExcessLoad gives each validator about 2.5 ms of work for a transaction, so the burst is ten times the capacity.
func offerExcessLoad(t *seededTest) *offeredLoad {
	t.Helper()
	s := newExactQuorum(t, 10*time.Second)
	for _, target := range s.hosts {
		target.coreCount, target.speedPercent, target.taskPenalty = 1, 100, 100
	}
	load := offerLoad(s, 4000)
	s.plan.faultsEndAt = time.Hour
	return load
}

func TestExcessLoadOnAnExactQuorumKeepsTheGapBound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		requireAtMost(t, measureLongestGap(offerExcessLoad(t).simulation, time.Minute), maxBlockGap, "the gap exceeds the bound")
	})
}

func TestExcessLoadOnAnExactQuorumKeepsTheLatencyLimit(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		load := offerExcessLoad(t)
		load.simulation.runTicksUntil(time.Minute)
		t.Logf("p99 is %s", load.computeP99(0))

		requireLess(t, load.computeP99(0), 2*maxBlockGap, "p99 exceeds the limit")
	})
}

// The task costs are scaled so that 300 tx/s need the CPU time of 10,000 tx/s. Two validators have 7% of the
// speed of the others, and the quorum needs them once two fast ones stop.
func TestSlowValidatorsThatBecomeNeededKeepTheGapBound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const ratePerSecond, slowCount, onlineCount, failureAt = 300, 2, 5, 17 * time.Second
		s := newLoadedScenario(t, 7, release.Number, 30*time.Second)
		s.plan.workTimePerTransaction = 0
		for _, target := range s.hosts {
			target.coreCount, target.speedPercent, target.taskPenalty = 2, 100, 10_000/ratePerSecond-1
		}
		for _, target := range s.hosts[:slowCount] {
			target.speedPercent = 7
		}
		load := offerLoad(s, ratePerSecond)
		load.entryHosts = slices.Clone(s.hosts[slowCount:onlineCount])
		requireLess(t, measureLongestGap(s, failureAt), 2*time.Second, "a block is late before the fault")
		for _, target := range s.hosts[onlineCount:] {
			s.killHost(target, time.Hour)
		}
		longestGap := measureLongestGap(s, failureAt+3*maxBlockGap)

		requireAtMost(t, longestGap, maxBlockGap, "the gap exceeds the bound")
	})
}

// Successive checkpoints on slow disks delay each fsync of two validators to 1 s for 12 s. A burst of the stated rate enters at one of them.
func TestBurstIsNotRefusedDuringConcurrentCheckpoints(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const checkpointAt, checkpointDuration = loadStartAt + time.Second, 12 * time.Second
		s := newLoadedScenario(t, 4, release.Number, time.Minute)
		load := offerLoad(s, 10_000)
		load.entryHosts = s.hosts[:1]
		s.runTicksUntil(checkpointAt)
		require.Zero(t, load.refusedCount)
		for _, target := range s.hosts[:2] {
			s.delaySyncs(target, time.Second, checkpointDuration)
		}
		for load.refusedCount == 0 && s.now < checkpointAt+checkpointDuration {
			s.runTick()
		}

		require.Zero(t, load.refusedCount, "payments are refused")
	})
}

// The task costs are scaled so that 300 tx/s need the CPU time of 10,000 tx/s. One validator returns after 20 s
// with cold memory, which triples those costs, and another stops a second later.
func TestRestartedValidatorVotesInTimeForASecondFault(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const ratePerSecond, penalty, stopAt, downtime = 300, 10_000 / 300, 8 * time.Second, 20 * time.Second
		s := newLoadedScenario(t, 4, release.Number, 40*time.Second)
		s.plan.workTimePerTransaction = 0
		for _, target := range s.hosts {
			target.coreCount, target.speedPercent, target.taskPenalty = 2, 100, penalty-1
		}
		offerLoad(s, ratePerSecond).entryHosts = s.hosts[:2]
		s.runTicksUntil(stopAt)
		s.killHost(s.hosts[2], downtime)
		s.hosts[2].taskPenalty = 3*penalty - 1
		require.Less(t, measureLongestGap(s, stopAt+downtime+time.Second), maxBlockGap)
		s.killHost(s.hosts[3], time.Hour)
		longestGap := measureLongestGap(s, s.now+3*maxBlockGap)

		requireAtMost(t, longestGap, maxBlockGap, "the gap exceeds the bound")
	})
}

// One needed validator receives bulk messages at 2 Mbit/s, so the first blocks of the burst exceed its link.
func TestBurstOverASlowLinkCausesNoEmptyBlock(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const burstDuration = 10 * time.Second
		s := newExactQuorum(t, burstDuration)
		s.hosts[2].ingressTimePerByte = 4 * time.Microsecond
		offerLoad(s, 3000)
		s.plan.faultsEndAt = time.Hour
		s.runTicksUntil(loadStartAt + 2*burstDuration)

		require.Zero(t, s.result.Counters["branch/empty_leaderless_block"], "heights end in an empty block")
	})
}
