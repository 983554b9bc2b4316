package peers

import (
	"cmp"
	"slices"
	"time"
)

// ClockTolerance bounds the difference between block time and a clock that
// accepts it. A node whose skew exceeds half of it does not propose.
const ClockTolerance = 10 * time.Second

// maxClockStep is the most by which the wall clock may gain on the monotonic clock before the machine counts as having been suspended.
const maxClockStep = 250 * time.Millisecond

// measureClockStep returns by how much the wall clock has gained on the monotonic clock, whose origin was at originMs.
func measureClockStep(originMs uint64, now time.Duration, wallTimeMs uint64) time.Duration {
	return ComputeBlockAge(wallTimeMs, originMs+uint64(now.Milliseconds()))
}

// MeasureClockSkew updates ClockSkew from the sessions with the current validators or, on a follower, with all peers.
func (t *Table) MeasureClockSkew() {
	v := t.current
	if !v.IsValidator() {
		t.clockSkew = computeSkew(t.listClocks(t.others), getEqualWeight)
		// The median of two clocks may be the local one.
		if keys := t.ListConnectedKeys(); len(keys) == 1 {
			t.clockSkew = -t.byKey[keys[0]].ClockOffset()
		}
		return
	}
	clocks := t.listClocks(v.members)
	t.clockSkew = computeSkew(clocks, getEqualWeight)
	weightedSkew := computeSkew(clocks, func(peer *Peer) uint64 {
		index, _ := v.FindIndex(peer)
		return v.validators.At(index).Power
	})
	// Power decides whether a block's time is accepted. Within that tolerance either median suffices:
	// earlier builds use the unweighted one, and two groups that deferred to each other would leave no proposer.
	if weightedSkew.Abs() > ClockTolerance || weightedSkew.Abs() < t.clockSkew.Abs() {
		t.clockSkew = weightedSkew
	}
}

func getEqualWeight(*Peer) uint64 { return 1 }

type peerClock struct {
	peer   *Peer
	offset time.Duration
}

// listClocks returns the clocks of this node and of the connected ones among others, the earliest first.
func (t *Table) listClocks(others []*Peer) []peerClock {
	clocks := append(make([]peerClock, 0, len(others)+1), peerClock{peer: t.self})
	for _, other := range others {
		if info, isConnected := t.network.GetPeerInfo(other.key); isConnected {
			clocks = append(clocks, peerClock{other, info.ClockOffset})
		}
	}
	slices.SortFunc(clocks, func(a, b peerClock) int { return cmp.Compare(a.offset, b.offset) })
	return clocks
}

// computeSkew returns the local clock minus the weighted median of clocks. Of two median clocks it takes the later one.
func computeSkew(clocks []peerClock, getWeight func(*Peer) uint64) time.Duration {
	var totalWeight uint64
	for _, clock := range clocks {
		totalWeight += getWeight(clock.peer)
	}
	for weight := getWeight(clocks[0].peer); 2*weight <= totalWeight; weight += getWeight(clocks[0].peer) {
		clocks = clocks[1:]
	}
	return -clocks[0].offset
}

// ClockSkew returns the local clock minus the median clock of the last MeasureClockSkew.
func (t *Table) ClockSkew() time.Duration { return t.clockSkew }

// AcceptsBlockTime reports whether blockTimeMs is within ClockTolerance of wallTimeMs, or else of the clocks of a quorum.
// If confirmedTimeMs, the reading of a ConfirmedClock, agrees, over one third of the power suffices, unless over one third
// is connected and disagrees. Less than a quorum therefore never overrules a clock that has not stepped.
func (v *View) AcceptsBlockTime(wallTimeMs, confirmedTimeMs, blockTimeMs uint64) bool {
	isWithinTolerance := func(clockOffset time.Duration) bool {
		return ComputeBlockAge(wallTimeMs+uint64(clockOffset.Milliseconds()), blockTimeMs).Abs() <= ClockTolerance
	}
	if isWithinTolerance(0) {
		return true
	}
	isAgreeing := func(index int) bool { return isWithinTolerance(v.members[index].ClockOffset()) }
	if ComputeBlockAge(confirmedTimeMs, blockTimeMs).Abs() > ClockTolerance {
		return v.IsQuorum(isAgreeing)
	}
	return v.ExceedsOneThird(isAgreeing) && !v.ExceedsOneThird(func(index int) bool { return v.members[index].isConnected && !isAgreeing(index) })
}

// ComputeBlockAge returns wallTimeMs minus blockTimeMs, saturated at one day either way.
func ComputeBlockAge(wallTimeMs, blockTimeMs uint64) time.Duration {
	const dayMs = 24 * 60 * 60 * 1000
	if wallTimeMs >= blockTimeMs {
		return time.Duration(min(wallTimeMs-blockTimeMs, dayMs)) * time.Millisecond
	}
	return -time.Duration(min(blockTimeMs-wallTimeMs, dayMs)) * time.Millisecond
}
