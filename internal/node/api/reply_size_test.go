package api_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// newDefaultGRPCClient has the receive limit of the gRPC libraries.
func (f *fixture) newDefaultGRPCClient() nerovav1connect.LedgerServiceClient {
	return nerovav1connect.NewLedgerServiceClient(newHTTP2Client(""), f.baseURL, connect.WithGRPC(), connect.WithReadMaxBytes(4<<20))
}

// paddedOperation is a transfer of 100 KB, which only the fake network commits.
type paddedOperation struct{ protocol.Transfer }

func (paddedOperation) EncodeTo(w *codec.Writer) { w.Fixed(make([]byte, 100_000)) }

func TestLargeBlockComesInPartsOnlyToClientsThatNeedOrRequestThem(t *testing.T) {
	t.Parallel()
	f, key := newFixture(t, nil), protocol.GenerateKey()
	var expected protocol.Transactions
	for nonce := range uint64(100) {
		transaction, err := protocol.NewBody(f.Genesis, uint64(time.Now().Add(time.Hour).UnixMilli()), nonce, paddedOperation{}, key.PublicKey()).Sign(key)
		require.NoError(t, err)
		expected = append(expected, transaction)
		f.node.Submit([][]byte{transaction.Bytes()}, nil, nodeinfo.SubmitOptions{})()
	}
	f.CommitBlock(apitest.BlockOptions{})
	f.CommitBlock(apitest.BlockOptions{})

	// The Go SDK of releases 1 to 3 speaks the Connect protocol and knows no parts.
	connectClient := nerovav1connect.NewLedgerServiceClient(newHTTP2Client(""), f.baseURL)
	for expectedCount, service := range map[int]nerovav1connect.LedgerServiceClient{1: connectClient, 3: f.newDefaultGRPCClient()} {
		stream, err := service.StreamBlocks(t.Context(), &nerovav1.StreamBlocksRequest{ToHeight: 1})
		require.NoError(t, err)
		var transactions []byte
		for count := 1; stream.Receive(); count++ {
			transactions = append(transactions, stream.Msg().GetTransactions()...)
			require.Equal(t, count < expectedCount, stream.Msg().GetHasMoreParts())
		}
		require.NoError(t, stream.Err())
		require.Equal(t, codec.Encode(expected), transactions)
	}

	ledger, err := client.New(client.Config{Endpoints: []string{f.server.Address}, Genesis: f.Genesis})
	require.NoError(t, err)
	defer ledger.Close()
	var resultCounts []int
	for block, err := range ledger.StreamBlocks(t.Context(), client.BlockRange{To: 2}) {
		require.NoError(t, err)
		resultCounts = append(resultCounts, len(block.Results))
	}
	require.Equal(t, []int{100, 0}, resultCounts)
}

func TestRepliesWithTheHeadersOfTheLargestValidatorSetFitADefaultClient(t *testing.T) {
	t.Parallel()
	const blockCount = 96
	f, committee := newFixture(t, nil), apitest.NewCommittee(t, protocol.MaxValidators)
	service, ids := f.newDefaultGRPCClient(), []string{}
	f.CommitBlock(apitest.BlockOptions{NextCommittee: &committee, Writes: listAssetEntries(64)})
	for index, transaction := range f.SignTransfers(blockCount) {
		ids = append(ids, transaction.ID().String())
		f.node.Submit([][]byte{transaction.Bytes()}, nil, nodeinfo.SubmitOptions{})()
		f.CommitBlock(apitest.BlockOptions{NextVersion: protocol.Version(2 + index)})
	}
	assets, err := service.GetAssets(t.Context(), &nerovav1.GetAssetsRequest{})
	require.NoError(t, err)
	require.NotEmpty(t, assets.GetAssets())
	transitions, err := service.GetTransitions(t.Context(), &nerovav1.GetTransitionsRequest{AfterHeight: blockCount - 60})
	require.NoError(t, err)
	require.True(t, transitions.GetHasMore())

	receipts, err := service.WaitForReceipts(t.Context(), &nerovav1.WaitForReceiptsRequest{TransactionIds: ids})
	require.NoError(t, err)
	require.Greater(t, len(receipts.GetOutcomes().GetBlocks()), blockCount/2)
	require.Len(t, receipts.GetPendingEntryIndexes(), blockCount-len(receipts.GetOutcomes().GetBlocks()))

	call := f.openStream(service)
	require.NoError(t, call.Send(&nerovav1.SettleRequest{TransactionIds: ids}))
	for receivedCount := 0; receivedCount < blockCount; {
		outcomes, err := receiveOutcomes(call)
		require.NoError(t, err)
		receivedCount += len(outcomes.GetBlocks())
	}
}
