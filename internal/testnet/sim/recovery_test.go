package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// scheduleWhen runs action once, in the first millisecond in which isReady holds.
func scheduleWhen(s *simulation, isReady func() bool, action func()) {
	s.scheduleAfter(time.Millisecond, func() {
		if isReady() {
			action()
		} else {
			scheduleWhen(s, isReady, action)
		}
	})
}

func injectMessage(source, destination *host, message wire.Message) {
	recipient := destination.process
	recipient.postEvent(func() { recipient.receiveMessage(source, message) })
}

func countLivePeers(observer *host) (liveCount int) {
	for _, peer := range observer.process.replica.GetStatus().Peers {
		if peer.IsLive {
			liveCount++
		}
	}
	return liveCount
}

func TestOutdatedStatusDoesNotExcludeValidator(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		proposeFrom uint64
		checkDelay  time.Duration
	}{
		"late_copy_of_first_status":   {proposeFrom: 0, checkDelay: time.Microsecond},
		"lost_offer_after_withdrawal": {proposeFrom: 3, checkDelay: 2 * time.Second},
	} {
		runCaseOnSeeds(t, name, func(t *seededTest) {
			s := newScenario(t, 4, nil)
			var liveCount int
			s.scheduleAt(40*time.Second, func() {
				injectMessage(s.hosts[1], s.hosts[0], wire.Status{ProposeFrom: testCase.proposeFrom, Versions: s.ledger.registry.Supported()})
				s.scheduleAfter(testCase.checkDelay, func() { liveCount = countLivePeers(s.hosts[0]) })
			})
			runScenario(t, s)
			requireAtMost(t, 3, liveCount, "a peer is not live")
			require.LessOrEqual(t, liveCount, 3)
		})
	}
}

func TestFalseHandshakeHeightIsReplacedByLaterReply(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, nil)
		s.scheduleAt(35*time.Second, func() {
			restarted := s.hosts[0]
			s.killHost(restarted, 0)
			s.killHost(s.hosts[3], 2*maxBlockGap)
			s.startProcess(restarted)
			injectMessage(s.hosts[1], restarted, wire.HelloReply{Nonce: restarted.process.nonce, Height: 1000})
		})
		runScenario(t, s)
	})
}

// measureEmptyBlockGap returns the time between the first two empty blocks of a bare quorum whose
// prevotes arrive only in leaderless rounds. If isDisputing, one member disputes every proposal.
func measureEmptyBlockGap(t *seededTest, isDisputing bool) (gap time.Duration) {
	t.Helper()
	disputeProposals := func(p *process, message wire.Message, _ []protocol.PublicKey) bool {
		s := p.simulation
		if vote, _ := extractVote(message); isDisputing && s.now >= scenarioStart && vote.Type == protocol.VotePrevote && !s.getElection().IsLeaderless(vote.Round) {
			p.sendFalseDispute(s.votes.headers[vote.BlockHash])
		}
		return false
	}
	s := newScenario(t, 4, func(p *plan) { p.behaviors = []behavior{{name: "scripted", replace: disputeProposals}} })
	dropVotesUntil(s, s.plan.faultsEndAt, func(_, _ *host, vote protocol.Vote) bool {
		return vote.Type == protocol.VotePrevote && !s.getElection().IsLeaderless(vote.Round)
	})
	correct := s.hosts[slices.IndexFunc(s.hosts, func(candidate *host) bool { return !candidate.isByzantine })]
	s.scheduleAt(scenarioStart, func() { s.killHost(correct, s.plan.faultsEndAt-scenarioStart) })
	scheduleWhen(s, func() bool { return s.now > scenarioStart && s.ledger.header.ProposerIndex == protocol.NoProposer }, func() {
		height, committedAt := s.ledger.header.Height, s.ledger.committedAt
		scheduleWhen(s, func() bool { return s.ledger.header.Height > height }, func() {
			require.EqualValues(t, protocol.NoProposer, s.ledger.header.ProposerIndex)
			gap = s.ledger.committedAt - committedAt
		})
	})
	runScenario(t, s)
	require.Positive(t, gap)
	t.Logf("the gap is %s", gap)
	return gap
}

// After an empty block the timers sum to 3.82 s, and to 4.42 s with one increment.
func TestDisputeInBareQuorumDoesNotRaiseTimeouts(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		require.Less(t, measureEmptyBlockGap(t, true), 4420*time.Millisecond)
	})
}

func TestFirstTimeoutIncrementKeepsTheBound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		require.Less(t, measureEmptyBlockGap(t, false), maxBlockGap)
	})
}

func TestRepairedValidatorVotesAfterForgingVoteOfFarHeight(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		forgeTimeout := func(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
			if vote, isVote := extractVote(message); isVote {
				timeout := protocol.Ballot{Version: vote.Version, Height: math.MaxUint64, Type: protocol.VoteTimeout}
				p.simulation.sendMessage(p, wire.Vote{Vote: p.forgeVote(timeout)}, recipients)
			}
			return false
		}
		s := newScenario(t, 7, func(p *plan) { p.behaviors = []behavior{{name: "scripted", replace: forgeTimeout}} })
		var stopCount int
		s.scheduleAt(s.plan.faultsEndAt, func() { stopCount = s.result.Counters["mode/duplicate_key"] })
		result := runScenario(t, s)
		require.Equal(t, stopCount, result.Counters["mode/duplicate_key"])
	})
}

