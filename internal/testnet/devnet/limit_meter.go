package devnet

import (
	"strings"
	"time"

	"nerova.example/ledger/internal/testnet/loadgen"
)

const refusalSeriesPrefix = `nerova_overload_refusals_total{limit="`

// limitMeter accumulates what a validator's metrics say about the limits of admission.
type limitMeter struct {
	refusalsByLimit map[string]*counter
	// blockLimitIntegral integrates the gauge over time, so its rate is the mean of the gauge.
	blockLimitIntegral counter
}

// addSample takes a Prometheus text exposition.
func (m *limitMeter) addSample(now time.Time, metrics string) {
	for line := range strings.Lines(metrics) {
		if rest, isRefusal := strings.CutPrefix(line, refusalSeriesPrefix); isRefusal {
			limit, _, _ := strings.Cut(rest, `"`)
			count, _ := sumSeries(line, refusalSeriesPrefix)
			m.addRefusals(now, limit, count)
		}
	}
	if attributedCount, found := sumSeries(metrics, refusalSeriesPrefix); found {
		count, _ := sumSeries(metrics, `nerova_refusals_total{code="overloaded"}`)
		m.addRefusals(now, "client", max(0, count-attributedCount))
	}
	if blockLimit, found := sumSeries(metrics, "nerova_lane_block_limit_transactions "); found {
		integral := 0.0
		if samples := m.blockLimitIntegral.samples; len(samples) > 0 {
			last := samples[len(samples)-1]
			integral = last.total + blockLimit*now.Sub(last.time).Seconds()
		}
		m.blockLimitIntegral.addSample(now, integral)
	}
}

func (m *limitMeter) addRefusals(now time.Time, limit string, count float64) {
	if m.refusalsByLimit == nil {
		m.refusalsByLimit = map[string]*counter{}
	}
	if m.refusalsByLimit[limit] == nil {
		m.refusalsByLimit[strings.Clone(limit)] = new(counter)
	}
	m.refusalsByLimit[limit].addSample(now, count)
}

func (m *limitMeter) restartCounters() {
	for _, refusals := range m.refusalsByLimit {
		refusals.restart()
	}
}

// computeRefusalRates omits the limits that caused no refusal.
func (m *limitMeter) computeRefusalRates(startTime time.Time, trace *loadgen.Trace) (rates map[string][]float64) {
	for limit, refusals := range m.refusalsByLimit {
		if refusals.samples[len(refusals.samples)-1].total == 0 {
			continue
		}
		if rates == nil {
			rates = map[string][]float64{}
		}
		rates[limit] = refusals.computePhaseRates(startTime, trace)
	}
	return rates
}
