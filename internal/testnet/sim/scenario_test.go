package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// newScenario returns a wide-area network of equal validators with 1 s blocks,
// which has no faults but those that editPlan enables and the caller schedules.
func newScenario(t *seededTest, validatorCount int, editPlan func(*plan)) *simulation {
	t.Helper()
	powers := slices.Repeat([]uint64{10}, validatorCount)
	plan := plan{
		validatorCount: validatorCount, powers: powers, changedPowers: slices.Clone(powers), isWideArea: true,
		blockInterval: time.Second, genesisVersion: 1, targetVersion: 2, activationDelay: 5, faultsEndAt: 50 * time.Second,
	}
	if editPlan != nil {
		editPlan(&plan)
	}
	return t.newSimulation(t.seed, plan)
}

func runScenario(t *seededTest, s *simulation) Result {
	t.Helper()
	result, err := s.run(t.Context())
	require.NoError(t, err)
	t.requireNoViolation(result)
	if result.Violation == nil {
		requireFullSchedule(t, result)
	}
	return result
}

// requireStallAndRecovery requires that nothing commits during an outage, and
// that a block commits within 5 s of its end, reconnection included.
func requireStallAndRecovery(t *seededTest, s *simulation, outage time.Duration, beginOutage func()) {
	t.Helper()
	const startAt = 45 * time.Second
	var heights []uint64
	s.plan.faultsEndAt = startAt + outage + 2*maxBlockGap
	s.scheduleAt(startAt, beginOutage)
	for _, sampleAt := range []time.Duration{startAt + time.Second, startAt + outage, startAt + outage + maxBlockGap} {
		s.scheduleAt(sampleAt, func() { heights = append(heights, s.ledger.header.Height) })
	}
	runScenario(t, s)
	require.Equal(t, heights[0], heights[1])
	require.Greater(t, heights[2], heights[1])
}

func TestCommitFollowsQuorumReturnAfterOneHour(t *testing.T) {
	t.Parallel()
	runCaseOnSeeds(t, "one_third_killed", func(t *seededTest) {
		s := newScenario(t, 6, nil)
		requireStallAndRecovery(t, s, time.Hour, func() {
			s.killHost(s.hosts[0], time.Hour)
			s.killHost(s.hosts[1], time.Hour)
		})
	})
	runCaseOnSeeds(t, "halves_partitioned", func(t *seededTest) {
		s := newScenario(t, 4, nil)
		requireStallAndRecovery(t, s, time.Hour, func() {
			first, second := []bool{true, true, false, false}, []bool{false, false, true, true}
			s.hosts[0].markImpaired(s.now + time.Hour)
			s.hosts[1].markImpaired(s.now + time.Hour)
			s.blockTraffic(first, second, time.Hour)
			s.blockTraffic(second, first, time.Hour)
		})
	})
}

func TestCommitFollowsTenMinutesOfFailedRounds(t *testing.T) {
	t.Parallel()
	// Rounds last about 15 s by then, so the outages end at different points of one.
	for _, outage := range []time.Duration{600 * time.Second, 605 * time.Second, 610 * time.Second} {
		runCaseOnSeeds(t, outage.String(), func(t *seededTest) {
			s := newScenario(t, 4, nil)
			requireStallAndRecovery(t, s, outage, func() {
				dropVotes(s, nil, outage)
				s.voteLossPercents = [...]uint64{protocol.VotePrevote: 100, protocol.VoteTimeout: 0}
			})
		})
	}
}

func TestDeadProposersCostOneRound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 13, nil)
		s.scheduleAt(35*time.Second, func() {
			for _, proposer := range s.listNextProposers()[:4] {
				s.cutPower(proposer, 12*time.Second)
			}
		})
		result := runScenario(t, s)
		require.Less(t, result.MaxBlockGap, 3*time.Second)
		require.Zero(t, result.Counters["branch/empty_leaderless_block"])
	})
}

func TestAcknowledgedBlocksSurvivePowerLossOnAllHosts(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, nil)
		for lossAt := 3 * time.Second; lossAt < s.plan.faultsEndAt; lossAt += s.getStream("power_loss_time").drawDuration(time.Second, 3*time.Second) {
			s.scheduleAt(lossAt, func() {
				for _, target := range s.hosts {
					losePowerAtWrite(s, target, time.Second)
				}
			})
		}
		require.Positive(t, runScenario(t, s).Counters["branch/power_lost_inside_event"])
	})
}

func TestUndisputedTransactionsSettleWithDefectOnFortyPercent(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 5, func(p *plan) { p.defect = defectOnFortyPercent })
		counters := runScenario(t, s).Counters
		require.Positive(t, counters["log/excluding disputed transactions"])
		require.Zero(t, counters["mode/diverged"])
	})
}

// newForgingProposer proposes what editBlock makes of a valid block, and disputes that block itself.
func newForgingProposer(editBlock func(*protocol.Block)) behavior {
	return behavior{name: "scripted", replace: func(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
		original, isProposal := message.(wire.Proposal)
		if isProposal {
			block := &protocol.Block{Header: original.Header, Transactions: protocol.Transactions{p.simulation.createPayment(1, longValidity)}}
			editBlock(block)
			block.Header.TransactionCount, block.Header.PayloadHash = uint32(len(block.Transactions)), block.Transactions.ComputeHash()
			p.sendForgedProposal(block, original.Vote.Ballot, recipients)
			p.sendFalseDispute(block.Header)
		}
		return isProposal
	}}
}

