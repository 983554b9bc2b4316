package pacemaker

import (
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
)

// AdvanceProposalIntent shows that this node is alive while the others wait for its proposal. Intents begin at the
// parent's decision, because a faulty proposer of the parent can make the validators expect any later cutoff.
func (p *Pacemaker) AdvanceProposalIntent(now time.Duration) (effects effect.List) {
	view, startedAt, cutoffAt := p.current, p.round.enteredAt, p.GetCutoff()
	switch {
	case !p.current.Self().Supports(wire.CapabilityComplaints) || !p.state.IsVoting():
		return nil
	case p.state.CommitCertificate() != nil:
		if view, startedAt, cutoffAt = p.next, p.decidedAt, p.GetNextCutoff(); !p.IsNextProposer() {
			return nil
		}
	case p.state.Step() != 0 || p.getAwaitedProposer() != p.current.Self():
		return nil
	case p.round.number == 0 && p.parent != nil:
		startedAt = p.parent.decidedAt
	}
	if now >= p.computeProposalIntentTime(startedAt, cutoffAt) {
		p.intentSentAt = now
		effects.Send(wire.ProposalIntent{Height: view.Height()}, view.OtherKeys()...)
	}
	return append(effects, effect.Wake{At: p.computeProposalIntentTime(startedAt, cutoffAt)})
}

// computeProposalIntentTime keeps the broadcasts away from cutoffAt, where they would delay the outline.
func (p *Pacemaker) computeProposalIntentTime(startedAt, cutoffAt time.Duration) time.Duration {
	sentAt, interval := max(startedAt, p.intentSentAt), p.scaleDuration(intentInterval)
	if lastBeforeCutoff := cutoffAt - interval*3/4; sentAt < lastBeforeCutoff {
		// Few validators, if any, expect an earlier cutoff.
		return min(sentAt+2*interval, lastBeforeCutoff)
	}
	return max(sentAt+interval, cutoffAt+interval/2)
}

// HandleProposalIntent counts the proposal intent of any validator whose block this node would prevote.
func (p *Pacemaker) HandleProposalIntent(now time.Duration, sender *peers.Peer, intent wire.ProposalIntent) {
	index, isValidator := p.current.FindIndex(sender)
	if isValidator && intent.Height == p.current.Height() && p.IsAccepted(p.current, p.state.Round(), uint16(index)) {
		p.round.intentAt = now
		p.traceProposer(now, index, false)
	}
}

// RecordStall notes that a lack of CPU time delayed this node's event loop by duration.
// Whatever slows this node may slow the proposer too, so the silence timeout grows with it.
func (p *Pacemaker) RecordStall(duration time.Duration) {
	p.stallDuration = max(p.stallDuration, min(duration, roundTimeout))
}

// getAwaitedProposer returns the validator whose proposal is due, or nil.
func (p *Pacemaker) getAwaitedProposer() *peers.Peer {
	if p.HasAttempt() && p.canAllComplain() {
		// A replacement would split the prevotes, and complaints end the round as fast.
		if index := p.round.attempt.proposerIndex; p.IsAccepted(p.current, p.state.Round(), index) {
			return p.current.At(int(index))
		}
	}
	return p.round.proposer
}

// MustPropose reports whether the validators wait for this node's proposal in the current round.
func (p *Pacemaker) MustPropose() bool {
	return !p.round.hasProposal && p.getAwaitedProposer() == p.current.Self()
}

// computeSilenceDeadline returns when the awaited proposer counts as failed, or never. It does not apply
// after rounds that may have failed because the network is slow, so that growing timeouts still end those.
func (p *Pacemaker) computeSilenceDeadline() time.Duration {
	if !p.current.Self().Supports(wire.CapabilityComplaints) || p.round.hasProposal || p.state.Step() != 0 || p.state.HighestCertificate() != nil ||
		p.parent == nil || p.parent.isLeaderless || p.countTimeoutIncrements() > 0 {
		return never
	}
	proposer := p.getAwaitedProposer()
	if proposer == nil || proposer == p.current.Self() || proposer.IsConnected() && !proposer.Supports(wire.CapabilityComplaints) {
		return never
	}
	// The proposer may begin its turn later than this node expects it.
	lastMessageAt := max(p.round.intentAt, max(p.round.enteredAt, p.round.replacedAt)+p.scaleDuration(intentInterval)+proposer.RoundTrip())
	return max(p.GetCutoff(), lastMessageAt+p.scaleDuration(silenceTimeout)+2*p.stallDuration)
}
