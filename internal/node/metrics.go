package node

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"nerova.example/ledger/internal/consensus/lanes"
	"nerova.example/ledger/internal/consensus/replica"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/protocol"
)

// The stages that the node measures outside the replica.
const (
	stageAdmission       replica.Stage = "admission"
	stageReceiptDelivery replica.Stage = "receipt_delivery"
)

// metrics are updated once per block, segment or batch, never per transaction.
// Package monitoring adds those that derive from the node's status.
type metrics struct {
	registry                           *prometheus.Registry
	stages                             *prometheus.HistogramVec
	overloadRefusals                   *prometheus.CounterVec
	lanes                              lanes.Statistics
	latency                            latencyRecorder
	blocks, failedRounds, transactions prometheus.Counter
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		registry: registry,
		stages: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "nerova_stage_duration_seconds",
			Help:    "Duration of each stage between admission and receipt.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 1.5, 24),
		}, []string{"stage"}),
		overloadRefusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "nerova_overload_refusals_total", Help: "Transactions that admission refused as overloaded, by the limit that was reached.",
		}, []string{"limit"}),
		blocks:       newCounter("nerova_committed_blocks_total", "Blocks committed, including replayed ones."),
		failedRounds: newCounter("nerova_failed_rounds_total", "Rounds that preceded the committing round of those blocks."),
		transactions: newCounter("nerova_committed_transactions_total", "Transactions in those blocks."),
	}
	registry.MustRegister(&m.latency)
	for _, limit := range append(laneLimitNames[:], limitMemory, limitMempool) {
		m.overloadRefusals.WithLabelValues(limit)
	}
	return m
}

func (m *metrics) observeStage(stage replica.Stage, duration time.Duration) {
	m.stages.WithLabelValues(string(stage)).Observe(duration.Seconds())
}

func (m *metrics) observeCommit(block *protocol.CertifiedHeader) {
	m.blocks.Inc()
	m.failedRounds.Add(float64(block.Certificate.Round))
	m.transactions.Add(float64(block.Header.TransactionCount))
}

func (m *metrics) registerGauge(name, help string, labels prometheus.Labels, read func() int64) {
	m.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels},
		func() float64 { return float64(read()) }))
}

func (m *metrics) registerCounter(name, help string, labels prometheus.Labels, read func() uint64) {
	m.registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels},
		func() float64 { return float64(read()) }))
}

// registerStatistics exports what the components count anyway. It is read only at a scrape.
func (n *Node) registerStatistics() {
	m, read := n.metrics, n.storage.state.GetStatistics
	m.registerGauge("nerova_state_checkpoint_height", "Height at which the state opens after a crash.", nil,
		func() int64 { return int64(read().SavepointHeight) })
	m.registerGauge("nerova_state_size_bytes", "Size of the pages of the last savepoint.", nil, func() int64 { return read().LiveSize })
	m.registerGauge("nerova_state_cache_bytes", "Size of the trie branches in memory.", nil, func() int64 { return read().BranchCacheSize })
	m.registerCounter("nerova_state_read_pages_total", "4 KiB pages read.", nil, func() uint64 { return read().ReadPageCount })
	m.registerCounter("nerova_state_written_pages_total", "4 KiB pages written.", nil, func() uint64 { return read().WrittenPageCount })
	m.registerCounter("nerova_state_stalls_total", "Commits that waited for a savepoint.", nil, func() uint64 { return read().StallCount })
	m.registerGauge("nerova_earliest_height", "First block that the node retains.", nil, func() int64 { return int64(n.GetEarliestHeight()) })
	m.registerGauge("nerova_mempool_free_slots", "Transactions that the node would admit before it refuses as overloaded.", nil,
		func() int64 { return int64(max(n.pool.CountFreeSlots(false), 0)) })
	for name, queue := range map[string]chan func(){"urgent": n.loop.urgent, "sync": n.loop.sync, "bulk": n.loop.bulk} {
		m.registerGauge("nerova_event_queue_length", "Events that wait for the event loop.", prometheus.Labels{"queue": name},
			func() int64 { return int64(len(queue)) })
	}
	m.registerGauge("nerova_uplink_rate_bytes_per_second", "Rate at which the node paces bulk data to its peers, or 0 while its link is not the limit.", nil,
		func() int64 { return int64(n.network.GetUplinkRate()) })
	m.registerGauge("nerova_bbr_available", "1 if peer connections use the TCP congestion control BBR, without which packet loss limits them.", nil,
		func() int64 { return map[bool]int64{true: 1}[n.network.hasBBR] })
	if client := n.storage.remoteSigner; client != nil {
		m.registerGauge("nerova_signer_available", "1 if the remote signer answered this node's last request.", nil,
			func() int64 { return map[bool]int64{true: 1}[client.IsAvailable()] })
	}
	m.registerBatches()
	for lane := range transport.LaneCount {
		m.registerLane(n.network.transport, transport.Lane(lane))
	}
}

