package lanes

import (
	"math"
	"time"
)

const (
	// pacingGain is an owner's rate without queueing, as a multiple of its share of
	// the committed rate. It falls by one for each pacingDelay for which batches are queued.
	pacingGain  = 1.5
	pacingDelay = 150 * time.Millisecond
	// neutralDelay gives a gain of 1, and so is the queueing under overload.
	neutralDelay = pacingDelay / 2
	// minPacingGain keeps batches, and so acknowledgements, coming however long the queues are.
	minPacingGain = 0.25
	// While transactions wait and batches are queued for less than boostDelay, the rate and the window double every
	// boostPeriod, up to maxBoost times. The committed rate follows a step in load only by a factor of 1.2 a second.
	boostDelay  = 30 * time.Millisecond
	boostPeriod = 400 * time.Millisecond
	maxBoost    = 3
)

// pacer spaces an owner's batches, so that excess load waits at the origins and not in the links.
// There a queue would delay proposals and cause needless repairs. The window alone permits one of over a second.
type pacer struct {
	// delayFilter takes the acknowledgements.
	delayFilter
	// nextAt is the earliest time of the next batch, and cutAt that of the last.
	nextAt, cutAt time.Duration
	// boostExponent is the binary logarithm of the boost.
	boostExponent float64
}

func (p *pacer) getDelay() time.Duration {
	// A new owner knows nothing of the queues, and its predecessor is still sending.
	if len(p.delays) == 0 {
		return neutralDelay
	}
	return p.median
}

func (p *pacer) getBoost() float64 { return math.Exp2(p.boostExponent) }

// computeRate takes the result of window.getLaneRate.
func (p *pacer) computeRate(laneRate float64) float64 {
	return laneRate * max(minPacingGain, pacingGain-float64(p.getDelay())/float64(pacingDelay))
}

// recordBatch keeps up to burst of unused time, so that a late timer does not lower the rate.
// The boost grows only below maxBoostDelay. isBacklogged means that another full batch waits.
func (p *pacer) recordBatch(now, burst, maxBoostDelay time.Duration, units int, laneRate float64, isBacklogged bool) {
	step := float64(min(now-p.cutAt, burst)) / float64(boostPeriod)
	switch delay := p.getDelay(); {
	case delay >= maxBoostDelay:
		step *= -2 * float64(delay) / float64(maxBoostDelay)
	case !isBacklogged:
		step *= -0.25
	}
	p.boostExponent = min(max(0, p.boostExponent+step), math.Log2(maxBoost))
	p.cutAt, p.nextAt = now, max(p.nextAt, now-burst)+time.Duration(float64(units)/p.computeRate(laneRate)*float64(time.Second))
}
