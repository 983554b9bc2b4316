package pacemaker

import "time"

// idleBlockInterval replaces a shorter block interval while no transaction waits.
const idleBlockInterval = time.Second

// GetMaxBlockInterval returns the longest time between two cutoffs without a fault.
//
// A data plane that forwards transactions to each proposer needs a cutoff that
// is known in advance, as releases 4 and 5 do, so it always keeps the block interval.
func (p *Pacemaker) GetMaxBlockInterval() time.Duration {
	if p.forwardDelay > 0 {
		return p.blockInterval
	}
	return max(p.blockInterval, idleBlockInterval)
}

// postponeIdleCutoff applies after an empty block. A block with transactions is always followed by another after the
// block interval, even an empty one, because only a rule that all validators evaluate alike can give them a short deadline.
func (p *Pacemaker) postponeIdleCutoff(parent *parentTiming) {
	idleAt := parent.cutoffAt + p.GetMaxBlockInterval()
	if idleAt <= p.round.proposeAt {
		return
	}
	p.round.idle = idleCutoff{earliestAt: p.round.proposeAt, latestAt: idleAt}
	p.round.proposeAt, p.round.latestCutoffAt = idleAt, parent.decidedAt+p.GetMaxBlockInterval()
}

// idleCutoff bounds the cutoff of a round that waits for transactions, and is otherwise zero. The deadline of its proposal
// runs from latestAt, whatever this node holds: a faulty sender could show a transaction to everyone but the proposer.
type idleCutoff struct{ earliestAt, latestAt time.Duration }

// RecordWaitingTransactions brings the cutoff of an idle round forward.
func (p *Pacemaker) RecordWaitingTransactions(now time.Duration) {
	if idle := p.round.idle; idle.latestAt != 0 && !p.HasAttempt() {
		p.round.proposeAt = min(p.round.proposeAt, idle.clampCutoff(now))
	}
}

func (c idleCutoff) clampCutoff(at time.Duration) time.Duration {
	return min(max(at, c.earliestAt), c.latestAt)
}
