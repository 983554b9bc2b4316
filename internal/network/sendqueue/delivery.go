package sendqueue

import "time"

const (
	// Deliveries are summed in bins of binDuration, of which binCount are kept. A rate is the mean of windowBinCount.
	binDuration              = 50 * time.Millisecond
	binCount, windowBinCount = 16, 4
	// The peak is kept for up to twice peakWindow.
	peakWindow = 2 * time.Second
)

// deliveryMeter measures the rate at which acknowledged bytes passed the uplink. It dates them back by their round trips,
// because the acknowledgements from near and far peers overlap, and would show more than the link can carry.
type deliveryMeter struct {
	// bins[0] is the bin number binNumber, and each further element precedes the last.
	bins      [binCount]float64
	binNumber int
	// peaks holds the highest rate of the period peakPeriod and of its predecessor.
	peaks      [2]float64
	peakPeriod int
	measuredAt time.Duration
}

func (m *deliveryMeter) advanceTo(now time.Duration) {
	shift := min(int(now/binDuration)-m.binNumber, binCount)
	copy(m.bins[shift:], m.bins[:])
	clear(m.bins[:shift])
	m.binNumber = int(now / binDuration)
}

// addBytes spreads byteCount over the time since the last measurement.
func (m *deliveryMeter) addBytes(now, roundTrip time.Duration, byteCount int) {
	m.advanceTo(now)
	const maxAge = binCount * binDuration / 2
	duration := min(max(now-m.measuredAt, binDuration), maxAge)
	// Ages count back from the end of bins[0].
	youngest := binDuration - now%binDuration + min(roundTrip, maxAge-binDuration)
	for start := youngest.Truncate(binDuration); start < youngest+duration; start += binDuration {
		overlap := min(youngest+duration, start+binDuration) - max(youngest, start)
		m.bins[start/binDuration] += float64(byteCount) * float64(overlap) / float64(duration)
	}
}

// measureRates returns, in bytes per second, the highest rate within the bins and the peak.
func (m *deliveryMeter) measureRates(now time.Duration) (recent, peak float64) {
	m.advanceTo(now)
	m.measuredAt = now
	for start := range binCount - windowBinCount + 1 {
		byteCount := 0.0
		for _, binBytes := range m.bins[start : start+windowBinCount] {
			byteCount += binBytes
		}
		recent = max(recent, byteCount/(windowBinCount*binDuration).Seconds())
	}
	if period := int(now / peakWindow); period == m.peakPeriod+1 {
		m.peaks, m.peakPeriod = [2]float64{0, m.peaks[0]}, period
	} else if period != m.peakPeriod {
		m.peaks, m.peakPeriod = [2]float64{}, period
	}
	m.peaks[0] = max(m.peaks[0], recent)
	return recent, max(m.peaks[0], m.peaks[1])
}
