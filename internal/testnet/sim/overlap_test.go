package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// newOverlapScenario returns a network in five regions with 100 ms blocks, under a load that lasts for duration from loadStartAt.
func newOverlapScenario(t *seededTest, validatorCount int, duration time.Duration) (*simulation, *offeredLoad) {
	t.Helper()
	s := newScenario(t, validatorCount, func(p *plan) {
		p.genesisVersion, p.targetVersion, p.isScripted = release.Number, release.Number, true
		p.blockInterval, p.faultsEndAt = shortBlockInterval, loadStartAt+duration+drainDuration
		p.regions = newFleetRegionPlan(true, false)
	})
	return s, offerLoad(s, 50)
}

func finishOverlapScenario(t *seededTest, s *simulation, load *offeredLoad) {
	t.Helper()
	longestGap := measureLongestGap(s, s.plan.faultsEndAt)
	t.requireNoViolation(s.result)
	require.LessOrEqual(t, longestGap, maxBlockGap)
	require.Zero(t, len(load.pending)+load.refusedCount, "payments are unsettled")
	require.Positive(t, s.result.Counters["branch/early_prevote"])
}

func TestHeightsOverlapWhileAHeightOutlastsTheInterval(t *testing.T) {
	for _, relaysFirstRound := range []bool{false, true} {
		runCaseOnSeeds(t, fmt.Sprint("relays_", relaysFirstRound), func(t *seededTest) {
			const duration = 5 * time.Second
			s, load := newOverlapScenario(t, 10, duration)
			s.options.RelaysFirstRound = relaysFirstRound
			s.runTicksUntil(loadStartAt)
			startHeight := s.ledger.header.Height
			s.runTicksUntil(loadStartAt + duration)
			heightCount := int(s.ledger.header.Height - startHeight)
			finishOverlapScenario(t, s, load)

			require.Greater(t, 2*s.result.Counters["branch/early_proposal"], heightCount)
			require.Zero(t, s.result.Counters["log/entered a later round"])
		})
	}
}

func TestDefaultIntervalLeavesHeightsSerial(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newLoadedScenario(t, 7, release.Number, 5*time.Second)
		load := offerLoad(s, 50)
		s.runTicksUntil(s.plan.faultsEndAt)
		t.requireNoViolation(s.result)
		require.Empty(t, load.pending)
		require.Zero(t, s.result.Counters["branch/early_proposal"])
	})
}

// At every sixth height only two of seven validators see the prevote certificate of round 0, and the others commit another
// block. If one of the two proposes next, its early block is an orphan, and it has no proposal left for that round.
func TestOrphanCostsNoTimeoutAndNoPayment(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s, load := newOverlapScenario(t, 7, 30*time.Second)
		orphanHeights, complainedHeights := map[uint64]bool{}, map[uint64]bool{}
		s.dropsMessage = func(source, destination *host, message wire.Message) bool {
			vote, _ := extractVote(message)
			if complaint, isComplaint := message.(wire.Complaint); isComplaint && complaint.Round == 0 {
				complainedHeights[complaint.Height] = true
			}
			isFromWitness, isToWitness := source.index < 2, destination.index < 2
			switch {
			case s.now < loadStartAt:
				return false
			case vote.Height%6 == 0 && vote.Type != 0:
				return !isToWitness && (vote.Type == protocol.VotePrevote && vote.Round == 0 || isFromWitness && (vote.Round > 0 || vote.Type == protocol.VoteTimeout))
			}
			return message.Kind().WithoutRanges() == wire.KindVotes && destination.process.height%6 == 5
		}
		finishOverlapScenario(t, s, load)

		for _, header := range s.votes.headers {
			if header.Height <= s.ledger.header.Height && header.ParentHash != s.ledger.hashes[header.Height-1] {
				orphanHeights[header.Height] = true
				require.False(t, complainedHeights[header.Height], "round 0 of height %d has waited for its deadline", header.Height)
			}
		}
		require.NotEmpty(t, orphanHeights)
	})
}

