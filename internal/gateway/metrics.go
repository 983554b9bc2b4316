package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	registry  *prometheus.Registry
	writes    *prometheus.CounterVec
	durations *prometheus.HistogramVec
}

func newMetrics(s *Service) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "nerova_gateway_" + name, Help: help}, getValue)
	}
	addGauge("requests_in_flight", "Payments and reads in progress.", func() float64 { return float64(s.callCount.Load()) })
	addGauge("verified_height", "The highest verified height.", func() float64 { return float64(s.ledger.GetVerifiedHeight()) })
	addGauge("ready", "1 if the gateway has verified a recent block.", func() float64 {
		if s.CheckReadiness() != nil {
			return 0
		}
		return 1
	})
	return &metrics{
		registry: registry,
		writes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "nerova_gateway_writes_total", Help: "Writes by their operation, and by their status or error code.",
		}, []string{"operation", "result"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "nerova_gateway_write_duration_seconds", Help: "Time from a write's arrival to its outcome.", Buckets: prometheus.ExponentialBuckets(0.0625, 2, 10),
		}, []string{"operation"}),
	}
}

func (m *metrics) recordWrite(operation string, outcome Outcome, err error, duration time.Duration) {
	if err != nil {
		m.writes.WithLabelValues(operation, string(ConvertError(err).Code)).Inc()
		return
	}
	m.writes.WithLabelValues(operation, string(outcome.Status)).Inc()
	m.durations.WithLabelValues(operation).Observe(duration.Seconds())
}

// GetRegistry returns the service's metrics, to which a transport adds its own.
func (s *Service) GetRegistry() *prometheus.Registry { return s.metrics.registry }
