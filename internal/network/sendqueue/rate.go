package sendqueue

import (
	"slices"
	"time"
)

// SampleInterval separates the calls of RateController.Update while data is unacknowledged.
const SampleInterval = 50 * time.Millisecond

const (
	// A path's evidence is recent for evidenceWindow, which spans the differences between round trips, and is kept for evidenceTimeout.
	evidenceWindow, evidenceTimeout = 300 * time.Millisecond, 1500 * time.Millisecond
	// A delay that lasts for twice routeWindow is taken for a longer route, up to maxRouteDelay.
	routeWindow, maxRouteDelay = 4 * time.Second, 400 * time.Millisecond

	// A paced link is congested at targetDelay of queueing or, if its queue is shorter, at targetLoss.
	targetDelay, targetLoss = 30 * time.Millisecond, 0.04
	// Pacing needs stronger evidence to begin, because busy processors delay a fast link too, and some links lose packets at any rate.
	// overflowLoss with targetDelay shows a full queue, and policerLoss a link without a queue.
	overflowLoss, policerLoss = 0.015, 0.12
	// standingDelay for standingDuration shows a deep queue.
	standingDelay, standingDuration = 150 * time.Millisecond, 750 * time.Millisecond

	// Congestion lowers the rate by backoffFactor, at most once in evidenceWindow, and not below minPeakShare of the peak.
	backoffFactor, minPeakShare = 0.85, 0.75
	// The nth update since then at which the rate delayed a message raises it by n times slowGrowth. That undoes
	// the backoff in slowGrowthCount updates. The estimate is then wrong, and each further one adds fastGrowth.
	slowGrowth, fastGrowth, slowGrowthCount = 0.0006, 0.01, 40
	// Pacing ends after pacingTimeout without congestion.
	pacingTimeout = time.Minute
	// Congestion that lasts at minMaxPeakShare of the highest peak may have another cause, which no backoff ends.
	// Pacing then ends, and cannot begin for probeDuration, in which the peak shows what the link carries.
	minMaxPeakShare, probeDuration = 0.25, 1500 * time.Millisecond
	// Less traffic than minBytesPerSecond is not taken for the cause of congestion.
	minBytesPerSecond = 128 << 10
)

// Sample is what the connections to one peer have reported since the previous sample.
type Sample struct {
	// DeliveredBytes have been acknowledged, and LostBytes sent again.
	DeliveredBytes, LostBytes int
	// RoundTrip is that of the delivered bytes, without the time before they were sent.
	RoundTrip time.Duration
	// MinRoundTrip is that of an empty path.
	MinRoundTrip time.Duration
}

// Path is the evidence from one peer. The zero value has none.
type Path struct {
	// sampledAt is the time of the last delivery or loss.
	sampledAt  time.Duration
	queueDelay time.Duration
	// minDelays holds the least excess over MinRoundTrip since routeCheckedAt, and in the period before.
	minDelays                  [2]time.Duration
	routeCheckedAt, routeDelay time.Duration
	// These sums decay with the time constant evidenceWindow.
	deliveredBytes, lostBytes float64
}

// recordDelay subtracts a delay that has stayed the same for two periods, because a queue would have grown or drained.
func (p *Path) recordDelay(now, delay time.Duration) {
	if now >= p.routeCheckedAt+routeWindow {
		if (p.minDelays[0] - p.minDelays[1]).Abs() < targetDelay {
			p.routeDelay = min(p.minDelays[0], p.minDelays[1], maxRouteDelay)
		}
		p.minDelays, p.routeCheckedAt = [2]time.Duration{delay, p.minDelays[0]}, now
	}
	p.minDelays[0], p.routeDelay = min(p.minDelays[0], delay), min(p.routeDelay, delay)
	p.queueDelay = delay - p.routeDelay
}

func (p *Path) computeWeight(now time.Duration) float64 {
	return float64(evidenceWindow) / float64(evidenceWindow+now-p.sampledAt)
}

// RateController finds the rate of a node's uplink. Each TCP connection controls only itself,
// so a burst to all peers overflows the queue that they share, and most of them then wait for
// retransmissions. That queue is the only cause of delay or loss that is common to all paths.
//
// A verdict needs more than a third of the peers, so neither slow nor faulty
// validators lower the rate for the others. The zero value is Unlimited.
type RateController struct {
	bytesPerSecond                  float64
	meter                           deliveryMeter
	pacedAt, congestedAt, loweredAt time.Duration
	// drainedAt is the last update without standingDelay.
	drainedAt   time.Duration
	growthCount int
	// maxPeak is the highest peak since pacedAt.
	maxPeak    float64
	probeEndAt time.Duration
}

// GetRate returns the argument for Scheduler.SetRate.
func (c *RateController) GetRate() (bytesPerSecond int) { return int(c.bytesPerSecond) }

