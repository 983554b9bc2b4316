package replica

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/protocol"
)

// advanceRoundTimers times out of the current round, and repeats the own votes while it is stalled.
func (r *Replica) advanceRoundTimers() {
	h := r.current
	if h.machine.CommitCertificate() != nil {
		return
	}
	if h.machine.IsVoting() && h.machine.Step() < protocol.VoteTimeout && r.isRoundOver() {
		r.logger.Warn("round timed out", "height", h.Height(), "round", h.machine.Round(),
			"has_proposal", h.round.hasProposal, "transaction_count", h.round.transactionCount, "step", int(h.machine.Step()))
		h.machine.TimeOut()
		r.performEffects()
	}
	// Resends do not slow down with the timeouts: they end a long round as soon as the network recovers.
	if r.isDue(max(h.round.proposeAt, h.round.resentAt, h.round.votedAt) + h.computeResendInterval()) {
		h.round.resentAt = r.environment.Now()
		r.environment.Send(r.self.Status(), r.table.ListConnectedKeys()...)
		r.sendOwnVotes(h.OtherKeys()...)
	}
}

// isRoundOver applies the two rules that keep the 5 s bound whatever the timeouts have grown to.
// The round before a leaderless one ends at leaderlessAt, and a round outlasts
// its base timeout only while it can still commit.
func (r *Replica) isRoundOver() bool {
	h := r.current
	// A round that cannot finish is skipped: a certificate formed as it ends would split the leaderless round.
	isTooShort := h.leaderlessAt < h.round.proposeAt+proposalTimeout
	if consensus.IsLeaderless(h.machine.Round()+1) && (isTooShort || r.isDue(h.leaderlessAt)) {
		return true
	}
	if !r.isDue(h.round.proposeAt + h.computeBaseTimeout()) {
		return false
	}
	return r.isDue(h.round.proposeAt+h.computeBaseTimeout()+r.computeExtension()) || !r.canRoundCommit()
}

func (h *height) computeBaseTimeout() time.Duration {
	timeout := roundTimeout
	if !h.round.isClosed && h.machine.Step() < protocol.VotePrevote && !consensus.IsLeaderless(h.machine.Round()) {
		timeout = proposalTimeout
	} else if h.machine.Round() == 0 {
		timeout += firstRoundAllowance
	}
	return timeout + h.computeScaleAllowance()
}

// computeExtension returns by how much the current round may outlast its base timeout.
func (r *Replica) computeExtension() time.Duration {
	h := r.current
	extension := timeoutIncrement * time.Duration(min(maxTimeoutIncrements, int(h.machine.Round()/3)+r.capacity.slowHeightCount))
	if h.isNearQuorum() {
		return max(extension, nearQuorumAllowance)
	}
	return extension
}

// isNearQuorum reports whether a proposal of this round lacks the prevotes of at most 2% of power.
func (h *height) isNearQuorum() bool {
	return h.Validators().IsQuorum(h.computeLeadingPrevotePower() + h.Validators().TotalPower()/50)
}

// canRoundCommit reports whether slowness alone can explain that the round has not committed: a
// quorum is still in the round, its prevotes are not split, and this node refuses nothing.
func (r *Replica) canRoundCommit() bool {
	h, round := r.current, r.current.machine.Round()
	highest := h.machine.HighestCertificate()
	// With a prevote certificate, the prevoters of other blocks precommit too.
	isCertified := highest != nil && highest.Ballot().Round == round
	var openPower, leadingPower uint64
	prevotePower := map[protocol.Hash]uint64{}
	for index := range h.peers {
		if !r.isInRound(index) {
			continue
		}
		if blockHash, hasPrevoted := h.machine.FindVote(index, round, protocol.VotePrevote); hasPrevoted && !isCertified {
			prevotePower[blockHash] += h.Validators().At(index).Power
			leadingPower = max(leadingPower, prevotePower[blockHash])
		} else {
			openPower += h.Validators().At(index).Power
		}
	}
	return h.Validators().IsQuorum(openPower+leadingPower) && r.expectsToPrecommit()
}

// isInRound reports whether the validator has precommitted in the current round, or still may.
func (r *Replica) isInRound(validatorIndex int) bool {
	h, round, validator := r.current, r.current.machine.Round(), r.current.peers[validatorIndex]
	_, hasPrevoted := h.machine.FindVote(validatorIndex, round, protocol.VotePrevote)
	_, hasPrecommitted := h.machine.FindVote(validatorIndex, round, protocol.VotePrecommit)
	// A prevote from before a restart counts only once the new process has begun to vote.
	isVoting := h.IsAvailable(validatorIndex) || (hasPrevoted && validator.Status().ProposeFrom != 0)
	return hasPrecommitted || (isVoting && !h.machine.HasTimedOut(validatorIndex, round) && r.isResponsive(validator))
}

