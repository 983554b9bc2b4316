package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// newCollectingNetwork returns validators of the latest release that vote through collectors. None has started yet.
func newCollectingNetwork(t *seededTest, validatorCount int) *simulation {
	t.Helper()
	s := newScenario(t, validatorCount, func(p *plan) {
		p.genesisVersion, p.targetVersion, p.minRelease, p.isScripted = release.Number-1, release.Number, release.Number, true
	})
	s.options.ForcesCollectors = true
	return s
}

// requireBlockEverySecond runs s for blockCount seconds, in which no round may fail and every correct node must stay current.
func requireBlockEverySecond(t *seededTest, s *simulation, blockCount int) {
	t.Helper()
	startHeight := s.ledger.header.Height
	failedRoundCount := 0
	s.observeBlock = func(round uint32) { failedRoundCount += int(round) }
	for range blockCount {
		s.runTicksUntil(s.now + time.Second)
		for _, target := range s.hosts {
			require.True(t, target.isByzantine || target.process.replica.GetStatus().IsCurrent, "%s at %s", target, s.now)
		}
	}
	s.observeBlock = nil
	requireAtMost(t, failedRoundCount, 0, "a round fails")
	t.requireNoViolation(s.result)
	require.InDelta(t, blockCount, s.ledger.header.Height-startHeight, 1)
}

func TestFixedSeedsWithCollectors(t *testing.T) {
	runRandomSchedules(t, 5, func(t *testing.T, seed uint64) {
		result, err := Run(t.Context(), Options{Seed: seed, ForcesCollectors: true})
		requireNoViolation(t, result, err)
		require.Positive(t, result.Counters["message/wire.Bundle"])
	})
}

// Any message from every validator to every other would exceed the bound by itself.
// Bundles between collectors do not count, because a third of so small a set collects.
func TestCollectorsLeaveNoMessageFromEveryValidatorToEveryOther(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const validatorCount, secondCount = 64, 4
		s := newCollectingNetwork(t, validatorCount)
		counts := map[string]int{}
		requireBound := func(senderCount int) {
			totalCount := 0
			for _, count := range counts {
				totalCount += count
			}
			t.Log(totalCount/senderCount/secondCount, counts)
			require.Zero(t, counts["Hello"]+counts["Vote"]+counts["Complaint"]+counts["ProposalIntent"], "%v", counts)
			require.Less(t, totalCount, (validatorCount-1)*senderCount*secondCount, "%v", counts)
			clear(counts)
		}
		s.runTicksUntil(6 * time.Second)
		s.observeSend = func(_ *host, message wire.Message) {
			if bundle, _ := message.(wire.Bundle); bundle.Stage != wire.BundleShare {
				counts[getMessageName(message)]++
			}
		}
		requireBlockEverySecond(t, s, secondCount)
		requireBound(validatorCount)

		const maxFaultyCount = (validatorCount - 1) / 3
		proposers := s.listNextProposers()
		for _, proposer := range proposers[:maxFaultyCount] {
			pauseProcess(s, proposer, time.Minute)
		}
		startHeight := s.ledger.header.Height
		s.runTicksUntil(s.now + secondCount*time.Second)
		require.GreaterOrEqual(t, s.ledger.header.Height, startHeight+secondCount-2)
		requireBound(validatorCount - maxFaultyCount)

		pauseProcess(s, proposers[maxFaultyCount], time.Minute)
		s.runTicksUntil(s.now + secondCount*time.Second)
		requireBound(validatorCount - maxFaultyCount - 1)
		t.requireNoViolation(s.result)
	})
}

func TestFaultyThirdOfCollectorsFailsNoRound(t *testing.T) {
	t.Parallel()
	for _, selected := range collectorBehaviors {
		runCaseOnSeeds(t, selected.name, func(t *seededTest) {
			s := newCollectingNetwork(t, 16)
			s.runTicksUntil(4 * time.Second)
			s.plan.behaviors = []behavior{selected}
			for _, target := range s.hosts[:5] {
				target.isByzantine = true
			}
			requireBlockEverySecond(t, s, 15)
			require.Positive(t, s.result.Counters["byzantine/"+selected.name])
			for _, target := range s.hosts[5:] {
				require.Equal(t, selected.name == bundledConflicts.name, target.process.replica.GetStatus().EvidenceCount > 0, "evidence of %s", target)
			}
		})
	}
}

