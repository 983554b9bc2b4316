package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// A validator whose clock is 5 to 10 s off withdraws its offer to propose, but votes. The quorum then needs no faulty validator.
func TestEarlyTimeoutsEndNoRoundWhileAVoterHasNoOffer(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		earlyTimeout := behavior{name: "scripted", replace: func(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
			original, isVote := message.(wire.Vote)
			if isVote && original.Vote.Type == protocol.VotePrevote {
				ballot := original.Vote.Ballot
				ballot.Height, ballot.Round, ballot.Type, ballot.BlockHash = ballot.Height+1, 1, protocol.VoteTimeout, protocol.Hash{}
				p.simulation.sendMessage(p, wire.Vote{Vote: p.forgeVote(ballot)}, recipients)
			}
			return isVote && original.Vote.Type != protocol.VoteTimeout
		}}
		s := newLoadedScenario(t, 4, release.Number, 30*time.Second, earlyTimeout)
		s.hosts[slices.IndexFunc(s.hosts, func(candidate *host) bool { return !candidate.isByzantine })].clockStep = -7 * time.Second

		load := offerLoad(s, 50)
		load.runUntilSettled(t)

		t.Logf("p99 %s", load.computeP99(0))
		requireAtMost(t, s.result.Counters["log/entered a later round"], 0, "a round fails")
	})
}

func TestTransactionsSettleWhileANeededValidatorHasAWrongClock(t *testing.T) {
	t.Parallel()
	for _, clockStep := range []time.Duration{-time.Hour, 15 * time.Second, time.Hour} {
		runCaseOnSeeds(t, clockStep.String(), func(t *seededTest) {
			s := newScenario(t, 4, func(p *plan) { p.faultsEndAt = scenarioStart + 2*maxSettlementDelay })
			s.scheduleAt(scenarioStart+maxBlockGap, func() {
				s.killHost(s.hosts[3], s.plan.faultsEndAt-s.now)
				s.hosts[0].clockStep = clockStep
			})
			s.scheduleAt(s.plan.faultsEndAt, func() { s.hosts[0].clockStep = 0 })
			require.Zero(t, runScenario(t, s).Counters["branch/empty_leaderless_block"])
		})
	}
}

func TestTransactionsSettleIfAClockStepsBeforeTheFirstCommit(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, func(p *plan) { p.faultsEndAt = scenarioStart + 3*maxSettlementDelay })
		s.scheduleAt(scenarioStart+maxBlockGap, func() {
			s.killHost(s.hosts[3], s.plan.faultsEndAt-s.now)
			s.killHost(s.hosts[2], 4*time.Second)
			s.killHost(s.hosts[0], time.Second)
			s.scheduleAfter(3*time.Second, func() { s.hosts[0].clockStep = time.Hour })
		})
		s.scheduleAt(s.plan.faultsEndAt, func() { s.hosts[0].clockStep = 0 })
		result := runScenario(t, s)
		// The outage itself can end in a leaderless round.
		require.LessOrEqual(t, result.Counters["branch/empty_leaderless_block"], 1, "empty blocks commit")
	})
}

func TestCorrectedClockAcceptsNoBlockWithItsFormerTime(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, func(p *plan) { p.faultsEndAt = scenarioStart + maxSettlementDelay })
		s.scheduleAt(scenarioStart+maxBlockGap, func() {
			s.killHost(s.hosts[3], s.plan.faultsEndAt-s.now)
			s.killHost(s.hosts[0], time.Second)
			s.killHost(s.hosts[1], 5*time.Second)
			s.killHost(s.hosts[2], 5*time.Second)
			s.hosts[0].clockStep, s.hosts[1].clockStep, s.hosts[2].clockStep = time.Hour, time.Hour, time.Hour
			s.scheduleAfter(4*time.Second, func() { s.hosts[0].clockStep = 0 })
		})
		s.scheduleAt(s.plan.faultsEndAt, func() { s.hosts[1].clockStep, s.hosts[2].clockStep = 0, 0 })
		runScenario(t, s)
	})
}

// Half of the power has the same wrong clock, which is most of the online power.
func TestWrongClocksOfHalfThePowerCommitNoWrongBlockTime(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, func(p *plan) { p.faultsEndAt = scenarioStart + maxSettlementDelay })
		s.scheduleAt(scenarioStart+maxBlockGap, func() {
			s.killHost(s.hosts[3], s.plan.faultsEndAt-s.now)
			s.hosts[0].clockStep, s.hosts[1].clockStep = time.Hour, time.Hour
		})
		s.scheduleAt(s.plan.faultsEndAt, func() { s.hosts[0].clockStep, s.hosts[1].clockStep = 0, 0 })
		runScenario(t, s)
	})
}

// countEmptyBlocksAfterWrongStart ends a needed validator with stopHost, and starts it with a clock that is an hour ahead.
func countEmptyBlocksAfterWrongStart(t *seededTest, stopHost func(*simulation, *host, time.Duration)) int {
	t.Helper()
	s := newScenario(t, 4, func(p *plan) { p.faultsEndAt = scenarioStart + 3*maxSettlementDelay })
	s.scheduleAt(scenarioStart+maxBlockGap, func() {
		s.killHost(s.hosts[3], s.plan.faultsEndAt-s.now)
		stopHost(s, s.hosts[0], time.Second)
		s.hosts[0].clockStep = time.Hour
	})
	s.scheduleAt(s.plan.faultsEndAt, func() { s.hosts[0].clockStep = 0 })
	return runScenario(t, s).Counters["branch/empty_leaderless_block"]
}

func TestTransactionsSettleIfANeededValidatorStartsWithAWrongClock(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		require.Zero(t, countEmptyBlocksAfterWrongStart(t, (*simulation).killHost), "empty blocks commit")
	})
}

func TestTransactionsSettleIfANeededValidatorBootsWithAWrongClock(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		emptyCount := countEmptyBlocksAfterWrongStart(t, (*simulation).cutPower)
		// The outage itself can end in a leaderless round.
		require.LessOrEqual(t, emptyCount, 1, "empty blocks commit")
	})
}
