package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
)

const cutAt = 15 * time.Second

// newRoutingScenario returns a scenario whose hosts route from the start, beginning under protocol version 1.
func newRoutingScenario(t *seededTest, validatorCount int) *simulation {
	t.Helper()
	return newScenario(t, validatorCount, func(p *plan) {
		p.minRelease, p.targetVersion, p.faultsEndAt = OldestRelease, OldestRelease, cutAt+40*time.Second
	})
}

func (s *simulation) scheduleCut(at time.Duration, isMissing topology, isOneWay bool) {
	s.scheduleAt(at, func() { s.cutLinks(s.hosts, isMissing, isOneWay, s.plan.faultsEndAt-at) })
}

// measureReceiptDelays runs s with a payment every 100 ms while the links are cut. It returns, in
// ascending order, the times until the admitting node committed each. Every correct running node must stay current.
func measureReceiptDelays(t *seededTest, s *simulation) (delays []time.Duration) {
	t.Helper()
	var awaitReceipt func(pending *submission, submittedAt time.Duration, height uint64)
	awaitReceipt = func(pending *submission, submittedAt time.Duration, height uint64) {
		if height == 0 && s.ledger.isExecuted[pending.transaction.ID()] {
			height = s.ledger.header.Height
		}
		if height != 0 && pending.holder.height >= height {
			delays = append(delays, s.now-submittedAt)
		} else {
			s.scheduleAfter(10*time.Millisecond, func() { awaitReceipt(pending, submittedAt, height) })
		}
	}
	for submitAt := cutAt; submitAt < s.plan.faultsEndAt-maxBlockGap; submitAt += 100 * time.Millisecond {
		s.scheduleAt(submitAt, func() {
			for _, target := range s.hosts {
				if p := target.process; p != nil && !target.isByzantine && !p.isCurrent() {
					s.incrementCounter("not_current")
				}
			}
			awaitReceipt(s.submitTransaction(s.createPayment(1, longValidity)), s.now, 0)
		})
	}
	require.Zero(t, runScenario(t, s).Counters["not_current"])
	slices.Sort(delays)
	t.Logf("median %s, p99 %s, maximum %s", delays[len(delays)/2], getP99(delays), slices.Max(delays))
	return delays
}

func getP99(sorted []time.Duration) time.Duration { return sorted[len(sorted)*99/100] }

func isFirstLink(_, second, _ int) bool { return second == 1 }

func TestExactQuorumCommitsAcrossMissingLink(t *testing.T) {
	t.Parallel()
	for _, isOneWay := range []bool{false, true} {
		runCaseOnSeeds(t, fmt.Sprintf("one_way_%t", isOneWay), func(t *seededTest) {
			s := newRoutingScenario(t, 4)
			s.scheduleAt(cutAt/2, func() { s.killHost(s.hosts[3], s.plan.faultsEndAt-s.now) })
			s.scheduleCut(cutAt, isFirstLink, isOneWay)
			requireLess(t, getP99(measureReceiptDelays(t, s)), 2500*time.Millisecond, "p99 exceeds the limit")
		})
	}
}

func TestReceiptsStayFastInSparseTopologies(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name           string
		validatorCount int
		isMissing      topology
		maxP99         time.Duration
	}{
		{"ring_of_four", 4, isOutsideRing, 2500 * time.Millisecond},
		{"two_groups_and_a_bridge", 7, isAcrossBridge, 2500 * time.Millisecond},
		{"ring_of_seven", 7, isOutsideRing, maxBlockGap},
		{"line_of_seven", 7, isOutsideLine, maxSettlementDelay},
	} {
		runCaseOnSeeds(t, test.name, func(t *seededTest) {
			s := newRoutingScenario(t, test.validatorCount)
			s.scheduleCut(cutAt, test.isMissing, false)
			requireLess(t, getP99(measureReceiptDelays(t, s)), test.maxP99, "p99 exceeds the limit")
		})
	}
}

