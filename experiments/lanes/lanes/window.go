package lanes

import (
	"math"
	"time"
)

// ratePeriodMs is the least block time over which the committed rate is measured.
const ratePeriodMs = 2000

type committedBlock struct {
	timeMs uint64
	units  int
}

// window bounds what a lane holds beyond its last committed batch. It depends only on
// committed blocks, so a failed round frees nothing, and validators agree on its size.
type window struct {
	parameters *Parameters
	// blocks begins with the last one that is at least ratePeriodMs older than the head.
	blocks []committedBlock
	// rate is in units a second, and peakRate is the highest one, reduced by a quarter at each later block.
	rate, peakRate float64
}

func newWindow(parameters *Parameters) *window {
	return &window{parameters: parameters, rate: float64(parameters.MinRate), peakRate: float64(parameters.MinRate)}
}

func (w *window) recordBlock(timeMs uint64, units int) {
	if count := len(w.blocks); count > 0 {
		assertInvariant(timeMs > w.blocks[count-1].timeMs, "block time %d does not follow %d", timeMs, w.blocks[count-1].timeMs)
	}
	w.blocks = append(w.blocks, committedBlock{timeMs, units})
	for len(w.blocks) > 2 && timeMs-w.blocks[1].timeMs >= ratePeriodMs {
		w.blocks = w.blocks[1:]
	}
	unitSum := 0
	for _, block := range w.blocks[1:] {
		unitSum += block.units
	}
	w.rate = max(float64(w.parameters.MinRate), 1000*float64(unitSum)/float64(max(ratePeriodMs, timeMs-w.blocks[0].timeMs)))
	w.peakRate = max(w.rate, w.peakRate*3/4)
}

func (w *window) computeUnits(rate float64, layout *Layout) int {
	return int(rate * (w.parameters.BlockInterval + w.parameters.WindowSlack).Seconds() / float64(len(layout.regions)))
}

// getSendLimit returns the unsettled units from which on an owner cuts no batch.
func (w *window) getSendLimit(layout *Layout) int { return w.computeUnits(w.rate, layout) }

// getReceiveLimit returns the unsettled units that a validator stores for a lane. It is higher
// than getSendLimit, because the owner may have committed a block more or fewer.
func (w *window) getReceiveLimit(layout *Layout) int {
	return 2*w.computeUnits(w.peakRate, layout) + maxMessageUnits
}

// meter is an exponentially decaying sum, which approximates what was added within a period.
type meter struct {
	sum       float64
	updatedAt time.Duration
}

func (m *meter) add(now, period time.Duration, amount int) {
	m.sum, m.updatedAt = m.sum*math.Exp(float64(m.updatedAt-now)/float64(period))+float64(amount), now
}
