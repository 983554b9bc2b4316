package pacemaker

import (
	"time"

	"nerova.example/ledger/internal/consensus/peers"
)

// MeasureLag reports whether this node's disk is slow, or it is still executing a block that a quorum decided
// a while ago, or for which a bare quorum waits. The next proposer keeps its turn: it lags
// because it is collecting its block, which a replacement would have to start from nothing.
func (p *Pacemaker) MeasureLag(now time.Duration, progress BlockProgress) peers.Lag {
	if !p.state.IsVoting() || progress.IsCommitting || progress.WasBodyMissing || p.IsNextProposer() {
		return peers.Lag{}
	}
	if p.slowSyncCount >= minSlowSyncCount {
		return peers.Lag{IsLagging: true}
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
