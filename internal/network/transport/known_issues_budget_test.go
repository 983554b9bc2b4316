package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

// The block is smaller than an equal part of the shared budget.
func TestBacklogsOfOtherPeersLeaveQueueBudgetForABlock(t *testing.T) {
	const heapSize, sessionCount = 200 << 20, 6
	var budget queueBudget
	budget.setLimits(heapSize, sessionCount)
	block, queuedCount := make([]byte, 4<<20), 0
	for range sessionCount - 1 {
		slowReader := newBlockedSession(t, &budget)
		for slowReader.queues[LaneSync].pushMessage(Message{Payload: block}) {
			queuedCount++
		}
	}
	require.GreaterOrEqual(t, queuedCount, sessionCount-1)

	isQueued := newBlockedSession(t, &budget).queues[LaneSync].pushMessage(Message{Payload: block})
	knownissue.ExpectFailure(t, "a peer with an empty queue gets no block", func(t require.TestingT) {
		require.True(t, isQueued, "a peer with an empty queue gets no block")
	})
}
