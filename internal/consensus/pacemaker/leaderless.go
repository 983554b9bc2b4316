package pacemaker

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/network/effect"
)

// In the first leaderless round of a height, every correct validator must prevote the same block: the certified one if any
// of them is locked. A faulty validator can complete a certificate privately, and show it to only some just as they choose.
// So a certificate counts only with signed support, of which more is required as time passes:
//
//   - By firstSupportDelay, one precommit suffices. That of a correct validator has arrived everywhere by then.
//     Whoever accepts a single precommit passes it on with the certificate, and prevotes.
//   - By secondSupportDelay, a second validator must have precommitted, or prevoted the block in this round.
//     If only one validator is faulty, one of the two is correct, and has sent both signatures to everyone.
//
// Without support no correct validator is locked, so all can prevote the empty block. model/leaderless.pml checks this.
const (
	firstSupportDelay  = 150 * time.Millisecond
	secondSupportDelay = 450 * time.Millisecond
)

// LeaderlessChoice is the block that this node endorses in a leaderless round.
type LeaderlessChoice int

const (
	// ChoicePending means that support for a certificate may still arrive.
	ChoicePending LeaderlessChoice = iota
	// ChoiceCertified is the block of the highest prevote certificate, or the empty block if there is none.
	ChoiceCertified
	// ChoiceEmpty is the empty block.
	ChoiceEmpty
)

// RelayPrecommit asks the caller to send every validator the precommit of ValidatorIndex and the highest prevote certificate.
type RelayPrecommit struct{ ValidatorIndex int }

// requiresSupport reports whether the rule above applies to round. Releases 4 and 5 take any
// certificate, and in a set with collectors the copies of one would saturate the links.
func (p *Pacemaker) requiresSupport(round uint32) bool {
	return p.version >= firstOwnVersion && !p.current.HasCollectors() && p.election.CountLeaderlessRounds(round) == 0
}

// getLeaderlessDelay returns the time from the start of a leaderless round until its empty block is due.
func (p *Pacemaker) getLeaderlessDelay(round uint32) time.Duration {
	if p.requiresSupport(round) {
		return secondSupportDelay
	}
	return timeoutGrace
}

// GetLeaderlessChoice returns the result of AdvanceLeaderlessChoice for the current round.
func (p *Pacemaker) GetLeaderlessChoice() LeaderlessChoice {
	if !p.requiresSupport(p.round.number) {
		return ChoiceCertified
	}
	return p.round.choice
}

// AdvanceLeaderlessChoice requires a leaderless round. precommitters are the validators of which this node holds any precommit of this height.
func (p *Pacemaker) AdvanceLeaderlessChoice(now time.Duration, precommitters []int) (effects effect.List) {
	if p.GetLeaderlessChoice() != ChoicePending {
		return nil
	}
	firstAt, secondAt := p.round.enteredAt+firstSupportDelay, p.round.enteredAt+secondSupportDelay
	if now < firstAt {
		if slices.Contains(precommitters, p.current.SelfIndex()) && p.round.resentAt == 0 {
			// The precommit may have been lost, and the others must know of it in time.
			p.round.resentAt = now
			effects.Add(Resend{})
		}
		return append(effects, effect.Wake{At: firstAt})
	}
	isFirstCheck, supporterCount := !p.round.hasCheckedSupport, p.countSupporters(precommitters)
	p.round.hasCheckedSupport = true
	switch {
	case isFirstCheck && supporterCount > 0:
		p.round.choice = ChoiceCertified
		if len(precommitters) == 1 {
			effects.Add(RelayPrecommit{ValidatorIndex: precommitters[0]})
		}
	case supporterCount > 1:
		p.round.choice = ChoiceCertified
	case now >= secondAt:
		p.round.choice = ChoiceEmpty
	default:
		effects = effect.WakeAt(secondAt)
	}
	return effects
}

// countSupporters returns zero without a certificate or without a precommit.
func (p *Pacemaker) countSupporters(precommitters []int) int {
	highest := p.state.HighestCertificate()
	if highest == nil || len(precommitters) == 0 {
		return 0
	}
	supporters := slices.Concat(precommitters, p.state.ListPrevoters(p.round.number, highest.Ballot().BlockHash))
	slices.Sort(supporters)
	return len(slices.Compact(supporters))
}
