package pacemaker

import (
	"cmp"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/protocol"
)

// maxRoundChangeDuration is the longest time from a complaint to the next round while a quorum is connected.
const maxRoundChangeDuration = 500 * time.Millisecond

// Turn is what this node measured of the first-ranked validator's round 0.
type Turn struct {
	// Proposer is nil if nobody is accountable for the round.
	Proposer *peers.Peer
	// WasResponsive means that its messages arrived without a gap, or its prevote long before
	// its proposal. No partition or delay then explains the round.
	WasResponsive bool
	// WasStalled means that this node complained, or waited long for the decision after its last vote.
	WasStalled bool
	// These run from the cutoff to the arrival of the proposal, to the own prevote, and to the prevote certificate.
	ProposalDelay, PrevoteDelay, Duration time.Duration
}

// proposerTrace follows the proposal intents, the outline and the proposal of the first-ranked validator of round 0.
type proposerTrace struct {
	// lastMessageAt is zero until the first of them arrives.
	lastMessageAt, proposalAt, prevoteAt time.Duration
	hasGap                               bool
}

func (p *Pacemaker) traceProposer(receivedAt time.Duration, validatorIndex int, isProposal bool) {
	trace := &p.round.trace
	if p.round.number > 0 || trace.proposalAt != 0 || validatorIndex != p.findFirstRank(0) {
		return
	}
	trace.hasGap, trace.lastMessageAt = !p.wasResponsive(receivedAt), max(trace.lastMessageAt, receivedAt)
	if isProposal {
		trace.proposalAt = receivedAt
	}
}

// HandlePrevote takes a prevote of the current height from its voter's own session or tunnel.
func (p *Pacemaker) HandlePrevote(now time.Duration, prevote protocol.Vote) {
	if trace := &p.round.trace; prevote.Round == 0 && trace.lastMessageAt != 0 && trace.proposalAt == 0 && int(prevote.ValidatorIndex) == p.findFirstRank(0) {
		trace.prevoteAt = cmp.Or(trace.prevoteAt, now)
	}
}

func (p *Pacemaker) wasResponsive(until time.Duration) bool {
	trace, timeout, expectedAt := p.round.trace, p.scaleDuration(minTimeout), p.round.proposeAt
	switch proposer := p.current.At(p.findFirstRank(0)); {
	case p.sendsIntents(proposer):
		expectedAt = p.round.enteredAt + p.scaleDuration(intentInterval)
	case p.round.proposer != proposer || p.round.replacedAt != 0:
		// It counted as down while the transactions were sent, and may have been cut off.
		return false
	}
	until = cmp.Or(trace.proposalAt, until)
	return !trace.hasGap && until < max(trace.lastMessageAt, expectedAt)+timeout || trace.prevoteAt != 0 && until > trace.prevoteAt+timeout
}

// MeasureFailedTurn describes the current round, which ends at now. Nobody is accountable unless hasRejection says that
// its block was invalid, or else this node's own timer expired and a quorum, which was therefore connected, soon agreed.
func (p *Pacemaker) MeasureFailedTurn(now time.Duration, hasRejection bool) Turn {
	if hasRejection {
		return Turn{Proposer: p.findAccountable(now), WasResponsive: p.round.trace.proposalAt != 0}
	}
	wasCutShort := now < p.round.proposeAt+p.computeTimeout() && !p.round.hasComplained
	if wasCutShort || p.wasRoundChangeLate(now) || p.round.wasNearQuorum {
		return Turn{}
	}
	// Without an outline, the proposer may still be executing a large parent.
	return Turn{Proposer: p.findAccountable(now), WasResponsive: p.HasAttempt() && p.wasResponsive(now)}
}

// wasRoundChangeLate reports whether the round that ends at now outlasted this node's deadline by more than a connected quorum needs.
func (p *Pacemaker) wasRoundChangeLate(now time.Duration) bool {
	return p.round.hasComplained && now > p.round.expiredAt+p.scaleDuration(maxRoundChangeDuration)
}

// IsBlockDelivered reports whether this node prevoted in round 0, or is still receiving or executing a block.
func (p *Pacemaker) IsBlockDelivered(progress BlockProgress) bool {
	if p.current.IsValidator() {
		if _, hasPrevoted := p.state.FindVote(p.current.SelfIndex(), 0, protocol.VotePrevote); hasPrevoted {
			return true
		}
	}
	return progress.IsExecuting || slices.ContainsFunc(progress.Proposals, func(proposed ProposalProgress) bool { return !proposed.IsChecked })
}

// MeasureTurn describes a height that commits at now. Its durations start at cutoffAt, the result of EstimateCutoff, if a
// correct proposer can have closed its block then. They end by the own precommit: any faulty validator can delay what follows.
func (p *Pacemaker) MeasureTurn(now, cutoffAt time.Duration) Turn {
	if p.state.CommitCertificate().Ballot().Round != 0 {
		return Turn{}
	}
	cutoffAt = max(p.round.proposeAt, min(cutoffAt, p.round.latestCutoffAt))
	accountable := p.findAccountable(now)
	if p.wasRoundChangeLate(p.decidedAt) {
		// The round outlasted this node's complaint, so no quorum agreed with it, or none was connected.
		accountable = nil
	}
	return Turn{
		Proposer: accountable, WasResponsive: p.wasResponsive(now),
		WasStalled:    p.round.hasComplained || p.decidedAt > p.round.votedAt+p.scaleDuration(maxRoundChangeDuration),
		PrevoteDelay:  cmp.Or(p.round.prevotedAt, p.decidedAt) - cutoffAt,
		ProposalDelay: p.round.trace.proposalAt - cutoffAt, Duration: cmp.Or(p.round.precommittedAt, p.decidedAt) - cutoffAt,
	}
}

// ComputeInclusionDeadline returns the expected time of arrival up to which a correct proposer, with its cutoff at cutoffAt,
// has received a batch. The measured round trip may be outdated, so batches may have been as late as the outline was.
func (p *Pacemaker) ComputeInclusionDeadline(cutoffAt time.Duration) time.Duration {
	if cutoffAt = min(cutoffAt, p.round.proposeAt); p.HasAttempt() {
		cutoffAt -= min(max(0, p.round.attempt.seenAt-cutoffAt), maxProposalDelay)
	}
	return cutoffAt
}

// findAccountable returns the first-ranked validator of round 0, or nil in a later round and after an
// outage or a start. No other proposer is accountable, because the first can make its round fail:
// by appearing live to only some validators, or by leaving a block that only some of them can use.
// The first is not accountable if it is down, or if it left its turn to another proposer.
func (p *Pacemaker) findAccountable(now time.Duration) *peers.Peer {
	if p.round.number > 0 || p.parent == nil || !p.state.IsVoting() || p.HasOutage(now) {
		return nil
	}
	index := p.findFirstRank(0)
	if p.round.trace.lastMessageAt == 0 && (p.HasAttempt() || !p.current.At(index).IsConnected() || !p.current.HasVotedAtParent(index)) {
		return nil
	}
	return p.current.At(index)
}
