package pacemaker

import (
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// TimeOut asks the caller to time out of the current round.
type TimeOut struct{}

// SkipNextRound asks the caller to time out of the current round and the next with one vote.
type SkipNextRound struct{}

// handleExpiry acts on a deadline that has passed. A timeout would end this node's voting, so it only complains until
// a quorum has complained. That quorum can run the next round by itself. A validator that is still executing or syncing
// does not complain, so the round waits for it exactly if no quorum exists without it.
func (p *Pacemaker) handleExpiry(now time.Duration) (effects effect.List) {
	round := p.state.Round()
	if !p.round.hasComplained {
		p.round.hasComplained = true
		p.recordComplaint(p.current.SelfIndex(), round)
		if p.canComplain() {
			effects = p.ResendComplaint(p.current.OtherKeys()...)
		}
	}
	if !p.hasComplaintQuorum(round) && p.canComplain() {
		if budgetEnd := p.getBudgetEnd(); now < budgetEnd {
			return append(effects, effect.Wake{At: budgetEnd})
		}
		if !p.mayLackComplaints(round) {
			return effects
		}
	}
	p.logger.Warn("round timed out", "height", p.current.Height(), "round", round, "timeout", p.computeTimeout(),
		"has_proposal", p.round.hasProposal, "has_outline", p.HasAttempt(), "step", int(p.state.Step()))
	// One vote saves an fsync and a message delay if the next round would be skipped, however soon it began.
	// During an outage it would open that round without a quorum, and the block would count as too slow.
	if p.hasComplaintQuorum(round) && p.IsLeaderless(round+2) && !p.canRoundFinish(now+p.forwardDelay) {
		return append(effects, SkipNextRound{})
	}
	p.round.endedAt = now
	return append(effects, TimeOut{})
}

// ResendComplaint repeats this node's complaint about the current round, unless its timeout has replaced that.
func (p *Pacemaker) ResendComplaint(recipients ...protocol.PublicKey) effect.List {
	if !p.round.hasComplained || p.state.Step() >= protocol.VoteTimeout {
		return nil
	}
	return effect.SendTo(wire.Complaint{Height: p.current.Height(), Round: p.round.number}, recipients...)
}

// HandleComplaint counts a validator's complaint at the current height. A timeout is a complaint too.
func (p *Pacemaker) HandleComplaint(now time.Duration, sender *peers.Peer, complaint wire.Complaint) effect.List {
	index, isValidator := p.current.FindIndex(sender)
	if !isValidator || complaint.Height != p.current.Height() || p.hasComplained(index, complaint.Round) {
		return nil
	}
	p.recordComplaint(index, complaint.Round)
	canTimeOut := p.round.hasComplained && p.state.Step() < protocol.VoteTimeout && p.hasComplaintQuorum(p.state.Round())
	if canTimeOut || !p.round.hasComplained && p.mustJoinComplaints() || !p.IsProposerChosen() && p.ChooseProposer(p.current, p.state.Round()) != p.round.proposer {
		return effect.WakeAt(now)
	}
	return nil
}

// HandleOwnDispute ends the round of the disputed block at once, because waiting cannot make this node vote for it.
func (p *Pacemaker) HandleOwnDispute(blockHash protocol.Hash, progress BlockProgress) effect.List {
	round := p.state.Round()
	for _, proposed := range progress.Proposals {
		if proposed.BlockHash == blockHash && proposed.Round == round && p.current.At(int(proposed.ProposerIndex)) == p.ChooseProposer(p.current, round) {
			return effect.List{TimeOut{}}
		}
	}
	return nil
}

// mayLackComplaints reports whether missing links, or validators that disagree on the collectors, can explain why no
// quorum has complained here. No third validator can repair the loss of a complaint, whereas a timeout travels like any vote.
func (p *Pacemaker) mayLackComplaints(round uint32) bool {
	return p.hasAnyTimedOut(round) || p.current.HasCollectors() || !p.current.IsQuorum(func(index int) bool { return p.current.At(index).IsConnected() })
}

func (p *Pacemaker) hasAnyTimedOut(round uint32) bool {
	return p.current.SumPower(func(index int) bool { return p.state.HasTimedOut(index, round) }) > 0
}

func (p *Pacemaker) hasComplaintQuorum(round uint32) bool {
	return p.current.IsQuorum(func(index int) bool { return p.hasComplained(index, round) })
}

func (p *Pacemaker) hasComplaintMajority(round uint32) bool {
	return 2*p.current.SumPower(func(index int) bool { return p.hasComplained(index, round) }) > p.current.Validators().TotalPower()
}

// mustJoinComplaints reports that most of the power has complained about a proposer from which this node has nothing either. A bare
// quorum would otherwise wait for the longest of all timers, and a slow machine both measures a longer timeout and restarts it.
func (p *Pacemaker) mustJoinComplaints() bool {
	round := p.state.Round()
	return !p.HasAttempt() && !p.IsLeaderless(round) && p.canAllComplain() && p.hasComplaintMajority(round)
}

// FindStandby returns the proposer of round 1, from the time that most of the power has complained about round 0. Otherwise it returns nil.
func (p *Pacemaker) FindStandby() *peers.Peer {
	if round := p.state.Round(); round > 1 || round == 0 && !p.hasComplaintMajority(0) {
		return nil
	}
	return p.ChooseProposer(p.current, 1)
}
