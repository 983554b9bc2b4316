package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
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
	runOnSeeds(t, useSegments(func(t *seededTest) {
		s := newLoadedScenario(t, 7, release.Number, 50*time.Second, partialCensorship)
		offerLoad(s, 100).runUntilSettled(t)
		require.Positive(t, s.result.Counters["byzantine/"+partialCensorship.name])

		suspendedCount := countSuspended(t, s)
		require.Positive(t, suspendedCount, "no censoring proposer is suspended")
	}))
}

// The proposer disconnects itself for one of its turns in 65.
func TestProposerThatImitatesPartitionsIsSuspended(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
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
		t.requireNoViolation(s.result)
		require.True(t, failureCount >= expectedFailureCount || wasSuspended(s, faulty), "the partitions fail no round")

		require.True(t, wasSuspended(s, faulty), "the proposer keeps its turns")
	})
}

// Two of five validators execute one kind of transfer differently, and a new such transfer arrives every 5 s.
func TestDisputedTransactionFailsNoRound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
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
		t.requireNoViolation(s.result)
		require.Positive(t, s.result.Counters["log/excluding disputed transactions"])

		require.Zero(t, failedRoundCount, "disputes fail rounds")
	})
}
