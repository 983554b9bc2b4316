package lanes

import (
	"math"
	"slices"
	"time"
)

const (
	// delaySampleCount covers three batches in five regions, or as many relays of one lane.
	delaySampleCount = 15
	// A lane's delay counts for transitTimeout after its last batch.
	transitTimeout = 2 * time.Second
)

// estimateJitter returns how much the delay of a path varies without any queue. It is zero up to the round trips between continents.
func estimateJitter(roundTrip time.Duration) time.Duration {
	const usualRoundTrip = 200 * time.Millisecond
	return max(0, roundTrip-usualRoundTrip) / 4
}

// delayFilter holds the latest queueing delays, oldest first.
type delayFilter struct {
	delays []time.Duration
	// median is the lower one, which a minority of slow or lying validators cannot raise.
	median time.Duration
}

func (f *delayFilter) recordDelay(delay time.Duration) {
	f.delays = append(f.delays[max(0, len(f.delays)+1-delaySampleCount):], max(0, delay))
	f.median = findLowerMedian(slices.Clone(f.delays))
}

// findLowerMedian sorts delays, and returns zero if there are none.
func findLowerMedian(delays []time.Duration) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// transitMeter measures how long the pushed batches of one lane are queued on their way to this node.
// The owner's clock has an unknown offset, so the fastest batch stands for an empty path.
type transitMeter struct {
	delayFilter
	minTransit, sampledAt time.Duration
}

// recordBatch takes a batch that the owner stamped with cutAtMs. Its relay has lengthened the path by at most detour.
func (m *transitMeter) recordBatch(now time.Duration, cutAtMs uint32, detour time.Duration) {
	// The difference is taken modulo 2³², as the stamp is.
	transit := time.Duration(int32(uint32(now.Milliseconds())-cutAtMs)) * time.Millisecond
	if len(m.delays) == 0 || transit < m.minTransit {
		m.minTransit = transit
	}
	m.sampledAt = now
	m.recordDelay(transit - m.minTransit - detour)
}

// measureQueueing returns how long batches are queued before they reach this node. An owner can falsify its stamps, and
// a standby can open a lane in every open term. Each region therefore counts once, with the least delay of its lanes.
func (s *store) measureQueueing(now time.Duration) time.Duration {
	const unmeasured = time.Duration(math.MaxInt64)
	delays := slices.Repeat([]time.Duration{unmeasured}, MaxRegions)
	for _, held := range s.lanes {
		if held == held.ownership.newest && now < held.transit.sampledAt+transitTimeout && len(held.transit.delays) >= delaySampleCount/3 {
			region := held.ownership.getRegion()
			delays[region] = min(delays[region], held.transit.median)
		}
	}
	return findLowerMedian(slices.DeleteFunc(delays, func(delay time.Duration) bool { return delay == unmeasured }))
}