func TestValidatorThatDivergesWhileDrainingIsRepaired(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, nil)
		defective := s.hosts[0]
		s.scheduleAt(30*time.Second, func() { s.installBuild(defective, s.plan.getTargetBuild().addDefect()) })
		for submitAt := 40 * time.Second; submitAt < 45*time.Second; submitAt += time.Second {
			s.scheduleAt(submitAt, func() { s.submitTransaction(s.createDefectTrigger()) })
		}
		scheduleWhen(s, func() bool { return defective.process != nil && len(defective.process.rejectedBlocks) > 0 }, func() {
			defective.stoppedUntil = s.plan.faultsEndAt + time.Second
			// A pending transaction keeps the process running until the rejected block commits.
			requireNoError(defective.process.pool.Add(s.createPayment(1, longValidity), nil))
			defective.process.drain()
		})
		counters := runScenario(t, s).Counters
		require.Equal(t, 1, counters["log/stopped voting"])
		require.Zero(t, counters["mode/diverged"])
	})
}

// The model's case REPLY_IGNORES_FENCE shows how a lower reply lets a second wiped validator sign twice.
func TestFencedValidatorRepliesWithTheParentOfItsFence(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, nil)
		wiped := s.hosts[0]
		s.scheduleAt(scenarioStart, func() { wipeDisk(s, wiped, 0) })
		var expected, actual uint64
		scheduleWhen(s, func() bool { return wiped.process != nil && wiped.process.signer.Record().FenceHeight > 0 }, func() {
			expected = wiped.process.signer.Record().FenceHeight - 1
			injectMessage(s.hosts[1], wiped, wire.Hello{Nonce: 1})
		})
		s.dropsMessage = func(_, _ *host, message wire.Message) bool {
			if reply, isReply := message.(wire.HelloReply); isReply && reply.Nonce == 1 {
				actual = reply.Height
			}
			return false
		}
		runScenario(t, s)
		require.Positive(t, actual)
		require.Equal(t, expected, actual)
	})
}

func TestLateReplyWithForgottenPrecommitStopsVoting(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, nil)
		restored := s.hosts[0]
		var forgotten *protocol.Vote
		var hasStopped bool
		// The script needs a height that begins after the backup, and that another validator proposes.
		s.runTicksUntil(scenarioStart)
		for s.now-s.ledger.committedAt > 500*time.Millisecond || s.now-s.ledger.committedAt < 300*time.Millisecond || s.listNextProposers()[0] == restored {
			s.runTick()
			require.True(t, s.isFaultPhase(), "no height suits the script")
		}
		s.takeBackup(restored)
		lossEndsAt := s.now + 3*time.Second
		// No peer sees the validator's votes and no precommit arrives, so it times out before the late reply.
		dropVotesUntil(s, lossEndsAt, func(source, _ *host, vote protocol.Vote) bool {
			source.markImpaired(lossEndsAt)
			if source == restored && vote.Type == protocol.VotePrecommit && forgotten == nil {
				forgotten = &vote
				s.scheduleAfter(0, func() { s.restoreBackup(restored, wholeImage) })
			}
			return source == restored || vote.Type == protocol.VotePrecommit || (forgotten != nil && vote.Type != protocol.VoteTimeout)
		})
		scheduleWhen(s, func() bool {
			return forgotten != nil &&
				s.votes.findSent(restored, protocol.Ballot{Version: forgotten.Version, Height: forgotten.Height, Round: forgotten.Round, Type: protocol.VoteTimeout}) != nil
		}, func() {
			injectMessage(s.hosts[1], restored, wire.HelloReply{Nonce: restored.process.nonce, Height: forgotten.Height - 1, LastVote: forgotten})
			s.scheduleAfter(2*maxSignerLatency, func() {
				record := restored.process.signer.Record()
				hasStopped = record.IsStale || record.FenceHeight >= forgotten.Height
			})
		})
		runScenario(t, s)
		require.True(t, hasStopped)
	})
}

func TestRolledBackValidatorWithholdsItsUnsentConfirmation(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, nil)
		var rolledBack *host
		s.dropsMessage = func(source, destination *host, message wire.Message) bool {
			if proposal, _ := message.(wire.Proposal); proposal.Header.NextVersion != proposal.Header.Version && rolledBack == nil {
				rolledBack = destination
				prevote := proposal.Vote.Ballot
				prevote.Type = protocol.VotePrevote
				// The validator stops between recording its prevote and sending it.
				s.scheduleAfter(400*time.Millisecond, func() {
					blocks, err := source.process.bodies.LoadBlocks(prevote.Height)
					require.NoError(t, err)
					require.NoError(t, rolledBack.process.bodies.SaveBlock(blocks[0]))
					_, err = rolledBack.process.signer.Execute(signer.Request{Ballots: []protocol.Ballot{prevote}})
					require.NoError(t, err)
					s.killHost(rolledBack, 0)
					s.installBuild(rolledBack, newBuild(s.plan.genesisVersion))
				})
			}
			vote, _ := extractVote(message)
			header := s.votes.headers[vote.BlockHash]
			return s.isFaultPhase() && header.NextVersion != header.Version
		}
		runScenario(t, s)
		require.NotNil(t, rolledBack)
	})
}
