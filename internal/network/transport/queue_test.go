package transport

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueueCoalescesFramesAndCountsFailedBatchAsDropped(t *testing.T) {
	batches, results := make(chan []frame), make(chan error)
	queue := sendQueue{maxBytes: 3 * frameOverheadBytes, budget: &queueBudget{}, isExempt: true, counters: &laneCounters{}, writeBatch: func(batch []frame) error {
		batches <- batch
		return <-results
	}}
	require.True(t, queue.pushMessage(1, nil))
	require.Equal(t, []frame{{kind: 1}}, <-batches)

	require.True(t, queue.pushMessage(2, nil))
	require.True(t, queue.pushMessage(3, nil))
	require.False(t, queue.pushMessage(4, nil), "the batch in progress counts toward maxBytes")
	latestPing := newControlFrame(framePing, timestamp(2))
	queue.pushControl(newControlFrame(framePing, timestamp(1)))
	queue.pushControl(latestPing)
	results <- nil
	require.Equal(t, []frame{latestPing, {kind: 2}, {kind: 3}}, <-batches)
	results <- io.ErrClosedPipe

	queue.close()
	require.False(t, queue.pushMessage(5, nil))
	require.Zero(t, queue.byteCount)
	require.Equal(t, uint64(1), queue.counters.sent.messages.Load())
	require.Equal(t, uint64(2), queue.counters.dropped.messages.Load())
}
