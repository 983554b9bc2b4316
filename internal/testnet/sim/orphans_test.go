package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// Each faulty proposer sends the outline of a valid block, which every validator executes and none prevotes. The
// next one names that block as its parent, so each failed round of the region supplies the excuse for the next.
func TestProposerThatExtendsUnproposedBlocksIsSuspended(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		outlinedHashes := map[uint64]protocol.Hash{}
		unproposedParent := behavior{name: "extend_unproposed_block", replace: func(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
			proposal, isProposal := message.(wire.Proposal)
			if isProposal && proposal.Vote.Round == 0 {
				outlinedHashes[proposal.Vote.Height] = proposal.Vote.BlockHash
				proposal.Header.ParentHash = outlinedHashes[proposal.Vote.Height-1]
				proposal.Vote.BlockHash = proposal.Header.ComputeHash()
				proposal.Vote = p.forgeVote(proposal.Vote.Ballot)
				p.simulation.scheduleAfter(250*time.Millisecond, func() { p.simulation.sendMessage(p, proposal, recipients) })
			}
			return canCarryProposal(message)
		}}
		s := newFaultyRegionScenario(t, shortBlockInterval, 20*time.Second, unproposedParent)
		offerLoad(s, 50)
		s.runTicksUntil(s.plan.faultsEndAt)
		t.requireNoViolation(s.result)
		require.Equal(t, 3, countSuspended(t, s))
	})
}

// At every third height only the next proposer and one other validator see the prevote certificate of round 0, so they sign early ballots
// for an orphan. Each such ballot may draw a fault on its signer, whose tasks and signing requests then outlast the loss of the parent.
func TestFaultsOfValidatorsThatSignForOrphansBreakNoPromise(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const duration = 25 * time.Second
		s, _ := newOverlapScenario(t, 7, duration)
		r, witnessesByHeight := s.getStream("orphan_faults"), map[uint64][2]*host{}
		isWitness := func(target *host, height uint64) bool {
			if _, exists := witnessesByHeight[height]; !exists {
				proposer := s.findFirstProposer(height + 1)
				witnessesByHeight[height] = [2]*host{proposer, s.hosts[(proposer.index+1+r.IntN(len(s.hosts)-1))%len(s.hosts)]}
			}
			return target == witnessesByHeight[height][0] || target == witnessesByHeight[height][1]
		}
		lastFaultHeight := uint64(0)
		s.dropsMessage = func(source, destination *host, message wire.Message) bool {
			vote, _ := extractVote(message)
			switch {
			case s.now < loadStartAt || s.now > loadStartAt+duration:
				return false
			case vote.Height%3 != 0 || vote.Type == 0:
				return message.Kind().WithoutRanges() == wire.KindVotes && destination.process != nil && destination.process.height%3 == 2
			case vote.Type == protocol.VotePrecommit && vote.Round == 0 && vote.Height > lastFaultHeight+3:
				lastFaultHeight = vote.Height
				inject := drawElement(r, slowWorkers, slowWorkers, slowSigner, disconnectSigner, crashAtSignerRequest, losePowerAtWrite, killProcess, pauseProcess)
				s.scheduleAfter(r.drawDuration(0, 30*time.Millisecond), func() { inject(s, source, r.drawDuration(100*time.Millisecond, 1500*time.Millisecond)) })
			}
			revealsLock := isWitness(source, vote.Height) && (vote.Round == 1 || vote.Type == protocol.VoteTimeout && vote.Round == 0)
			return !isWitness(destination, vote.Height) && (vote.Type == protocol.VotePrevote && vote.Round == 0 || revealsLock)
		}
		s.runTicksUntil(s.plan.faultsEndAt)
		t.requireNoViolation(s.result)

		orphanCount := 0
		for hash, header := range s.votes.headers {
			if header.Height <= s.ledger.header.Height && header.ParentHash != s.ledger.hashes[header.Height-1] {
				orphanCount++
				require.NotContains(t, s.votes.certifiedHeights, hash, "the orphan at height %d can have a prevote certificate", header.Height)
			}
		}
		t.Logf("%d orphans in %d heights", orphanCount, s.ledger.header.Height)
		require.Positive(t, orphanCount)
	})
}
