package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// The backup lacks two rounds of one height and the early prevote of the next. The quorum needs the subject at both.
func TestOverrideBetweenTwoHeightsSignsNoForgottenStepAgain(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s, _ := newOverlapScenario(t, 4, 30*time.Second)
		subject := s.hosts[0]
		getRecord := func() signer.Record { return subject.process.signer.Record() }
		s.runTicksUntil(loadStartAt + 2*time.Second)
		s.takeBackup(subject)
		height := stallBetweenHeights(t, s, getRecord, func() {})
		require.True(t, runUntilCondition(s, maxBlockGap, func() bool { return getRecord().Lock.Round > 0 }))
		s.runUntil(s.now + 200*time.Millisecond)
		lastRounds := map[uint64]uint32{height: getRecord().GetLastBallot().Round, height + 1: 0}

		s.killHost(s.hosts[3], time.Hour)
		s.restoreBackup(subject, fileCopy)
		subject.canDetectRestore = false
		stopped, err := signer.Open(subject.disk, config.SignerDirectory(homeDirectory), config.Default().SigningMarkPath(homeDirectory), subject.key, s.ledger.system.Genesis)
		require.NoError(t, err)
		require.True(t, stopped.Record().IsStale)
		require.NoError(t, stopped.OverrideFence())
		require.NoError(t, stopped.Close())

		var repeatedSteps []protocol.Ballot
		s.dropsMessage = func(source, _ *host, message wire.Message) bool {
			vote, _ := extractVote(unwrapPacket(message))
			if lastRound, isForgotten := lastRounds[vote.Height]; source == subject && isForgotten && vote.Round <= lastRound && vote.Type != protocol.VoteTimeout {
				repeatedSteps = append(repeatedSteps, vote.Ballot)
			}
			return false
		}
		hasProgressed := runUntilCondition(s, 3*maxBlockGap, func() bool { return s.ledger.header.Height > height+1 })
		t.requireNoViolation(s.result)
		require.Empty(t, repeatedSteps)
		require.True(t, hasProgressed)
		requireVotingAgain(t, s, subject)
	})
}

// Each signer in turn holds a request for up to several heights, so early and ordinary ballots wait together through commits and later rounds.
func TestSlowSignersKeepTheOrderOfTwoHeights(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const duration = 20 * time.Second
		s, _ := newOverlapScenario(t, 7, duration+3*maxBlockGap)
		r := newRandom(t.seed)
		s.runTicksUntil(loadStartAt + 2*time.Second)
		for endAt := s.now + duration; s.now < endAt && s.result.Violation == nil; s.runTicksUntil(s.now + r.drawDuration(0, 300*time.Millisecond)) {
			target := drawElement(r, s.hosts...)
			// The next ballot after a precommit of round 0 is usually early.
			runUntilCondition(s, time.Second, func() bool {
				lock := target.process.signer.Record().Lock
				return lock != nil && lock.Height > target.process.height
			})
			drawElement(r, slowSigner, disconnectSigner)(s, target, r.drawDuration(50*time.Millisecond, time.Second))
		}
		requireVotingAgain(t, s, s.hosts[0])
		require.Positive(t, s.result.Counters["branch/early_prevote"])
		require.Positive(t, s.result.Counters["branch/signer_reply_after_commit"])
	})
}
