package peers

import (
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

// MeasureClockSkew updates ClockSkew from the sessions with the current validators.
func (t *Table) MeasureClockSkew() { t.clockSkew = t.measureSkewAgainst(t.current.members) }

// measureSkewAgainst returns the local clock minus the median clock of this node and the
// connected ones among others. Of two median clocks it takes the later one.
func (t *Table) measureSkewAgainst(others []*Peer) time.Duration {
	offsets := []time.Duration{0}
	for _, other := range others {
		if info, isConnected := t.network.GetPeerInfo(other.key); isConnected {
			offsets = append(offsets, info.ClockOffset)
		}
	}
	slices.Sort(offsets)
	return -offsets[len(offsets)/2]
}

// ClockSkew returns the local clock minus the median clock of this node and the validators.
func (t *Table) ClockSkew() time.Duration { return t.clockSkew }

// AcceptsBlockTime reports whether blockTimeMs is within ClockTolerance of wallTimeMs, or else of the clocks of
// most of the connected power. That power must exceed one third of the total, so that it includes a correct validator.
func (v *View) AcceptsBlockTime(wallTimeMs, blockTimeMs uint64) bool {
	isWithinTolerance := func(clockOffset time.Duration) bool {
		return ComputeBlockAge(wallTimeMs+uint64(clockOffset.Milliseconds()), blockTimeMs).Abs() <= ClockTolerance
	}
	if isWithinTolerance(0) {
		return true
	}
	acceptingPower := v.SumPower(func(index int) bool { return isWithinTolerance(v.members[index].ClockOffset()) })
	return v.validators.ExceedsOneThird(acceptingPower) && 2*acceptingPower > v.SumPower(func(index int) bool { return v.members[index].isConnected })
}

// ComputeBlockAge returns wallTimeMs minus blockTimeMs, saturated at one day either way.
func ComputeBlockAge(wallTimeMs, blockTimeMs uint64) time.Duration {
	const dayMs = 24 * 60 * 60 * 1000
	if wallTimeMs >= blockTimeMs {
		return time.Duration(min(wallTimeMs-blockTimeMs, dayMs)) * time.Millisecond
	}
	return -time.Duration(min(blockTimeMs-wallTimeMs, dayMs)) * time.Millisecond
}
