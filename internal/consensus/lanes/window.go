package lanes

import (
	"time"

	"nerova.example/ledger/protocol"
)

const (
	// The windows hold what commits within the block interval plus windowSlack, at no less than minRate units a second.
	windowSlack = 700 * time.Millisecond
	minRate     = 15_000
	// On long paths, a batch needs slackRoundTrips from its owner to its commit, besides the wait for a cutoff.
	slackRoundTrips = 3
	maxWindowSlack  = 3 * time.Second
	// A shorter interval counts as minHeightDuration, which heights take while a third of the validators is down or returns.
	minHeightDuration = time.Second
	// A late block extends the windows to what arrives at lateGain times the committed rate since the last cutoff.
	lateGain = 1.25
	// While batches are queued, owners assume no more than the committed rate, but at least minRate over maxFloorDivisor.
	// That floor falls by floorDecay a second, and without queueing grows by floorGrowth.
	maxFloorDivisor = 5
	floorGrowth     = 0.25
	floorDecay      = 0.4
	// ratePeriodMs is the least block time over which the committed rate is measured.
	ratePeriodMs = 2000
)

type committedBlock struct {
	timeMs uint64
	units  int
}

// window bounds what a lane holds beyond its last committed batch. The receive limit depends
// only on committed blocks, so a failed round frees nothing, and validators agree on it.
type window struct {
	// roundTrip is that of Height.
	blockInterval, roundTrip time.Duration
	// blockLimit is the size of the largest block that this node would propose.
	blockLimit int
	// blocks begins with the last one that is at least ratePeriodMs older than the head.
	blocks []committedBlock
	// rate is in units a second, and at least minRate. peakRate is the highest one, which halves in about two seconds.
	rate, minRate, peakRate float64
	// sendRate is the committed rate, and at least floor. wasCongested means that batches have been queued since the last block.
	sendRate, floor float64
	wasCongested    bool
	// deadRegionCount regions have no live owner, so the others share their part.
	deadRegionCount int
	// closedAt is the cutoff of the last block, or zero before the first. age is the time since then.
	closedAt, age time.Duration
}

func newWindow(minRate float64) window {
	return window{blockLimit: protocol.MaxBlockTransactions, rate: minRate, minRate: minRate, peakRate: minRate, sendRate: minRate, floor: minRate}
}

func (w *window) recordBlock(timeMs uint64, units int) {
	elapsedMs := uint64(0)
	if count := len(w.blocks); count > 0 {
		assertInvariant(timeMs > w.blocks[count-1].timeMs, "block time %d does not follow %d", timeMs, w.blocks[count-1].timeMs)
		elapsedMs = timeMs - w.blocks[count-1].timeMs
	}
	w.blocks = append(w.blocks, committedBlock{timeMs, units})
	for len(w.blocks) > 2 && timeMs-w.blocks[1].timeMs >= ratePeriodMs {
		w.blocks = w.blocks[1:]
	}
	unitSum := 0
	for _, block := range w.blocks[1:] {
		unitSum += block.units
	}
	committedRate := 1000 * float64(unitSum) / float64(max(ratePeriodMs, timeMs-w.blocks[0].timeMs))
	elapsedSeconds := float64(min(elapsedMs, 1000)) / 1000
	if w.wasCongested {
		w.floor = max(min(w.floor, committedRate), w.floor*(1-floorDecay*elapsedSeconds), w.minRate/maxFloorDivisor)
	} else {
		w.floor = min(w.floor*(1+floorGrowth*elapsedSeconds), w.minRate)
	}
	w.rate, w.sendRate, w.wasCongested = max(w.minRate, committedRate), max(w.floor, committedRate), false
	w.peakRate = max(w.rate, w.peakRate*(1-elapsedSeconds/4))
}

func (w *window) recordTime(now time.Duration) {
	if w.closedAt != 0 {
		w.age = now - w.closedAt
	}
}

// getLateBoost returns by how much a late block extends the send limit. A failed round or a slow voter says nothing
// about the links, and a full window would hold back a block's worth of transactions for one more height.
func (w *window) getLateBoost() float64 {
	if w.wasCongested {
		return 0
	}
	return min(maxBoost, lateGain*float64(w.age)/float64(w.getDuration()))
}

// canGrow reports whether the send limit may rise without a commit.
func (w *window) canGrow() bool {
	return w.closedAt != 0 && !w.wasCongested && w.getLateBoost() < maxBoost
}

func (w *window) recordQueueing(delay time.Duration) {
	w.wasCongested = w.wasCongested || delay > neutralDelay
}

func (w *window) getDuration() time.Duration {
	return max(w.blockInterval, minHeightDuration) + min(max(windowSlack, slackRoundTrips*w.roundTrip), maxWindowSlack)
}

// countLanes returns at least two thirds of the regions, because the receive limit allows for no more.
func (w *window) countLanes(layout *Layout) int {
	return max(len(layout.regions)-w.deadRegionCount, (2*len(layout.regions)+2)/3)
}

// getHeadTimeMs returns zero before the first commit.
func (w *window) getHeadTimeMs() uint64 {
	if len(w.blocks) == 0 {
		return 0
	}
	return w.blocks[len(w.blocks)-1].timeMs
}

// getLaneRate returns one lane's share of the committed rate times boost, in units a second. At pacingGain times that, no
// window fills before the cutoff, so an origin's flood cannot keep the later transactions of the others out of a block.
func (w *window) getLaneRate(layout *Layout, boost float64) float64 {
	return min(boost*w.sendRate, float64(w.blockLimit)/w.blockInterval.Seconds()/pacingGain) / float64(w.countLanes(layout))
}

// getSendLimit returns the unsettled units from which on an owner with boost cuts no batch. All lanes together
// hold little more than a block can take, so that a batch commits soon and the excess waits at the origins.
func (w *window) getSendLimit(layout *Layout, boost float64) int {
	return max(minBatchUnits, int(min(max(boost, w.getLateBoost())*w.sendRate*w.getDuration().Seconds(), 1.75*float64(w.blockLimit)))/w.countLanes(layout))
}

// getReceiveLimit returns the unsettled units that a validator stores for an owner. It exceeds
// any getSendLimit, because the owner may have committed a block more or fewer.
func (w *window) getReceiveLimit(layout *Layout) int {
	return int((1.5*maxBoost+0.5)*w.peakRate*w.getDuration().Seconds())/len(layout.regions) + maxMessageUnits
}

// countBlocks returns how many blocks commit within duration if none is late.
func (w *window) countBlocks(duration time.Duration) uint64 {
	return uint64(duration / w.blockInterval)
}
