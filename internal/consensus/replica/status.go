package replica

import (
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
)

// Availability says whether the node may answer clients.
type Availability = peers.Availability

// Drain announces that this node proposes nothing after the next height.
func (r *Replica) Drain() { r.perform(r.table.Drain(r.now())) }

func (r *Replica) announceOffer() {
	progress := r.getBlockProgress()
	r.pacemaker.RecordDelivery(r.now(), progress)
	lag := r.pacemaker.MeasureLag(r.now(), progress)
	r.perform(r.table.UpdateOffer(peers.OfferConditions{CanSign: r.canPropose(), IsVoting: r.machine.IsVoting(), Lag: lag, HandoverHeight: r.handoverHeight}))
}

func (r *Replica) canSignAsMember() bool {
	return !r.current.IsValidator() && r.guard.CanSignAsMember(r.current) && !r.table.IsDraining()
}

func (r *Replica) announceFollowerStatus() {
	if !r.current.IsValidator() {
		recipients, _ := r.current.SplitByCapability(wire.CapabilityFollowerStatus, r.table.ListConnectedKeys())
		r.perform(effect.SendTo(wire.FollowerStatus{CanSign: r.canSignAsMember()}, recipients...))
	}
}

func (r *Replica) publishAvailability() {
	availability, effects := r.computeAvailability()
	availability.ClockOriginMs = r.prober.GetClockOrigin()
	r.perform(effects)
	if availability.CertifiedHeight = r.head.Header.Height; r.machine.CommitCertificate() != nil {
		availability.CertifiedHeight = r.current.Height()
	}
	if r.table.IsDraining() {
		availability.IsDrained = availability.CurrentUntil == 0 || (r.config.Pool.Len() == 0 && !r.pacemaker.IsProposer() && !r.pacemaker.IsNextProposer())
		availability.Mode, availability.Reason = nodeinfo.ModeDraining, "the node is shutting down"
	}
	if availability != r.availability {
		r.availability = availability
		r.observer.HandleAvailability(availability)
	}
}

func (r *Replica) getRemainingTime() time.Duration {
	return r.availability.GetRemainingTime(r.now(), r.environment.WallTimeMs())
}

func (r *Replica) computeAvailability() (Availability, effect.List) {
	if r.haltMode != "" {
		return Availability{Mode: r.haltMode, Reason: r.haltReason}, nil
	}
	mode, reason := r.guard.GetMode(r.current)
	if err := r.signing.GetUnavailableError(); err != nil && mode == nodeinfo.ModeVoting {
		mode, reason = nodeinfo.ModeFenced, err.Error()
	}
	return r.prober.ComputeAvailability(r.now(), peers.AvailabilityConditions{
		SigningMode: mode, SigningReason: reason,
		BlockInterval: r.getBlockInterval(), HeadAge: r.computeBlockAge(r.head.Header.TimeMs), HasCommitted: r.pipeline.HasCommitted(),
	})
}

// ReportStatus passes GetStatus to done. A halted replica first waits for the file that its reason
// names, because an operator who has seen the halt relies on it to outlast any restart.
func (r *Replica) ReportStatus(done func(nodeinfo.Status)) {
	r.statusRequests = append(r.statusRequests, done)
	r.answerStatusRequests()
}

func (r *Replica) answerStatusRequests() {
	if r.haltMode != "" && (r.conflictFile.isWriting || r.reportFile.isWriting) {
		return
	}
	for _, done := range r.statusRequests {
		done(r.GetStatus())
	}
	r.statusRequests = nil
}

// GetStatus returns the node's view of itself and its peers.
func (r *Replica) GetStatus() nodeinfo.Status {
	status := nodeinfo.Status{
		PublicKey: r.table.Self().Key(), ValidatorIndex: r.current.SelfIndex(), Release: r.config.Release,
		Mode: r.availability.Mode, Reason: r.availability.Reason, IsCurrent: r.getRemainingTime() > 0,
		Header: r.head.Header, Round: r.machine.Round(), NetworkHeight: max(r.table.NetworkHeight(), r.head.Header.Height),
		PendingCount: r.config.Pool.Len(), ClockSkew: r.table.ClockSkew(), Peers: r.table.DescribePeers(),
		Build: release.GetBuild(), Slip: r.signaler.GetSlip(),
		EvidenceCount: r.tracker.CountEvidence(), Divergence: r.tracker.GetReport(), CanSign: r.canSignAsMember(),
	}
	r.router.DescribeLinks(status.Peers)
	for _, entry := range r.config.Chain.Registry().Supported() {
		status.Supported = append(status.Supported, entry.Version)
	}
	return status
}
