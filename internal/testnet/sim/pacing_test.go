package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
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

// The follower's first copy is lost just before blocks become ten times as long.
func TestFollowerRetriesWithinSecondsAfterTheIntervalGrows(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, func(p *plan) {
			p.genesisVersion, p.targetVersion, p.isScripted, p.blockInterval = release.Number, release.Number, true, shortBlockInterval
			p.powers, p.changedPowers = append(p.powers, 0), append(p.changedPowers, 0)
		})
		follower := s.hosts[4]
		s.runTicksUntil(loadStartAt)
		s.dropsMessage = func(source, _ *host, message wire.Message) bool {
			return source == follower && getPlainKind(message) == wire.KindForward
		}
		payment := s.createPayment(1, longValidity)
		require.NoError(t, follower.process.pool.Add(payment, nil))
		s.enactActions(protocol.UpdateParameters{Parameters: protocol.Parameters{BlockIntervalMs: 1000}})
		for s.ledger.system.Parameters.BlockIntervalMs != 1000 && s.isFaultPhase() {
			s.runTick()
		}
		s.dropsMessage = nil
		s.runTicksUntil(s.now + 8*time.Second)
		require.True(t, s.ledger.isExecuted[payment.ID()])
	})
}
