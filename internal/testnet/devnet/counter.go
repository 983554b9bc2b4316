package devnet

import (
	"sort"
	"time"

	"nerova.example/ledger/internal/testnet/loadgen"
)

// counter holds the samples of a cumulative value, which restarts at 0 in each new process.
type counter struct {
	samples []counterSample
	// earlierTotal is the sum over the processes before the current one.
	earlierTotal float64
}

type counterSample struct {
	time  time.Time
	total float64
}

func (c *counter) addSample(now time.Time, value float64) {
	total := c.earlierTotal + value
	if len(c.samples) > 0 { // A sum over threads falls when one of them exits.
		total = max(total, c.samples[len(c.samples)-1].total)
	}
	c.samples = append(c.samples, counterSample{time: now, total: total})
}

// restart announces that the following samples are of a new process.
func (c *counter) restart() {
	if len(c.samples) > 0 {
		c.earlierTotal = c.samples[len(c.samples)-1].total
	}
}

// interpolateTotal requires a time from the first sample to the last.
func (c *counter) interpolateTotal(at time.Time) float64 {
	index := sort.Search(len(c.samples), func(index int) bool { return !c.samples[index].time.Before(at) })
	if index == 0 {
		return c.samples[0].total
	}
	before, after := c.samples[index-1], c.samples[index]
	return before.total + (after.total-before.total)*float64(at.Sub(before.time))/float64(after.time.Sub(before.time))
}

// computeRate returns the increase per second over the part of an interval that the samples cover.
func (c *counter) computeRate(startTime time.Time, durationMs int64) float64 {
	if len(c.samples) == 0 {
		return 0
	}
	endTime := addMilliseconds(startTime, durationMs)
	if first := c.samples[0].time; startTime.Before(first) {
		startTime = first
	}
	if last := c.samples[len(c.samples)-1].time; endTime.After(last) {
		endTime = last
	}
	if !endTime.After(startTime) {
		return 0
	}
	return roundFigure((c.interpolateTotal(endTime) - c.interpolateTotal(startTime)) / endTime.Sub(startTime).Seconds())
}

// computePhaseRates returns nil without samples.
func (c *counter) computePhaseRates(startTime time.Time, trace *loadgen.Trace) (rates []float64) {
	if len(c.samples) == 0 {
		return nil
	}
	for _, phase := range trace.ListPhases() {
		rates = append(rates, c.computeRate(startTime, phase.DurationMs))
		startTime = addMilliseconds(startTime, phase.DurationMs)
	}
	return rates
}
