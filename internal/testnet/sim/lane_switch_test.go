package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
)

// The last host is a follower. Hosts start on releases 5 and 6, and the last upgrade precedes the activation by several blocks.
func TestSwitchToLanesFailsNoRoundAndDelaysNoPayment(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const margin = 3 * time.Second
		s := newScenario(t, 13, func(p *plan) {
			p.genesisVersion, p.targetVersion, p.hasMixedReleases = lastSegmentVersion, release.Number, true
			p.upgradesEndAt, p.activationDelay, p.faultsEndAt = 8*time.Second, 15, 45*time.Second
			p.powers = append(p.powers, 0)
			p.changedPowers = slices.Clone(p.powers)
		})
		load := offerLoad(s, 300)
		load.entryHosts = s.hosts
		var switchedAt time.Duration
		var failedAt []time.Duration
		s.observeBlock = func(round uint32) {
			if round > 0 {
				failedAt = append(failedAt, s.now)
			}
			if switchedAt == 0 && s.hasLanes() {
				switchedAt = s.now
			}
		}
		s.runTicksUntil(s.plan.faultsEndAt)
		t.requireNoViolation(s.result)

		isNearSwitch := func(at time.Duration) bool { return (at - switchedAt).Abs() < margin }
		require.False(t, slices.ContainsFunc(failedAt, isNearSwitch), "rounds fail at %v, and the switch is at %s", failedAt, switchedAt)
		load.settled = slices.DeleteFunc(load.settled, func(sample loadSample) bool { return !isNearSwitch(sample.scheduledAt) })
		require.Len(t, load.settled, int(300*2*margin/time.Second), "payments near the switch at %s are missing", switchedAt)
		requireLess(t, load.computeP99(0), 1700*time.Millisecond, "p99 exceeds the limit")
		require.Zero(t, load.refusedCount)
	})
}

// A node keeps a transaction until it commits, whatever its role. One validator leaves the set, and a follower joins it.
func TestLanesSettlePaymentsOfEveryNodeAcrossAChangeOfTheSet(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 7, func(p *plan) {
			p.genesisVersion, p.targetVersion, p.isScripted, p.faultsEndAt = release.Number, release.Number, true, 35*time.Second
			p.powers = append(p.powers, 0)
			p.changedPowers = slices.Clone(p.powers)
			p.changedPowers[3], p.changedPowers[7] = 0, 10
		})
		load := offerLoad(s, 300)
		load.entryHosts = s.hosts
		s.scheduleAt(10*time.Second, s.proposeSetChange)
		s.observeBlock = func(round uint32) { require.Zero(t, round, "round of height %d", s.ledger.header.Height) }
		s.runTicksUntil(s.plan.faultsEndAt)

		t.requireNoViolation(s.result)
		require.Equal(t, 1, s.result.Counters["branch/validator_set_change"])
		require.Empty(t, load.pending)
		require.Zero(t, load.refusedCount)
		requireLess(t, load.computeP99(0), 2500*time.Millisecond, "p99 exceeds the limit")
	})
}

// A distant origin needs several round trips until its credit covers the load.
func TestStepInTheLoadOfOneOriginIsNotRefused(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		load := offerLoad(newLoadedScenario(t, 7, release.Number, 5*time.Second), 3000)
		load.entryHosts = load.entryHosts[:1]
		load.requireSettlement(t, 2500*time.Millisecond)
	})
}

// Batches, forwards and requests pass through tunnels.
func TestLanesKeepReceiptsFastInARing(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, func(p *plan) {
			p.genesisVersion, p.targetVersion, p.minRelease, p.faultsEndAt = lastSegmentVersion, release.Number, release.Number, cutAt+40*time.Second
		})
		s.scheduleAt(cutAt, func() { require.True(t, s.hasLanes()) })
		s.scheduleCut(cutAt, isOutsideRing, false)
		requireLess(t, getP99(measureReceiptDelays(t, s)), 2500*time.Millisecond, "p99 exceeds the limit")
	})
}

// Every round trip of an exact quorum grows by 800 ms.
func TestLanesKeepTheirThroughputOnLongPaths(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const duration = 30 * time.Second
		s := newLoadedScenario(t, 4, release.Number, duration)
		s.scheduleAt(loadStartAt, func() {
			s.killHost(s.hosts[3], s.plan.faultsEndAt-s.now)
			s.addLatency(400*time.Millisecond, duration)
		})
		load := offerLoad(s, 3000)
		load.runUntilSettled(t)
		t.Logf("p99 %s, %d refused", load.computeP99(0), load.refusedCount)

		require.Less(t, 4*load.refusedCount, len(load.settled), "the throughput collapses")
		require.Zero(t, load.refusedCount, "payments are refused")
	})
}
