package remotesigner

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"nerova.example/ledger/internal/storage/signer"
)

type metrics struct {
	registry            *prometheus.Registry
	requests            *prometheus.CounterVec
	durations           *prometheus.HistogramVec
	unauthorizedClients prometheus.Counter
}

// newMetrics takes a getState that never waits for the disk.
func newMetrics(getState func() signer.State) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	registerGauge := func(name, help string, read func(signer.State) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read(getState())) })
	}
	registerGauge("nerova_signer_last_signed_height", "Height of the last signed ballot.", func(state signer.State) uint64 { return state.GetLastBallot().Height })
	registerGauge("nerova_signer_fence_height", "Height up to which the signer signs nothing.", func(state signer.State) uint64 { return state.FenceHeight })
	registerGauge("nerova_signer_record_stale", "1 while the signing record is missing or may lack votes.", func(state signer.State) uint64 {
		return map[bool]uint64{true: 1}[!state.HasRecord || state.IsStale]
	})
	return &metrics{
		registry: registry,
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "nerova_signer_requests_total", Help: "Requests of the authorized nodes, by their result.",
		}, []string{"node", "request", "result"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "nerova_signer_request_duration_seconds", Help: "Duration of those requests, including the fsync.", Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
		}, []string{"request"}),
		unauthorizedClients: factory.NewCounter(prometheus.CounterOpts{
			Name: "nerova_signer_unauthorized_total", Help: "Connections and requests with a TLS key that is not authorized.",
		}),
	}
}

// addNodes exports the refusals that alerts count at 0, because increase() misses the first event of a new series.
func (m *metrics) addNodes(nodes []Node) {
	for _, node := range nodes {
		for code := range refusals {
			m.requests.WithLabelValues(node.Name, callExecute, code)
		}
	}
}

func (m *metrics) observeRequest(nodeName, call, code string, duration time.Duration) {
	m.requests.WithLabelValues(nodeName, call, cmp.Or(code, "ok")).Inc()
	m.durations.WithLabelValues(call).Observe(duration.Seconds())
}
