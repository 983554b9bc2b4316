package pacemaker

import (
	"cmp"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
)

// FindFailedProposer returns the validator that is accountable if the current round ends at now, or nil.
// The round had its whole timeout, or else hasRejection says that its block was invalid.
func (p *Pacemaker) FindFailedProposer(now time.Duration, hasRejection bool) *peers.Peer {
	timeout := proposalTimeout
	if p.HasAttempt() {
		timeout = roundTimeout
	}
	if now < p.round.proposeAt+timeout && !hasRejection {
		return nil
	}
	return p.findAccountable(now)
}

// MeasureTurn returns the validator that is accountable for a height that commits at now in
// round 0, or nil, and the time from the cutoff until this node knew that a quorum accepted the block.
// It starts at cutoffAt, the result of EstimateCutoff, if a correct proposer can have closed its block then.
// It ends at the own precommit, because any faulty validator can delay what follows.
func (p *Pacemaker) MeasureTurn(now, cutoffAt time.Duration) (accountable *peers.Peer, duration time.Duration) {
	if p.state.CommitCertificate().Ballot().Round != 0 {
		return nil, 0
	}
	return p.findAccountable(now), cmp.Or(p.round.precommittedAt, p.decidedAt) - max(p.round.proposeAt, min(cutoffAt, p.round.latestCutoffAt))
}

// findAccountable returns the first-ranked validator of round 0, or nil in a later round and after an
// outage or a start. No other proposer is accountable, because the first can make its round fail:
// by appearing live to only some validators, or by leaving a block that only some of them can use.
func (p *Pacemaker) findAccountable(now time.Duration) *peers.Peer {
	if p.round.number > 0 || p.parent == nil || !p.state.IsVoting() || p.HasOutage(now) {
		return nil
	}
	index, _ := p.getRanking(p.current, 0).FindFirst(func(int) bool { return true })
	return p.current.At(index)
}
