package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
)

// newShortBlockNetwork returns seven validators in five regions, without clients.
func newShortBlockNetwork(t *seededTest) *simulation {
	t.Helper()
	s := newScenario(t, 7, func(p *plan) {
		p.genesisVersion, p.targetVersion, p.isScripted, p.isWideArea = release.Number, release.Number, true, true
		p.blockInterval = shortBlockInterval
	})
	s.runTicksUntil(8 * time.Second)
	return s
}

// runUntilCommitted submits one payment, and returns the time until a block holds it.
func runUntilCommitted(t *seededTest, s *simulation, entry *host) time.Duration {
	t.Helper()
	submittedAt, executedCount := s.now, len(s.ledger.isExecuted)
	entry.process.postEvent(func() {
		requireNoError(entry.process.pool.Add(s.createPayment(1, longValidity), nil))
		entry.process.replica.Advance()
	})
	for len(s.ledger.isExecuted) == executedCount {
		s.runTick()
		require.Less(t, s.now, submittedAt+maxBlockGap, "the payment does not commit")
	}
	return s.ledger.committedAt - submittedAt
}

func TestIdleNetworkMakesOneBlockASecond(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const secondCount = 10
		s := newShortBlockNetwork(t)
		startHeight := s.ledger.header.Height
		s.runTicksUntil(s.now + secondCount*time.Second)

		t.requireNoViolation(s.result)
		require.InDelta(t, secondCount, s.ledger.header.Height-startHeight, 1)
		require.Zero(t, s.result.Counters["message/wire.Complaint"])
	})
}

// The payments arrive at every phase of the idle interval.
func TestPaymentEndsTheWaitOfAnIdleNetwork(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newShortBlockNetwork(t)
		var slowest time.Duration
		for index := range 10 {
			s.runTicksUntil(s.now + 2*time.Second + time.Duration(index)*shortBlockInterval)
			slowest = max(slowest, runUntilCommitted(t, s, s.hosts[index%len(s.hosts)]))
		}
		t.Logf("the slowest payment took %s", slowest)

		t.requireNoViolation(s.result)
		require.Less(t, slowest, 800*time.Millisecond)
		require.Zero(t, s.result.Counters["log/entered a later round"])
	})
}

// The paused nodes must also stop answering as early as the short interval requires.
func TestPausedThirdCostsOneRoundWithShortBlocks(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		result := RunFleet(FleetOptions{
			Options: Options{Seed: t.seed, ValidatorCount: 13}, Fault: FleetPause, Rate: 500,
			BlockInterval: shortBlockInterval, OutageDuration: 6 * time.Second, LoadDuration: 5 * time.Second, FailoverDelay: 500 * time.Millisecond,
		})
		require.Nil(t, result.Violation)
		require.LessOrEqual(t, result.FaultRoundCount, 1)
		require.Less(t, result.MaxBlockGap, 2*time.Second)
	})
}
