package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"nerova.example/ledger/internal/replica"
)

// The stages that the node measures outside the replica.
const (
	stageAdmission       replica.Stage = "admission"
	stageReceiptDelivery replica.Stage = "receipt_delivery"
)

type metrics struct {
	registry *prometheus.Registry
	stages   *prometheus.HistogramVec
}

func newMetrics() *metrics {
	m := &metrics{
		registry: prometheus.NewRegistry(),
		stages: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "nerova_stage_duration_seconds",
			Help:    "Duration of each stage between admission and receipt.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 1.5, 24),
		}, []string{"stage"}),
	}
	m.registry.MustRegister(m.stages, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

func (m *metrics) observeStage(stage replica.Stage, duration time.Duration) {
	m.stages.WithLabelValues(string(stage)).Observe(duration.Seconds())
}

// GetMetrics returns the node's Prometheus metrics.
func (n *Node) GetMetrics() prometheus.Gatherer { return n.metrics.registry }
