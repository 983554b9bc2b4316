package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/memorybudget"
	"nerova.example/ledger/internal/testnet/knownissue"
)

// Each queue belongs to a peer that does not read. The test shares one payload, where a node has one for each reply.
func TestSendQueuesOfStalledPeersFitTheMemoryBudget(t *testing.T) {
	budgetSize, payload := memorybudget.ComputeHeapSize(), make([]byte, LaneSync.MaxPayloadBytes())
	var queuedSize int64
	for range budgetSize/int64(len(payload)) + 1 {
		queue := sendQueue{maxBytes: laneProperties[LaneSync].maxQueueBytes, isWriting: true}
		if queue.pushMessage(0, payload) {
			queuedSize += int64(len(payload))
		}
	}
	knownissue.ExpectFailure(t, "the send queues exceed the budget", func(t require.TestingT) {
		require.LessOrEqual(t, queuedSize, budgetSize, "the send queues exceed the budget")
	})
}
