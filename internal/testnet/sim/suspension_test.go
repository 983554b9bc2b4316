package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
)

// countSuspended returns how many validators were ever suspended, and requires that all are Byzantine.
func countSuspended(t *seededTest, s *simulation) int {
	t.Helper()
	isSuspended := map[*host]bool{}
	if record := s.ledger.system.Proposers; record != nil {
		for _, suspension := range record.Suspensions {
			suspended := s.hostsByKey[suspension.Proposer][0]
			require.True(t, suspended.isByzantine, "%s is correct, but suspended from height %d", suspended, suspension.StartHeight)
			isSuspended[suspended] = true
		}
	}
	return len(isSuspended)
}

func TestFaultyProposersAreSuspended(t *testing.T) {
	t.Parallel()
	for _, faulty := range []behavior{abandonedOutline, lateProposal, totalCensorship, proposalForgery, hiddenOffer} {
		runCaseOnSeeds(t, faulty.name, func(t *seededTest) {
			s := newLoadedScenario(t, 7, 4, 50*time.Second, faulty, withheldShards)
			if t.forcesLanes && faulty.name == totalCensorship.name {
				s.plan.behaviors = []behavior{omittedRanges, withheldShards}
			}
			load := offerLoad(s, 100)
			load.runUntilSettled(t)
			t.Logf("p99 %s", load.computeP99(25*time.Second))
			requireAtMost(t, 2, countSuspended(t, s), "a faulty proposer is not suspended")
			requireLess(t, load.computeP99(25*time.Second), 2*time.Second, "p99 exceeds the limit")
		})
	}
}

func TestFaultyValidatorsSuspendNoCorrectOne(t *testing.T) {
	t.Parallel()
	for _, faulty := range []behavior{partialCensorship, selectiveOffer, outlineForNext, outlineForOthers, {name: "send_to_subset", replace: sendToSubset}} {
		runCaseOnSeeds(t, faulty.name, func(t *seededTest) {
			s := newLoadedScenario(t, 7, 4, 50*time.Second, faulty, falseReports, withheldShards, wrongCopies)
			hasWithdrawn := map[*host]bool{}
			s.dropsMessage = func(source, _ *host, message wire.Message) bool {
				if status, _ := message.(wire.Status); !source.isByzantine && s.isFaultPhase() && status.ProposeFrom > status.Height+10 {
					hasWithdrawn[source] = true
				}
				return false
			}
			offerLoad(s, 100).runUntilSettled(t)
			require.Positive(t, s.result.Counters["byzantine/"+falseReports.name])
			t.Logf("%d faulty validators were suspended", countSuspended(t, s))
			require.Empty(t, hasWithdrawn, "correct validators withdrew their offers to propose")
		})
	}
}

func TestOneIncidentSuspendsNoCorrectProposer(t *testing.T) {
	t.Parallel()
	partitionThrice := func(duration time.Duration) func(*simulation) {
		return func(s *simulation) {
			for _, startAt := range []time.Duration{10 * time.Second, 24300 * time.Millisecond, 38600 * time.Millisecond} {
				s.scheduleAt(startAt, func() {
					s.cutLinks(s.hosts, func(first, second, _ int) bool { return first < 3 && second >= 3 }, false, duration)
				})
			}
		}
	}
	for name, scheduleIncident := range map[string]func(*simulation){
		"partitions_of_1.5s": partitionThrice(1500 * time.Millisecond),
		"partitions_of_2.5s": partitionThrice(2500 * time.Millisecond),
		"isolated_proposer": func(s *simulation) {
			s.scheduleAt(20*time.Second, func() {
				s.cutLinks(s.listNextProposers(), func(first, _, _ int) bool { return first == 0 }, false, 2500*time.Millisecond)
			})
		},
		// A node admits this expiry, which no block may hold for another 1.9 s.
		"distant_expiry": func(s *simulation) {
			for submitAt := loadStartAt; submitAt < 30*time.Second; submitAt += 50 * time.Millisecond {
				s.scheduleAt(submitAt, func() {
					payment := s.createPayment(1, 301900*time.Millisecond)
					for _, target := range s.hosts {
						requireNoError(target.process.pool.Add(payment, nil))
					}
				})
			}
		},
		// The measured round trips stay as they were.
		"longer_round_trip": func(s *simulation) {
			s.dropsMessage = func(source, destination *host, message wire.Message) bool {
				isDelayed := s.now > 10*time.Second && s.isFaultPhase() && min(source.index, destination.index) == 0
				if isDelayed {
					s.scheduleAfter(s.getRoundTrip(source, destination)/2+450*time.Millisecond, func() { injectMessage(source, destination, message) })
				}
				return isDelayed
			}
		},
	} {
		runCaseOnSeeds(t, name, func(t *seededTest) {
			s := newLoadedScenario(t, 7, release.Number, 40*time.Second)
			scheduleIncident(s)
			offerLoad(s, 100).runUntilSettled(t)
			requireAtMost(t, countSuspended(t, s), 0, "a proposer is correct, but suspended")
		})
	}
}