func TestDisputeOfForbiddenBlockStopsNoProposer(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, func(p *plan) {
			p.behaviors = []behavior{newForgingProposer(func(block *protocol.Block) { block.Transactions = slices.Repeat(block.Transactions, 16) })}
		})
		require.Positive(t, runScenario(t, s).Counters["log/rejected a block"])
	})
}

func TestOneProposerWithWrongResultsExcludesNothing(t *testing.T) {
	runOnSeeds(t, keepVersion(func(t *seededTest) {
		s := newScenario(t, 4, func(p *plan) { p.behaviors, p.faultsEndAt = []behavior{{name: "defective"}}, 130*time.Second })
		defective := s.hosts[slices.IndexFunc(s.hosts, func(candidate *host) bool { return candidate.isByzantine })]
		for submitAt := s.plan.faultsEndAt / 2; submitAt < s.plan.faultsEndAt; submitAt += 100 * time.Millisecond {
			s.scheduleAt(submitAt, func() {
				s.installBuild(defective, s.plan.getTargetBuild().addDefect())
				if running := defective.process; running != nil && running.build.isDefective {
					// A forwarded transaction reaches only this proposer's own blocks.
					running.postEvent(func() {
						forward := wire.Forward{Height: running.height + 1, Transactions: sigverify.AttachHints(s.createDefectTrigger())}
						running.receiveMessage(s.hosts[(defective.index+1)%len(s.hosts)], forward)
					})
				}
			})
		}
		counters := runScenario(t, s).Counters
		require.Positive(t, counters["log/execution results differ"])
		require.Zero(t, counters["log/excluding disputed transactions"])
	}))
}

func TestTransactionsSettleOnNetworkTooSlowForInitialTimeouts(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, nil)
		for _, target := range s.hosts {
			slowWorkers(s, target, s.plan.faultsEndAt)
		}
		var executedCount int
		s.scheduleAt(s.plan.faultsEndAt, func() { executedCount = len(s.ledger.isExecuted) })
		leaderlessCount := runScenario(t, s).Counters["branch/empty_leaderless_block"]
		require.True(t, leaderlessCount > 0 || t.forcesLanes, "segments must reach a leaderless round")
		require.Greater(t, executedCount, len(s.ledger.isExecuted)/4)
	})
}

func TestRestartedValidatorVotesWhileOnlyTheOutgoingSetHasAQuorum(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, func(p *plan) { p.changedPowers[3] = 30 })
		var restartBeforeChange func()
		restartBeforeChange = func() {
			if system := s.ledger.system; system.Validators.Hash() == system.NextValidators.Hash() {
				s.scheduleAfter(time.Millisecond, restartBeforeChange)
				return
			}
			s.scheduleAfter(200*time.Millisecond, func() {
				s.killHost(s.hosts[0], 0)
				s.killHost(s.hosts[3], 2*maxBlockGap)
			})
		}
		restartBeforeChange()
		require.Equal(t, 1, runScenario(t, s).Counters["branch/validator_set_change"])
	})
}

func TestSignalSentUnderWrongClockDoesNotBlockActivation(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, nil)
		require.True(t, stepClock(s, s.hosts[0], 40*time.Second))
		s.hosts[0].clockStep = 4 * time.Hour
		runScenario(t, s)
	})
}

func TestTransactionsKeepSettlingUnderOverload(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		// The network can settle about 2,000 transactions a second. An outage leaves a backlog of ten times that.
		const outageStart, outage = 35 * time.Second, 3 * time.Second
		backlogCount := 20_000
		if t.forcesLanes {
			backlogCount *= 2 // Lanes carry twice as much.
		}
		s := newScenario(t, 7, func(p *plan) {
			p.ingressTimePerByte, p.workTimePerTransaction = 500*time.Nanosecond, 60*time.Microsecond
		})
		submitPayments := func(count int) {
			for range count {
				s.submitTransaction(s.createPayment(1, longValidity))
			}
		}
		for submitAt := outageStart - 4*time.Second; submitAt < outageStart; submitAt += 100 * time.Millisecond {
			s.scheduleAt(submitAt, func() { submitPayments(100) })
		}
		s.scheduleAt(outageStart, func() {
			submitPayments(backlogCount)
			// A random partition may leave a quorum connected.
			isLeft, isRight := []bool{true, true, true, false, false, false, false}, []bool{false, false, false, true, true, true, true}
			for _, target := range s.hosts[:3] {
				target.markImpaired(outageStart + outage)
			}
			s.blockTraffic(isLeft, isRight, outage)
			s.blockTraffic(isRight, isLeft, outage)
		})
		var executedCounts []int
		for sampleAt := outageStart + outage; sampleAt < s.plan.faultsEndAt; sampleAt += maxBlockGap {
			s.scheduleAt(sampleAt, func() { executedCounts = append(executedCounts, len(s.ledger.isExecuted)) })
		}
		runScenario(t, s)
		require.IsIncreasing(t, executedCounts)
		require.Less(t, executedCounts[1], backlogCount, "the backlog must exceed the capacity")
	})
}
