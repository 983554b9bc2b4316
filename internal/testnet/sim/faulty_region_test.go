package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// newFaultyRegionScenario returns ten validators, of which the three of the first preferred region have the faulty behaviors.
func newFaultyRegionScenario(t *seededTest, interval, duration time.Duration, faulty ...behavior) *simulation {
	t.Helper()
	s := newScenario(t, 10, func(p *plan) {
		p.genesisVersion, p.targetVersion, p.faultsEndAt = release.Number, release.Number, loadStartAt+duration+drainDuration
		p.blockInterval, p.isScripted = interval, true
		p.regions = regionPlan{byKey: []int{1, 0, 2}, isRecorded: true, preferred: []int{0, 1, 2}}
	})
	s.plan.behaviors = faulty
	for _, target := range s.hosts {
		if target.region == 0 {
			s.makeByzantine(target)
		}
	}
	return s
}

// The proposers omit the reports too, so only the standby or every 64th height can commit anything.
func TestFaultyPreferredRegionCensorsForSecondsAtMost(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{shortBlockInterval, time.Second} {
		for _, faulty := range []behavior{omittedRanges, excludedRanges} {
			runCaseOnSeeds(t, fmt.Sprint(faulty.name, "_at_", interval), func(t *seededTest) {
				s := newFaultyRegionScenario(t, interval, 16*time.Second, faulty)
				load := offerLoad(s, 50)
				require.Less(t, measureLongestGap(s, s.plan.faultsEndAt), 2*time.Second)
				t.requireNoViolation(s.result)
				require.Positive(t, s.result.Counters["byzantine/"+faulty.name])
				require.Zero(t, len(load.pending)+load.refusedCount, "payments are unsettled")
				require.Zero(t, load.findLastExcess(maxBlockGap), "a payment is late")
				countSuspended(t, s)
			})
		}
	}
}

// The first bypass lasts 10 s, and the second outlasts the load.
func TestStandbysKeepProposingWhileThePreferredRegionCensors(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newFaultyRegionScenario(t, shortBlockInterval, 32*time.Second, excludedRanges)
		load := offerLoad(s, 50)
		s.runTicksUntil(loadStartAt + 35*time.Second)
		t.requireNoViolation(s.result)
		require.Zero(t, len(load.pending)+load.refusedCount, "payments are unsettled")
		require.Less(t, load.findLastExcess(2*time.Second), loadStartAt+20*time.Second)
	})
}

func TestFaultyOwnersFailNoRoundOfACorrectPreferredRegion(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newFaultyRegionScenario(t, time.Second, 20*time.Second, equivocatingOwner, junkOwner, proposerAvoider, withholdingRelay)
		for _, target := range s.hosts {
			target.isByzantine = target.region == 2
			target.isFaultyByRole = target.isByzantine
		}
		load := offerLoad(s, 50)
		s.runTicksUntil(s.plan.faultsEndAt)
		t.requireNoViolation(s.result)
		require.Empty(t, load.pending)
		require.Zero(t, s.result.Counters["log/the preferred proposers omit transactions"])
	})
}

// The region's proposals become later so slowly that none is reported, until they determine the measured timeout.
// It then sends only the outline of a block.
func TestFaultyPreferredRegionCannotLiftTheGapBound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const abandonedHeight, delayPerHeight, maxDelay = 250, 7 * time.Millisecond, 1550 * time.Millisecond
		slowdown := behavior{name: "propose_ever_later", replace: func(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
			isOutline := message.Kind().WithoutRanges() == wire.KindOutline
			if isOutline || canCarryProposal(message) && p.height+1 < abandonedHeight {
				p.scheduleEvent(min(time.Duration(p.height)*delayPerHeight, maxDelay), func() { p.simulation.sendMessage(p, message, recipients) })
			}
			return isOutline || canCarryProposal(message)
		}}
		s := newFaultyRegionScenario(t, time.Second, time.Hour, slowdown)
		var longestGap time.Duration
		for s.result.Violation == nil && s.ledger.header.Height < abandonedHeight+3 {
			s.submitTransaction(s.createPayment(1, longValidity))
			longestGap = max(longestGap, measureLongestGap(s, s.now+time.Second/2))
		}
		t.requireNoViolation(s.result)
		countSuspended(t, s)
		require.LessOrEqual(t, longestGap, maxBlockGap)
	})
}