// The cost of a silent failure depends on the step of the round that it interrupts.
func TestReceiptsStayFastWhenLinksFailInFiveRegions(t *testing.T) {
	t.Parallel()
	const validatorCount, asia = 10, 4
	for offset := time.Duration(0); offset < time.Second; offset += 250 * time.Millisecond {
		newRegions := func(t *seededTest) *simulation {
			s := newRoutingScenario(t, validatorCount)
			for index, target := range s.hosts {
				target.region = index / 2
			}
			return s
		}
		runCaseOnSeeds(t, fmt.Sprintf("asia_from_europe_at_%s", offset), func(t *seededTest) {
			s := newRegions(t)
			s.scheduleCut(cutAt+offset, func(first, second, _ int) bool { return (first/2 == 2 || first/2 == 3) && second/2 == asia }, false)
			requireLess(t, getP99(measureReceiptDelays(t, s)), 2500*time.Millisecond, "p99 exceeds the limit")
		})
		runCaseOnSeeds(t, fmt.Sprintf("exact_quorum_at_%s", offset), func(t *seededTest) {
			s := newRegions(t)
			for _, index := range []int{1, 3, 5} {
				s.scheduleAt(cutAt/2, func() { s.killHost(s.hosts[index], s.plan.faultsEndAt-s.now) })
			}
			s.scheduleCut(cutAt+offset, func(first, second, _ int) bool { return first+second == 11 }, false)
			requireLess(t, getP99(measureReceiptDelays(t, s)), 2500*time.Millisecond, "p99 exceeds the limit")
		})
	}
}

func TestValidatorsRestartBehindRelays(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*simulation, *host, time.Duration) bool{"killed": killProcess, "power_lost": losePower, "wiped": wipeDisk} {
		runCaseOnSeeds(t, name, func(t *seededTest) {
			s := newRoutingScenario(t, 4)
			s.scheduleCut(0, isOutsideLine, false)
			s.scheduleAt(cutAt, func() {
				require.Greater(t, int(s.ledger.system.Version), s.plan.genesisVersion, "readiness must count validators behind relays")
				require.True(t, inject(s, s.hosts[0], time.Second))
			})
			s.scheduleAt(cutAt+15*time.Second, func() {
				require.GreaterOrEqual(t, s.hosts[0].process.votedHeight+2, s.ledger.header.Height)
			})
			runScenario(t, s)
		})
	}
}

// In a ring of four, the relay is one of two between its neighbors, and the other three are an exact quorum.
func TestBlocksCommitPastARelayThatPassesOnlyEchoes(t *testing.T) {
	t.Parallel()
	for relayIndex := range 4 {
		runCaseOnSeeds(t, fmt.Sprint(relayIndex), func(t *seededTest) {
			s := newRoutingScenario(t, 4)
			s.scheduleCut(0, isOutsideRing, false)
			s.dropsMessage = func(source, _ *host, message wire.Message) bool {
				kind := unwrapPacket(message).Kind()
				return s.now > cutAt && s.isFaultPhase() && source.index == relayIndex && kind != wire.KindEcho && kind != wire.KindLinkStates
			}
			s.scheduleAt(cutAt, func() { s.hosts[relayIndex].markImpaired(s.plan.faultsEndAt) })
			s.scheduleAt(s.plan.faultsEndAt-time.Second, func() {
				for _, target := range s.hosts {
					require.True(t, target.index == relayIndex || target.process.isCurrent(), "%s is not current", target)
				}
			})
			runScenario(t, s)
		})
	}
}

func TestValidatorThatMissedTheProposersFailureVotesForItsReplacement(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newIdleNetwork(t, 4, true)
		s.runTicksUntil(s.ledger.committedAt + 1300*time.Millisecond)
		ranked, height := s.listNextProposers(), s.ledger.header.Height
		s.cutLinks([]*host{ranked[0], ranked[3]}, isFirstLink, false, time.Minute)
		s.killHost(ranked[0], time.Minute)

		for s.ledger.header.Height == height {
			s.runTick()
		}

		require.Zero(t, s.result.Counters["log/entered a later round"])
	})
}
