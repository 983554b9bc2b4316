package lanes

import (
	"slices"
	"time"
)

const (
	// delaySampleCount covers three batches in five regions.
	delaySampleCount = 15
	// minPacingGain keeps batches, and so acknowledgements, coming however long the queues are.
	minPacingGain = 0.25
)

// pacer spaces an owner's batches, so that excess load waits at the origins and not in the links.
// There a queue would delay proposals and cause needless repairs. The window alone permits one of over a second.
type pacer struct {
	parameters *Parameters
	// delays holds the latest queueing delays of acknowledged batches, oldest first.
	delays []time.Duration
	// nextAt is the earliest time of the next batch.
	nextAt time.Duration
}

func (p *pacer) recordDelay(delay time.Duration) {
	p.delays = append(p.delays[max(0, len(p.delays)+1-delaySampleCount):], max(0, delay))
}

// computeGain falls linearly with the median delay, which a minority of slow or lying relays cannot raise.
func (p *pacer) computeGain() float64 {
	if p.parameters.PacingDelay == 0 {
		return p.parameters.PacingGain
	}
	// A new owner knows nothing of the queues, and its predecessor is still sending.
	if len(p.delays) == 0 {
		return 1
	}
	median := slices.Sorted(slices.Values(p.delays))[(len(p.delays)-1)/2]
	return max(minPacingGain, p.parameters.PacingGain-float64(median)/float64(p.parameters.PacingDelay))
}

// recordBatch takes the lane's share of the committed rate in units a second. It keeps
// up to one BatchInterval of unused time, so that a late timer does not lower the rate.
func (p *pacer) recordBatch(now time.Duration, units int, laneRate float64) {
	p.nextAt = max(p.nextAt, now-p.parameters.BatchInterval) + time.Duration(float64(units)/(laneRate*p.computeGain())*float64(time.Second))
}
