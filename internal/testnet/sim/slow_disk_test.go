package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
)

// Three of four validators are online, and a height takes three fsyncs of the slow one.
func TestTimeoutsAdaptToTheDiskOfANeededValidator(t *testing.T) {
	for syncDelay, adaptationDuration := range map[time.Duration]time.Duration{
		time.Second: 30 * time.Second, 1500 * time.Millisecond: time.Minute, 2300 * time.Millisecond: 2 * time.Minute,
	} {
		t.Run(syncDelay.String(), func(t *testing.T) {
			const measuredDuration = time.Minute
			adaptedAt := scenarioStart + adaptationDuration
			recoveryAt := adaptedAt + measuredDuration
			s := newScenario(t, 4, func(p *plan) {
				p.genesisVersion, p.targetVersion, p.faultsEndAt = release.Number-1, release.Number, recoveryAt+3*maxBlockGap
			})
			s.scheduleAt(scenarioStart, func() {
				s.killHost(s.hosts[3], recoveryAt-s.now)
				s.delaySyncs(s.hosts[2], syncDelay, recoveryAt-s.now)
			})
			var heights, executedCounts []int
			for _, sampleAt := range []time.Duration{adaptedAt, recoveryAt} {
				s.scheduleAt(sampleAt, func() {
					heights, executedCounts = append(heights, int(s.ledger.header.Height)), append(executedCounts, len(s.ledger.isExecuted))
				})
			}
			var laterRoundCount int
			s.observeBlock = func(round uint32) {
				if round > 0 && s.now > adaptedAt && s.now < recoveryAt {
					laterRoundCount++
				}
			}
			runScenario(t, s)
			require.IsIncreasing(t, executedCounts)
			require.GreaterOrEqual(t, heights[1]-heights[0], int(measuredDuration/(4*syncDelay)))
			require.Zero(t, laterRoundCount, "round 0 still fails")
		})
	}
}
