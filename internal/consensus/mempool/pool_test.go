package mempool_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/protocol"
)

var transfer = protocol.Transfer{Amount: protocol.NewAmount(1)}

func signOperation(t *testing.T, operation protocol.Operation, expiryMs uint64) *protocol.Transaction {
	t.Helper()
	key := protocol.GenerateKey()
	transaction, err := protocol.NewBody(protocol.Hash{}, expiryMs, 0, operation, key.PublicKey()).Sign(key)
	require.NoError(t, err)
	return transaction
}

func requireTaken(t *testing.T, pool *mempool.Pool, height uint64, maxCount, expectedBacklogCount int, expected ...*protocol.Transaction) {
	t.Helper()
	taken, _, backlogCount := pool.TakeUnforwarded(height, maxCount, false)
	actual, _ := taken.Unzip()
	require.Equal(t, append(protocol.Transactions{}, expected...), actual)
	require.Equal(t, expectedBacklogCount, backlogCount)
}

func TestTransactionsAreForwardedUntilCommittedOrExpired(t *testing.T) {
	pool := mempool.New()
	committed, expired, pending := signOperation(t, transfer, 900), signOperation(t, transfer, 500), signOperation(t, transfer, 501)
	for _, transaction := range (protocol.Transactions{committed, expired, pending, committed}) {
		require.NoError(t, pool.Add(transaction, nil))
	}
	require.Equal(t, []bool{true, false, true}, pool.ContainsEach(protocol.Transactions{pending, signOperation(t, transfer, 1), expired}))
	requireTaken(t, pool, 4, 2, 1, committed, expired)
	requireTaken(t, pool, 5, 2, 0, pending)

	require.Equal(t, 1, pool.RemoveSettled([]protocol.Result{{ID: committed.ID()}}, 500))
	require.Zero(t, pool.Requeue(0, 4))
	requireTaken(t, pool, 5, 2, 0)
	require.Equal(t, 1, pool.Requeue(0, 5))
	requireTaken(t, pool, 6, 2, 0, pending)
}

func TestFullPoolStillCarriesReadinessSignals(t *testing.T) {
	pool := mempool.New()
	pool.SetAdmissionLimit(1)
	require.NoError(t, pool.Add(signOperation(t, transfer, 1), nil))
	require.Zero(t, pool.CountFreeSlots(false))
	require.ErrorIs(t, pool.Add(signOperation(t, transfer, 1), nil), mempool.ErrFull)

	signal := signOperation(t, protocol.Signal{Counter: 1}, 1)
	require.NoError(t, pool.Add(signal, nil))
	requireTaken(t, pool, 1, 0, 1, signal)
}

func TestLargeSystemTransactionsCountByTheirSize(t *testing.T) {
	pool := mempool.New()
	pool.SetAdmissionLimit(1000)
	action := protocol.SetParameters{Parameters: protocol.Parameters{NetworkName: strings.Repeat("a", 255)}}
	proposal := protocol.Propose{Actions: slices.Repeat([]protocol.Action{action}, 256)}
	var admitted protocol.Transactions
	for range 4 {
		admitted = append(admitted, signOperation(t, proposal, 1))
		require.NoError(t, pool.Add(admitted[len(admitted)-1], nil))
	}
	require.ErrorIs(t, pool.Add(signOperation(t, proposal, 1), nil), mempool.ErrFull)

	// Only the first is in the reserve, which still takes a signal.
	signal := signOperation(t, protocol.Signal{Counter: 1, Versions: make([]protocol.VersionDigest, 8)}, 1)
	require.NoError(t, pool.Add(signal, nil))
	requireTaken(t, pool, 1, 0, flowcontrol.CountUnits(admitted[1:]...), admitted[0], signal)
	pool.RemoveSettled(nil, 1)
	require.Equal(t, 1000, pool.CountFreeSlots(false))
}

func TestPriorityIsBoundedAndPrecedesTheBacklog(t *testing.T) {
	pool := mempool.New()
	pool.SetAdmissionLimit(8)
	for range 8 {
		require.NoError(t, pool.Add(signOperation(t, transfer, 1), nil))
	}
	for height := range uint64(2) {
		expected := signOperation(t, transfer, 1)
		require.Equal(t, 1, pool.CountFreeSlots(true))
		require.NoError(t, pool.AddWithPriority(expected, nil, true))
		require.ErrorIs(t, pool.AddWithPriority(signOperation(t, transfer, 1), nil, true), mempool.ErrFull)
		requireTaken(t, pool, height+1, 1, 8, expected)
		pool.RemoveSettled([]protocol.Result{{ID: expected.ID()}}, 0)
	}
}

