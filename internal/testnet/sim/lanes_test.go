package sim

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/lanes"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/wire"
)

// listLaneOwners returns the first owner of each lane of the current term.
func (s *simulation) listLaneOwners() (owners []*host) {
	membership := s.ledger.system.GetMembership()
	layout := lanes.NewLayout(lanes.ListTerms(s.ledger.header.TimeMs, membership.ChangeCount)[0], membership.Validators, membership.Regions.Names)
	for _, index := range layout.ListOwners() {
		owners = append(owners, s.hostsByKey[membership.Validators.At(int(index)).PublicKey][0])
	}
	return owners
}

func TestPausedOwnerDelaysNoPaymentByMoreThanARoundInAnyLayout(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		validatorCount int
		regions        regionPlan
	}{
		"four_without_regions": {4, regionPlan{}},
		"four_regions_of_one":  {4, regionPlan{byKey: []int{0, 1, 2, 4}, isRecorded: true}},
		"one_region":           {9, regionPlan{byKey: []int{0}, isRecorded: true}},
		"a_region_of_one":      {7, regionPlan{byKey: []int{0, 0, 0, 2, 2, 2, 4}, isRecorded: true}},
	} {
		runCaseOnSeeds(t, name, func(t *seededTest) {
			s := newScenario(t, test.validatorCount, func(p *plan) {
				p.genesisVersion, p.targetVersion, p.faultsEndAt, p.regions = release.Number, release.Number, 20*time.Second+drainDuration, test.regions
			})
			load := offerLoad(s, 100)
			// Its own clients leave in time, as they would fail over otherwise. The term lasts from 10 to 20 s.
			var owner *host
			s.scheduleAt(12*time.Second, func() {
				owners := s.listLaneOwners()
				owner = owners[len(owners)-1]
				load.entryHosts = slices.DeleteFunc(load.entryHosts, func(entry *host) bool { return entry == owner })
			})
			s.scheduleAt(14*time.Second+time.Duration(t.seed%4)*250*time.Millisecond, func() { pauseProcess(s, owner, 8*time.Second) })
			load.runUntilSettled(t)
			t.Logf("p99 %s", load.computeP99(0))
			require.Zero(t, load.refusedCount)
			require.Zero(t, load.findLastExcess(3*time.Second), "a payment is late")
		})
	}
}

func TestLargeBlocksExecuteOnceAndBeforeTheCutoff(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newLoadedScenario(t, 4, release.Number, 4*time.Second)
		s.executionCount, s.countingRegistries = new(atomic.Int64), map[build]*rules.Registry{}
		announced, prefixCount := map[uint64]wire.Ranges{}, 0
		s.observeSend = func(_ *host, message wire.Message) {
			switch message := message.(type) {
			case wire.Prefix:
				announced[message.Height] = message.Ranges
			case wire.Outline:
				require.True(t, lanes.HasPrefix(message.Ranges, announced[message.Height]))
				prefixCount += len(announced[message.Height])
			}
		}
		load := offerLoad(s, 2000)
		load.runUntilSettled(t)
		require.Positive(t, prefixCount)
		require.Less(t, float64(s.executionCount.Load()), 1.1*float64(len(s.hosts)*len(load.settled)), "a prefix is executed again")
	})
}
