package pacemaker

import (
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

// TimeOut asks the caller to time out of the current round.
type TimeOut struct{}

// Resend asks the caller to repeat its status and its votes.
type Resend struct{}

// BlockProgress is the state of the local work on the blocks of the current height.
type BlockProgress struct {
	Proposals []ProposalProgress
	// IsCertifiedBlockRejected means that this node rejected the block of its highest prevote certificate.
	IsCertifiedBlockRejected  bool
	IsExecuting, IsCommitting bool
	// WasBodyMissing means that dissemination did not deliver a certified block.
	WasBodyMissing bool
	// ReceivedAt is when the last segment or proposal arrived.
	ReceivedAt time.Duration
}

// ProposalProgress is one proposal of the current height.
type ProposalProgress struct {
	Round         uint32
	ProposerIndex uint16
	BlockHash     protocol.Hash
	// IsChecked means that no work on the proposal remains.
	IsChecked bool
}

// AdvanceTimeout ends the current round by the two rules that keep maxBlockGap whatever the
// timeouts have grown to. The round before a leaderless one ends at leaderlessAt,
// and a round outlasts its base timeout only while it can still commit.
func (p *Pacemaker) AdvanceTimeout(now time.Duration, progress BlockProgress) (effects effect.List) {
	if p.state.CommitCertificate() != nil || !p.state.IsVoting() || p.state.Step() >= protocol.VoteTimeout {
		return nil
	}
	if p.IsLeaderless(p.state.Round() + 1) {
		// A round that cannot finish is skipped: a certificate formed as it ends would split the leaderless round.
		if now >= p.leaderlessAt || p.leaderlessAt < p.round.proposeAt+proposalTimeout {
			return p.endRound()
		}
		effects.Add(effect.Wake{At: p.leaderlessAt})
	}
	baseDeadline := max(p.round.proposeAt, p.round.latestCutoffAt-maxCutoffError) + p.computeBaseTimeout()
	if now < baseDeadline {
		return append(effects, effect.Wake{At: baseDeadline})
	}
	if deadline := baseDeadline + p.computeExtension(progress); now < deadline {
		effects.Add(effect.Wake{At: p.findNextSilence(now, deadline)})
		if p.canQuorumPrecommit(now) && p.expectsToPrecommit(now, progress) {
			return effects
		}
	}
	return append(effects, p.endRound()...)
}

func (p *Pacemaker) endRound() effect.List {
	p.logger.Warn("round timed out", "height", p.current.Height(), "round", p.state.Round(),
		"has_proposal", p.round.hasProposal, "has_outline", p.HasAttempt(), "step", int(p.state.Step()))
	return effect.List{TimeOut{}}
}

// AdvanceResend repeats this node's votes while the round is stalled. Resends do not
// slow down with the timeouts: they end a long round as soon as the network recovers.
func (p *Pacemaker) AdvanceResend(now time.Duration) effect.List {
	if p.state.CommitCertificate() != nil {
		return nil
	}
	if deadline := max(p.round.proposeAt, p.round.resentAt, p.round.votedAt) + p.computeResendInterval(); now < deadline {
		return effect.WakeAt(deadline)
	}
	p.round.resentAt = now
	return effect.List{Resend{}}
}

func (p *Pacemaker) computeBaseTimeout() time.Duration {
	timeout := roundTimeout
	if !p.HasAttempt() && p.state.Step() < protocol.VotePrevote && !p.IsLeaderless(p.state.Round()) {
		timeout = proposalTimeout
	} else if p.state.Round() == 0 {
		timeout += firstRoundExtension
	}
	return timeout + p.computeScaleExtension()
}

// computeExtension returns by how much the current round may outlast its base timeout.
func (p *Pacemaker) computeExtension(progress BlockProgress) time.Duration {
	extension := timeoutIncrement * time.Duration(min(maxTimeoutIncrements, p.election.CountLeaderlessRounds(p.state.Round())+p.slowHeightCount))
	// A proposal is near a quorum if it lacks the prevotes of at most 2% of power.
	if validators := p.current.Validators(); validators.IsQuorum(p.computeLeadingPrevotePower(progress) + validators.TotalPower()/50) {
		return max(extension, nearQuorumExtension)
	}
	return extension
}

// computeLeadingPrevotePower returns the most power that has prevoted one proposal in the current round.
func (p *Pacemaker) computeLeadingPrevotePower(progress BlockProgress) (power uint64) {
	for _, proposed := range progress.Proposals {
		power = max(power, p.state.SumPrevotePower(p.state.Round(), proposed.BlockHash))
	}
	return power
}

// RecordSlowHeight raises the timeouts after valid, small blocks failed at the current height. A network
// too slow for them would otherwise commit only empty blocks. It requires a quorum that took part in the
// first round, disputed nothing and offers to propose: a validator with a wrong clock withdraws that
// offer, and no timeout makes it or a disputer prevote.
func (p *Pacemaker) RecordSlowHeight(hasDisputed func(validatorIndex int) bool) {
	if p.current.IsQuorum(func(index int) bool {
		return p.current.IsAvailable(index) && p.state.HasTimedOut(index, 0) && !hasDisputed(index)
	}) {
		p.slowHeightCount = min(maxTimeoutIncrements, p.slowHeightCount+1)
	}
}

// GetSlowHeightExtension returns by how much recent slow heights have raised the timeouts.
func (p *Pacemaker) GetSlowHeightExtension() time.Duration {
	return time.Duration(p.slowHeightCount) * timeoutIncrement
}

// MeasureLag reports whether this node is still executing a block that a quorum decided a while
// ago, or for which a bare quorum waits. The next proposer keeps its turn: it lags
// because it is collecting its block, which a replacement would have to start from nothing.
func (p *Pacemaker) MeasureLag(now time.Duration, progress BlockProgress) peers.Lag {
	if !p.state.IsVoting() || progress.IsCommitting || progress.WasBodyMissing || p.IsNextProposer() {
		return peers.Lag{}
	}
	deadline, isDecided := p.decidedAt+maxExecutionLag, p.state.CommitCertificate() != nil
	if !isDecided {
		if !p.HasAttempt() || !progress.IsExecuting || !p.current.HasBareQuorum() {
			return peers.Lag{}
		}
		deadline = p.round.attempt.seenAt + maxAwaitedExecution
	}
	// A proposer that delivers late must not make the recipients withdraw their offers.
	deadline += max(0, progress.ReceivedAt-p.round.proposeAt-usualDeliveryDelay)
	if now < deadline {
		return peers.Lag{RecheckAt: deadline}
	}
	return peers.Lag{IsLagging: isDecided || 5*p.computeLeadingPrevotePower(progress) > 3*p.current.Validators().TotalPower()}
}
