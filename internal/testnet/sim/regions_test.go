package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSecondRegionProposesWhileThePreferredOneIsDown(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const downAt, outage = 35 * time.Second, 20 * time.Second
		s := newScenario(t, 15, func(p *plan) {
			p.genesisVersion, p.minRelease, p.targetVersion, p.faultsEndAt = 5, 6, 6, downAt+outage+10*time.Second
			p.upgradesEndAt, p.regions = time.Second, newFleetRegionPlan(true, true)
		})
		s.scheduleAt(downAt, func() {
			for _, target := range s.hosts {
				if target.region == 0 {
					s.cutPower(target, outage)
				}
			}
		})
		// A region whose three validators have one operator shares its turns, so the next region may propose too.
		requireRegions := func(from, to time.Duration, expected int) {
			var regions []int
			for at := from; at < to; at += time.Second {
				s.scheduleAt(at, func() { regions = append(regions, s.hosts[s.ledger.header.ProposerIndex].region) })
			}
			s.scheduleAt(to, func() {
				require.Contains(t, regions, expected)
				require.Subset(t, []int{expected, expected + 1}, regions)
			})
		}
		requireRegions(downAt-10*time.Second, downAt, 0)
		requireRegions(downAt+5*time.Second, downAt+outage, 1)
		result := runScenario(t, s)
		require.Less(t, result.MaxBlockGap, 3*time.Second)
		require.Zero(t, result.Counters["branch/empty_leaderless_block"])
	})
}
