package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
)

// newLaneScenario returns 13 validators in three recorded regions, of which four have the faulty behaviors.
func newLaneScenario(t *seededTest, duration time.Duration, faulty ...behavior) *simulation {
	t.Helper()
	return newScenario(t, 13, func(p *plan) {
		p.genesisVersion, p.targetVersion, p.faultsEndAt, p.behaviors = release.Number, release.Number, loadStartAt+duration+drainDuration, faulty
		p.regions = regionPlan{byKey: []int{0, 2, 4}, isRecorded: true}
	})
}

func TestFaultyOwnersAndRelaysCostAClientSecondsAtMost(t *testing.T) {
	t.Parallel()
	// An owner's window holds 35,000 transfers of 200 bytes, and a correct lane has a few hundred here.
	const maxStoredBytes = 8 << 20
	for _, faulty := range laneBehaviors {
		runCaseOnSeeds(t, faulty.name, func(t *seededTest) {
			s := newLaneScenario(t, 30*time.Second, faulty, falseReports)
			s.observeBlock = func(uint32) {
				for _, target := range s.hosts {
					require.Less(t, target.laneStatistics.StoredBytes.Load(), int64(maxStoredBytes), "%s", target)
				}
			}
			load := offerLoad(s, 100)
			load.runUntilSettled(t)
			t.Logf("p99 %s, %d later rounds", load.computeP99(0), s.result.Counters["log/entered a later round"])
			require.Positive(t, s.result.Counters["byzantine/"+faulty.name])
			require.Zero(t, load.refusedCount)
			require.Zero(t, load.findLastExcess(maxBlockGap), "a payment is late")
			requireLess(t, load.computeP99(0), 2500*time.Millisecond, "p99 exceeds the limit")
			require.Zero(t, s.result.Counters["log/entered a later round"], "a round fails")
			countSuspended(t, s)
		})
	}
}

func TestPaymentsCommitWhenEveryAssignedOwnerIgnoresThem(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newLaneScenario(t, 20*time.Second)
		// A validator that lags leaves its turns to the next in rank.
		proposeFrom := map[*host]uint64{}
		findProposer := func(height uint64) *host {
			return s.findProposer(height, func(candidate *host) bool { return proposeFrom[candidate] <= height })
		}
		s.dropsMessage = func(source, destination *host, message wire.Message) bool {
			if status, isStatus := message.(wire.Status); isStatus {
				proposeFrom[source] = status.ProposeFrom
			}
			height := s.ledger.header.Height
			return message.Kind() == wire.KindLaneForward && s.isFaultPhase() && destination != findProposer(height+1) && destination != findProposer(height+2)
		}
		load := offerLoad(s, 100)
		load.runUntilSettled(t)
		t.Logf("p99 %s", load.computeP99(0))
		require.Zero(t, load.refusedCount)
		require.Zero(t, load.findLastExcess(maxBlockGap), "a payment is late")
	})
}

func TestProposerThatOmitsTheTrafficOfOneNodeIsSuspended(t *testing.T) {
	t.Parallel()
	for _, faulty := range []behavior{omittedRanges, excludedRanges} {
		runCaseOnSeeds(t, faulty.name, func(t *seededTest) {
			s := newLoadedScenario(t, 7, release.Number, 50*time.Second, faulty)
			load := offerLoad(s, 100)
			load.entryHosts = load.entryHosts[:1]
			load.runUntilSettled(t)
			requireAtMost(t, 2, countSuspended(t, s), "a faulty proposer is not suspended")
			requireLess(t, load.computeP99(25*time.Second), 2*time.Second, "p99 exceeds the limit")
		})
	}
}
