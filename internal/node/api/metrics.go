package api

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"nerova.example/ledger/protocol"
)

// refusalCounter is here rather than in the node, because entries above a
// client's limits never reach the node.
var refusalCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "nerova_refusals_total", Help: "Submitted or awaited transactions that were refused.",
}, []string{"code"})

var (
	droppedConnectionCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "nerova_api_dropped_connections_total", Help: "API connections that a limit closed or refused.",
	}, []string{"reason"})
	evictedConnectionCounter  = droppedConnectionCounter.WithLabelValues("unauthenticated_limit")
	expiredConnectionCounter  = droppedConnectionCounter.WithLabelValues("authentication_timeout")
	refusedConnectionCounter  = droppedConnectionCounter.WithLabelValues("client_limit")
	replacedConnectionCounter = droppedConnectionCounter.WithLabelValues("idle_at_client_limit")
)

func init() {
	// rate() misses the first increase of a series that did not start at zero.
	refusalCounter.WithLabelValues(string(protocol.RefusalOverloaded))
	refusalCounter.WithLabelValues(string(protocol.RefusalUnavailable))
}

var (
	certificateExpiryMetric = prometheus.NewDesc("nerova_api_certificate_expiry_timestamp_seconds", "Expiry of the certificate that the API serves.", nil, nil)
	tokenExpiryMetric       = prometheus.NewDesc("nerova_api_token_expiry_timestamp_seconds", "First expiry of a token that has no successor.", []string{"client"}, nil)
	memoryMetric            = prometheus.NewDesc("nerova_api_memory_bytes", "Memory that is charged to a client.", []string{"client"}, nil)
	connectionsMetric       = prometheus.NewDesc("nerova_api_connections", "Connections of a client.", []string{"client"}, nil)

	committedMetric     = prometheus.NewDesc("nerova_api_transactions_total", "Committed transactions that this node admitted for a client.", []string{"client", "outcome"}, nil)
	committedSizeMetric = prometheus.NewDesc("nerova_api_transaction_bytes_total", "Size of a client's committed transactions.", []string{"client"}, nil)
	newEntryMetric      = prometheus.NewDesc("nerova_api_new_state_entries_total", "Permanent state entries that admission expected of a client's successful transactions.", []string{"client"}, nil)
	limitedMetric       = prometheus.NewDesc("nerova_api_limited_transactions_total", "Transactions that were refused for a limit of their client.", []string{"client", "limit"}, nil)
)

// GetMetrics returns the metrics of this server.
func (s *Server) GetMetrics() prometheus.Gatherer {
	registry := prometheus.NewRegistry()
	registry.MustRegister(serverCollector{s})
	return registry
}

type serverCollector struct{ server *Server }

// Describe implements prometheus.Collector. The set of gauges depends on the files.
func (serverCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c serverCollector) Collect(output chan<- prometheus.Metric) {
	writeGauge := func(metric *prometheus.Desc, value int64, labels ...string) {
		output <- prometheus.MustNewConstMetric(metric, prometheus.GaugeValue, float64(value), labels...)
	}
	writeCounter := func(metric *prometheus.Desc, value uint64, labels ...string) {
		output <- prometheus.MustNewConstMetric(metric, prometheus.CounterValue, float64(value), labels...)
	}
	if certificate := c.server.reloader.certificate.Load(); certificate != nil {
		writeGauge(certificateExpiryMetric, certificate.Leaf.NotAfter.Unix())
	}
	for clientName, quota := range c.server.authenticator.listQuotas() {
		writeGauge(memoryMetric, int64(quota.memory.getUsed()), clientName)
		writeGauge(connectionsMetric, int64(quota.connections.getUsed()), clientName)
		totals := quota.usage.getTotals()
		writeCounter(committedSizeMetric, totals.committedSize, clientName)
		writeCounter(newEntryMetric, totals.newEntryCount, clientName)
		for class, count := range totals.committedCounts {
			writeCounter(committedMetric, count, clientName, outcomeClassNames[class])
		}
		for kind, count := range totals.refusedCounts {
			writeCounter(limitedMetric, count, clientName, limitKindNames[kind])
		}
	}
	for clientName, expiry := range c.server.authenticator.listExpiries() {
		writeGauge(tokenExpiryMetric, expiry.Unix(), clientName)
	}
}
