package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// Three of four validators are online, and a height takes three fsyncs of the slow one.
func TestTimeoutsAdaptToTheDiskOfANeededValidator(t *testing.T) {
	t.Parallel()
	for syncDelay, adaptationDuration := range map[time.Duration]time.Duration{
		time.Second: 30 * time.Second, 1500 * time.Millisecond: time.Minute, 2300 * time.Millisecond: 2 * time.Minute,
	} {
		runCaseOnSeeds(t, syncDelay.String(), func(t *seededTest) {
			const measuredDuration = time.Minute
			adaptedAt := scenarioStart + adaptationDuration
			recoveryAt := adaptedAt + measuredDuration
			s := newScenario(t, 4, func(p *plan) {
				p.genesisVersion, p.targetVersion, p.faultsEndAt = release.Number-1, release.Number, recoveryAt+3*maxBlockGap
				p.upgradesEndAt = earlyUpgradesEndAt
			})
			s.scheduleAt(scenarioStart, func() {
				s.killHost(s.hosts[3], recoveryAt-s.now)
				s.delaySyncs(s.hosts[2], syncDelay, recoveryAt-s.now)
			})
			var heights, executedCounts []int
			for _, sampleAt := range []time.Duration{adaptedAt, recoveryAt} {
				s.scheduleAt(sampleAt, func() {
					heights, executedCounts = append(heights, int(s.ledger.header.Height)), append(executedCounts, len(s.ledger.isExecuted))
				})
			}
			var laterRoundCount int
			s.observeBlock = func(round uint32) {
				if round > 0 && s.now > adaptedAt && s.now < recoveryAt {
					laterRoundCount++
				}
			}
			runScenario(t, s)
			require.IsIncreasing(t, executedCounts)
			require.GreaterOrEqual(t, heights[1]-heights[0], int(measuredDuration/(4*syncDelay)))
			requireAtMost(t, laterRoundCount, 0, "round 0 still fails")
		})
	}
}

// A height needs three fsyncs of the slow validator, which is 3 s.
func TestFirstHeightsAfterADiskSlowsDownKeepTheGapBound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newIdleNetwork(t, 4, true)
		s.killHost(s.hosts[3], time.Hour)
		require.Less(t, measureLongestGap(s, s.now+maxBlockGap), maxBlockGap)
		s.delaySyncs(s.hosts[2], time.Second, time.Hour)
		longestGap := measureLongestGap(s, s.now+4*maxBlockGap)

		requireAtMost(t, longestGap, maxBlockGap, "the gap exceeds the bound")
	})
}

// Failing links lose two prevotes of a bare quorum and their copies, and later messages take the detour of a relay.
func TestRepeatedLinkFailureWithSlowDisksKeepsTheGapBound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const onlineCount, relayLatency = 7, 150 * time.Millisecond
		s := newScenario(t, 10, func(p *plan) { p.genesisVersion, p.targetVersion, p.isScripted = release.Number, release.Number, true })
		s.runTicksUntil(3 * time.Second)
		for _, target := range s.hosts[onlineCount:] {
			s.killHost(target, time.Minute)
		}
		for _, target := range s.hosts[:onlineCount] {
			s.delaySyncs(target, maxOnlineSyncDelay, time.Minute)
		}
		s.addedLatency = relayLatency
		s.runTicksUntil(15 * time.Second)
		height := s.ledger.header.Height + 2
		s.dropsMessage = func(source, _ *host, message wire.Message) bool {
			vote, _ := extractVote(message)
			_, isCopy := message.(wire.Votes)
			return isCopy || vote.Height == height && vote.Type == protocol.VotePrevote && vote.Round == 0 && source.index < 2
		}
		s.runTicksUntil(25 * time.Second)

		require.Equal(t, 1, s.result.Counters["branch/empty_leaderless_block"])
		t.requireNoViolation(s.result)
	})
}
