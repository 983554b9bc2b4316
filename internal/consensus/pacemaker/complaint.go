package pacemaker

import (
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// handleExpiry acts on an expired timer. A timeout would end this node's voting, and with it the round of
// a bare quorum. So the node only complains, until requiredPower has complained or it is timeOutAt.
// A timer that a late message has renewed signs nothing.
func (p *Pacemaker) handleExpiry(now, timeOutAt time.Duration, requiredPower uint64) (effects effect.List) {
	isFirst := !p.round.hasExpired
	if isFirst {
		p.round.hasExpired, p.round.expiredAt = true, now
	}
	if p.current.Self().Supports(wire.CapabilityComplaints) && now < timeOutAt {
		if isFirst {
			p.recordComplaint(p.current.SelfIndex(), p.state.Round())
			effects = p.ResendComplaint(p.current.OtherKeys()...)
		}
		if p.round.requiredPower = requiredPower; !p.isComplaintSupported() {
			return append(effects, effect.Wake{At: timeOutAt})
		}
	}
	p.logger.Warn("round timed out", "height", p.current.Height(), "round", p.state.Round(),
		"has_proposal", p.round.hasProposal, "has_outline", p.HasAttempt(), "step", int(p.state.Step()))
	return append(effects, p.chooseTimeout(now))
}

// ResendComplaint repeats this node's complaint about the current round, unless its timeout has replaced that.
func (p *Pacemaker) ResendComplaint(recipients ...protocol.PublicKey) effect.List {
	if !p.round.hasExpired || p.state.Step() >= protocol.VoteTimeout {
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
	if p.round.hasExpired && p.state.Step() < protocol.VoteTimeout && p.isComplaintSupported() ||
		!p.IsProposerChosen() && p.ChooseProposer(p.current, p.state.Round()) != p.round.proposer {
		return effect.WakeAt(now)
	}
	return nil
}

func (p *Pacemaker) recordComplaint(validatorIndex int, round uint32) {
	p.complainedRounds[validatorIndex] = max(p.complainedRounds[validatorIndex], uint64(round)+1)
}

func (p *Pacemaker) hasComplained(validatorIndex int, round uint32) bool {
	return p.complainedRounds[validatorIndex] > uint64(round) || p.state.HasTimedOut(validatorIndex, round)
}

func (p *Pacemaker) isComplaintSupported() bool {
	return p.current.SumPower(func(index int) bool { return p.hasComplained(index, p.state.Round()) }) >= p.round.requiredPower
}

// canAllComplain reports whether no connected validator keeps the later deadlines of a release without complaints.
func (p *Pacemaker) canAllComplain() bool { return p.current.SumPower(p.lacksComplaints) == 0 }

func (p *Pacemaker) lacksComplaints(validatorIndex int) bool {
	validator := p.current.At(validatorIndex)
	return validator.IsConnected() && !validator.Supports(wire.CapabilityComplaints)
}
