package api_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

const smallMemorySize = 16 << 20

func newSmallMemoryFixture(t *testing.T) *fixture {
	return newFixture(t, func(settings *config.API, limits *api.Limits) {
		settings.TokensFile, limits.MaxMemorySize = createCredentials(t).TokensFile, smallMemorySize
	})
}

func (f *fixture) getChargedMemory() int { return f.sumGauges("nerova_api_memory_bytes") }

func (f *fixture) sumGauges(name string) (total int) {
	families, _ := f.server.GetMetrics().Gather()
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name {
				total += int(metric.GetGauge().GetValue())
			}
		}
	}
	return total
}

func (f *fixture) waitUntilMemoryIsReleased() {
	f.t.Helper()
	apitest.WaitUntil(f.t, func() bool { return f.getChargedMemory() == 0 })
}

// sendUnread returns the status code of a JSON call, whose reply stays unread until ctx ends.
func (f *fixture) sendUnread(ctx context.Context, sender tokenClient, method string, body io.Reader) (statusCode int) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, f.baseURL+"/nerova.v1.LedgerService/"+method, body)
	request.Header.Set("Content-Type", "application/json")
	response, err := sender.Do(request) //nolint:bodyclose // The end of ctx closes it.
	if err != nil {
		return 0
	}
	return response.StatusCode
}

func listAssetEntries(count int) (entries []trie.Entry) {
	for id := range protocol.AssetID(count) {
		entries = append(entries, apitest.NewAssetEntry(id, fmt.Sprintf("A%d", id)))
	}
	return entries
}

func TestUnreadRepliesExhaustOnlyTheLargeCallsOfTheirClient(t *testing.T) {
	t.Parallel()
	f, sender := newSmallMemoryFixture(t), newHTTP2Client("first")
	f.CommitBlock(apitest.BlockOptions{Writes: listAssetEntries(64)})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for count := 0; f.sendUnread(ctx, sender, "GetAssets", strings.NewReader("{}")) != http.StatusTooManyRequests; count++ {
		require.Less(t, count, smallMemorySize/(128<<10))
	}
	_, err := f.newService("first").GetStatus(t.Context(), &nerovav1.GetStatusRequest{})
	require.NoError(t, err)
	_, err = f.newService("second").GetAssets(t.Context(), &nerovav1.GetAssetsRequest{})
	require.NoError(t, err)
	cancel()
	f.waitUntilMemoryIsReleased()
}

func TestSmallUnreadReplyIsChargedUntilItIsSent(t *testing.T) {
	t.Parallel()
	f, sender := newSmallMemoryFixture(t), newHTTP2Client("first")
	sender.transport.HTTP2.MaxReceiveBufferPerStream = 1
	for count := 0; f.sendUnread(t.Context(), sender, "GetStatus", strings.NewReader("{}")) != http.StatusTooManyRequests; count++ {
		require.Less(t, count, smallMemorySize/(24<<10))
	}
}

func TestRequestAboveTheMemoryBudgetIsRefusedBeforeItExecutes(t *testing.T) {
	t.Parallel()
	f := newSmallMemoryFixture(t)
	_, err := f.newService("first").SubmitBatch(t.Context(), &nerovav1.SubmitBatchRequest{Transactions: append(f.encodeTransfers(1), make([]byte, 3<<20))})
	requireRefusalDetail(t, protocol.RefusalOverloaded, err)
	padded, http1 := "{}"+strings.Repeat(" ", 3<<20), tokenClient{&http.Transport{}, "first"}
	for _, sender := range []tokenClient{http1, newHTTP2Client("first")} {
		require.Equal(t, http.StatusTooManyRequests, f.sendUnread(t.Context(), sender, "GetStatus", strings.NewReader(padded)))
		ofUnknownLength := io.MultiReader(strings.NewReader(padded))
		require.Equal(t, http.StatusTooManyRequests, f.sendUnread(t.Context(), sender, "GetStatus", ofUnknownLength))
	}
	require.Zero(t, f.node.CountBatches())
	f.waitUntilMemoryIsReleased()
}

func TestMillionsOfEmptyEntriesAreNotDecoded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	_, err := f.service.SubmitBatch(t.Context(), &nerovav1.SubmitBatchRequest{Transactions: make([][]byte, 2_000_000)})
	require.ErrorContains(t, err, "oversized: request has more than 65536 entries")
	statusCode, reply := postJSON(t, f.baseURL, "SubmitBatch", `{"transactions": [`+strings.Repeat(`"",`, 1_000_000)+`""]}`)
	require.Equal(t, http.StatusBadRequest, statusCode)
	require.Contains(t, reply["message"], "oversized: request has more than 65536 entries")
}

func TestAwaitedIDsTakeMemoryButNoShareOfTheMempool(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(_ *config.API, limits *api.Limits) { limits.MaxMemorySize, limits.MaxInFlight = smallMemorySize, 1 })
	call, transfer := f.openStream(f.service), f.SignTransfers(1)[0]
	for range 2 {
		require.NoError(t, call.Send(&nerovav1.SettleRequest{TransactionIds: slices.Repeat([]string{transfer.ID().String()}, 5000)}))
	}
	outcomes, err := receiveOutcomes(call)
	require.NoError(t, err)
	refusal := outcomes.GetRefusals()[0]
	require.Equal(t, []any{"overloaded", uint64(5000), uint32(4999)}, []any{refusal.GetCode(), refusal.GetEntryIndex(), refusal.GetRepeatCount()})
	require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: [][]byte{transfer.Bytes()}}))
	f.waitForPending(5001)

	f.CommitBlock(apitest.BlockOptions{})
	for receiptCount := 0; receiptCount < 5001; receiptCount += len(outcomes.GetBlocks()[0].GetReceipts()) {
		outcomes, err = receiveOutcomes(call)
		require.NoError(t, err)
	}
	apitest.WaitUntil(t, func() bool { return f.getChargedMemory() == 24<<10 })
}

func TestDefaultLimitsAdmitThreeBlocksOfThePeakRateAtABusyNode(t *testing.T) {
	t.Parallel()
	const pendingCount, batchSize = 3 * 36_000, 1000
	f := newFixture(t, func(_ *config.API, limits *api.Limits) {
		limits.MaxParallelism, limits.GetSpareCoreCount = 1, func() float64 { return 1.0 / 32 }
	})
	call, batch := f.openStream(f.service), f.encodeTransfers(batchSize)
	for range pendingCount / batchSize {
		require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: batch}))
	}
	f.waitForPending(pendingCount)
}