// stallAfterEarlyPrevotes loses the precommits of one height, until every validator has prevoted its child. It returns those prevotes by host.
func stallAfterEarlyPrevotes(t *seededTest, s *simulation) map[*host]wire.Vote {
	t.Helper()
	s.runTicksUntil(loadStartAt + 2*time.Second)
	stalledHeight, prevotes := s.ledger.header.Height+4, map[*host]wire.Vote{}
	s.dropsMessage = func(source, _ *host, message wire.Message) bool {
		vote, _ := message.(wire.Vote)
		if vote.Vote.Height == stalledHeight+1 {
			prevotes[source] = vote
		}
		isLost := vote.Vote.Type == protocol.VotePrecommit && vote.Vote.Height == stalledHeight
		return isLost || message.Kind().WithoutRanges() == wire.KindVotes && s.ledger.header.Height+1 == stalledHeight
	}
	for len(prevotes) < len(s.hosts) {
		s.runTick()
		require.Less(t, s.ledger.header.Height, stalledHeight, "the height has committed before every early prevote")
		require.Less(t, s.now, loadStartAt+2*maxBlockGap, "a validator sends no early prevote")
	}
	s.dropsMessage = nil
	return prevotes
}

// Every disk holds a lock and an early prevote, and no log holds their parent. The same two blocks must commit.
func TestPowerLossBetweenTwoHeightsKeepsBothBlocks(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s, _ := newOverlapScenario(t, 4, 3*time.Second)
		child := stallAfterEarlyPrevotes(t, s)[s.hosts[0]].Vote
		for _, target := range s.hosts {
			s.cutPower(target, 0)
		}
		s.runTicksUntil(s.now + maxBlockGap)

		t.requireNoViolation(s.result)
		require.Greater(t, s.ledger.header.Height, child.Height)
		require.Equal(t, child.BlockHash, s.ledger.hashes[child.Height])
	})
}

// The quorum needs the restarted validator, to which the early prevotes of the other two must not suggest that it is behind.
func TestEarlyPrevotesKeepNoRestartedValidatorFromVoting(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s, _ := newOverlapScenario(t, 4, 3*time.Second)
		prevotes, restarted := stallAfterEarlyPrevotes(t, s), s.hosts[0]
		s.killHost(s.hosts[3], time.Hour)
		s.killHost(restarted, 0)
		s.dropsMessage = func(source, destination *host, message wire.Message) bool {
			if message.Kind() == wire.KindHello && destination == restarted {
				s.scheduleAfter(0, func() { injectMessage(source, restarted, prevotes[source]) })
			}
			return false
		}
		s.runTicksUntil(s.now + maxBlockGap)

		t.requireNoViolation(s.result)
		require.Greater(t, s.ledger.header.Height, prevotes[restarted].Vote.Height)
	})
}

func TestForgedEarlyProposalsCommitNothingInvalid(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s, load := newOverlapScenario(t, 7, 20*time.Second)
		s.plan.behaviors = []behavior{earlyForgery}
		s.makeByzantine(s.hosts[0])
		s.makeByzantine(s.hosts[1])
		finishOverlapScenario(t, s, load)
		require.Positive(t, s.result.Counters["byzantine/transaction_of_pending_parent"])
	})
}

func TestEarlyEmptyBlocksCensorForSecondsAtMost(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		earlyOmission := behavior{name: "omit_all_ranges_early", replace: func(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
			proposal, _ := message.(wire.Proposal)
			pending := p.executePendingParent(proposal.Header)
			if pending == nil {
				return omittedRanges.replace(p, message, recipients)
			}
			empty, _, err := pending.executeBlock(rules.Input{TimeMs: proposal.Header.TimeMs, ProposerIndex: proposal.Header.ProposerIndex, NextVersion: proposal.Header.NextVersion})
			requireNoError(err)
			proposal.Vote.BlockHash = empty.Header.ComputeHash()
			p.simulation.sendMessage(p, wire.Proposal{Vote: p.forgeVote(proposal.Vote.Ballot), Header: empty.Header}, recipients)
			return true
		}}
		s := newFaultyRegionScenario(t, shortBlockInterval, 10*time.Second, earlyOmission)
		load := offerLoad(s, 50)
		finishOverlapScenario(t, s, load)
		require.Zero(t, load.findLastExcess(maxBlockGap), "a payment is late")
	})
}

