package lanes

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
)

func TestSuspendedRepairsRequestNothingUntilTheyResume(t *testing.T) {
	const downloading = 7
	n := newRegionalNetwork(t)
	n.planes[downloading].SuspendRepairs(n.now, true)
	n.isDropped = func(sent envelope) bool { return sent.to == downloading && sent.message.Kind() == wire.KindBatch }
	n.submitTransfers(2, 1)
	n.runFor(100 * time.Millisecond)
	n.isDropped = func(envelope) bool { return false }
	n.submitTransfers(2, 1)
	n.runFor(time.Second)
	isRequest := func(sent envelope) bool {
		return sent.from == downloading && sent.message.Kind() == wire.KindBatchRequest
	}
	require.False(t, slices.ContainsFunc(n.delivered, isRequest))

	n.planes[downloading].SuspendRepairs(n.now, false)
	n.perform(downloading, n.planes[downloading].Advance(n.now))
	n.runFor(time.Second)
	require.True(t, slices.ContainsFunc(n.delivered, isRequest))
	require.Empty(t, n.planes[downloading].repairer.gaps)
}

// The owner gives a whole chain to the proposer, and one batch of it to the receiver every 50 ms.
func TestOnlyTheTipOfAnArrivingLaneIsRequested(t *testing.T) {
	const owner, proposer, receiver, batchCount = 0, 5, 7, 20
	for _, isTipSupplied := range []bool{false, true} {
		n := newRegionalNetwork(t)
		n.isDropped = func(sent envelope) bool { return sent.message.Kind() == wire.KindBatch }
		batches := []*wire.Batch{n.forgeBatch(owner, nil, n.createTransfers(1))}
		for len(batches) < batchCount {
			batches = append(batches, n.forgeBatch(owner, batches[len(batches)-1], n.createTransfers(1)))
		}
		deliverBatch := func(to int, batch *wire.Batch) {
			n.perform(to, n.planes[to].HandleMessage(n.now, n.keys[owner].PublicKey(), *batch))
		}
		for index, batch := range batches {
			deliverBatch(proposer, batch)
			n.scheduleCall(n.now+time.Duration(index)*50*time.Millisecond, func() { deliverBatch(receiver, batch) })
		}
		n.runFor(time.Millisecond)
		ranges := n.selectRanges(proposer, false)
		require.EqualValues(t, batchCount, ranges[0].Count)
		n.isDropped = func(sent envelope) bool {
			return sent.message.Kind() == wire.KindBatch && (sent.to != receiver || !isTipSupplied)
		}
		n.perform(receiver, n.planes[receiver].RequireRanges(n.now, Source{Proposer: n.keys[proposer].PublicKey()}, ranges))
		n.runFor(500 * time.Millisecond)

		requested := map[uint32]bool{}
		for _, sent := range n.delivered {
			if request, isRequest := sent.message.(wire.BatchRequest); isRequest && sent.from == receiver {
				requested[request.Sequence] = true
			}
		}
		if isTipSupplied {
			require.Equal(t, len(ranges), n.planes[receiver].CountReady(ranges, false), "the owner delays the range beyond the reply for its tip")
		} else {
			require.Equal(t, map[uint32]bool{batchCount: true}, requested)
		}
	}
}
