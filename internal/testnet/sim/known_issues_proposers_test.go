package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/testnet/knownissue"
)

// wasSuspended reports whether the proposer record holds a suspension of target.
func wasSuspended(s *simulation, target *host) bool {
	if record := s.ledger.system.Proposers; record != nil {
		for _, suspension := range record.Suspensions {
			if suspension.Proposer == target.key.PublicKey() {
				return true
			}
		}
	}
	return false
}

// TestFaultyProposersAreSuspended shows that the same proposers are suspended if they omit every sender.
func TestProposerThatOmitsAMinorityOfSendersIsSuspended(t *testing.T) {
	s := newLoadedScenario(t, 7, release.Number, 50*time.Second, partialCensorship)
	offerLoad(s, 100).runUntilSettled(t)
	require.Positive(t, s.result.Counters["byzantine/"+partialCensorship.name])

	suspendedCount := countSuspended(t, s)
	knownissue.ExpectFailure(t, "no censoring proposer is suspended", func(t require.TestingT) {
		require.Positive(t, suspendedCount, "no censoring proposer is suspended")
	})
}

// The proposer disconnects itself for one of its turns in 65.
func TestProposerThatImitatesPartitionsIsSuspended(t *testing.T) {
	const turnPeriod, expectedFailureCount = 65, 3
	s := newIdleNetwork(t, 4, true)
	s.plan.faultsEndAt = time.Hour
	faulty := s.hosts[0]
	var turnCount, failureCount int
	s.observeBlock = func(round uint32) {
		if round > 0 {
			failureCount++
		}
		if ranked := s.listNextProposers(); ranked[0] == faulty {
			if turnCount++; turnCount%turnPeriod == 1 {
				s.scheduleAfter(700*time.Millisecond, func() {
					s.cutLinks(ranked, func(first, _, _ int) bool { return first == 0 }, false, 2500*time.Millisecond)
				})
			}
		}
	}
	for failureCount < expectedFailureCount && !wasSuspended(s, faulty) && s.now < 20*time.Minute {
		s.runTick()
	}
	s.runTicksUntil(s.now + maxBlockGap)
	require.Nil(t, s.result.Violation)
	require.True(t, failureCount >= expectedFailureCount || wasSuspended(s, faulty), "the partitions fail no round")

	knownissue.ExpectFailure(t, "the proposer keeps its turns", func(t require.TestingT) {
		require.True(t, wasSuspended(s, faulty), "the proposer keeps its turns")
	})
}

// Two of five validators execute one kind of transfer differently, and a new such transfer arrives every 5 s.
func TestDisputedTransactionFailsNoRound(t *testing.T) {
	const disputeCount = 4
	s := newScenario(t, 5, func(p *plan) {
		p.genesisVersion, p.targetVersion, p.isScripted = release.Number, release.Number, true
		p.defect = defectOnFortyPercent
	})
	for _, target := range s.hosts[:2] {
		target.build.isDefective = true
	}
	s.runTicksUntil(8 * time.Second)
	var failedRoundCount uint32
	s.observeBlock = func(round uint32) { failedRoundCount += round }
	s.runTicksUntil(s.now + maxBlockGap)
	require.Zero(t, failedRoundCount)
	for range disputeCount {
		s.submitTransaction(s.createDefectTrigger()).isDisputed = true
		s.runTicksUntil(s.now + maxBlockGap)
	}
	require.Nil(t, s.result.Violation)
	require.Positive(t, s.result.Counters["log/excluding disputed transactions"])

	knownissue.ExpectFailure(t, "disputes fail rounds", func(t require.TestingT) {
		require.Zero(t, failedRoundCount, "disputes fail rounds")
	})
}

// This is a case of TestFaultyProposersDoNotShrinkTheBlocksOfOthers, with a seed that gives the faulty proposers three consecutive turns.
func TestConsecutiveWithheldBlocksKeepTheLatencyLimit(t *testing.T) {
	const seed = 3
	scenario := newLoadedScenario(t, 7, 3, 30*time.Second, behavior{name: "withhold_block", replace: withholdData})
	load := offerLoad(newSimulation(Options{Seed: seed}, newRandom(seed), scenario.plan), 2000)
	load.runUntilSettled(t)

	knownissue.ExpectFailure(t, "p99 exceeds the limit", func(t require.TestingT) {
		require.Less(t, load.computeP99(0), 2*maxBlockGap, "p99 exceeds the limit")
	})
}
