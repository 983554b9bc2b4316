package node

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

func newReceiptOutcomes(height uint64, count int) []nodeinfo.Outcome {
	receipt := &protocol.Receipt{Block: &protocol.CertifiedHeader{Header: protocol.Header{Height: height}}}
	return slices.Repeat([]nodeinfo.Outcome{{Receipt: receipt}}, count)
}

func TestLatencyIsWeightedByTransactionAndExcludesResubmissions(t *testing.T) {
	var recorder latencyRecorder
	recorder.recordReceipts(newReceiptOutcomes(8, 980), 7, 450*time.Millisecond)
	recorder.recordReceipts(newReceiptOutcomes(8, 20), 5, 3500*time.Millisecond)
	recorder.recordReceipts(newReceiptOutcomes(8, 5000), 8, time.Millisecond)
	recorder.recordReceipts([]nodeinfo.Outcome{{IsDisputed: true}}, 7, time.Minute)

	actual := recorder.getBlockLatency(8)
	require.InDelta(t, 0.451, actual.ReceiptMedian.Seconds(), 0.001)
	require.InDelta(t, 3.5, actual.ReceiptP99.Seconds(), 0.001)

	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(&recorder)
	families, err := registry.Gather()
	require.NoError(t, err)
	histogram := families[0].GetMetric()[0].GetHistogram()
	require.EqualValues(t, 1000, histogram.GetSampleCount())
	require.InDelta(t, 511, histogram.GetSampleSum(), 0.001)
	require.EqualValues(t, 980, histogram.GetBucket()[slices.Index(latencyBounds[:], 3)].GetCumulativeCount())
}

func TestLatencyOfAReplacedHeightIsNotReported(t *testing.T) {
	var recorder latencyRecorder
	recorder.recordReceipts(newReceiptOutcomes(1, 1), 0, time.Second)
	recorder.recordCommit(1+nodeinfo.RecentBlockCount, time.Second)
	require.Zero(t, recorder.getBlockLatency(1))
	require.Equal(t, nodeinfo.BlockLatency{Commit: time.Second}, recorder.getBlockLatency(1+nodeinfo.RecentBlockCount))
}

// BenchmarkRecordBlock records 40,000 receipts that arrived in batches of 100.
func BenchmarkRecordBlock(b *testing.B) {
	const batchCount, batchSize = 400, 100
	b.Run("weighted", func(b *testing.B) {
		var recorder latencyRecorder
		outcomes := newReceiptOutcomes(1, batchSize)
		for b.Loop() {
			for range batchCount {
				recorder.recordReceipts(outcomes, 0, time.Second)
			}
		}
	})
	b.Run("prometheus", func(b *testing.B) {
		histogram := prometheus.NewHistogram(prometheus.HistogramOpts{Name: "latency", Buckets: latencyBounds[:]})
		for b.Loop() {
			for range batchCount * batchSize {
				histogram.Observe(1)
			}
		}
	})
}
