package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// scenarioStart is a time at which a scenario's upgrade has finished.
const scenarioStart = 35 * time.Second

// earlyUpgradesEndAt keeps that true in a scenario with a long fault phase.
const earlyUpgradesEndAt = 25 * time.Second

// dropVotesUntil loses the selected votes from scenarioStart to endAt, and every repaired copy. Their senders
// still count as online, so the 5 s bound applies throughout.
func dropVotesUntil(s *simulation, endAt time.Duration, isLost func(source, destination *host, vote protocol.Vote) bool) {
	s.dropsMessage = func(source, destination *host, message wire.Message) bool {
		if s.now < scenarioStart || s.now >= endAt {
			return false
		}
		vote, isVote := extractVote(unwrapPacket(message))
		return isRepair(message) || isVote && isLost(source, destination, vote)
	}
}

// isRepair reports whether message has copies of votes, which would undo the loss of the originals.
func isRepair(message wire.Message) bool {
	return unwrapPacket(message).Kind().WithoutRanges() == wire.KindVotes
}

func TestNearQuorumWaitsForTheLastPrevote(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 6, nil)
		s.scheduleAt(scenarioStart-4*time.Second, func() { s.installBuild(s.hosts[5], newBuild(3)) })
		s.scheduleAt(scenarioStart-4*time.Second, func() { s.hosts[5].stoppedUntil = s.plan.faultsEndAt })
		// Only the second resend arrives, after the base timeout of 1.7 s.
		firstSentAt := map[protocol.Vote]time.Duration{}
		dropVotesUntil(s, s.plan.faultsEndAt, func(source, _ *host, vote protocol.Vote) bool {
			if firstSentAt[vote] == 0 {
				firstSentAt[vote] = s.now
			}
			return source.index == 4 && vote.Type == protocol.VotePrevote && s.now < firstSentAt[vote]+1900*time.Millisecond
		})
		result := runScenario(t, s)
		require.Greater(t, result.MaxBlockGap, 2*time.Second)
		for vote := range firstSentAt {
			require.Zero(t, vote.Round)
		}
	})
}

func TestFailedNearQuorumLeavesTimeForTheLeaderlessRound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 6, nil)
		// Every validator sees four of six prevotes.
		dropVotesUntil(s, s.plan.faultsEndAt, func(source, destination *host, vote protocol.Vote) bool {
			require.False(t, vote.Type == protocol.VoteProposal && vote.Round == 1, "round 1 cannot finish, so it must be skipped")
			return vote.Type == protocol.VotePrevote && !s.getElection().IsLeaderless(vote.Round) && (source.index-destination.index+6)%6 <= 2
		})
		require.Positive(t, runScenario(t, s).Counters["branch/empty_leaderless_block"])
	})
}

// newSlowScenario returns a network whose messages take latency longer from scenarioStart to recoveryAt.
func newSlowScenario(t *seededTest, latency, recoveryAt time.Duration) *simulation {
	t.Helper()
	s := newScenario(t, 4, func(p *plan) { p.faultsEndAt = recoveryAt + 3*maxBlockGap })
	s.scheduleAt(scenarioStart, func() { s.addLatency(latency, recoveryAt-scenarioStart) })
	return s
}

func TestTransactionsSettleWhenOneRoundExceedsTheBudget(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const recoveryAt = 240 * time.Second
		s := newSlowScenario(t, 1500*time.Millisecond, recoveryAt)
		var executedCounts []int
		for sampleAt := recoveryAt - time.Minute; sampleAt <= recoveryAt; sampleAt += 30 * time.Second {
			s.scheduleAt(sampleAt, func() { executedCounts = append(executedCounts, len(s.ledger.isExecuted)) })
		}
		runScenario(t, s)
		require.IsIncreasing(t, executedCounts)
	})
}

func TestProposerFailureAfterSlowHeightsKeepsTheBound(t *testing.T) {
	t.Parallel()
	const latency, recoveryAt = 3 * time.Second, 400 * time.Second
	for name, stopProposer := range map[string]func(*simulation, *host){
		"power_loss": func(s *simulation, proposer *host) { s.cutPower(proposer, 2*maxBlockGap) },
		"kill":       func(s *simulation, proposer *host) { s.killHost(proposer, 2*maxBlockGap) },
		"restart":    func(s *simulation, proposer *host) { s.killHost(proposer, 0) },
	} {
		runCaseOnSeeds(t, name, func(t *seededTest) {
			s := newSlowScenario(t, latency, recoveryAt)
			var stopped *host
			// The proposal arrives, and its segments or batches never do.
			s.dropsMessage = func(source, _ *host, message wire.Message) bool {
				if s.now < recoveryAt || stopped != nil {
					return false
				}
				if proposal, isProposal := message.(wire.Proposal); isProposal && s.now > recoveryAt+latency && len(proposal.Segments)+len(proposal.Ranges) > 0 {
					stopped = source
					s.scheduleAfter(10*time.Millisecond, func() { stopProposer(s, source) })
				}
				return getPlainKind(message) == wire.KindShard || getPlainKind(message) == wire.KindBatch
			}
			runScenario(t, s)
			require.NotNil(t, stopped)
		})
	}
}