// isResponsive reports whether the validator was recently heard at the current height.
// In a stalled round it repeats its status every resend interval from the cutoff on.
func (r *Replica) isResponsive(validator *peer) bool {
	h, heardAt := r.current, r.current.round.proposeAt
	if validator.Status().Height+1 >= h.Height() {
		heardAt = max(heardAt, validator.HeardAt())
	}
	return validator == r.self || (validator.IsConnected() && !r.isDue(heardAt+2*h.computeResendInterval()+validator.RoundTrip()))
}

// expectsToPrecommit reports whether this node lacks only messages or local work that are under way.
// Peers cannot tell its refusal from slowness, so it must time out for them to stop waiting.
func (r *Replica) expectsToPrecommit() bool {
	h, round := r.current, r.current.machine.Round()
	if highest := h.machine.HighestCertificate(); highest != nil {
		if certified := h.findCandidate(highest.Ballot().BlockHash); certified != nil && certified.err != nil {
			return false
		}
	}
	return !h.round.isResumed && (h.machine.Step() >= protocol.VotePrevote || consensus.IsLeaderless(round) || r.isAwaitingBlock())
}

// isAwaitingBlock reports whether the round's block may still be on its way or being checked.
// It requires that this node has not prevoted.
func (r *Replica) isAwaitingBlock() bool {
	h, round := r.current, r.current.machine.Round()
	canSend := func(index int) bool { return !h.machine.HasTimedOut(index, round) && r.isInRound(index) }
	if h.round.hasProposal {
		return slices.ContainsFunc(h.proposals, func(proposed *proposal) bool {
			index := proposed.Vote.ValidatorIndex
			return proposed.Vote.Round == round && r.ranksWithin(1, h, round, index) && canSend(int(index)) && !h.isChecked(proposed)
		})
	}
	// Others may be waiting for this node to propose. If each waits only for a better rank, none waits in a cycle.
	if h.round.proposer == nil || (h.round.proposer != r.self && r.ranksWithin(1, h, round, uint16(h.SelfIndex()))) {
		return false
	}
	// A proposal precedes its proposer's prevote.
	proposerIndex := slices.Index(h.peers, h.round.proposer)
	_, hasPrevoted := h.machine.FindVote(proposerIndex, round, protocol.VotePrevote)
	return canSend(proposerIndex) && !hasPrevoted
}

// isChecked reports whether no work on the proposal remains.
func (h *height) isChecked(proposed *proposal) bool {
	if block := h.findCandidate(proposed.Vote.BlockHash); block != nil {
		return block.execution == taskDone && block.saving == taskDone
	}
	return proposed.assembly == taskDone && proposed.Certificate == nil
}

// scheduleLeaderlessRound starts the current height's budget at parentCommittedAt. A
// connected node learns of a commit within one resend, so an earlier time means an outage.
func (r *Replica) scheduleLeaderlessRound(parentCommittedAt time.Duration) {
	h := r.current
	startedAt := max(parentCommittedAt, h.beganAt-resendInterval)
	h.leaderlessAt = startedAt + max(r.getBlockInterval(), time.Second) + proposerBudget + 2*h.computeScaleAllowance()
}

// estimateFirstCommit returns how early another node may have committed the decided height, or zero if that is unknown.
func (h *height) estimateFirstCommit() time.Duration {
	switch {
	case h.machine.CommitCertificate().Ballot().Round != h.machine.Round():
		return 0
	case h.round.votedAt != 0 && h.machine.Step() < protocol.VoteTimeout:
		return h.round.votedAt
	case h.download.certificate != nil:
		return 0
	}
	return h.decidedAt
}

// postponeLeaderlessRound leaves rounds with a proposer at least budget from the current cutoff.
func (h *height) postponeLeaderlessRound(budget time.Duration) {
	h.leaderlessAt = max(h.leaderlessAt, h.round.proposeAt+budget+2*h.computeScaleAllowance())
}

func (h *height) computeScaleAllowance() time.Duration {
	return timeoutIncrement * time.Duration(h.Scale()-1)
}

func (h *height) computeResendInterval() time.Duration {
	return resendInterval * time.Duration(h.Scale()*h.Scale())
}
