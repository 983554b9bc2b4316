package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// relayWarmUp lets every session open, every offer begin and every validator be seen voting.
const relayWarmUp = 6 * time.Second

// newRelayingNetwork returns running validators that send the votes of round 0 through collectors.
func newRelayingNetwork(t *seededTest, validatorCount int, regions regionPlan) *simulation {
	t.Helper()
	s := newScenario(t, validatorCount, func(p *plan) {
		p.genesisVersion, p.targetVersion, p.minRelease, p.isScripted = release.Number, release.Number, release.Number, true
		p.regions = regions
	})
	s.options.RelaysFirstRound = true
	s.runTicksUntil(relayWarmUp)
	return s
}

// countMessages counts the sent messages by name from now on.
func countMessages(s *simulation) map[string]int {
	counts := map[string]int{}
	s.observeSend = func(_ *host, message wire.Message) { counts[getMessageName(message)]++ }
	return counts
}

func TestFixedSeedsWithRelayedFirstRounds(t *testing.T) {
	runRandomSchedules(t, 5, func(t *testing.T, seed uint64) {
		result, err := Run(t.Context(), Options{Seed: seed, RelaysFirstRound: true})
		requireNoViolation(t, result, err)
		require.Positive(t, result.Counters["message/wire.Heartbeat"])
	})
}

func TestFixedSeedsWithShortBlocks(t *testing.T) {
	runRandomSchedules(t, 2, func(t *testing.T, seed uint64) {
		result, err := Run(t.Context(), Options{Seed: seed, HasShortBlocks: true, RelaysFirstRound: seed%2 == 1})
		require.NoError(t, err)
		require.Nil(t, result.Violation)
		require.GreaterOrEqual(t, result.Height, uint64(MinHeight))
	})
}

func TestHealthyCollectorsReplaceDirectVotesAndProbes(t *testing.T) {
	t.Parallel()
	for _, layout := range []struct {
		name           string
		validatorCount int
		regions        regionPlan
	}{
		{"five_regions", 20, newFleetRegionPlan(true, false)},
		{"unrecorded_regions", 20, newFleetRegionPlan(false, false)},
		{"one_region", 10, regionPlan{byKey: []int{0}, isRecorded: true}},
		{"region_of_one", 10, regionPlan{byKey: []int{0, 0, 0, 0, 0, 2, 2, 2, 2, 3}, isRecorded: true}},
		{"four_validators", 4, regionPlan{byKey: []int{0, 0, 2, 2}, isRecorded: true}},
	} {
		runCaseOnSeeds(t, layout.name, func(t *seededTest) {
			s := newRelayingNetwork(t, layout.validatorCount, layout.regions)
			counts := countMessages(s)
			const blockCount = 8
			requireBlockEverySecond(t, s, blockCount)
			t.Log(counts)
			// The next proposer prevotes directly. Within one region, a height may commit
			// before the slowest validator votes. That one then probes, as with direct votes.
			directCount := blockCount * 2 * layout.validatorCount * (layout.validatorCount - 1)
			require.Less(t, counts["Vote"]+counts["Hello"]+counts["Status"], directCount/4, "%v", counts)
		})
	}
}

// The set and the interval choose collectors here, without an option.
func TestMessagesOfAHeightDoNotGrowWithTheSet(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const validatorCount, secondCount = 40, 3
		s := newScenario(t, validatorCount, func(p *plan) {
			p.genesisVersion, p.targetVersion, p.minRelease, p.isScripted = release.Number, release.Number, release.Number, true
			p.blockInterval, p.regions = 100*time.Millisecond, newFleetRegionPlan(true, true)
		})
		// Every validator probes its peers once after the start, until heartbeats acknowledge its third prevote.
		s.runTicksUntil(5 * time.Second)
		counts, startHeight := countMessages(s), s.ledger.header.Height
		s.runTicksUntil(s.now + secondCount*time.Second)
		t.requireNoViolation(s.result)
		heightCount, totalCount := int(s.ledger.header.Height-startHeight), 0
		for name, count := range counts {
			if name != "Heartbeat" {
				totalCount += count
			}
		}
		t.Log(heightCount, counts)
		require.GreaterOrEqual(t, heightCount, secondCount-1)
		require.Less(t, totalCount, heightCount*validatorCount*(validatorCount-1), "%v", counts)
		require.LessOrEqual(t, counts["Heartbeat"], secondCount*validatorCount*(validatorCount-1), "%v", counts)
	})
}

