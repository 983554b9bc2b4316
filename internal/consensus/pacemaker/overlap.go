package pacemaker

import (
	"time"

	"nerova.example/ledger/internal/consensus/peers"
)

// earlyOutline is an outline that arrived before its height began here.
type earlyOutline struct {
	height     uint64
	receivedAt time.Duration
}

// RecordEarlyOutline notes the first arrival of an outline of the next height. sender may be this node.
func (p *Pacemaker) RecordEarlyOutline(now time.Duration, sender *peers.Peer) {
	if p.earlyOutlines[sender].height != p.next.Height() {
		p.earlyOutlines[sender] = earlyOutline{height: p.next.Height(), receivedAt: now}
	}
}

// HasEarlyOutline reports whether the proposer of the next height has closed its block.
func (p *Pacemaker) HasEarlyOutline() bool {
	return p.earlyOutlines[p.ChooseProposer(p.next, 0)].height == p.next.Height()
}

// computeOverlap returns by how much the cutoff of round 0 preceded its scheduled time, which is never before the commit of the parent.
// The deadlines keep the scheduled time, because no validator precommits before that commit. The next cutoff follows the real one.
func (p *Pacemaker) computeOverlap() time.Duration {
	if !p.canOverlap || p.round.number > 0 || !p.HasAttempt() {
		return 0
	}
	proposer := p.current.At(int(p.round.attempt.proposerIndex))
	early := p.earlyOutlines[proposer]
	if early.height != p.current.Height() {
		return 0
	}
	return max(0, p.round.proposeAt-(early.receivedAt-proposer.RoundTrip()/2))
}
