package transport

import (
	"bufio"
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/protocol"
)

func newTestQueue(u *uplink, lane Lane, writeChunks func([]frameChunk) error) *sendQueue {
	queues, budget := &[LaneCount]sendQueue{}, &queueBudget{}
	budget.setLimits(testHeapSize, 1)
	queues[lane] = sendQueue{lane: lane, budget: budget, counters: &laneCounters{}, writer: newWriter(u, queues, writeChunks)}
	return &queues[lane]
}

func TestQueueCoalescesFramesAndCountsFailedBatchAsDropped(t *testing.T) {
	batches, results := make(chan []frame), make(chan error)
	queue := newTestQueue(&uplink{}, LaneConsensus, func(chunks []frameChunk) error {
		var batch []frame
		for _, chunk := range chunks {
			batch = append(batch, chunk.Value.frame)
		}
		batches <- batch
		return <-results
	})
	large := make([]byte, laneProperties[LaneConsensus].maxQueueBytes-3*frameOverheadBytes)
	require.True(t, queue.pushMessage(Message{Kind: 1, Payload: large}))
	require.Len(t, <-batches, 1)

	require.True(t, queue.pushMessage(Message{Kind: 2}))
	require.True(t, queue.pushMessage(Message{Kind: 3}))
	require.False(t, queue.pushMessage(Message{Kind: 4}), "the batch in progress counts toward maxQueueBytes")
	latestPing := newControlFrame(framePing, timestamp(2))
	queue.writer.pushControl(newControlFrame(framePing, timestamp(1)))
	queue.writer.pushControl(latestPing)
	results <- nil
	require.Equal(t, []frame{{kind: 2}, {kind: 3}, latestPing}, <-batches)
	results <- io.ErrClosedPipe

	queue.writer.close()
	require.False(t, queue.pushMessage(Message{Kind: 5}))
	require.Zero(t, queue.byteCount)
	require.Equal(t, uint64(1), queue.counters.sent.messages.Load())
	require.Equal(t, uint64(2), queue.counters.dropped.messages.Load())
}

func TestPacedQueuesShareTheRateAndIgnoreABlockedConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 1 << 20
		u, unblock := &uplink{startedAt: time.Now()}, make(chan struct{})
		u.scheduler.SetRate(bytesPerSecond)
		blocked := newTestQueue(u, LaneBulk, func([]frameChunk) error {
			<-unblock
			return io.ErrClosedPipe
		})
		queues := []*sendQueue{blocked}
		for range 4 {
			queues = append(queues, newTestQueue(u, LaneBulk, func([]frameChunk) error { return nil }))
		}
		for _, queue := range queues {
			require.True(t, queue.pushMessage(Message{Payload: make([]byte, bytesPerSecond/2), Priority: sendqueue.PriorityRelay}))
		}
		for _, queue := range queues[1:] {
			queue.writer.close()
			require.Equal(t, uint64(1), queue.counters.sent.messages.Load())
		}
		require.InDelta(t, 2, time.Since(u.startedAt).Seconds(), 0.02)

		close(unblock)
		blocked.writer.close()
		require.Equal(t, uint64(1), blocked.counters.dropped.messages.Load())
		require.Zero(t, blocked.budget.byteCount.Load())
	})
}

func TestCanceledMessagesAreNotDelivered(t *testing.T) {
	t.Parallel()
	sender, receiver := startPair(t)
	receiver.handlerLocks[LaneBulk].Lock()
	// The handler holds the first message, and the second exceeds the kernel's buffers.
	require.True(t, sender.Send(receiver.publicKey, LaneBulk, 0, nil))
	require.True(t, sender.Send(receiver.publicKey, LaneBulk, 1, make([]byte, LaneBulk.MaxPayloadBytes())))
	require.True(t, sender.Send(receiver.publicKey, LaneBulk, 2, make([]byte, LaneBulk.MaxPayloadBytes())))
	for kind, label := range []any{3: "obsolete", 4: "current", 5: nil, 6: "obsolete"}[3:] {
		message := Message{Lane: LaneBulk, Kind: uint8(kind + 3), Payload: []byte{1}, Priority: sendqueue.PriorityOrigin, Label: label}
		require.True(t, sender.SendMessage(receiver.publicKey, message))
	}
	sender.CancelMessages(func(to protocol.PublicKey, label any) bool { return to == receiver.publicKey && label != "current" })
	receiver.handlerLocks[LaneBulk].Unlock()

	for _, expectedKind := range []uint8{0, 1, 2, 4, 5} {
		require.Equal(t, expectedKind, receiver.receiveMessage().kind)
	}
	require.Equal(t, uint64(2), sender.GetStatistics()[LaneBulk].CanceledMessages)
	waitUntil(t, func() bool { return sender.queueBudget.byteCount.Load() == 0 })
	requireTraffic(t, sender, receiver)
}

func TestFrameIsTheSameWhereverItIsSplit(t *testing.T) {
	f := frame{kind: 7, payload: []byte("payload")}
	for offset := range f.getSize() {
		var actual bytes.Buffer
		writer := bufio.NewWriter(&actual)
		f.writePartTo(writer, 0, offset)
		f.writePartTo(writer, offset, f.getSize())
		require.NoError(t, writer.Flush())
		require.Equal(t, encodeFrames(t, f), actual.Bytes(), "offset %d", offset)
	}
}
