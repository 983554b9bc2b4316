package replica

import (
	"bytes"
	"fmt"
	"math"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

const (
	// noProposeLimit is the Status.ProposeUntil of a validator that is not draining.
	noProposeLimit = math.MaxUint64
	// proposeLeadHeights is how many heights ahead a starting validator announces
	// that it will propose, so that every peer has connected and heard of it.
	proposeLeadHeights = 2
	// A validator that lags by maxExecutionLag would propose and relay late, so it
	// does neither for laggingPauseHeights. maxAwaitedExecution applies where no decision can precede its vote.
	maxAwaitedExecution = 400 * time.Millisecond
	maxExecutionLag     = 30 * time.Millisecond
	laggingPauseHeights = 30
	// staleDelay is how long after a block is due the node still counts as current.
	staleDelay = 4 * time.Second
)

// Availability says whether the node may answer clients.
type Availability struct {
	Mode   nodeinfo.Mode
	Reason string
	// CurrentUntil is the monotonic time until which the head counts as current.
	// Being a deadline, it also expires while the process is paused.
	CurrentUntil time.Duration
	// IsDrained means that a draining node can stop without failing a round or a client.
	IsDrained bool
}

// Drain announces that this node proposes nothing after the next height.
func (r *Replica) Drain() {
	if r.drainHeight == 0 {
		r.drainHeight = r.next.number
		r.requestAdvance()
	}
}

// announceStatus tells the peers whenever the heights at which this node offers
// to propose have changed.
func (r *Replica) announceStatus() {
	status := &r.self.status
	until := status.ProposeUntil
	switch {
	case !r.canSign() || r.clockSkew.Abs() > clockTolerance/2:
		until = 0
	case r.drainHeight != 0:
		until = min(until, r.drainHeight)
	case r.current.machine.IsVoting():
		until = noProposeLimit
	}
	switch {
	case until != 0 && status.ProposeUntil == 0:
		status.ProposeFrom = r.current.number + proposeLeadHeights
	case until != 0 && status.ProposeFrom <= r.next.number+1 && r.isLagging():
		status.ProposeFrom = r.current.number + laggingPauseHeights*uint64(r.current.computeScale())
	case until == status.ProposeUntil:
		return
	}
	status.ProposeUntil = until
	r.environment.Send(*status, r.listConnectedKeys()...)
}

// isLagging reports whether this node is still executing a block that a quorum decided a while
// ago, or for which a bare quorum waits. The next proposer keeps its turn: it lags
// because it is collecting its block, which a replacement would have to start from nothing.
func (r *Replica) isLagging() bool {
	h := r.current
	if !h.machine.IsVoting() || h.isCommitting || h.bodyPull.nextAt != 0 || r.chooseProposer(r.next, 0) == r.self {
		return false
	}
	if h.machine.CommitCertificate() != nil {
		return r.isDue(h.decidedAt + maxExecutionLag)
	}
	return h.round.isClosed && h.isExecuting() && r.hasBareQuorum() && r.isDue(h.round.closedAt+maxAwaitedExecution) &&
		5*h.computeLeadingPrevotePower() > 3*h.validators.TotalPower()
}

func (r *Replica) listConnectedKeys() []protocol.PublicKey {
	var keys []protocol.PublicKey
	for _, other := range r.peers {
		if other.isConnected {
			keys = append(keys, other.key)
		}
	}
	return keys
}

func (r *Replica) publishAvailability() {
	availability := r.computeAvailability()
	if r.drainHeight != 0 {
		availability.IsDrained = availability.CurrentUntil == 0 || (r.config.Pool.Len() == 0 && !r.expectsToPropose())
		availability.Mode, availability.Reason = nodeinfo.ModeDraining, "the node is shutting down"
	}
	if availability != r.availability {
		r.availability = availability
		r.observer.HandleAvailability(availability)
	}
}

func (r *Replica) expectsToPropose() bool {
	return r.chooseProposer(r.current, r.current.machine.Round()) == r.self || r.chooseProposer(r.next, 0) == r.self
}

func (r *Replica) computeAvailability() Availability {
	h := r.current
	switch {
	case r.haltMode != "":
		return Availability{Mode: r.haltMode, Reason: r.haltReason}
	case h.validators.ExceedsOneThird(h.sumPower(func(index int) bool { return h.peers[index].reportsDuplicate })):
		return Availability{Mode: nodeinfo.ModeDuplicateKey, Reason: "peers are connected to another process with this node's key"}
	case r.networkHeight > h.number:
		return Availability{Mode: nodeinfo.ModeCatchingUp, Reason: fmt.Sprintf("height is %d of %d", r.head.Header.Height, r.networkHeight)}
	case !h.isValidator():
		return r.computeFollowerAvailability()
	case !r.handshake.isComplete && r.handshake.isRecordStale:
		return Availability{Mode: nodeinfo.ModeStarting,
			Reason: "the signing record is missing or outdated, so other validators with more than two thirds of power must answer the handshake"}
	case !r.handshake.isComplete:
		return Availability{Mode: nodeinfo.ModeStarting, Reason: "waiting for handshake replies from more than two thirds of power"}
	}
	availability := Availability{Mode: nodeinfo.ModeVoting}
	if h.number <= r.handshake.fenceHeight {
		availability.Mode = nodeinfo.ModeFenced
		availability.Reason = fmt.Sprintf("the signing record may lack votes, so nothing is signed until height %d is committed", r.handshake.fenceHeight)
	}
	// The height of a peer that has just connected is unknown until its status arrives.
	hasKnownHeight := func(index int) bool { return h.peers[index].isConnected && h.peers[index].status.Versions != nil }
	if h.validators.IsQuorum(h.sumPower(hasKnownHeight)) {
		availability.CurrentUntil = r.progressAt + r.getBlockInterval() + staleDelay
	} else if availability.Reason == "" {
		availability.Reason = "connected to no more than two thirds of power"
	}
	return availability
}

// GetStatus returns the node's view of itself and its peers.
func (r *Replica) GetStatus() nodeinfo.Status {
	h := r.current
	status := nodeinfo.Status{
		PublicKey: r.self.key, ValidatorIndex: h.selfIndex, Release: r.config.Release,
		Mode: r.availability.Mode, Reason: r.availability.Reason, IsCurrent: r.environment.Now() < r.availability.CurrentUntil,
		Header: r.head.Header, Round: h.machine.Round(), NetworkHeight: max(r.networkHeight, r.head.Header.Height),
		PendingCount: r.config.Pool.Len(), ClockSkew: r.clockSkew,
		EvidenceCount: bytes.Count(r.evidence, []byte{'\n'}), Divergence: r.divergence,
	}
	for _, entry := range r.config.Chain.Registry().Supported() {
		status.Supported = append(status.Supported, entry.Version)
	}
	for _, other := range r.peers {
		index, isValidator := h.validators.FindIndex(other.key)
		if isValidator || other.isConnected {
			status.Peers = append(status.Peers, nodeinfo.Peer{
				PublicKey: other.key, IsConnected: other.isConnected,
				IsLive:  isValidator && r.isVotingSteadily(h, index),
				Release: int(other.status.Release), Height: other.status.Height, RoundTrip: r.getRoundTrip(other),
				EarliestHeight: other.status.EarliestHeight,
			})
		}
	}
	return status
}
