package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
)

// The quorum is in one region, so a subscription of a distant validator reaches its collector after the commit. The distant
// region is paused briefly, after which it has no live collector even if it is recorded.
func TestDistantValidatorsRegainTheHeadThroughCollectors(t *testing.T) {
	t.Parallel()
	for _, isRecorded := range []bool{false, true} {
		runCaseOnSeeds(t, fmt.Sprint("recorded_", isRecorded), func(t *seededTest) {
			const duration = 8 * time.Second
			s := newScenario(t, 7, func(p *plan) {
				p.genesisVersion, p.targetVersion, p.isScripted = release.Number, release.Number, true
				p.blockInterval, p.faultsEndAt = shortBlockInterval, loadStartAt+duration+drainDuration
				p.regions = regionPlan{byKey: []int{4, 4, 2, 2, 2, 2, 2}, isRecorded: isRecorded}
			})
			s.options.RelaysFirstRound = true
			offerLoad(s, 50)
			s.runTicksUntil(loadStartAt + time.Second)
			pauseProcess(s, s.hosts[0], time.Second)
			pauseProcess(s, s.hosts[1], time.Second)
			s.runTicksUntil(loadStartAt + duration/2)
			lagSum, tickCount := 0, 0
			for ; s.now < loadStartAt+duration; tickCount++ {
				s.runTick()
				lagSum += int(s.ledger.header.Height - s.hosts[0].process.height)
			}
			t.Logf("mean lag of %.2f heights", float64(lagSum)/float64(tickCount))
			t.requireNoViolation(s.result)
			require.Less(t, lagSum, 2*tickCount, "the distant validator lags by two heights on average")
		})
	}
}
