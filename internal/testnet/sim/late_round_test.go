package sim

import (
	"testing"
	"time"

	"nerova.example/ledger/protocol"
)

// Validators 0 to 2 lose their prevotes and reach a round with a long timeout. Validator 2 then stops, and the other
// two time out of that round. Validator 3 returns, and must join their timeouts instead of waiting for its own deadline.
func TestReturningValidatorJoinsTheTimeoutsOfALateRound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const lossDuration, outage = 100 * time.Second, 130 * time.Second
		s := newScenario(t, 4, nil)
		requireStallAndRecovery(t, s, outage, func() {
			pauseProcess(s, s.hosts[3], outage)
			s.hosts[2].markImpaired(s.now + lossDuration)
			dropVotesUntil(s, s.now+lossDuration, func(_, _ *host, vote protocol.Vote) bool { return vote.Type == protocol.VotePrevote })
			s.scheduleAt(s.now+lossDuration-time.Second, func() { pauseProcess(s, s.hosts[2], s.plan.faultsEndAt-s.now) })
		})
	})
}