// AddSample records the progress of path.
func (c *RateController) AddSample(now time.Duration, path *Path, sample Sample) {
	if sample.DeliveredBytes > 0 {
		path.recordDelay(now, sample.RoundTrip-sample.MinRoundTrip)
	} else if sample.LostBytes == 0 {
		return
	}
	weight := path.computeWeight(now)
	path.deliveredBytes = weight*path.deliveredBytes + float64(sample.DeliveredBytes)
	path.lostBytes = weight*path.lostBytes + float64(sample.LostBytes)
	path.sampledAt = now
	c.meter.addBytes(now, sample.MinRoundTrip, sample.DeliveredBytes)
}

// Update adapts the rate to the samples. paths has one element for each
// connected peer, and wasLimited is the result of Scheduler.TakeLimited.
func (c *RateController) Update(now time.Duration, paths []*Path, wasLimited bool) {
	deliveryRate, peak := c.meter.measureRates(now)
	delay, loss := measureDelay(now, paths), measureLoss(now, paths)
	// The node's own traffic does not explain congestion that comes while it sends little.
	isSending := deliveryRate >= max(peak/3, minBytesPerSecond)
	if delay < standingDelay || !isSending {
		c.drainedAt = now
	}
	isOverflowing := loss >= policerLoss || delay >= targetDelay && loss >= overflowLoss || now >= c.drainedAt+standingDuration
	c.maxPeak = max(c.maxPeak, peak)
	switch {
	case c.bytesPerSecond == Unlimited:
		if isOverflowing && isSending && now >= c.probeEndAt {
			// The burst may have been shorter than the meter's window, so the rate starts high and in fast growth.
			c.bytesPerSecond, c.maxPeak, c.pacedAt, c.congestedAt, c.growthCount = peak, peak, now, now, slowGrowthCount
		}
	case isOverflowing || delay >= targetDelay || loss >= targetLoss:
		// The evidence of the unpaced burst says nothing about the first rate.
		if isSending && now >= c.pacedAt+2*evidenceWindow {
			c.lowerRate(now, peak)
		}
	case now >= c.congestedAt+pacingTimeout:
		c.bytesPerSecond = Unlimited
	case wasLimited:
		c.raiseRate(peak)
	}
}

func (c *RateController) raiseRate(peak float64) {
	c.growthCount++
	growth, maxRate := slowGrowth*float64(c.growthCount), peak/backoffFactor
	if c.growthCount > slowGrowthCount {
		growth, maxRate = growth+fastGrowth*float64(c.growthCount-slowGrowthCount), 2*peak
	}
	c.bytesPerSecond = max(c.bytesPerSecond, min(c.bytesPerSecond*(1+growth), maxRate))
}

func (c *RateController) lowerRate(now time.Duration, peak float64) {
	if now >= c.loweredAt+evidenceWindow {
		c.bytesPerSecond, c.loweredAt = backoffFactor*min(c.bytesPerSecond, peak), now
	}
	c.bytesPerSecond, c.congestedAt, c.growthCount = max(c.bytesPerSecond, minPeakShare*peak), now, 0
	if c.bytesPerSecond < minMaxPeakShare*c.maxPeak {
		c.bytesPerSecond, c.probeEndAt = Unlimited, now+probeDuration
	}
}

// countIgnoredPaths returns a third of pathCount, but one of two, so that no single peer lowers the rate for another.
func countIgnoredPaths(pathCount int) int { return max(pathCount/3, min(pathCount/2, 1)) }

// measureDelay returns the queueing delay that most of the recent paths and over a third of all have reached.
func measureDelay(now time.Duration, paths []*Path) time.Duration {
	recent, all := make([]time.Duration, 0, len(paths)), make([]time.Duration, len(paths))
	for index, path := range paths {
		if now < path.sampledAt+evidenceTimeout {
			all[index] = path.queueDelay
		}
		if now < path.sampledAt+evidenceWindow {
			recent = append(recent, path.queueDelay)
		}
	}
	if len(recent) == 0 {
		return 0
	}
	slices.Sort(recent)
	slices.Sort(all)
	return min(recent[(len(recent)-1)/2], all[len(all)-1-countIgnoredPaths(len(all))])
}

// measureLoss returns the share of lost bytes, without the third of the paths that lost most.
func measureLoss(now time.Duration, paths []*Path) float64 {
	var deliveredBytes, lostBytes float64
	losses := make([]float64, len(paths))
	for index, path := range paths {
		if now < path.sampledAt+evidenceTimeout {
			losses[index] = path.computeWeight(now) * path.lostBytes
			deliveredBytes += path.computeWeight(now) * path.deliveredBytes
		}
	}
	slices.Sort(losses)
	for _, loss := range losses[:len(losses)-countIgnoredPaths(len(losses))] {
		lostBytes += loss
	}
	return lostBytes / (1 + lostBytes + deliveredBytes)
}
