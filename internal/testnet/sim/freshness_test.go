package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
)

func TestDelayedValidatorStopsAnsweringAndRecovers(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		version   int
		clockStep time.Duration
	}{{2, 0}, {2, -time.Hour}, {2, time.Hour}, {release.Number, 0}} {
		runCaseOnSeeds(t, fmt.Sprintf("version_%d_clock_step_%s", test.version, test.clockStep), func(t *seededTest) {
			const startAt, duration = 35 * time.Second, 40 * time.Second
			s := newScenario(t, 4, func(p *plan) {
				p.targetVersion, p.upgradesEndAt, p.faultsEndAt = test.version, earlyUpgradesEndAt, 100*time.Second
			})
			delayed := s.hosts[0]
			s.scheduleAt(startAt-5*time.Second, func() {
				stepClock(s, delayed, s.plan.faultsEndAt-startAt)
				delayed.clockStep = test.clockStep
			})
			s.scheduleAt(startAt, func() { growInboundDelay(s, delayed, duration) })
			var actual []bool
			for _, sampleAt := range []time.Duration{startAt, startAt + duration/2, startAt + duration + 10*time.Second} {
				s.scheduleAt(sampleAt, func() { actual = append(actual, delayed.process.replica.GetStatus().IsCurrent) })
			}
			runScenario(t, s)
			require.Equal(t, []bool{true, false, true}, actual)
		})
	}
}

func TestResumedMachineServesNoOldState(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const suspension = 30 * time.Second
		s := newIdleNetwork(t, 4, true)
		suspended, isSuspended, isOther := s.hosts[0], []bool{true, false, false, false}, []bool{false, true, true, true}
		pauseProcess(s, suspended, suspension)
		s.blockTraffic(isSuspended, isOther, suspension+maxBlockGap)
		s.blockTraffic(isOther, isSuspended, suspension+maxBlockGap)
		s.runTicksUntil(s.now + suspension - tickInterval)
		// The monotonic clock has stopped, and the wall clock is right again. The event loop has yet to run.
		suspended.process.startedAt += suspension - tickInterval
		s.runTicksUntil(s.now + 3*maxBlockGap)

		t.requireNoViolation(s.result)
		require.True(t, suspended.process.replica.GetStatus().IsCurrent)
	})
}

// newIdleNetwork returns validators of the latest release after their start.
func newIdleNetwork(t *seededTest, validatorCount int, isWideArea bool) *simulation {
	t.Helper()
	s := newScenario(t, validatorCount, func(p *plan) {
		p.genesisVersion, p.targetVersion, p.isScripted, p.isWideArea = release.Number, release.Number, true, isWideArea
	})
	s.runTicksUntil(8 * time.Second)
	return s
}

func (s *simulation) runTicksUntil(deadline time.Duration) {
	for s.now < deadline {
		s.runTick()
	}
}

func TestOnlyVotesGoFromEveryValidatorToEveryOther(t *testing.T) {
	t.Parallel()
	// The other messages are at most ten proposal intents, an outline, a proposal and a link state.
	const validatorCount, blockCount, maxOtherCount = 25, 10, 15
	for name, isWideArea := range map[string]bool{"five_regions": true, "one_region": false} {
		runCaseOnSeeds(t, name, func(t *seededTest) {
			s := newIdleNetwork(t, validatorCount, isWideArea)
			counts, totalCount := map[string]int{}, 0
			s.observeSend = func(_ *host, message wire.Message) {
				counts[getMessageName(message)]++
				totalCount++
			}
			s.runTicksUntil(s.now + blockCount*time.Second)

			require.LessOrEqual(t, totalCount/(validatorCount*blockCount), 2*(validatorCount-1)+maxOtherCount, counts)
			for _, target := range s.hosts {
				require.True(t, target.process.replica.GetStatus().IsCurrent)
			}
		})
	}
}

func TestLateRoundMakesNoLinkMissing(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newIdleNetwork(t, 7, true)
		s.observeSend = func(_ *host, message wire.Message) {
			advertised, _ := message.(wire.LinkStates)
			for _, state := range advertised.States {
				require.Empty(t, state.Missing)
			}
		}
		for _, target := range s.hosts {
			target.workStalledUntil = s.now + 6*time.Second
		}
		var longestGap time.Duration
		for endsAt := s.now + 6*time.Second; s.now < endsAt; s.runTick() {
			longestGap = max(longestGap, s.now-s.ledger.committedAt)
		}
		require.Greater(t, longestGap, 2*time.Second, "no round was late")
	})
}
