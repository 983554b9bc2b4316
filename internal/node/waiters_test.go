package node

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

func TestEachWaitingEntryGetsExactlyOneFinalOutcome(t *testing.T) {
	w, first, second := newWaiters(), protocol.TransactionID{1}, protocol.TransactionID{2}
	var actual [][]nodeinfo.Outcome
	w.add([]protocol.TransactionID{first, second, first}, []int{3, 5, 7}, func(outcomes []nodeinfo.Outcome) { actual = append(actual, outcomes) })
	receipt, refusal := &protocol.Receipt{Result: protocol.Result{ID: first}}, protocol.NewRefusal(protocol.RefusalUnavailable, "stopped")

	w.reportDisputed([]protocol.TransactionID{second})
	for range 2 {
		w.resolveReceipt(receipt)
		w.refuseAll(refusal)
	}
	require.Equal(t, [][]nodeinfo.Outcome{
		{{Index: 5, IsDisputed: true}},
		{{Index: 3, Receipt: receipt}, {Index: 7, Receipt: receipt}},
		{{Index: 5, Refusal: refusal, WasAdmitted: true}},
	}, actual)
	require.Zero(t, w.byID.Len())
}

func TestDeliveryCanCancelItsOwnBatchWithoutAffectingAnother(t *testing.T) {
	w, ids := newWaiters(), []protocol.TransactionID{{1}, {2}}
	var canceledCount, otherCount int
	var cancel func()
	cancel = w.add(ids, []int{0, 1}, func(outcomes []nodeinfo.Outcome) {
		canceledCount += len(outcomes)
		cancel()
	})
	w.add(ids, []int{0, 1}, func(outcomes []nodeinfo.Outcome) { otherCount += len(outcomes) })

	for _, id := range ids {
		w.resolveReceipt(&protocol.Receipt{Result: protocol.Result{ID: id}})
	}
	require.Equal(t, 1, canceledCount)
	require.Equal(t, 2, otherCount)
}

// Cancellation that searches the waiters of the ID would take 2.5e11 steps here.
func TestCancellationOfRepeatedIDsTakesLinearTime(t *testing.T) {
	const entryCount = 500_000
	w, ids, indexes := newWaiters(), slices.Repeat([]protocol.TransactionID{{1}}, entryCount), make([]int, entryCount)
	deliveredCounts, cancels := make([]int, 3), make([]func(), 3)
	for index := range cancels {
		cancels[index] = w.add(ids, indexes, func(outcomes []nodeinfo.Outcome) { deliveredCounts[index] += len(outcomes) })
	}
	require.Eventually(t, func() bool {
		cancels[0]()
		cancels[2]()
		return true
	}, testTimeout, time.Millisecond)
	w.resolveReceipt(&protocol.Receipt{Result: protocol.Result{ID: ids[0]}})
	cancels[1]()
	require.Equal(t, []int{0, entryCount, 0}, deliveredCounts)
	require.Zero(t, w.byID.Len())
}

// BenchmarkResolveBlock delivers one validator's share of a block of 50,000 transactions.
func BenchmarkResolveBlock(b *testing.B) {
	results, random := make([]protocol.Result, 50_000), rand.NewChaCha8([32]byte{})
	var ids []protocol.TransactionID
	for index := range results {
		if _, _ = random.Read(results[index].ID[:]); index%150 == 0 {
			ids = append(ids, results[index].ID)
		}
	}
	w, block := newWaiters(), &blockReceipts{results: results, tree: protocol.NewReceiptsTree(results)}
	for b.Loop() {
		receiptCount := 0
		w.add(ids, make([]int, len(ids)), func(outcomes []nodeinfo.Outcome) { receiptCount += len(outcomes) })
		w.resolveBlock(block)
		require.Equal(b, len(ids), receiptCount)
	}
}
