package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
)

// The first block of the burst takes 8 s on the link of a needed validator, and so does each reply to a pull.
func TestBurstSettlesOverTheSlowLinkOfANeededValidator(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const burstCount, endAt, timePerByte = 6000, 130 * time.Second, 8 * time.Microsecond
		s := newLoadedScenario(t, 4, release.Number, endAt)
		s.runTicksUntil(6 * time.Second)
		s.killHost(s.hosts[3], endAt)
		s.hosts[2].ingressTimePerByte = timePerByte
		s.hosts[2].markImpaired(endAt)
		s.runTicksUntil(10 * time.Second)
		for index := range burstCount {
			require.NoError(t, s.hosts[index%2].process.pool.Add(s.createPayment(1, longValidity), nil))
		}
		s.runTicksUntil(endAt)

		t.requireNoViolation(s.result)
		require.Greater(t, len(s.ledger.isExecuted), burstCount)
	})
}

// offerLoadOverSlowLink offers 1,000 tx/s to an exact quorum of validatorCount, and slows one inbound link to timePerByte after 10 s.
func offerLoadOverSlowLink(t *seededTest, validatorCount int, timePerByte time.Duration) *offeredLoad {
	t.Helper()
	s := newLoadedScenario(t, validatorCount, release.Number, 90*time.Second)
	s.scheduleAt(loadStartAt-time.Second, func() {
		for _, target := range s.hosts[validatorCount*2/3+1:] {
			s.killHost(target, time.Hour)
		}
	})
	load := offerLoad(s, 1000)
	s.plan.faultsEndAt = time.Hour
	s.runTicksUntil(10 * time.Second)
	s.hosts[2].ingressTimePerByte = timePerByte
	s.hosts[2].markImpaired(time.Hour)
	return load
}

func runOnBothPlanes(t *testing.T, scenario func(*seededTest)) {
	t.Parallel()
	runCaseOnSeeds(t, "segments", useSegments(scenario))
	runCaseOnSeeds(t, "lanes", scenario)
}

// A link of 1 Mbit/s carries about 600 tx/s, because each of the two other validators sends every segment.
func TestNetworkCommitsWhatASlowLinkCarries(t *testing.T) {
	runOnBothPlanes(t, func(t *seededTest) {
		const period, minRatePerSecond = 20 * time.Second, 350
		load := offerLoadOverSlowLink(t, 4, 8*time.Microsecond)
		s := load.simulation
		s.runTicksUntil(30 * time.Second)
		for range 3 {
			earlierCount := len(load.settled)
			require.LessOrEqual(t, measureLongestGap(s, s.now+period), maxBlockGap)
			requireLess(t, minRatePerSecond*int(period.Seconds()), len(load.settled)-earlierCount, "the throughput is too low")
		}

		t.requireNoViolation(s.result)
		require.Positive(t, load.refusedCount)
		require.Less(t, len(load.pending), 60*minRatePerSecond, "the mempools hold over a minute of payments")
	})
}

// At 0.5 Mbit/s even the smallest blocks fail at first, which raises the timeouts.
func TestVerySlowLinkKeepsTheGapBound(t *testing.T) {
	runOnBothPlanes(t, func(t *seededTest) {
		load := offerLoadOverSlowLink(t, 4, 16*time.Microsecond)
		earlierCount := len(load.settled)

		require.LessOrEqual(t, measureLongestGap(load.simulation, 80*time.Second), maxBlockGap)
		requireLess(t, 4000, len(load.settled)-earlierCount, "the throughput is too low")
	})
}