func TestEarlierReleasesGetDirectVotesBesideCollectors(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newCollectingNetwork(t, 12)
		// Neither release has a quorum alone, and no vote is repaired.
		for _, target := range s.hosts[:5] {
			target.build.release = OldestRelease
		}
		s.runTicksUntil(4 * time.Second)
		bundleCount := 0
		s.dropsMessage = func(source, destination *host, message wire.Message) bool {
			if message.Kind() == wire.KindBundle {
				bundleCount++
				require.Equal(t, release.Number, min(source.build.release, destination.build.release))
			}
			return message.Kind().WithoutRanges() == wire.KindVotes || message.Kind() == wire.KindBlock
		}
		requireBlockEverySecond(t, s, 10)
		require.Positive(t, bundleCount)
	})
}

func TestEveryValidatorReturnsTheLastCollectedVoteToARestartedOne(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newCollectingNetwork(t, 16)
		s.runTicksUntil(4 * time.Second)
		height := s.ledger.header.Height + 1
		for s.ledger.header.Height < height {
			s.runTick()
		}
		// The precommit of the most distant validator is relayed only after the commit.
		restarted := slices.MaxFunc(s.hosts, func(a, b *host) int { return a.region - b.region })
		s.runTicksUntil(s.now + 300*time.Millisecond)
		lastVotes := map[*host]protocol.Ballot{}
		s.dropsMessage = func(source, destination *host, message wire.Message) bool {
			if reply, isReply := message.(wire.HelloReply); isReply && destination == restarted {
				require.NotNil(t, reply.LastVote)
				lastVotes[source] = reply.LastVote.Ballot
			}
			return false
		}
		expected := restarted.process.signer.Record().GetLastBallot()
		s.killHost(restarted, 0)
		s.runTicksUntil(s.now + 400*time.Millisecond)
		require.Equal(t, height, expected.Height)
		require.Greater(t, len(lastVotes), 2*len(s.hosts)/3)
		for source, actual := range lastVotes {
			require.Equal(t, expected, actual, "reply of %s", source)
		}
	})
}

func TestMissingLinksCauseNoLinkStatesWhileEveryValidatorIsLinkedToAQuorum(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newCollectingNetwork(t, 16)
		s.runTicksUntil(4 * time.Second)
		s.cutLinks(s.hosts[:4], func(int, int, int) bool { return true }, false, time.Minute)
		floodedCount := 0
		s.observeSend = func(_ *host, message wire.Message) {
			flooded, _ := message.(wire.LinkStates)
			floodedCount += len(flooded.States)
		}
		// No other validator can claim a demand either.
		injectMessage(s.hosts[4], s.hosts[0], wire.LinkQuery{IsReply: true, Nodes: []wire.NodeID{wire.ComputeNodeID(s.hosts[1].key.PublicKey())}})
		s.runTicksUntil(s.now + 10*time.Second)
		requireBlockEverySecond(t, s, 20)
		requireAtMost(t, floodedCount, 0, "a validator sends link states")
	})
}

func TestRestartedEndsOfALineReachAQuorumBesideCollectors(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newCollectingNetwork(t, 4)
		s.runTicksUntil(4 * time.Second)
		s.cutLinks(s.hosts, func(first, second, _ int) bool { return max(first, second)-min(first, second) > 1 }, false, time.Minute)
		s.killHost(s.hosts[0], 0)
		s.killHost(s.hosts[3], 0)
		startHeight := s.ledger.header.Height
		s.runTicksUntil(s.now + 10*time.Second)
		t.requireNoViolation(s.result)
		require.Greater(t, s.ledger.header.Height, startHeight+1)
	})
}
