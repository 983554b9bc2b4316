package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol/record"
)

func TestFundsReturnWithinTwoBlocksOfTheDeadline(t *testing.T) {
	t.Parallel()
	for name, downCount := range map[string]int{"all_online": 0, "two_of_seven_down": 2} {
		runCaseOnSeeds(t, name, func(t *seededTest) {
			const endAt = 60 * time.Second
			s := newScenario(t, 7, func(p *plan) {
				p.genesisVersion, p.targetVersion, p.faultsEndAt, p.isScripted = int(record.Version), int(record.Version), endAt+maxHoldDuration, true
			})
			s.scheduleAt(3*time.Second, func() {
				for _, target := range s.hosts[:downCount] {
					s.killHost(target, endAt+maxHoldDuration)
				}
			})
			s.scheduleAt(10*time.Second, func() { s.scheduleHolds(endAt) })
			result, err := s.run(t.Context())
			require.NoError(t, err)
			t.requireNoViolation(result)
			counters := result.Counters
			require.Greater(t, counters["branch/hold_expire_succeeded"], 10)
			require.Equal(t, counters["branch/hold_expire_succeeded"], counters["hold_release/block_1"]+counters["hold_release/block_2"])
		})
	}
}
