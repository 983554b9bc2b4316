package pacemaker

import (
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// This file holds what validators of releases 4 and 5 need from this one.
const (
	// firstOwnVersion is the first protocol version in which only release 6 and later vote.
	firstOwnVersion protocol.Version = 6
	// intentInterval separates the messages of a proposer until its proposal. Release 5 complains after 350 ms without one.
	intentInterval = 100 * time.Millisecond
	// Release 4 sends neither intents nor complaints. It waits this long after the cutoff for an outline, and then for a commit.
	release4ProposalTimeout   = 800 * time.Millisecond
	release4FirstRoundTimeout = 1700 * time.Millisecond
	release4RoundTimeout      = 1300 * time.Millisecond
)

// canAllComplain reports whether no validator of release 4 is connected.
func (e *Elector) canAllComplain() bool { return e.current.SumPower(e.lacksComplaints) == 0 }

func (e *Elector) lacksComplaints(validatorIndex int) bool {
	validator := e.current.At(validatorIndex)
	return validator.IsConnected() && !validator.Supports(wire.CapabilityComplaints)
}

// demotesPreviousProposer reports whether the first rank of the round before ranks last in round, although
// the version has no standby. Release 5 demotes it unless a validator of release 4, which does not, is connected.
func (e *Elector) demotesPreviousProposer(round uint32) bool {
	return !e.election.HasStandby && round > 0 && !e.IsLeaderless(round-1) && e.canAllComplain()
}

// getRelease4Deadline returns when a connected validator of release 4 times out at the earliest, or zero if there is none.
// The round cannot be relied on to end sooner, and that release proposes without intents.
func (p *Pacemaker) getRelease4Deadline() time.Duration {
	switch {
	case p.canAllComplain():
		return 0
	case p.HasAttempt() && p.round.number == 0:
		return p.round.proposeAt + release4FirstRoundTimeout
	case p.HasAttempt():
		return p.round.proposeAt + release4RoundTimeout
	}
	return p.round.proposeAt + release4ProposalTimeout
}

// canComplain is false only in the simulator, which gives this code the capabilities of release 4.
func (p *Pacemaker) canComplain() bool { return p.current.Self().Supports(wire.CapabilityComplaints) }

func (p *Pacemaker) sendsIntents(validator *peers.Peer) bool {
	return p.version < firstOwnVersion && validator.Supports(wire.CapabilityComplaints)
}

// AdvanceProposalIntent shows that this node is alive while the others wait for its proposal. Intents begin at the
// parent's decision, because a faulty proposer of the parent can make the validators expect any later cutoff.
func (p *Pacemaker) AdvanceProposalIntent(now time.Duration) (effects effect.List) {
	view, startedAt, cutoffAt := p.current, p.round.enteredAt, p.GetCutoff()
	switch {
	case !p.sendsIntents(p.current.Self()) || !p.state.IsVoting():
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

// HandleProposalIntent takes the intent of a validator whose block this node would prevote as a step of the round.
func (p *Pacemaker) HandleProposalIntent(now time.Duration, sender *peers.Peer, intent wire.ProposalIntent) {
	index, isValidator := p.current.FindIndex(sender)
	if isValidator && p.sendsIntents(sender) && intent.Height == p.current.Height() && p.IsAccepted(p.current, p.state.Round(), uint16(index)) {
		p.round.timer.recordStep(now)
		p.traceProposer(now, index, false)
	}
}