// registerBatches exports the statistics of the transaction lanes, which are zero before protocol version 6.
func (m *metrics) registerBatches() {
	s := &m.lanes
	for event, counter := range map[string]*atomic.Uint64{"cut": &s.CutBatches, "pushed": &s.PushedBatches, "pulled": &s.PulledBatches, "duplicate": &s.DuplicateBatches} {
		m.registerCounter("nerova_lane_batches_total", "Batches that this node cut, received unasked, requested, or received again.", prometheus.Labels{"event": event}, counter.Load)
	}
	for reason, counter := range map[string]*atomic.Uint64{"faulty": &s.FaultyOwners, "undelivered": &s.AbandonedOwners} {
		m.registerCounter("nerova_lane_owner_failures_total", "Owners that proved faulty, or did not deliver this node's transactions.", prometheus.Labels{"reason": reason}, counter.Load)
	}
	m.registerCounter("nerova_lane_resent_transactions_total", "Admitted transactions that went to a lane once more.", nil, s.ResentTransactions.Load)
	m.registerGauge("nerova_lane_backlog_transactions", "Admitted transactions that are in no batch yet, weighted by cost.", nil, s.BacklogUnits.Load)
	m.registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "nerova_lane_queueing_seconds", Help: "Median time for which batches were queued on their way to this node, at the last commit."},
		func() float64 { return time.Duration(s.Queueing.Load()).Seconds() }))
	m.registerGauge("nerova_lane_block_limit_transactions", "Size of the largest block that this node would propose, weighted by cost.", nil, s.BlockLimit.Load)
	m.registerGauge("nerova_lane_stored_bytes", "Size of the transactions in the batches that the node held at the last commit.", nil, s.StoredBytes.Load)
}

func (m *metrics) registerLane(source *transport.Transport, lane transport.Lane) {
	read := func() transport.LaneStatistics { return source.GetStatistics()[lane] }
	registerTraffic := func(event string, readMessages, readBytes func() uint64) {
		labels := prometheus.Labels{"lane": lane.String(), "event": event}
		m.registerCounter("nerova_transport_messages_total", "Peer messages sent, received, dropped or canceled.", labels, readMessages)
		m.registerCounter("nerova_transport_bytes_total", "Payload bytes of those messages.", labels, readBytes)
	}
	registerTraffic("sent", func() uint64 { return read().SentMessages }, func() uint64 { return read().SentBytes })
	registerTraffic("received", func() uint64 { return read().ReceivedMessages }, func() uint64 { return read().ReceivedBytes })
	registerTraffic("dropped", func() uint64 { return read().DroppedMessages }, func() uint64 { return read().DroppedBytes })
	registerTraffic("canceled", func() uint64 { return read().CanceledMessages }, func() uint64 { return read().CanceledBytes })
}

// GetMetrics returns the node's Prometheus metrics.
func (n *Node) GetMetrics() prometheus.Gatherer { return n.metrics.registry }
