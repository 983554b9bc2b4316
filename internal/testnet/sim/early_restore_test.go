package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// canCommit reports whether message can give recipient the commit certificate of height, or of a later one. A recipient
// that is further behind still gets repaired votes and blocks, but no precommit that it would keep for that height.
func canCommit(message wire.Message, recipient *host, height uint64) bool {
	message = unwrapPacket(message)
	vote, _ := extractVote(message)
	isPrecommit := vote.Type == protocol.VotePrecommit && vote.Height >= height
	isReply := message.Kind().WithoutRanges() == wire.KindVotes || message.Kind() == wire.KindBlock || message.Kind() == wire.KindHeaders
	return isPrecommit || (isReply && recipient.process.height+1 >= height)
}

// runUntilCondition reports whether isSatisfied has become true within timeout.
func runUntilCondition(s *simulation, timeout time.Duration, isSatisfied func() bool) bool {
	for deadline := s.now + timeout; !isSatisfied(); {
		if s.now >= deadline || s.result.Violation != nil {
			return false
		}
		s.startStoppedHosts()
		s.maintainLinks()
		s.runUntil(s.now + time.Millisecond)
	}
	return true
}

func hasEarlyPrevoteAt(record signer.Record, height uint64) bool {
	count := len(record.EarlyBallots)
	return count > 0 && record.EarlyBallots[count-1].Height == height && record.EarlyBallots[count-1].Type == protocol.VotePrevote
}

func requireVotingAgain(t *seededTest, s *simulation, target *host) {
	t.Helper()
	s.dropsMessage = nil
	s.runTicksUntil(s.now + 3*maxBlockGap)
	t.requireNoViolation(s.result)
	require.Equal(t, nodeinfo.ModeVoting, target.process.availability.Mode, target.process.availability.Reason)
	require.GreaterOrEqual(t, target.process.votedHeight, s.ledger.header.Height)
}

// Only the subject commits H+1. It precommits H+2 on the early prevotes of the others, and prevotes its own block of H+3 early.
// After a wipe, all the others answer its handshake with H, so its fence is as low as a fence can be.
func TestFenceCoversAnEarlyPrevoteThreeHeightsAboveTheHandshake(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s, _ := newOverlapScenario(t, 4, time.Minute)
		subject, headHeight := s.hosts[0], uint64(0)
		s.runTicksUntil(loadStartAt + 2*time.Second)
		for attempt := 0; !hasEarlyPrevoteAt(subject.process.signer.Record(), headHeight+3); attempt++ {
			require.Less(t, attempt, 30, "the subject has never proposed H+3")
			s.dropsMessage = nil
			s.runTicksUntil(s.now + s.getStream("fault_time").drawDuration(time.Second, 1500*time.Millisecond))
			headHeight = s.ledger.header.Height + 2
			s.dropsMessage = func(_, destination *host, message wire.Message) bool {
				return destination != subject && canCommit(message, destination, headHeight+1)
			}
			runUntilCondition(s, 1500*time.Millisecond, func() bool { return hasEarlyPrevoteAt(subject.process.signer.Record(), headHeight+3) })
		}
		s.runUntil(s.now + 200*time.Millisecond)
		require.True(t, wipeDisk(s, subject, 0))
		require.True(t, runUntilCondition(s, 2*maxBlockGap, func() bool { return subject.process != nil && subject.process.signer.Record().FenceHeight > 0 }))
		require.Equal(t, headHeight+2, subject.process.signer.Record().FenceHeight)
		requireVotingAgain(t, s, subject)
	})
}

// stallBetweenHeights loses every precommit of one height until getRecord has an early prevote of the next, and returns the former height.
// It calls afterPrecommit if it sees the precommit of that height without an early ballot.
func stallBetweenHeights(t *seededTest, s *simulation, getRecord func() signer.Record, afterPrecommit func()) (height uint64) {
	t.Helper()
	height = s.ledger.header.Height + 4
	s.dropsMessage = func(_, destination *host, message wire.Message) bool {
		return canCommit(message, destination, height)
	}
	require.True(t, runUntilCondition(s, maxBlockGap, func() bool { return getRecord().Lock != nil && getRecord().Lock.Height == height }))
	if len(getRecord().EarlyBallots) == 0 {
		afterPrecommit()
	}
	require.True(t, runUntilCondition(s, time.Second, func() bool { return hasEarlyPrevoteAt(getRecord(), height+1) }))
	return height
}

