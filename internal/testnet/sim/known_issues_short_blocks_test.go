package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
)

// The other five validators are a quorum in one region, so a height is shorter than the path from the entry node.
func TestDistantValidatorSettlesAtShortBlocks(t *testing.T) {
	t.Parallel()
	for _, version := range []int{release.Number - 1, release.Number} {
		runCaseOnSeeds(t, fmt.Sprint("version_", version), keepVersion(func(t *seededTest) {
			s := newScenario(t, 7, func(p *plan) {
				p.genesisVersion, p.targetVersion, p.isScripted = version, version, true
				p.blockInterval, p.faultsEndAt = shortBlockInterval, loadStartAt+6*time.Second+drainDuration
				p.regions = regionPlan{byKey: []int{4, 4, 2, 2, 2, 2, 2}}
			})
			load := offerLoad(s, 50)
			load.entryHosts = load.entryHosts[:1]
			s.runTicksUntil(s.plan.faultsEndAt - drainDuration + maxBlockGap)
			require.True(t, len(load.settled) == 300 && load.findLastExcess(2*time.Second) == 0, "payments are late")
		}))
	}
}

// A proposer is accountable only for the tips that reach it in time to pull their batches, and a short height has no such time.
func TestProposerThatOmitsEverythingIsSuspendedAtShortBlocks(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 7, func(p *plan) {
			p.genesisVersion, p.targetVersion, p.behaviors = release.Number, release.Number, []behavior{omittedRanges}
			p.blockInterval, p.faultsEndAt = shortBlockInterval, loadStartAt+15*time.Second+drainDuration
		})
		offerLoad(s, 100)
		s.runTicksUntil(s.plan.faultsEndAt - drainDuration)
		requireAtMost(t, 2, countSuspended(t, s), "a faulty proposer is not suspended")
	})
}
