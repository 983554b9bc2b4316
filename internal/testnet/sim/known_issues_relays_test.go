package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
)

// Four validators are a quorum, and have links only to a fifth that was admitted while it was stopped.
// Dropped blocks model a replay that outlasts the measurement.
func TestQuorumCommitsThroughARelayThatHasNotReplayedItsAdmission(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const relayIndex, restartAt = 4, time.Minute
		var longestGaps [2]time.Duration
		for index, name := range []string{"current", "lagging"} {
			s := newScenario(t, relayIndex, func(p *plan) {
				p.genesisVersion, p.targetVersion = release.Number, release.Number
				p.powers, p.changedPowers = append(p.powers, 0), append(p.changedPowers, 10)
			})
			relay := s.hosts[relayIndex]
			s.runTicksUntil(time.Second)
			s.plan.faultsEndAt = time.Hour
			s.killHost(relay, restartAt-s.now)
			s.dropsMessage = func(_, destination *host, message wire.Message) bool {
				return name == "lagging" && destination == relay && message.Kind() == wire.KindBlock
			}
			s.runTicksUntil(restartAt + maxBlockGap)
			require.Positive(t, getPower(s.ledger.system.Validators, relay))
			s.cutLinks(s.hosts, func(_, second, _ int) bool { return second != relayIndex }, false, time.Minute)
			longestGaps[index] = measureLongestGap(s, s.now+2*maxBlockGap)
			t.requireNoViolation(s.result)
		}
		require.LessOrEqual(t, longestGaps[0], maxBlockGap)
		requireAtMost(t, longestGaps[1], maxBlockGap, "the gap exceeds the bound")
	})
}

// The five correct validators are an exact quorum with one hub. Two other hubs begin to pass only echoes and link states.
func TestFaultyRelaysDelayNoBlock(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const faultyCount, hubIndex, maxGap = 2, 5, 3 * time.Second
		s := newIdleNetwork(t, 7, true)
		s.cutLinks(s.hosts, func(first, second, _ int) bool {
			return first >= faultyCount && first != hubIndex && second != hubIndex
		}, false, time.Minute)
		s.runTicksUntil(20 * time.Second)
		require.Less(t, measureLongestGap(s, s.now+maxBlockGap), maxGap)
		s.dropsMessage = func(source, _ *host, message wire.Message) bool {
			kind := unwrapPacket(message).Kind()
			return source.index < faultyCount && kind != wire.KindEcho && kind != wire.KindLinkStates
		}
		for _, faulty := range s.hosts[:faultyCount] {
			faulty.markImpaired(time.Hour)
		}
		longestGap := measureLongestGap(s, s.now+3*maxBlockGap)

		t.requireNoViolation(s.result)
		requireLess(t, longestGap, maxGap, "the relays delay a block")
	})
}

// Ten validators keep only the links of a line. The gap depends on the step of the round that the cut interrupts.
func TestPathOfManyRelaysKeepsTheGapBound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		scenario := newIdleNetwork(t, 10, true)
		var longestGap time.Duration
		for offset := 600 * time.Millisecond; offset < time.Second; offset += 100 * time.Millisecond {
			s := t.newSimulation(t.seed, scenario.plan)
			s.runTicksUntil(10*time.Second + offset)
			s.cutLinks(s.hosts, isOutsideLine, false, time.Minute)
			longestGap = max(longestGap, measureLongestGap(s, s.now+2*maxBlockGap))
			t.requireNoViolation(s.result)
		}
		requireAtMost(t, longestGap, maxBlockGap, "the gap exceeds the bound")
	})
}
