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

// A bare quorum keeps only its links to one hub. The delay depends on how soon each validator tries that hub.
func TestQuorumWithCollectorsCommitsThroughOneRelay(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const validatorCount, onlineCount = 13, 9
		for hubIndex := range onlineCount {
			s := newCollectingNetwork(t, validatorCount)
			s.runTicksUntil(4 * time.Second)
			for _, target := range s.hosts[onlineCount:] {
				s.killHost(target, time.Minute)
			}
			s.runTicksUntil(8 * time.Second)
			s.cutLinks(s.hosts[:onlineCount], func(first, second, _ int) bool { return first != hubIndex && second != hubIndex }, false, time.Minute)
			s.runTicksUntil(s.now + maxBlockGap + time.Second)
			t.requireNoViolation(s.result)
		}
	})
}

// The outgoing set commits its last block, and stops before the validator that is the new quorum has seen a precommit.
func TestNewQuorumCommitsWithoutTheLastBlockOfTheOutgoingSet(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, func(p *plan) { p.changedPowers[3] = 100 })
		isLastHeight := func() bool { return s.ledger.system.Validators.Hash() != s.ledger.system.NextValidators.Hash() }
		for !isLastHeight() {
			s.runTick()
		}
		s.dropsMessage = func(_, destination *host, message wire.Message) bool {
			vote, _ := extractVote(message)
			return destination.index == 3 && (vote.Type == protocol.VotePrecommit || slices.Contains([]wire.Kind{wire.KindBlock, wire.KindVotes}, message.Kind().WithoutRanges()))
		}
		for isLastHeight() {
			s.runTick()
		}
		for _, target := range s.hosts[:3] {
			s.killHost(target, time.Minute)
		}
		height := s.ledger.header.Height
		s.runTicksUntil(s.now + maxBlockGap)

		t.requireNoViolation(s.result)
		require.Greater(t, s.ledger.header.Height, height, "no block follows")
	})
}

func TestProposerThatClientsSaturateIsNotSuspended(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const saturatedAt, endAt = 10 * time.Second, 90 * time.Second
		s := newLoadedScenario(t, 7, release.Number, endAt)
		s.observeBlock = func(uint32) {
			if proposer := s.listNextProposers()[0]; proposer.index < 2 && s.now > saturatedAt {
				proposer.workStalledUntil = s.now + 2*time.Second
			}
		}
		s.runTicksUntil(endAt)

		t.requireNoViolation(s.result)
		require.Zero(t, s.result.Counters["log/a proposer is suspended"], "a correct proposer is suspended")
	})
}
