package pacemaker

import (
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

// maxLoopDelay is the delay of the event loop above which messages may be waiting behind the timer.
const maxLoopDelay = 100 * time.Millisecond

// Resend asks the caller to repeat its status, its votes and its complaint.
type Resend struct {
	// IsOverBudget means that the height has outlasted the budget of its first round, so the routes may be at fault.
	IsOverBudget bool
}

// roundTimer measures only the time in which this node waits for others. It restarts
// with each step of the round, and does not run while this node executes or syncs.
type roundTimer struct {
	// steppedAt is when the last message of the round's block arrived, or local work on it ended.
	steppedAt time.Duration
	// isWorking means that the last call of recordWork found local work.
	isWorking bool
	// syncingSince is when the current wait for the disk or the signer began, or zero.
	syncingSince time.Duration
	// replyDueAt leaves the peers as long to answer a vote as its sync took.
	replyDueAt time.Duration
}

func (t *roundTimer) recordStep(at time.Duration) { t.steppedAt = max(t.steppedAt, at) }

func (t *roundTimer) recordWork(now time.Duration, progress BlockProgress) {
	t.recordStep(progress.ReceivedAt)
	if t.isWorking {
		t.recordStep(now)
	}
	t.isWorking = progress.IsExecuting || progress.IsSyncing
	switch {
	case progress.IsSyncing && t.syncingSince == 0:
		t.syncingSince = now
	case !progress.IsSyncing && t.syncingSince != 0:
		t.replyDueAt, t.syncingSince = now+(now-t.syncingSince), 0
	}
}

// RecordStall notes that a lack of CPU time delayed this node's event loop by duration, which counts as local work.
func (p *Pacemaker) RecordStall(duration time.Duration) {
	if duration > maxLoopDelay {
		p.round.timer.isWorking = true
	}
}

// AdvanceTimeout complains about the current round, or ends it, while its deadline has passed.
func (p *Pacemaker) AdvanceTimeout(now time.Duration, progress BlockProgress) effect.List {
	if p.state.CommitCertificate() != nil || !p.state.IsVoting() || p.state.Step() >= protocol.VoteTimeout {
		return nil
	}
	p.round.timer.recordWork(now, progress)
	deadline, wasExpired := p.computeDeadline(progress), p.round.isExpired
	p.round.isExpired = now >= deadline
	switch {
	case deadline == never:
		return nil
	case !p.round.isExpired:
		return effect.WakeAt(deadline)
	case !wasExpired:
		p.round.expiredAt, p.round.wasNearQuorum = now, p.isNearQuorum(progress)
	}
	return p.handleExpiry(now)
}

// computeDeadline returns when this node complains about the current round, or never while it waits for local work.
func (p *Pacemaker) computeDeadline(progress BlockProgress) time.Duration {
	timer := p.round.timer
	attempt, isUnchecked := p.findUncheckedAttempt(progress)
	isComputing := progress.IsExecuting || isUnchecked && !attempt.LacksShards
	switch {
	case p.isRoundSkipped():
		return 0
	case progress.IsSyncing, progress.IsExecuting && progress.IsBlockMinimal && p.meter.backoffCount > 0:
		// A timeout needs one more sync. And if the smallest block is too slow, only waiting for it settles anything.
		return never
	case isComputing, p.isNearQuorum(progress) && !p.IsLeaderless(p.round.number):
		// Another proposer would be no faster. Only the empty block would.
		return max(p.computeLimit(p.leaderlessAt), timer.replyDueAt)
	case isUnchecked && p.current.At(int(attempt.ProposerIndex)).IsConnected(), p.MustPropose() && !p.HasAttempt():
		// The data plane is fetching or closing the block, by timers of its own.
		return p.computeLimit(p.getBudgetEnd())
	case p.mustJoinComplaints():
		return 0
	}
	deadline := max(max(p.GetCutoff(), p.round.replacedAt, timer.steppedAt)+p.computeTimeout(), p.getRelease4Deadline())
	if !p.HasAttempt() {
		deadline = max(deadline, p.round.latestCutoffAt, p.round.idle.latestAt+p.computeTimeout())
	}
	return min(deadline, max(p.computeLimit(p.getBudgetEnd()), timer.replyDueAt))
}

// computeTimeout returns how long the current round waits for its next step. It grows with each failed round.
func (p *Pacemaker) computeTimeout() time.Duration {
	factor := 1 + min(int64(p.round.number), int64(maxTimeout/minTimeout))
	return min(time.Duration(factor)*p.meter.computeTimeout(p.round.proposer, p.scaleDuration(minTimeout)), maxTimeout)
}

// computeLimit returns the latest deadline of the current round, which is budgetEnd unless the network is too slow for maxBlockGap.
// That takes both a long measured timeout and a proposal that was itself late. So no
// faulty proposer can lift the limit, and the first fast round after a slow period has it again.
func (p *Pacemaker) computeLimit(budgetEnd time.Duration) time.Duration {
	// The proposal, the prevotes and the precommits each take about as long, and one more delay is slack.
	const delaysPerRound = 4
	duration, usualDuration := minTimeout, 2*p.meter.computeTimeout(nil, minTimeout)
	if len(p.current.Membership().Regions.Preferred) > 0 {
		// A faulty region would have proposed most samples, so only failed heights show a slow network.
		usualDuration = min(usualDuration, 2*minTimeout<<p.meter.backoffCount)
	}
	switch {
	case p.IsLeaderless(p.round.number):
		return never
	case usualDuration <= proposerBudget:
	case p.HasAttempt():
		duration = max(duration, min(usualDuration, delaysPerRound*(p.round.attempt.seenAt-p.round.proposeAt)))
	case !p.canComplain():
		// Otherwise the complaints travel as slowly as the proposal, which therefore arrives first.
		duration = usualDuration
	}
	return max(budgetEnd, p.round.proposeAt+duration)
}

// getBudgetEnd returns when the current round ends, at the latest, to leave the following ones their budgets.
func (p *Pacemaker) getBudgetEnd() time.Duration {
	if p.IsLeaderless(p.round.number + 1) {
		return p.leaderlessAt
	}
	return p.leaderlessAt - standbyBudget
}

// isRoundSkipped reports whether the round before a leaderless one has begun too late to finish within the budget.
func (p *Pacemaker) isRoundSkipped() bool {
	return p.IsLeaderless(p.round.number+1) && !p.canRoundFinish(p.round.proposeAt)
}

func (p *Pacemaker) canRoundFinish(cutoffAt time.Duration) bool {
	return cutoffAt+minTimeout <= p.leaderlessAt
}

// GetRoundDuration returns the time from the cutoff within which the budget requires the current round to commit.
func (p *Pacemaker) GetRoundDuration() time.Duration {
	if !p.IsLeaderless(p.round.number + 1) {
		return never
	}
	return max(0, p.leaderlessAt-p.round.proposeAt)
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
	return effect.List{Resend{IsOverBudget: now >= p.leaderlessAt-standbyBudget}}
}
