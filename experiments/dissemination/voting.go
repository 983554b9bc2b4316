package main

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"time"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// Each of voteRelayCount relays receives every vote of a phase, and each
	// validator receives the certificate from certificateCopyCount of them.
	voteRelayCount       = 16
	certificateCopyCount = 2
)

type tally struct {
	votes     []protocol.VerifiedVote
	hasVoted  bool
	hasQuorum bool
}

func (t *trial) getTally(ballot protocol.Ballot) *tally {
	if ballot.Type == protocol.VotePrevote {
		return &t.heights[ballot.Height].prevotes
	}
	return &t.heights[ballot.Height].precommits
}

func (t *trial) selectVoteRelays(ballot protocol.Ballot) (relays []uint16) {
	order := rand.New(rand.NewPCG(ballot.Height, uint64(ballot.Type))).Perm(len(t.keys))
	for _, index := range order[:min(voteRelayCount, len(order))] {
		relays = append(relays, uint16(index))
	}
	return relays
}

// advanceHeight requires t.mutex.
func (t *trial) advanceHeight(height int) {
	h := &t.heights[height]
	if h.proposal == nil || h.isCommitted {
		return
	}
	h.hasBody = h.hasBody || !slices.ContainsFunc(h.proposal.segmentIDs, func(id segmentID) bool { return !t.segments[id].isVerified })
	if !h.hasBody {
		return
	}
	t.castVote(h.proposal, protocol.VotePrevote)
	if h.prevotes.hasQuorum || h.precommits.hasQuorum {
		t.castVote(h.proposal, protocol.VotePrecommit)
	}
	if h.precommits.hasQuorum {
		h.isCommitted = true
		t.recordCommit(h.proposal)
	}
}

func (t *trial) castVote(block *proposal, voteType protocol.VoteType) {
	ballot := protocol.Ballot{Version: 1, Height: uint64(block.height), Type: voteType}
	if t.getTally(ballot).hasVoted {
		return
	}
	t.getTally(ballot).hasVoted, ballot.BlockHash = true, sha256.Sum256(codec.Encode(block))
	recipients := t.allIndexes
	if t.hasVoteRelays {
		recipients = t.selectVoteRelays(ballot)
	}
	vote := protocol.Vote{Ballot: ballot, ValidatorIndex: uint16(t.index), Signature: t.key.Sign(ballot.ComputeDigest(genesis))}
	t.send(kindVote, vote, recipients...)
}

// handleVote verifies no vote beyond the quorum.
func (t *trial) handleVote(vote protocol.Vote) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.getTally(vote.Ballot)
	if t.validators.IsQuorum(uint64(len(current.votes))) {
		return
	}
	current.votes = append(current.votes, mustSucceed(vote.Verify(genesis, t.validators)))
	if !t.validators.IsQuorum(uint64(len(current.votes))) {
		return
	}
	if t.hasVoteRelays {
		t.relayCertificate(mustSucceed(protocol.BuildCertificate(t.validators, current.votes)).Certificate())
	}
	current.hasQuorum = true
	t.advanceHeight(int(vote.Height))
}

func (t *trial) relayCertificate(certificate protocol.Certificate) {
	relays := t.selectVoteRelays(certificate.Ballot)
	position := slices.Index(relays, uint16(t.index))
	t.send(kindCertificate, certificate, slices.DeleteFunc(slices.Clone(t.peerIndexes), func(index uint16) bool {
		return (int(index)+position)%len(relays) >= certificateCopyCount
	})...)
}

func (t *trial) handleCertificate(certificate protocol.Certificate) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.getTally(certificate.Ballot); !current.hasQuorum {
		mustSucceed(certificate.Verify(genesis, t.validators))
		current.hasQuorum = true
		t.advanceHeight(int(certificate.Height))
	}
}

func (t *trial) recordCommit(block *proposal) {
	now := time.Since(t.startTime)
	if cutoff := t.getCutoff(block.height); t.isMeasured(cutoff) {
		t.result.Quorum.addSample(now - cutoff)
	}
	for _, id := range block.segmentIDs {
		for _, arrivalTime := range t.segments[id].ownArrivalTimes {
			t.result.Latency.addSample(now - arrivalTime)
		}
		// A proposer that lacks the previous proposal lists its batches again.
		t.segments[id].ownArrivalTimes = nil
	}
}