func TestFaultyRegionalCollectorsFailNoRound(t *testing.T) {
	t.Parallel()
	for _, selected := range collectorBehaviors {
		runCaseOnSeeds(t, selected.name, func(t *seededTest) {
			s := newRelayingNetwork(t, 16, regionPlan{byKey: []int{0, 1, 2, 4}, isRecorded: true})
			s.plan.behaviors = []behavior{selected}
			// At every other height, they are both collectors of the first region.
			for _, index := range []int{0, 4, 8, 1, 3} {
				s.hosts[index].isByzantine = true
			}
			requireBlockEverySecond(t, s, 12)
			require.Positive(t, s.result.Counters["byzantine/"+selected.name])
		})
	}
}

func TestRoundsCommitWithoutAnyCollector(t *testing.T) {
	t.Parallel()
	for _, stage := range []wire.BundleStage{wire.BundleSubscribe, wire.BundleShare, wire.BundleDeliver} {
		runCaseOnSeeds(t, fmt.Sprint("lost_stage_", stage), func(t *seededTest) {
			s := newRelayingNetwork(t, 15, newFleetRegionPlan(true, false))
			s.dropsMessage = func(_, _ *host, message wire.Message) bool {
				bundle, isBundle := message.(wire.Bundle)
				return isBundle && bundle.Stage == stage || message.Kind() == wire.KindVotes
			}
			requireBlockEverySecond(t, s, 10)
		})
	}
	runCaseOnSeeds(t, "slow", func(t *seededTest) {
		s := newRelayingNetwork(t, 15, newFleetRegionPlan(true, false))
		s.dropsMessage = func(source, destination *host, message wire.Message) bool {
			if message.Kind() == wire.KindBundle {
				recipient := destination.process
				s.scheduleAfter(700*time.Millisecond, func() { recipient.postEvent(func() { recipient.receiveMessage(source, message) }) })
			}
			return message.Kind() == wire.KindBundle
		}
		requireBlockEverySecond(t, s, 10)
	})
}

// The third includes every collector of the height at which it fails, so the others are an exact quorum without collectors.
func TestFailedThirdWithAllCollectorsKeepsTheGapBound(t *testing.T) {
	t.Parallel()
	for name, failHost := range map[string]func(*simulation, *host){
		"killed": func(s *simulation, target *host) { s.killHost(target, time.Hour) },
		"paused": func(s *simulation, target *host) { pauseProcess(s, target, time.Hour) },
	} {
		runCaseOnSeeds(t, name, func(t *seededTest) {
			const validatorCount, faultyCount = 19, 6
			s := newRelayingNetwork(t, validatorCount, regionPlan{byKey: []int{0, 2, 4}, isRecorded: true})
			var failed []*host
			s.dropsMessage = func(_, destination *host, message wire.Message) bool {
				bundle, isBundle := message.(wire.Bundle)
				if !isBundle || bundle.Stage != wire.BundleSubscribe || len(failed) == faultyCount || slices.Contains(failed, destination) {
					return false
				}
				failed = append(failed, destination)
				s.scheduleAfter(0, func() { failHost(s, destination) })
				return true
			}
			require.Less(t, measureLongestGap(s, s.now+maxBlockGap), 2500*time.Millisecond)
			require.Len(t, failed, faultyCount)

			// Live validators have replaced the failed collectors.
			counts, startHeight := countMessages(s), s.ledger.header.Height
			require.Less(t, measureLongestGap(s, s.now+maxBlockGap), 1500*time.Millisecond)
			t.requireNoViolation(s.result)
			directCount := int(s.ledger.header.Height-startHeight) * 2 * (validatorCount - faultyCount) * (validatorCount - faultyCount - 1)
			require.Less(t, counts["Vote"], directCount/2, "%v", counts)
		})
	}
}

