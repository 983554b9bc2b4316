package mempool_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/mempool"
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

func TestTransactionsAreForwardedUntilCommittedOrExpired(t *testing.T) {
	pool := mempool.New()
	committed, expired, pending := signOperation(t, transfer, 900), signOperation(t, transfer, 500), signOperation(t, transfer, 501)
	for _, transaction := range (protocol.Transactions{committed, expired, pending, committed}) {
		require.NoError(t, pool.Add(transaction))
	}
	require.Equal(t, protocol.Transactions{committed, expired}, pool.TakeUnforwarded(4, 2))
	require.Equal(t, protocol.Transactions{pending}, pool.TakeUnforwarded(5, 2))

	require.Equal(t, 1, pool.RemoveSettled([]protocol.Result{{ID: committed.ID()}}, 500))
	require.Zero(t, pool.Requeue(0, 4))
	require.Empty(t, pool.TakeUnforwarded(5, 2))
	require.Equal(t, 1, pool.Requeue(0, 5))
	require.Equal(t, protocol.Transactions{pending}, pool.TakeUnforwarded(6, 2))
}

func TestFullPoolStillCarriesReadinessSignals(t *testing.T) {
	pool := mempool.New()
	pool.SetAdmissionLimit(1)
	require.NoError(t, pool.Add(signOperation(t, transfer, 1)))
	require.Zero(t, pool.CountFreeSlots())
	require.ErrorIs(t, pool.Add(signOperation(t, transfer, 1)), mempool.ErrFull)

	signal := signOperation(t, protocol.Signal{Counter: 1}, 1)
	require.NoError(t, pool.Add(signal))
	require.Equal(t, protocol.Transactions{signal}, pool.TakeUnforwarded(1, 0))
}
