package pacemaker

import (
	"math"
	"slices"
	"time"

	"nerova.example/ledger/protocol"
)

// canQuorumPrecommit reports whether a quorum is still in the current round, and has not split its prevotes.
func (p *Pacemaker) canQuorumPrecommit(now time.Duration) bool {
	validators, round, highest := p.current.Validators(), p.state.Round(), p.state.HighestCertificate()
	// With a prevote certificate, the prevoters of other blocks precommit too.
	isCertified := highest != nil && highest.Ballot().Round == round
	var openPower, leadingPower uint64
	prevotePower := map[protocol.Hash]uint64{}
	for index := range validators.Len() {
		if now >= p.computeParticipationEnd(index) {
			continue
		}
		if blockHash, hasPrevoted := p.state.FindVote(index, round, protocol.VotePrevote); hasPrevoted && !isCertified {
			prevotePower[blockHash] += validators.At(index).Power
			leadingPower = max(leadingPower, prevotePower[blockHash])
		} else {
			openPower += validators.At(index).Power
		}
	}
	return validators.IsQuorum(openPower + leadingPower)
}

// isProposalAbandoned reports whether the voting validators are a quorum only with some that have timed out
// of the current round without a precommit. It requires a proposal, so that they cannot make the rounds spin.
func (p *Pacemaker) isProposalAbandoned() bool {
	round := p.state.Round()
	// A validator that took no part in the round change has probably failed, although its session is still open.
	canVote := func(index int) bool {
		return p.current.CanVote(index) && (round == 0 || p.hasComplained(index, round-1))
	}
	return p.round.hasProposal && !p.current.IsQuorum(func(index int) bool {
		if canVote(index) && !p.state.HasTimedOut(index, round) {
			return true
		}
		_, hasPrecommitted := p.state.FindVote(index, round, protocol.VotePrecommit)
		return hasPrecommitted
	}) && p.current.IsQuorum(canVote)
}

// computeParticipationEnd returns until when the validator counts as one that has precommitted in
// the current round, or still may. In a stalled round it repeats its status every resend
// interval from the cutoff on, so it stops counting once two of those are missing and silenceExtension has passed.
func (p *Pacemaker) computeParticipationEnd(validatorIndex int) time.Duration {
	const ended, unlimited = math.MinInt64, math.MaxInt64
	round, validator := p.state.Round(), p.current.At(validatorIndex)
	_, hasPrevoted := p.state.FindVote(validatorIndex, round, protocol.VotePrevote)
	_, hasPrecommitted := p.state.FindVote(validatorIndex, round, protocol.VotePrecommit)
	// A prevote from before a restart counts only once the new process has begun to vote.
	isVoting := p.current.IsAvailable(validatorIndex) || (hasPrevoted && validator.Status().ProposeFrom != 0)
	switch {
	case hasPrecommitted:
		return unlimited
	case !isVoting || !validator.IsConnected() || p.state.HasTimedOut(validatorIndex, round):
		return ended
	case validatorIndex == p.current.SelfIndex():
		return unlimited
	}
	return p.computeSilenceTime(validatorIndex) + p.round.silenceExtension
}

// updateSilenceExtension lets a node that has prevoted tolerate silence for as long as the timeouts have grown, unless the
// responsive validators are a quorum. A validator of release 4 or 5 sends nothing during the fsync of a vote, and the status
// of any validator lags during that of a block. A later round would need it just the same.
func (p *Pacemaker) updateSilenceExtension(now time.Duration) {
	isResponsive := func(index int) bool {
		return index == p.current.SelfIndex() || p.current.CanVote(index) && now < p.computeSilenceTime(index)
	}
	p.round.silenceExtension = 0
	if incrementCount := p.countTimeoutIncrements(); incrementCount > 0 && p.state.Step() >= protocol.VotePrevote && !p.current.IsQuorum(isResponsive) {
		p.round.silenceExtension = timeoutIncrement * time.Duration(incrementCount)
	}
}

// computeSilenceTime returns when the validator has missed two resends.
func (p *Pacemaker) computeSilenceTime(validatorIndex int) time.Duration {
	validator, lastMessageAt := p.current.At(validatorIndex), p.round.proposeAt
	if validator.Status().Height+1 >= p.current.Height() {
		lastMessageAt = max(lastMessageAt, validator.LastMessageAt())
	}
	return lastMessageAt + 2*p.computeResendInterval() + validator.RoundTrip()
}

// findNextSilence returns the first time after now at which a silent validator stops counting, at most deadline.
func (p *Pacemaker) findNextSilence(now, deadline time.Duration) time.Duration {
	for index := range p.current.Len() {
		if end := p.computeParticipationEnd(index); now < end {
			deadline = min(deadline, end)
		}
	}
	return deadline
}

// expectsToPrecommit reports whether this node lacks only messages or local work that are under way.
// Peers cannot tell its refusal from slowness, so it must time out for them to stop waiting.
func (p *Pacemaker) expectsToPrecommit(now time.Duration, progress BlockProgress) bool {
	return !progress.IsCertifiedBlockRejected && !p.round.isResumed &&
		(p.state.Step() >= protocol.VotePrevote || p.IsLeaderless(p.state.Round()) || p.isAwaitingBlock(now, progress))
}

// isAwaitingBlock reports whether the round's block may still be on its way or being checked.
// It requires that this node has not prevoted.
func (p *Pacemaker) isAwaitingBlock(now time.Duration, progress BlockProgress) bool {
	round, proposer := p.state.Round(), p.round.proposer
	canSend := func(index int) bool {
		return !p.state.HasTimedOut(index, round) && now < p.computeParticipationEnd(index)
	}
	if p.round.hasProposal {
		return slices.ContainsFunc(progress.Proposals, func(proposed ProposalProgress) bool {
			index := proposed.ProposerIndex
			return proposed.Round == round && p.IsAccepted(p.current, round, index) && canSend(int(index)) && !proposed.IsChecked
		})
	}
	// Others may be waiting for this node to propose. If each waits only for a better rank, none waits in a cycle.
	if proposer == nil || (proposer != p.current.Self() && p.IsAccepted(p.current, round, uint16(p.current.SelfIndex()))) {
		return false
	}
	// A proposal precedes its proposer's prevote.
	proposerIndex, _ := p.current.FindIndex(proposer)
	_, hasPrevoted := p.state.FindVote(proposerIndex, round, protocol.VotePrevote)
	return canSend(proposerIndex) && !hasPrevoted
}
