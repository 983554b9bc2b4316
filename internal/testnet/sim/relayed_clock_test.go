package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
)

// Three of four validators are online, and the one with the wrong clock reaches one of the others only through a relay.
func TestPaymentSettlesWithARelayedClockThatIsDaysOff(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, func(p *plan) { p.genesisVersion, p.targetVersion, p.isScripted = release.Number, release.Number, true })
		s.plan.faultsEndAt = time.Hour
		s.runTicksUntil(8 * time.Second)
		s.killHost(s.hosts[3], time.Hour)
		s.cutLinks([]*host{s.hosts[0], s.hosts[2]}, isFirstLink, false, time.Hour)
		isSettledWith := func(clockStep time.Duration) bool {
			s.hosts[0].clockStep = clockStep
			s.runTicksUntil(s.now + time.Minute)
			payment := s.createPayment(1, longValidity)
			require.NoError(t, s.hosts[1].process.pool.Add(payment, nil))
			s.runTicksUntil(s.now + maxSettlementDelay)
			return s.ledger.isExecuted[payment.ID()]
		}
		require.True(t, isSettledWith(-23*time.Hour))
		require.True(t, isSettledWith(-48*time.Hour), "only empty blocks commit")
	})
}