// The backup holds the highest ballot of its key, and lacks those of a later round of the parent. Only one detector can show that.
func TestRestoreThatKeepsAnEarlyPrevoteAndLosesALaterRoundIsFenced(t *testing.T) {
	t.Parallel()
	for _, method := range []restoreMethod{dataImage, wholeImage} {
		runCaseOnSeeds(t, string(method), func(t *seededTest) {
			s, _ := newOverlapScenario(t, 4, 20*time.Second)
			subject := s.hosts[0]
			getRecord := func() signer.Record { return subject.process.signer.Record() }
			s.runTicksUntil(loadStartAt + 2*time.Second)
			height := stallBetweenHeights(t, s, getRecord, func() {})
			s.takeBackup(subject)
			isStalled := s.dropsMessage
			s.dropsMessage = func(source, destination *host, message wire.Message) bool {
				vote, _ := extractVote(unwrapPacket(message))
				isHidden := method == dataImage && source == subject && vote.Height == height && !vote.CanBeEarly()
				return isHidden || isStalled(source, destination, message)
			}
			require.True(t, runUntilCondition(s, maxBlockGap, func() bool { return getRecord().Lock.Round > 0 }))
			s.runUntil(s.now + 200*time.Millisecond)
			require.Equal(t, height, getRecord().GetLastBallot().Height)

			s.restoreBackup(subject, method)
			require.True(t, runUntilCondition(s, 2*maxBlockGap, func() bool { return subject.process != nil && getRecord().FenceHeight > 0 }), "the restore is not detected")
			requireVotingAgain(t, s, subject)
		})
	}
}

func newOverlappingPairScenario(t *seededTest) (*simulation, *pair) {
	s := newPairScenario(t, 1, func(p *plan) { p.blockInterval, p.regions = shortBlockInterval, newFleetRegionPlan(true, false) })
	schedulePayments(s, 8*time.Second)
	runPairs(t, s, 2*time.Second)
	return s, s.hosts[0].pair
}

// The successor has neither block, and the quorum needs it for the stalled height and for its child.
func TestStandbyTakesOverBetweenTwoHeights(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s, shared := newOverlappingPairScenario(t)
		predecessor := shared.findActiveHost()
		height := stallBetweenHeights(t, s, func() signer.Record { return shared.service.GetState().Record }, func() {})
		record := shared.service.GetState().Record
		require.NotNil(t, record.Lock)
		s.killHost(predecessor, 10*time.Second)
		s.killHost(s.hosts[1], 10*time.Second)
		runPairs(t, s, time.Second)
		s.dropsMessage = nil
		runPairs(t, s, maxBlockGap)
		require.Greater(t, s.ledger.header.Height, height+1)
		require.Equal(t, record.Lock.BlockHash, s.ledger.hashes[height])
		runPairs(t, s, 15*time.Second)
		requireHealthyPair(t, s, shared)
		require.NotSame(t, predecessor, shared.findActiveHost())
	})
}

// No peer receives the early prevote, so only the nodes of the signer know that its image lacks one.
func TestSignerThatLosesOnlyAnEarlyPrevoteIsFenced(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s, shared := newOverlappingPairScenario(t)
		hasBackup, backup := false, shared.disk
		for attempt := 0; !hasBackup; attempt++ {
			require.Less(t, attempt, 5, "the early prevote has always shared a write with the precommit")
			s.dropsMessage = nil
			runPairs(t, s, 500*time.Millisecond)
			stallBetweenHeights(t, s, func() signer.Record { return shared.service.GetState().Record }, func() {
				hasBackup, backup = true, shared.disk.CloneImage()
				isStalled := s.dropsMessage
				s.dropsMessage = func(source, destination *host, message wire.Message) bool {
					vote, _ := extractVote(unwrapPacket(message))
					return (source.pair == shared && vote.CanBeEarly()) || isStalled(source, destination, message)
				}
			})
		}
		s.runUntil(s.now + 20*time.Millisecond)
		s.restoreSigner(shared, backup, wholeImage)
		runPairs(t, s, 2*time.Second)
		s.dropsMessage = nil
		runPairs(t, s, 15*time.Second)
		require.Positive(t, shared.service.GetState().FenceHeight)
		requireHealthyPair(t, s, shared)
	})
}

func TestPairSurvivesRandomFaultsWhileHeightsOverlap(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const faultDuration = 20 * time.Second
		s, shared := newOverlappingPairScenario(t)
		r, earlyCount := newRandom(t.seed), 0
		s.scheduleAfter(6*time.Second, func() { schedulePayments(s, faultDuration-6*time.Second) })
		for endAt := s.now + faultDuration; s.now < endAt; runPairs(t, s, r.drawDuration(0, 3*time.Second)) {
			hasEarlyBallot := func() bool { return shared.service != nil && len(shared.service.GetState().EarlyBallots) > 0 }
			if runUntilCondition(s, time.Second, hasEarlyBallot) {
				earlyCount++
			}
			injectPairFault(s, r, shared)
		}
		runPairs(t, s, 45*time.Second)
		require.Positive(t, earlyCount)
		requireHealthyPair(t, s, shared)
		require.Less(t, s.now-s.ledger.committedAt, maxBlockGap)
		require.Empty(t, s.workload.pending)
	})
}