func TestOnlyOmittedTransactionsAreForwardedAgainBeforeTheCommit(t *testing.T) {
	pool := mempool.New()
	included, omitted, later := signOperation(t, transfer, 1), signOperation(t, transfer, 1), signOperation(t, transfer, 1)
	for _, transaction := range (protocol.Transactions{included, omitted, later}) {
		require.NoError(t, pool.Add(transaction, nil))
	}
	requireTaken(t, pool, 1, 2, 1, included, omitted)
	requireTaken(t, pool, 2, 2, 0, later)
	require.Zero(t, pool.RequeueOmitted(1, nil, 1), "all have expired at that block time")
	require.Equal(t, 1, pool.RequeueOmitted(1, protocol.Transactions{included}, 0))
	requireTaken(t, pool, 2, 2, 0, omitted)
}

func TestTransactionThatMissedTwoBlocksDoesNotAwaitAThird(t *testing.T) {
	pool, expected := mempool.New(), signOperation(t, transfer, 1)
	require.NoError(t, pool.Add(expected, nil))
	for height := uint64(1); height <= 2; height++ {
		requireTaken(t, pool, height, 1, 0, expected)
		requireTaken(t, pool, height+1, 1, 0)
		pool.RequeueOmitted(height, nil, 0)
	}
	requireTaken(t, pool, 3, 1, 0, expected)
	requireTaken(t, pool, 4, 1, 0, expected)
	requireTaken(t, pool, 4, 1, 0)
}

func TestOverloadedNodeForwardsNoCopyFromAShortQueue(t *testing.T) {
	pool, missed := mempool.New(), signOperation(t, transfer, 1)
	require.NoError(t, pool.Add(missed, nil))
	for height := uint64(1); height <= 2; height++ {
		requireTaken(t, pool, height, 10, 0, missed)
		pool.RequeueOmitted(height, nil, 0)
	}
	for offset, expectedCount := range []int{1, 0} {
		taken, _, _ := pool.TakeUnforwarded(uint64(3+offset), 10, true)
		require.Len(t, taken, expectedCount)
	}
}

func TestTransactionThatMissedTwoBlocksLeadsABatchUnderOverload(t *testing.T) {
	pool, missed, newer := mempool.New(), signOperation(t, transfer, 1), signOperation(t, transfer, 2)
	takeTransactions := func(height uint64) protocol.Transactions {
		taken, _, _ := pool.TakeUnforwarded(height, 10, true)
		transactions, _ := taken.Unzip()
		return transactions
	}
	require.NoError(t, pool.Add(missed, nil))
	takeTransactions(1)
	pool.RequeueOmitted(1, nil, 0)
	takeTransactions(2)
	require.NoError(t, pool.Add(newer, nil))
	require.Equal(t, protocol.Transactions{newer}, takeTransactions(3))
	pool.RequeueOmitted(2, nil, 0)
	require.Empty(t, takeTransactions(3))
	require.Equal(t, protocol.Transactions{missed}, takeTransactions(4))
}

func TestBacklogIsForwardedInsteadOfCopies(t *testing.T) {
	pool, missed, waiting := mempool.New(), signOperation(t, transfer, 1), signOperation(t, transfer, 2)
	require.NoError(t, pool.Add(missed, nil))
	require.NoError(t, pool.Add(waiting, nil))
	for height := uint64(1); height <= 2; height++ {
		requireTaken(t, pool, height, 1, 1, missed)
		pool.RequeueOmitted(height, nil, 0)
	}
	requireTaken(t, pool, 3, 1, 1, missed)
	requireTaken(t, pool, 4, 1, 0, waiting)
}

func TestConsumerTakesEachTransactionOnceAndIsNotifiedOnlyWhileIdle(t *testing.T) {
	pool, notificationCount := mempool.New(), 0
	pool.SetConsumer(func() { notificationCount++ })
	first, second, third := signOperation(t, transfer, 900), signOperation(t, transfer, 900), signOperation(t, transfer, 900)
	takeAdmitted := func() (taken protocol.Transactions) {
		for _, admitted := range pool.TakeAdmitted() {
			taken = append(taken, admitted.Transaction)
		}
		return taken
	}
	require.Empty(t, takeAdmitted())
	require.NoError(t, pool.Add(first, nil))
	require.NoError(t, pool.Add(second, nil))
	require.Equal(t, protocol.Transactions{first, second}, takeAdmitted())
	pool.RemoveSettled([]protocol.Result{{ID: first.ID()}}, 0)
	require.NoError(t, pool.Add(third, nil))
	require.Equal(t, protocol.Transactions{third}, takeAdmitted())
	require.Equal(t, 1, notificationCount)

	pool.SetConsumer(nil)
	require.Equal(t, protocol.Transactions{second, third}, takeAdmitted())
}
