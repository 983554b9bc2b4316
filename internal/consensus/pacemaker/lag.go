package pacemaker

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
)

const (
	// Local execution lags once it runs maxExecutionLag past the decision or, where
	// no decision can precede this node's vote, maxAwaitedExecution past the outline.
	maxExecutionLag     = 30 * time.Millisecond
	maxAwaitedExecution = 400 * time.Millisecond
	// A disk is slow once minSlowSyncCount consecutive signing requests took more than maxSyncDuration.
	maxSyncDuration  = 100 * time.Millisecond
	minSlowSyncCount = 3
	// usualDeliveryDelay is the time from the cutoff until a whole block has arrived. A longer one is no lag.
	usualDeliveryDelay = 250 * time.Millisecond
	// A block that lacks shards maxDeliveryDelay after its outline is evidence of a slow link for lateDeliveryWindow heights.
	maxDeliveryDelay   = 2 * usualDeliveryDelay
	lateDeliveryWindow = 30
)

// MeasureLag reports whether this node's disk or link is slow, or it is still executing a block that a quorum decided
// a while ago, or for which a bare quorum waits. The next proposer keeps its turn: it lags
// because it is collecting its block, which a replacement would have to start from nothing.
func (p *Pacemaker) MeasureLag(now time.Duration, progress BlockProgress) peers.Lag {
	if !p.state.IsVoting() || progress.IsCommitting || progress.WasBodyMissing || p.IsNextProposer() {
		return peers.Lag{}
	}
	// One late delivery suffices if a height has failed too, which a faulty proposer alone cannot cause while others hold its block.
	hasFailedDelivery := len(p.lateDeliveryHeights) > 0 && p.meter.backoffCount > 0
	if p.slowSyncCount >= minSlowSyncCount || p.HasSlowLink() || hasFailedDelivery {
		return peers.Lag{IsLagging: true}
	}
	deadline, isDecided := p.decidedAt+maxExecutionLag, p.state.CommitCertificate() != nil
	if isDecided && p.forwardDelay == 0 {
		// One faulty relay can delay a batch past the decision, whereas a segment survives the loss of many shards.
		if slices.ContainsFunc(progress.Proposals, func(proposed ProposalProgress) bool { return proposed.LacksShards }) {
			deadline = p.decidedAt + maxDeliveryDelay
		}
		deadline = max(deadline, progress.ReceivedAt+2*maxExecutionLag)
	} else if !isDecided {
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

// RecordDelivery notes the proposer of the current round if the quorum waits for this
// node, which still lacks shards of a block that half of the power has prevoted.
func (p *Pacemaker) RecordDelivery(now time.Duration, progress BlockProgress) {
	if !p.HasAttempt() || now < p.round.attempt.seenAt+maxDeliveryDelay || !p.state.IsVoting() || p.state.LeadingCertificate() != nil {
		return
	}
	if slices.ContainsFunc(progress.Proposals, p.isDeliveryPending) && (p.current.HasBareQuorum() || p.current.IsNeeded(p.current.SelfIndex())) {
		p.lateDeliveryHeights[p.current.At(int(p.round.attempt.proposerIndex))] = p.current.Height()
	}
}

// isDeliveryPending reports whether proposed is the attempt of the current round, and lacks shards although half of the power has prevoted it.
func (p *Pacemaker) isDeliveryPending(proposed ProposalProgress) bool {
	return proposed.LacksShards && p.HasAttempt() && proposed.ProposerIndex == p.round.attempt.proposerIndex && p.isHalfPrevoted(proposed)
}

// HasSlowLink reports late deliveries from proposers with over a third of the power. Faulty ones can delay their own blocks.
// The blocks of a validator with a slow inbound link commit fast, so its turns would raise the capacity to sizes that it cannot receive.
func (p *Pacemaker) HasSlowLink() bool {
	return len(p.lateDeliveryHeights) > 0 && p.current.ExceedsOneThird(func(index int) bool { return p.lateDeliveryHeights[p.current.At(index)] != 0 })
}
