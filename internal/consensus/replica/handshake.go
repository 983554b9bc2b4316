package replica

import (
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// handshake decides when a starting validator may sign. Its disk may be old or
// empty, so it first learns from a quorum what an earlier process could have signed.
type handshake struct {
	isComplete bool
	// isRecordStale means that the signing record is missing or lacks a known vote.
	isRecordStale bool
	// isOverridden means that the operator accepts the risk of forgotten votes.
	isOverridden bool
	// forgottenBallot is, under an override, the latest own ballot that the record lacks.
	forgottenBallot protocol.Ballot
	// maxForgottenHeight bounds the votes of earlier processes, once isComplete.
	maxForgottenHeight uint64
	fenceHeight        uint64
	helloAt            time.Duration
}

func newHandshake(signer *signer.Signer) handshake {
	record := signer.Record()
	return handshake{isRecordStale: !signer.HasRecord() || record.IsStale, isOverridden: record.IsOverridden, fenceHeight: record.FenceHeight}
}

func (r *Replica) handleHello(sender *peer, hello wire.Hello) {
	record := r.config.Signer.Record()
	// The height of a wiped node bounds nothing until its own handshake is complete. The sender asks again.
	if r.handshake.isRecordStale && !r.handshake.isComplete && len(record.Ballots) == 0 {
		return
	}
	// The log is ahead of the head if this release cannot replay its last blocks.
	height := max(r.head.Header.Height, r.config.Chain.Log().Height())
	// The log may have been truncated or replaced, but a ballot shows that its parent was committed here.
	if len(record.Ballots) > 0 {
		height = max(height, record.Ballots[0].Height-1)
	}
	// A forgotten precommit at the fence can still complete a certificate.
	if record.FenceHeight > 0 {
		height = max(height, record.FenceHeight-1)
	}
	r.environment.Send(wire.HelloReply{Nonce: hello.Nonce, Height: height, LastVote: sender.lastVote}, sender.key)
}

func (r *Replica) handleHelloReply(sender *peer, reply wire.HelloReply) {
	if reply.Nonce != r.config.Nonce {
		return
	}
	// Every reply follows this process's start, so the lowest suffices. A false height
	// must not keep its sender from counting once that is repaired.
	if sender.helloHeight == nil || reply.Height < *sender.helloHeight {
		sender.helloHeight = &reply.Height
	}
	if vote := reply.LastVote; vote != nil && r.self.key.Verify(vote.ComputeDigest(r.genesis), vote.Signature) {
		r.checkOwnBallot(vote.Ballot)
	}
	r.requestAdvance()
}

// hasCaughtUpWith reports whether other has answered the handshake and this node
// has itself verified the height in that answer. A false height thus never counts.
func (r *Replica) hasCaughtUpWith(other *peer) bool {
	return other.helloHeight != nil && *other.helloHeight <= r.head.Header.Height
}

// hasQuorumOfReplies counts this node too, unless its record is stale.
func (r *Replica) hasQuorumOfReplies(h *height) bool {
	return h.validators.IsQuorum(h.sumPower(func(index int) bool {
		return r.hasCaughtUpWith(h.peers[index]) || (index == h.selfIndex && !r.handshake.isRecordStale)
	}))
}

// isHandshakeSufficient reports whether the replies allow signing at the current
// height. An intact record needs no fence, and so no bound on later heights: the
// last height of a validator set does not wait for a quorum of the next set.
func (r *Replica) isHandshakeSufficient() bool {
	return r.handshake.isComplete || (!r.handshake.isRecordStale && r.hasQuorumOfReplies(r.current))
}

// advanceHandshake completes once a quorum of the set of head+2 has answered with
// heights up to the head. Height head+2 then had no certificate, whose signers
// would have committed head+1, so no earlier process signed above head+2.
func (r *Replica) advanceHandshake() {
	state, h := &r.handshake, r.next
	if state.isComplete {
		return
	}
	if !r.hasQuorumOfReplies(h) {
		r.repeatHello()
		return
	}
	state.isComplete, state.maxForgottenHeight = true, h.number
	if state.isRecordStale {
		r.setFence()
	}
	// The other validators may be starting too, so leave them time to connect.
	r.progressAt = r.environment.Now()
	r.current.round.proposeAt = max(r.current.round.proposeAt, r.progressAt+collectionDelay)
	r.current.postponeLeaderlessRound(proposerBudget)
	r.logger.Info("completed the restart handshake", "height", r.head.Header.Height, "fence_height", state.fenceHeight)
}

func (r *Replica) repeatHello() {
	if !r.isDue(r.handshake.helloAt + resendInterval) {
		return
	}
	r.handshake.helloAt = r.environment.Now()
	for _, other := range r.peers {
		if other.isConnected && other.helloHeight == nil {
			r.environment.Send(wire.Hello{Nonce: r.config.Nonce}, other.key)
		}
	}
}

// checkOwnBallot compares a ballot that this node's key verifiably signed with
// the signing record.
func (r *Replica) checkOwnBallot(ballot protocol.Ballot) {
	state := &r.handshake
	switch {
	case r.config.Signer.Covers(ballot):
	case state.isComplete && ballot.Height > state.maxForgottenHeight:
		r.halt(nodeinfo.ModeDuplicateKey, fmt.Sprintf(
			"another process signed a %s at height %d, round %d with this node's key", ballot.Type, ballot.Height, ballot.Round))
	case state.isOverridden && ballot.CompareStep(state.forgottenBallot) > 0:
		state.forgottenBallot = ballot
	case !state.isOverridden && !state.isRecordStale:
		// A completed handshake counted this node's own power, so its bound no longer holds.
		state.isComplete, state.isRecordStale = false, true
		if err := r.config.Signer.MarkStale(); err != nil {
			r.fail(fmt.Errorf("mark the signing record as stale: %w", err))
		}
	}
}

// endForgottenRound records a timeout for the round of the latest forgotten
// ballot. A timeout conflicts with nothing, and the signer then refuses every
// ballot up to that round, so no vote that a peer returned is contradicted.
func (r *Replica) endForgottenRound() {
	forgotten := r.handshake.forgottenBallot
	timeout := protocol.Ballot{Version: r.head.System.Version, Height: forgotten.Height, Round: forgotten.Round, Type: protocol.VoteTimeout}
	hasEnded := slices.ContainsFunc(r.config.Signer.Record().Ballots, func(signed protocol.Ballot) bool { return signed.CompareStep(timeout) >= 0 })
	if timeout.Height == r.current.number && !hasEnded {
		r.signBallot(timeout, nil)
	}
}

func (r *Replica) setFence() {
	state := &r.handshake
	state.fenceHeight = max(state.fenceHeight, state.maxForgottenHeight)
	if err := r.config.Signer.SetFence(state.fenceHeight); err != nil {
		r.fail(fmt.Errorf("record the fence at height %d: %w", state.fenceHeight, err))
		return
	}
	r.logger.Warn("the signing record is missing or older than this key's votes; signing nothing up to the fence",
		"fence_height", state.fenceHeight)
}

// HandleDuplicateKey records that a peer refused a session because another
// responsive process holds this node's key.
func (r *Replica) HandleDuplicateKey(reportedBy protocol.PublicKey) {
	r.getPeer(reportedBy).reportsDuplicate = true
	r.requestAdvance()
}
