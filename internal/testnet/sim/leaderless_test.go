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

// The Byzantine validator is otherwise silent, and at every eighth height the prevotes of rounds 0 and 1 are lost.
// That height reaches the leaderless round, which keeps the bound even if a certificate is revealed late.
func TestLateCertificateDoesNotSplitTheLeaderlessRound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const duration, lossPeriod = time.Minute, 8
		silence := behavior{name: "stay_silent", replace: func(p *process, _ wire.Message, _ []protocol.PublicKey) bool {
			return p.simulation.now >= scenarioStart-maxBlockGap
		}}
		// The timing of the Byzantine validator works on about half of the seeds.
		var longestGaps [2][8]time.Duration
		for index, added := range []behavior{{name: "none"}, {name: "reveal_certificate_late", react: revealCertificateLate}} {
			scenario := newLoadedScenario(t, 4, release.Number, scenarioStart+duration, silence, added)
			for offset := range longestGaps[index] {
				s := t.newSimulation(t.seed*uint64(len(longestGaps[index]))+uint64(offset), scenario.plan)
				s.dropsMessage = func(_, _ *host, message wire.Message) bool {
					vote, _ := extractVote(message)
					isLost := vote.Type == protocol.VotePrevote && vote.Round < 2 || message.Kind().WithoutRanges() == wire.KindVotes
					return isLost && s.now >= scenarioStart && s.ledger.header.Height%lossPeriod == 0
				}
				s.runTicksUntil(scenarioStart)
				longestGaps[index][offset] = measureLongestGap(s, scenarioStart+duration)
			}
		}
		require.LessOrEqual(t, slices.Max(longestGaps[0][:]), maxBlockGap)
		requireAtMost(t, slices.Max(longestGaps[1][:]), maxBlockGap, "the gap exceeds the bound")
	})
}

// revealSupportLate completes a certificate of round 1 privately. While one correct validator
// chooses its block of the leaderless round, it gets that certificate with a precommit and a prevote.
func revealSupportLate(p *process, source *host, message wire.Message) bool {
	s := p.simulation
	timeout, _ := extractVote(message)
	target := s.hosts[slices.IndexFunc(s.hosts, func(candidate *host) bool { return !candidate.isByzantine })]
	if timeout.Type != protocol.VoteTimeout || timeout.Round != 1 || source != target {
		return false
	}
	for _, sent := range s.votes.ballots[voterHeight{source, timeout.Height}] {
		if sent.Type != protocol.VotePrevote || sent.Round != 1 || !s.canHaveCertificate(sent.Ballot) {
			continue
		}
		precommit, prevote, certificate := sent.Ballot, sent.Ballot, s.completeCertificate(sent.Ballot)
		precommit.Type, prevote.Round = protocol.VotePrecommit, 2
		// Successive attacks cover every phase of the choice.
		p.scheduleEvent(time.Duration(timeout.Height/8%12)*50*time.Millisecond, func() {
			for _, ballot := range []protocol.Ballot{timeout.Ballot, precommit, prevote} {
				revealed := wire.Vote{Vote: p.forgeVote(ballot)}
				if ballot.Type == protocol.VoteTimeout {
					revealed.Certificate = certificate
				}
				injectMessage(p.host, target, revealed)
			}
		})
		return true
	}
	return false
}

// The other correct validators learn of the support only from the one that accepts it. The quorum needs all three.
func TestLateSupportDoesNotSplitTheLeaderlessRound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const duration, lossPeriod = 2 * time.Minute, 8
		silence := behavior{name: "stay_silent", replace: func(p *process, _ wire.Message, _ []protocol.PublicKey) bool {
			return p.simulation.now >= scenarioStart-maxBlockGap
		}}
		s := newLoadedScenario(t, 4, release.Number, scenarioStart+duration, silence, behavior{name: "reveal_support_late", react: revealSupportLate})
		// Of the copies of votes, only the relayed precommits arrive.
		s.dropsMessage = func(_, _ *host, message wire.Message) bool {
			vote, _ := extractVote(message)
			copies, isCopy := message.(wire.Votes)
			isRelayed := len(copies.Votes) == 1 && copies.Votes[0].Type == protocol.VotePrecommit
			isLost := vote.Type == protocol.VotePrevote && vote.Round < 2 || isCopy && !isRelayed
			return isLost && s.now >= scenarioStart && s.ledger.header.Height%lossPeriod == 0
		}
		var certifiedCount, emptyCount int
		s.observeBlock = func(round uint32) {
			require.LessOrEqual(t, round, uint32(2), "the leaderless round of height %d has failed", s.ledger.header.Height)
			if s.ledger.header.ProposerIndex == protocol.NoProposer {
				emptyCount++
			} else if round == 2 {
				certifiedCount++
			}
		}
		require.LessOrEqual(t, measureLongestGap(s, scenarioStart+duration), maxBlockGap)
		t.requireNoViolation(s.result)
		require.Positive(t, emptyCount, "no support came too late")
		require.Positive(t, certifiedCount, "no support came in time")
	})
}