// TestQuorumWithCollectorsCommitsThroughOneRelay is the same for a large set.
func TestRelayedFirstRoundsKeepTheGapBoundAcrossMissingLinks(t *testing.T) {
	t.Parallel()
	for name, isMissing := range map[string]topology{
		"one_hub":        func(first, _, _ int) bool { return first != 0 },
		"within_regions": func(first, second, _ int) bool { return first%2 == second%2 },
		"one_bridge":     func(first, second, _ int) bool { return first%2 != second%2 && first != 0 },
	} {
		runCaseOnSeeds(t, name, func(t *seededTest) {
			s := newRelayingNetwork(t, 10, regionPlan{byKey: []int{0, 2}, isRecorded: true})
			s.cutLinks(s.hosts, isMissing, false, time.Minute)
			require.Less(t, measureLongestGap(s, s.now+2*maxBlockGap), maxBlockGap)
			requireBlockEverySecond(t, s, 5)
		})
	}
}

func TestEarlierReleasesGetDirectVotesBesideRelayedFirstRounds(t *testing.T) {
	runOnSeeds(t, keepVersion(func(t *seededTest) {
		s := newScenario(t, 12, func(p *plan) {
			p.genesisVersion, p.targetVersion, p.minRelease, p.isScripted = OldestRelease, OldestRelease, release.Number, true
		})
		s.options.RelaysFirstRound = true
		// No release has a quorum alone, and no vote is repaired.
		for index, target := range s.hosts[:5] {
			target.build = newBuild(OldestRelease + index%2)
		}
		s.runTicksUntil(relayWarmUp)
		bundleCount := 0
		s.dropsMessage = func(source, destination *host, message wire.Message) bool {
			if message.Kind() == wire.KindBundle {
				bundleCount++
				require.Equal(t, release.Number, min(source.build.release, destination.build.release))
			}
			return message.Kind() == wire.KindVotes || message.Kind() == wire.KindBlock
		}
		requireBlockEverySecond(t, s, 10)
		require.Positive(t, bundleCount)
	}))
}

// The simulator compares every node that claims to be current with the true commit times.
func TestHeartbeatsKeepNoDelayedValidatorCurrent(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newRelayingNetwork(t, 10, newFleetRegionPlan(true, false))
		delayed := s.hosts[0]
		delayed.delayedSince, delayed.delayedUntil = s.now, s.now+time.Minute
		delayed.markImpaired(delayed.delayedUntil)
		s.runTicksUntil(s.now + 20*time.Second)
		t.requireNoViolation(s.result)
		require.False(t, delayed.process.replica.GetStatus().IsCurrent)
		require.True(t, s.hosts[1].process.replica.GetStatus().IsCurrent)
	})
}

func TestEveryValidatorReturnsTheLastRelayedVoteToARestartedOne(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newRelayingNetwork(t, 15, newFleetRegionPlan(true, false))
		for height := s.ledger.header.Height + 1; s.ledger.header.Height < height; {
			s.runTick()
		}
		s.runTicksUntil(s.now + 400*time.Millisecond)
		restarted := s.hosts[len(regionNames)-1]
		expected, lastVotes := restarted.process.signer.Record().GetLastBallot(), map[*host]protocol.Ballot{}
		s.dropsMessage = func(source, destination *host, message wire.Message) bool {
			if reply, isReply := message.(wire.HelloReply); isReply && destination == restarted {
				lastVotes[source] = reply.LastVote.Ballot
			}
			return false
		}
		s.killHost(restarted, 0)
		s.runTicksUntil(s.now + 400*time.Millisecond)
		require.NotEmpty(t, lastVotes)
		for source, actual := range lastVotes {
			require.Equal(t, expected, actual, "reply of %s", source)
		}
	})
}
