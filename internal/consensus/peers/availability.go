package peers

import (
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/nodeinfo"
)

// staleDelay is how long after a block is due the node still counts as current.
const staleDelay = 4 * time.Second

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

// AvailabilityConditions is the local state on which Availability depends.
type AvailabilityConditions struct {
	// SigningMode is ModeStarting, ModeFenced or ModeVoting. It applies only to a validator.
	SigningMode   nodeinfo.Mode
	SigningReason string
	BlockInterval time.Duration
	// HeadAge is the local wall time minus the block time of the head.
	HeadAge time.Duration
	// HasCommitted means that this process has committed a block.
	HasCommitted bool
}

// RecordProgress notes a commit or the end of the handshake.
func (t *Table) RecordProgress(now time.Duration) { t.progressAt = now }

// ComputeAvailability decides whether a node that has not halted is current.
// The effects hold the deadline at which the result changes without another event.
func (t *Table) ComputeAvailability(now time.Duration, conditions AvailabilityConditions) (Availability, effect.List) {
	v := t.current
	availability := Availability{Mode: conditions.SigningMode, Reason: conditions.SigningReason}
	// The height of a peer that has just connected is unknown until its status arrives.
	hasKnownHeight := func(index int) bool { return v.members[index].isConnected && v.members[index].status.Versions != nil }
	switch {
	case v.ExceedsOneThird(func(index int) bool { return v.members[index].reportsDuplicate }):
		availability = Availability{Mode: nodeinfo.ModeDuplicateKey, Reason: "peers are connected to another process with this node's key"}
	case t.networkHeight > v.height:
		availability = Availability{Mode: nodeinfo.ModeCatchingUp, Reason: fmt.Sprintf("height is %d of %d", t.getHeadHeight(), t.networkHeight)}
	case !v.IsValidator():
		return t.computeFollowerAvailability(now, conditions)
	case availability.Mode == nodeinfo.ModeStarting:
	case v.IsQuorum(hasKnownHeight):
		availability.CurrentUntil = t.progressAt + conditions.BlockInterval + staleDelay
	case availability.Reason == "":
		availability.Reason = "connected to no more than two thirds of power"
	}
	return availability, nil
}

// computeFollowerAvailability relies on block time, because a follower's few
// peers may themselves be behind. For the same reason, a restarted follower is
// not current before it has received a block.
func (t *Table) computeFollowerAvailability(now time.Duration, conditions AvailabilityConditions) (availability Availability, effects effect.List) {
	height, connectedCount := t.getHeadHeight(), len(t.ListConnectedKeys())
	maxAge := conditions.BlockInterval + staleDelay
	staleAt, isHeadRecent := t.progressAt+maxAge, conditions.HeadAge <= maxAge+ClockTolerance
	if now < staleAt && (isHeadRecent || conditions.HasCommitted) {
		effects = effect.WakeAt(staleAt)
	}
	isProgressing := now < staleAt && connectedCount > 0
	switch {
	case !conditions.HasCommitted:
		availability = Availability{Mode: nodeinfo.ModeStarting, Reason: fmt.Sprintf(
			"the key is not in the validator set, and none of %d connected peers has sent height %d", connectedCount, height+1)}
	case isProgressing && isHeadRecent:
		availability = Availability{Mode: nodeinfo.ModeFollowing, Reason: "the key is not in the validator set", CurrentUntil: staleAt}
	case isProgressing, slices.ContainsFunc(t.others, func(other *Peer) bool { return other.status.Height > height }):
		availability = Availability{Mode: nodeinfo.ModeCatchingUp, Reason: fmt.Sprintf("the block at height %d is not recent by the local clock", height)}
	default:
		availability = Availability{Mode: nodeinfo.ModeFollowing, Reason: fmt.Sprintf(
			"disconnected from the validators, or they have no quorum: none of %d connected peers has height %d", connectedCount, height+1)}
	}
	return availability, effects
}
