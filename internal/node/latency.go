package node

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"nerova.example/ledger/internal/nodeinfo"
)

// latencyBounds are in seconds. They are dense up to 2 s, where a healthy network's quantiles lie.
var latencyBounds = [...]float64{
	0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1, 1.1, 1.2, 1.3, 1.4, 1.5, 1.75, 2, 2.5, 3, 4, 5, 7.5, 10, 30, 60, 300,
}

var receiptLatencyDescription = prometheus.NewDesc("nerova_receipt_latency_seconds",
	"Time from a transaction's admission at this node to its receipt.", nil, nil)

// latencyHistogram takes weighted observations, which prometheus.Histogram does
// not, so the event loop records a batch of receipts in constant time.
type latencyHistogram struct {
	// bucketCounts has one more entry than latencyBounds, for larger values.
	bucketCounts [len(latencyBounds) + 1]uint64
	count        uint64
	sumSeconds   float64
}

func (h *latencyHistogram) addObservations(latency time.Duration, count uint64) {
	bucketIndex, _ := slices.BinarySearch(latencyBounds[:], latency.Seconds())
	h.bucketCounts[bucketIndex] += count
	h.count += count
	h.sumSeconds += latency.Seconds() * float64(count)
}

// estimateQuantile interpolates as histogram_quantile does. It returns 0 without observations.
func (h *latencyHistogram) estimateQuantile(quantile float64) time.Duration {
	if h.count == 0 {
		return 0
	}
	rank, seconds := quantile*float64(h.count), 0.0
	for index, upperBound := range latencyBounds {
		count := float64(h.bucketCounts[index])
		if rank <= count {
			seconds += (upperBound - seconds) * rank / count
			break
		}
		rank, seconds = rank-count, upperBound
	}
	return time.Duration(seconds * float64(time.Second))
}

type blockLatency struct {
	height   uint64
	commit   time.Duration
	receipts latencyHistogram
}

// latencyRecorder keeps the total for Prometheus and the recent blocks for the dashboard.
type latencyRecorder struct {
	mutex  sync.Mutex
	total  latencyHistogram
	blocks [nodeinfo.RecentBlockCount]blockLatency
}

// claimBlock returns the entry of height, replacing an older one. It requires the mutex.
func (r *latencyRecorder) claimBlock(height uint64) *blockLatency {
	block := &r.blocks[height%nodeinfo.RecentBlockCount]
	if block.height != height {
		*block = blockLatency{height: height}
	}
	return block
}

func (r *latencyRecorder) recordCommit(height uint64, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.claimBlock(height).commit = duration
}

// recordReceipts records one delivery, whose new receipts are from one block. A receipt
// at or below admissionHeight answers a resubmission and would understate the latency.
func (r *latencyRecorder) recordReceipts(outcomes []nodeinfo.Outcome, admissionHeight uint64, latency time.Duration) {
	var height, count uint64
	for _, outcome := range outcomes {
		if receipt := outcome.Receipt; receipt != nil && receipt.Block.Header.Height > admissionHeight {
			height, count = receipt.Block.Header.Height, count+1
		}
	}
	if count == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.total.addObservations(latency, count)
	r.claimBlock(height).receipts.addObservations(latency, count)
}

func (r *latencyRecorder) getBlockLatency(height uint64) nodeinfo.BlockLatency {
	r.mutex.Lock()
	block := r.blocks[height%nodeinfo.RecentBlockCount]
	r.mutex.Unlock()
	if block.height != height {
		return nodeinfo.BlockLatency{}
	}
	return nodeinfo.BlockLatency{
		Commit: block.commit, ReceiptMedian: block.receipts.estimateQuantile(0.5), ReceiptP99: block.receipts.estimateQuantile(0.99),
	}
}

// Describe implements prometheus.Collector.
func (r *latencyRecorder) Describe(output chan<- *prometheus.Desc) {
	output <- receiptLatencyDescription
}

// Collect implements prometheus.Collector.
func (r *latencyRecorder) Collect(output chan<- prometheus.Metric) {
	r.mutex.Lock()
	total := r.total
	r.mutex.Unlock()
	buckets, cumulativeCount := make(map[float64]uint64, len(latencyBounds)), uint64(0)
	for index, upperBound := range latencyBounds {
		cumulativeCount += total.bucketCounts[index]
		buckets[upperBound] = cumulativeCount
	}
	output <- prometheus.MustNewConstHistogram(receiptLatencyDescription, total.count, total.sumSeconds, buckets)
}

// GetBlockLatency returns the measurements of a recent block that this process committed.
func (n *Node) GetBlockLatency(height uint64) nodeinfo.BlockLatency {
	return n.metrics.latency.getBlockLatency(height)
}