// The faulty region proposes only its own payments, and nearly always early, so a validator
// would prevote each block before it knew whether the parent had omitted anything.
func TestRegionThatProposesEarlyCensorsForSecondsAtMost(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const duration = 10 * time.Second
		s := newScenario(t, 10, func(p *plan) {
			p.genesisVersion, p.targetVersion, p.isScripted = release.Number, release.Number, true
			p.blockInterval, p.faultsEndAt, p.regions = shortBlockInterval, loadStartAt+duration+drainDuration, newFleetRegionPlan(true, true)
		})
		s.plan.behaviors = []behavior{{name: "ignore_other_lanes", drop: func(_ *host, message wire.Message) bool {
			return slices.Contains([]wire.Kind{wire.KindBatch, wire.KindLaneForward, wire.KindTips}, message.Kind())
		}}}
		s.makeByzantine(s.hosts[0])
		s.makeByzantine(s.hosts[5])
		for submitAt := loadStartAt; submitAt < loadStartAt+duration+maxBlockGap; submitAt += shortBlockInterval / 2 {
			s.scheduleAt(submitAt, func() { _ = s.hosts[0].process.pool.Add(s.createPayment(1, longValidity), nil) })
		}
		load := offerLoad(s, 50)
		finishOverlapScenario(t, s, load)
		require.Zero(t, load.findLastExcess(maxBlockGap), "a payment is late")
	})
}

// One validator prevotes a block that only it receives, and knows the certificate of another by the time that the parent commits.
func TestEarlyPrevoteOccupiesItsStepAfterTheCommit(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s, load := newOverlapScenario(t, 7, 10*time.Second)
		faulty, deceived := s.hosts[0], s.hosts[5]
		s.makeByzantine(faulty)
		s.plan.behaviors = []behavior{{name: "deceive_one", replace: func(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
			original, _ := message.(wire.Proposal)
			pending := p.executePendingParent(original.Header)
			if pending == nil {
				return false
			}
			other, _, err := pending.executeBlock(rules.Input{TimeMs: original.Header.TimeMs + 1, ProposerIndex: original.Header.ProposerIndex, NextVersion: original.Header.NextVersion})
			requireNoError(err)
			original.Vote.BlockHash = other.Header.ComputeHash()
			s.sendMessage(p, wire.Proposal{Vote: p.forgeVote(original.Vote.Ballot), Header: other.Header}, []protocol.PublicKey{deceived.key.PublicKey()})
			s.sendMessage(p, message, recipients)
			return true
		}}}
		s.dropsMessage = func(_, destination *host, message wire.Message) bool {
			vote, _ := extractVote(message)
			return destination == deceived && vote.Type == protocol.VotePrecommit && s.findFirstProposer(vote.Height+1) == faulty
		}
		finishOverlapScenario(t, s, load)
		require.Positive(t, s.result.Counters["byzantine/deceive_one"])
	})
}

// Each failed round of the faulty region makes its next block look like an orphan.
func TestProposerThatInventsParentsIsSuspended(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		inventedParent := behavior{name: "invent_parent", replace: func(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
			if proposal, isProposal := message.(wire.Proposal); isProposal && proposal.Certificate == nil {
				proposal.Header.ParentHash[0]++
				proposal.Vote.BlockHash = proposal.Header.ComputeHash()
				proposal.Vote = p.forgeVote(proposal.Vote.Ballot)
				p.simulation.sendMessage(p, proposal, recipients)
			}
			return canCarryProposal(message)
		}}
		s := newFaultyRegionScenario(t, shortBlockInterval, 20*time.Second, inventedParent)
		offerLoad(s, 50)
		s.runTicksUntil(s.plan.faultsEndAt)
		t.requireNoViolation(s.result)
		require.Equal(t, 3, countSuspended(t, s))
	})
}

// The overlap property fails on an early ballot whose parent is a transition.
func TestHeightsAreSerialAcrossChangesOfTheSet(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const changeCount = 4
		s, load := newOverlapScenario(t, 7, 3*changeCount*time.Second)
		for index, target := range slices.Clone(s.hosts[:changeCount]) {
			s.scheduleAt(loadStartAt+time.Duration(3*index+1)*time.Second, func() {
				s.enactActions(protocol.SetPower{PublicKey: target.key.PublicKey(), Power: 11})
			})
		}
		finishOverlapScenario(t, s, load)
		require.Equal(t, changeCount, s.result.Counters["branch/validator_set_change"])
	})
}

func TestRandomSchedulesWithOverlap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result, err := Run(t.Context(), Options{Seed: seed, HasOverlap: true, RelaysFirstRound: seed%2 == 1})
			require.NoError(t, err)
			require.Nil(t, result.Violation)
		})
	}
}