func TestLostPrevotesAfterSlowHeightsKeepTheBound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const latency, recoveryAt, lossAt = 3 * time.Second, 200 * time.Second, 207 * time.Second
		s := newSlowScenario(t, latency, recoveryAt)
		// Every validator sees two of four prevotes, so the round seems able to commit for as long as its timeout has grown.
		var lostCount int
		dropVotesUntil(s, s.plan.faultsEndAt, func(source, destination *host, vote protocol.Vote) bool {
			isLost := s.now > lossAt && vote.Type == protocol.VotePrevote && !s.getElection().IsLeaderless(vote.Round) && (source.index-destination.index+4)%4 <= 2
			if isLost {
				lostCount++
			}
			return isLost
		})
		runScenario(t, s)
		require.Positive(t, lostCount)
	})
}

func TestSilentProposersInLateRoundsKeepTheBound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const lateRound = 18
		s := newScenario(t, 7, func(p *plan) { p.faultsEndAt = 150 * time.Second })
		var isRecovered bool
		isStopped := map[*host]bool{}
		s.dropsMessage = func(source, _ *host, message wire.Message) bool {
			vote, _ := extractVote(unwrapPacket(message))
			if isRecovered = isRecovered || (vote.Type == protocol.VoteTimeout && vote.Round+1 >= lateRound); !isRecovered && s.now > 80*time.Second {
				source.markImpaired(s.now + time.Second)
				return vote.Type == protocol.VotePrevote || isRepair(message)
			}
			if vote.Type == protocol.VoteProposal && vote.Round >= lateRound && !isStopped[source] && len(isStopped) < 2 {
				isStopped[source] = true
				source.process.crashAtDiskOperation(0, 2*maxBlockGap)
				return true
			}
			return false
		}
		runScenario(t, s)
		require.NotEmpty(t, isStopped)
	})
}

func TestTimeoutOfCommittedHeightIsAnsweredAtOnce(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, nil)
		var statusCount int
		s.scheduleAt(scenarioStart, func() {
			timeout := protocol.Vote{Ballot: protocol.Ballot{Height: s.hosts[0].process.height, Type: protocol.VoteTimeout}}
			statusCount = -s.result.Counters["message/wire.Status"]
			injectMessage(s.hosts[1], s.hosts[0], wire.Vote{Vote: timeout})
			statusCount += s.result.Counters["message/wire.Status"]
		})
		runScenario(t, s)
		require.Equal(t, 1, statusCount)
	})
}

func TestBudgetCoversACommitThatWasLearnedInALaterRound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, nil)
		const silence = 1100 * time.Millisecond
		var height uint64
		var committedAt time.Duration
		scheduleWhen(s, func() bool { return s.ledger.committedAt > scenarioStart }, func() {
			height = s.ledger.header.Height + 1
			scheduleWhen(s, func() bool { return s.ledger.header.Height == height }, func() {
				committedAt = s.now
				for _, other := range s.hosts[1:] {
					s.scheduleAfter(silence, func() { injectMessage(other, s.hosts[0], wire.Hello{}) })
				}
			})
		})
		// Host 0 alone receives the precommits of round 0, late, and is silent while the others vote in a further round.
		var withheld []func()
		s.dropsMessage = func(source, destination *host, message wire.Message) bool {
			switch vote, _ := extractVote(unwrapPacket(message)); {
			case height == 0:
			case isRepair(message):
				return s.ledger.header.Height <= height
			case vote.Height == height && vote.Type == protocol.VotePrecommit:
				if vote.Round == 0 && destination.index == 0 {
					withheld = append(withheld, func() { injectMessage(source, destination, message) })
				}
				for ; vote.Round > 0 && len(withheld) > 0; withheld = withheld[1:] {
					s.scheduleAfter(700*time.Millisecond, withheld[0])
				}
				return true
			case vote.Height == height+1:
				return source.index == 0 || (vote.Type == protocol.VotePrevote && !s.getElection().IsLeaderless(vote.Round))
			}
			return source.index == 0 && s.now < committedAt+silence && committedAt > 0
		}
		require.Positive(t, runScenario(t, s).Counters["branch/empty_leaderless_block"])
	})
}
