package pacemaker

import (
	"slices"
	"time"

	"nerova.example/ledger/protocol"
)

// BlockProgress is the state of the local work on the blocks of the current height.
type BlockProgress struct {
	Proposals []ProposalProgress
	// IsCertifiedBlockRejected means that this node rejected the block of its highest prevote certificate.
	IsCertifiedBlockRejected  bool
	IsExecuting, IsCommitting bool
	// IsSyncing means that a body or a ballot of this height is not durable yet.
	IsSyncing bool
	// IsBlockMinimal means that flow control could not make the round's block much smaller.
	IsBlockMinimal bool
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
	// LacksShards means that a part of its payload has not arrived.
	LacksShards bool
}

// isNearQuorum reports whether the current round lacks only votes that can still come. Its proposer has then done
// its part, and a later round would wait for the same voters. That needs the prevotes of half of the power,
// or only the own one beside collectors, which can hide the others.
func (p *Pacemaker) isNearQuorum(progress BlockProgress) bool {
	round, validators, leadingPower := p.state.Round(), p.current.Validators(), p.computeLeadingPrevotePower(progress)
	isHalfPrevoted := 2*leadingPower >= validators.TotalPower() || p.current.HasCollectors() && p.state.Step() >= protocol.VotePrevote
	if !isHalfPrevoted || progress.IsCertifiedBlockRejected {
		return false
	}
	isOpen := func(index int) bool {
		_, hasPrevoted := p.state.FindVote(index, round, protocol.VotePrevote)
		return !hasPrevoted && p.current.CanVote(index)
	}
	isSplit := !p.isRoundCertified() && !validators.IsQuorum(leadingPower+p.current.SumPower(isOpen))
	return !isSplit && !p.hasAnyTimedOut(round)
}

// findUncheckedAttempt returns the proposal of the current round's attempt while this node still fetches or checks its block.
func (p *Pacemaker) findUncheckedAttempt(progress BlockProgress) (ProposalProgress, bool) {
	proposerIndex, found := p.FindAttempt()
	for _, proposed := range progress.Proposals {
		if found && !proposed.IsChecked && proposed.Round == p.round.number && proposed.ProposerIndex == proposerIndex {
			return proposed, true
		}
	}
	return ProposalProgress{}, false
}

func (p *Pacemaker) isRoundCertified() bool {
	highest := p.state.HighestCertificate()
	return highest != nil && highest.Ballot().Round == p.state.Round()
}

// WasRoundHalfPrevoted reports whether the round that has just ended lacked only slow voters. It must precede EnterRound.
func (p *Pacemaker) WasRoundHalfPrevoted(now time.Duration, progress BlockProgress) bool {
	return !p.wasRoundChangeLate(now) && slices.ContainsFunc(progress.Proposals, p.isHalfPrevoted)
}

func (p *Pacemaker) isHalfPrevoted(proposed ProposalProgress) bool {
	return 2*p.state.SumPrevotePower(p.round.number, proposed.BlockHash) >= p.current.Validators().TotalPower()
}

// computeLeadingPrevotePower returns the most power that has prevoted one proposal in the current round.
func (p *Pacemaker) computeLeadingPrevotePower(progress BlockProgress) (power uint64) {
	for _, proposed := range progress.Proposals {
		power = max(power, p.state.SumPrevotePower(p.state.Round(), proposed.BlockHash))
	}
	return power
}