func TestColdProposerIsNotSuspendedAfterAPowerLossOfAllHosts(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const lossAt, warmAt = 10 * time.Second, 50 * time.Second
		s := newLoadedScenario(t, 7, release.Number, 50*time.Second)
		s.scheduleAt(lossAt, func() {
			for _, target := range s.hosts {
				s.cutPower(target, time.Second)
			}
		})
		// Only the proposer reads its block's accounts from the disk before the others wait for it.
		var coldTurnCount int
		s.observeBlock = func(uint32) {
			if proposer := s.listNextProposers()[0]; proposer.index < 2 && s.now > lossAt && s.now < warmAt {
				proposer.workStalledUntil = s.now + 2*time.Second
				coldTurnCount++
			}
		}
		s.runTicksUntil(warmAt + maxBlockGap)
		t.requireNoViolation(s.result)
		require.Greater(t, coldTurnCount, 2)
		requireAtMost(t, countSuspended(t, s), 0, "a proposer is correct, but suspended")
	})
}

func TestSlowSubstituteGetsNoProposerSuspended(t *testing.T) {
	t.Parallel()
	for _, killOffset := range []time.Duration{-time.Second, 3 * time.Second} {
		runCaseOnSeeds(t, killOffset.String(), func(t *seededTest) {
			s := newLoadedScenario(t, 7, release.Number, 40*time.Second)
			killed := s.hosts[0]
			s.scheduleAt(loadStartAt+killOffset, func() { s.killHost(killed, 40*time.Second) })
			s.observeBlock = func(uint32) {
				if ranked := s.listNextProposers(); ranked[0].process == nil {
					ranked[1].workStalledUntil = s.now + 1800*time.Millisecond
				}
			}
			load := offerLoad(s, 100)
			// A pool is volatile, and these clients do not resubmit an admitted payment.
			load.entryHosts = slices.DeleteFunc(load.entryHosts, func(entry *host) bool { return entry == killed })
			load.runUntilSettled(t)
			requireAtMost(t, countSuspended(t, s), 0, "a proposer is correct, but suspended")
		})
	}
}

func TestSegmentThatEveryRelayWithholdsFailsNoRound(t *testing.T) {
	runOnSeeds(t, useSegments(func(t *seededTest) {
		s := newLoadedScenario(t, 13, release.Number, 10*time.Second)
		s.dropsMessage = func(source, _ *host, message wire.Message) bool {
			shard, isShard := message.(wire.Shard)
			return isShard && s.ledger.system.Validators.At(int(shard.Header.ProposerIndex)).PublicKey != source.key.PublicKey()
		}
		offerLoad(s, 50).runUntilSettled(t)
		requireAtMost(t, s.result.Counters["log/entered a later round"], 0, "a round fails")
	}))
}

// A slow disk makes a correct validator pause its offer to propose, which a faulty one never does.
func TestFaultyValidatorGetsNoMonopolyWhileAllOthersLag(t *testing.T) {
	t.Parallel()
	for _, faulty := range []behavior{totalCensorship, abandonedOutline} {
		runCaseOnSeeds(t, faulty.name, func(t *seededTest) {
			s := newLoadedScenario(t, 4, release.Number, 30*time.Second, faulty)
			s.scheduleAt(loadStartAt, func() {
				for _, target := range s.hosts {
					if !target.isByzantine {
						target.syncDelay = 110 * time.Millisecond
					}
				}
			})
			load := offerLoad(s, 50)
			load.runUntilSettled(t)
			t.Logf("p99 %s", load.computeP99(0))
			require.Less(t, load.computeP99(0), 2*maxBlockGap)
		})
	}
}

func TestAnotherProposerCommitsTheRoundAfterAFailedOne(t *testing.T) {
	t.Parallel()
	for _, faulty := range []behavior{abandonedOutline, {name: "withhold_block", replace: withholdData}} {
		runCaseOnSeeds(t, faulty.name, keepVersion(func(t *seededTest) {
			// Version 3 suspends nobody, so the faulty validator fails about 30 turns.
			s := newScenario(t, 4, func(p *plan) {
				p.genesisVersion, p.targetVersion, p.minRelease = 2, 3, release.Number
				p.behaviors, p.faultsEndAt = []behavior{faulty}, 200*time.Second
			})
			counters := runScenario(t, s).Counters
			require.Greater(t, counters["branch/commit_in_round_1"], 20)
			requireAtMost(t, counters["branch/empty_leaderless_block"], 0, "empty blocks commit")
		}))
	}
}
