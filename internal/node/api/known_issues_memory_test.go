package api_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/testnet/knownissue"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

func TestAwaitedIDsLeaveMemoryForABatchOfTheirClient(t *testing.T) {
	t.Parallel()
	const idCount = 5500
	f := newSmallMemoryFixture(t)
	service := f.newService("first")
	// The node refuses the malformed entries individually, so the call needs no block.
	batch := &nerovav1.SubmitBatchRequest{Transactions: slices.Repeat([][]byte{make([]byte, 1<<10)}, 800)}
	_, err := service.SubmitBatch(t.Context(), batch)
	require.NoError(t, err)
	f.waitUntilMemoryIsReleased()

	require.NoError(t, f.openStream(service).Send(&nerovav1.SettleRequest{TransactionIds: slices.Repeat(f.listUncommittedIDs(1), idCount)}))
	apitest.WaitUntil(t, func() bool { return f.node.CountWatched() > 0 })
	_, err = service.SubmitBatch(t.Context(), batch)
	knownissue.ExpectFailure(t, "overloaded", func(t require.TestingT) { require.NoError(t, err) })
}
