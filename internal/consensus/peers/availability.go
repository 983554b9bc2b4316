package peers

import (
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/nodeinfo"
)

const (
	// staleDelay plus the block interval is the greatest age of a state that counts as current.
	staleDelay = 4 * time.Second
	// maxFollowerLag is the duration of the announced blocks that a current follower may still be downloading.
	maxFollowerLag = 2 * time.Second
	// A validator appears cut off once a block is overdue by maxBlockDelay, and it has heard at
	// most half of the power within peerSilenceTimeout. See journal/client-failover.md.
	maxBlockDelay      = 300 * time.Millisecond
	peerSilenceTimeout = 800 * time.Millisecond
)

// Availability says whether the node may answer clients.
type Availability struct {
	Mode   nodeinfo.Mode
	Reason string
	// CurrentUntil is the monotonic time until which the head counts as current.
	// Being a deadline, it also expires while the process is paused.
	CurrentUntil time.Duration
	// ClockOriginMs is the wall time at monotonic time zero, as of CurrentUntil. A suspension of the machine advances it.
	ClockOriginMs uint64
	// CertifiedHeight is the highest height whose commit certificate the node has seen.
	CertifiedHeight uint64
	// IsCutOff means that a block is overdue and most validators are silent. It is only advice for clients.
	IsCutOff bool
	// IsDrained means that a draining node can stop without failing a round or a client.
	IsDrained bool
}

// GetRemainingTime returns how long the head still counts as current. The clocks also reveal a suspension that the event loop has yet to notice.
func (a Availability) GetRemainingTime(now time.Duration, wallTimeMs uint64) time.Duration {
	if measureClockStep(a.ClockOriginMs, now, wallTimeMs) > maxClockStep {
		return 0
	}
	return max(0, a.CurrentUntil-now)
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

// ComputeMaxAge returns the time from a proof of freshness to its Availability.CurrentUntil, which no lease exceeds.
func ComputeMaxAge(blockInterval time.Duration) time.Duration { return blockInterval + staleDelay }

// RecordProgress notes a commit or the end of the handshake.
func (t *Table) RecordProgress(now time.Duration) { t.progressAt = now }

// ComputeAvailability decides whether a node that has not halted is current.
// The effects hold the deadline at which the result changes without another event.
func (p *Prober) ComputeAvailability(now time.Duration, conditions AvailabilityConditions) (Availability, effect.List) {
	t, v := p.table, p.table.current
	availability := Availability{Mode: conditions.SigningMode, Reason: conditions.SigningReason}
	// The height of a peer that has just connected is unknown until its status arrives.
	hasKnownHeight := func(index int) bool { return v.members[index].isConnected && v.members[index].status.Versions != nil }
	switch {
	case v.ExceedsOneThird(func(index int) bool { return v.members[index].reportsDuplicate }):
		availability = Availability{Mode: nodeinfo.ModeDuplicateKey, Reason: "peers are connected to another process with this node's key"}
	case v.IsOutdated() && !p.isTrailingFollowerCurrent(now, conditions):
		availability = Availability{Mode: nodeinfo.ModeCatchingUp, Reason: fmt.Sprintf("height is %d of %d", t.getHeadHeight(), t.networkHeight)}
	case !v.IsValidator():
		return p.computeFollowerAvailability(now, conditions)
	case availability.Mode == nodeinfo.ModeStarting:
	case v.IsQuorum(hasKnownHeight):
		availability.CurrentUntil = min(t.progressAt, p.provenAt) + ComputeMaxAge(conditions.BlockInterval)
	case availability.Reason == "":
		availability.Reason = "connected to no more than two thirds of power"
	}
	availability.IsCutOff = v.IsValidator() && now > t.progressAt+conditions.BlockInterval+maxBlockDelay && !v.hasHeardMajority(now-peerSilenceTimeout)
	return availability, nil
}

// isTrailingFollowerCurrent allows for the round trip between the announcement of a block and its arrival.
func (p *Prober) isTrailingFollowerCurrent(now time.Duration, conditions AvailabilityConditions) bool {
	t := p.table
	if t.current.IsValidator() || t.getHeadHeight() < t.minNetworkHeight || t.networkHeight-t.getHeadHeight() >= uint64(maxFollowerLag/conditions.BlockInterval) {
		return false
	}
	availability, _ := p.computeFollowerAvailability(now, conditions)
	return availability.CurrentUntil > now
}

func (v *View) hasHeardMajority(since time.Duration) bool {
	return 2*v.SumPower(func(index int) bool { return index == v.selfIndex || v.members[index].lastMessageAt > since }) > v.validators.TotalPower()
}

// computeFollowerDeadline returns until when the peers vouch for the head. They may be faulty,
// so the certified block time must agree, within what its proposer's clock may be wrong by.
func (p *Prober) computeFollowerDeadline(now, headAge, maxAge time.Duration) (deadline time.Duration) {
	// Truncation keeps the jitter between the clocks from changing the result at each call.
	computeHeadExpiry := func(skew time.Duration) time.Duration {
		return (now + maxAge - headAge + skew).Truncate(followerProbeInterval)
	}
	headExpiresAt := computeHeadExpiry(computeSkew(p.table.listClocks(p.table.others), getEqualWeight))
	for _, other := range p.table.others {
		deadline = max(deadline, other.probeResults.leasedUntil)
	}
	// A validator that has just left the set has no lease yet.
	if p.provenAt > 0 {
		deadline = max(deadline, p.provenAt+maxAge)
	}
	// A sole peer that forges a lease can also forge its clock, so only the local clock can refute that lease.
	if len(p.table.ListConnectedKeys()) == 1 {
		headExpiresAt = computeHeadExpiry(0)
	}
	return min(deadline, headExpiresAt+ClockTolerance)
}

func (p *Prober) computeFollowerAvailability(now time.Duration, conditions AvailabilityConditions) (availability Availability, effects effect.List) {
	t, maxAge := p.table, ComputeMaxAge(conditions.BlockInterval)
	height, connectedCount := t.getHeadHeight(), len(t.ListConnectedKeys())
	stalledAt := t.progressAt + maxAge
	staleAt := min(stalledAt, p.computeFollowerDeadline(now, conditions.HeadAge, maxAge))
	if now < staleAt {
		effects = effect.WakeAt(staleAt)
	}
	isProgressing := now < stalledAt && connectedCount > 0
	switch {
	case !conditions.HasCommitted:
		availability = Availability{Mode: nodeinfo.ModeStarting, Reason: fmt.Sprintf(
			"the key is not in the validator set, and none of %d connected peers has sent height %d", connectedCount, height+1)}
	case isProgressing && now < staleAt:
		availability = Availability{Mode: nodeinfo.ModeFollowing, Reason: "the key is not in the validator set", CurrentUntil: staleAt}
	case isProgressing, slices.ContainsFunc(t.others, func(other *Peer) bool { return other.status.Height > height }):
		availability = Availability{Mode: nodeinfo.ModeCatchingUp, Reason: fmt.Sprintf("no peer has confirmed that height %d is current, or the local clock is ahead", height)}
	default:
		availability = Availability{Mode: nodeinfo.ModeFollowing, Reason: fmt.Sprintf(
			"disconnected from the validators, or they have no quorum: none of %d connected peers has height %d", connectedCount, height+1)}
	}
	return availability, effects
}
