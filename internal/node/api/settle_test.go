package api_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func TestStreamSendsEachHeaderOnceAndEndsAfterTheLastOutcome(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	call := f.openStream(f.service)
	for range 3 {
		require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: f.encodeTransfers(400)}))
	}
	require.NoError(t, call.CloseRequest())
	f.waitForPending(1200)
	f.CommitBlock(apitest.BlockOptions{})
	headerCount, entryIndexes := 0, map[uint64]bool{}
	outcomes, err := receiveOutcomes(call)
	for ; err == nil; outcomes, err = receiveOutcomes(call) {
		group := outcomes.GetBlocks()[0]
		headerCount += min(len(group.GetCertifiedHeader()), 1)
		for _, receipt := range group.GetReceipts() {
			require.EqualValues(t, receipt.GetIndex(), receipt.GetEntryIndex())
			entryIndexes[receipt.GetEntryIndex()] = true
		}
	}
	require.ErrorIs(t, err, io.EOF)
	require.Len(t, entryIndexes, 1200)
	require.Equal(t, 1, headerCount)
}

func TestIdleStreamOutlastsTimeoutsAndSendsHeartbeats(t *testing.T) {
	t.Parallel()
	const timeout = time.Second
	f := newFixture(t, func(_ *config.API, limits *api.Limits) {
		limits.ReadTimeout, limits.WriteTimeout, limits.HeartbeatInterval = timeout, timeout, time.Millisecond
	})
	call := f.openStream(f.service)
	time.Sleep(timeout + timeout/4)
	f.node.SetBehavior(apitest.Behavior{Mode: nodeinfo.ModeDraining})
	for _, request := range []*nerovav1.SettleRequest{{}, {Transactions: f.encodeTransfers(1)}} {
		require.NoError(t, call.Send(request))
		response, err := call.Receive()
		require.NoError(t, err)
		require.Equal(t, "node mode is draining", response.GetHeartbeat().GetUnavailableReason())
	}
}

func TestHeartbeatIntervalGrowsWithTheNumberOfWaitingStreams(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	waitForInterval := func(expectedMs uint32) {
		apitest.WaitUntil(t, func() bool {
			response, err := f.service.GetHeartbeat(t.Context(), &nerovav1.GetHeartbeatRequest{})
			return err == nil && response.GetHeartbeat().GetIntervalMs() == expectedMs
		})
	}
	for _, transfer := range f.encodeTransfers(796) {
		require.NoError(t, f.openStream(f.service).Send(&nerovav1.SettleRequest{Transactions: [][]byte{transfer}}))
	}
	waitForInterval(200)
	f.CommitBlock(apitest.BlockOptions{})
	waitForInterval(150)
}

func TestInFlightLimitSpansCallsAndIsReleased(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(_ *config.API, limits *api.Limits) { limits.MaxInFlight = 2 })
	call := f.openStream(f.service)
	for range 2 {
		require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: f.encodeTransfers(5)}))
		outcomes, err := receiveOutcomes(call)
		require.NoError(t, err)
		require.Len(t, outcomes.GetRefusals(), 1)
		require.Equal(t, "overloaded", outcomes.GetRefusals()[0].GetCode())
		require.Positive(t, outcomes.GetRefusals()[0].GetRetryAfterMs())
		require.EqualValues(t, 2, outcomes.GetRefusals()[0].GetRepeatCount())
		batch, err := f.service.SubmitBatch(t.Context(), &nerovav1.SubmitBatchRequest{Transactions: f.encodeTransfers(3)})
		require.NoError(t, err)
		require.Len(t, batch.GetOutcomes().GetRefusals(), 3)
		require.Empty(t, batch.GetPendingEntryIndexes())
		_, err = f.service.Submit(t.Context(), &nerovav1.SubmitRequest{Transaction: f.encodeTransfers(1)[0]})
		requireRefusalDetail(t, protocol.RefusalOverloaded, err)

		f.waitForPending(2)
		f.CommitBlock(apitest.BlockOptions{})
		outcomes, err = receiveOutcomes(call)
		require.NoError(t, err)
		require.Len(t, outcomes.GetBlocks()[0].GetReceipts(), 2)
	}
}

func TestClientThatDoesNotReadIsDisconnected(t *testing.T) {
	t.Parallel()
	const requestEntryCount, maxInFlight = 10_000, 170_000
	f := newFixture(t, func(_ *config.API, limits *api.Limits) {
		limits.MaxInFlight, limits.MaxMemorySize, limits.WriteTimeout = maxInFlight, 1<<30, time.Second
	})
	call := f.openStream(f.service)
	unsubmittedIDs := []string{f.SignTransfers(1)[0].ID().String()}
	require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: f.encodeTransfers(10), TransactionIds: unsubmittedIDs}))
	f.waitForPending(11)
	request := &nerovav1.SettleRequest{}
	for range requestEntryCount {
		request.Transactions = append(request.Transactions, make([]byte, 100))
	}
	// Each malformed entry has its own refusal.
	// 65,536 queued outcomes and a receive window of 3 MiB are about 11 requests.
	for sentCount := 0; call.Send(request) == nil; sentCount++ {
		require.Less(t, sentCount, 15)
	}
	f.waitForPending(10) // The disconnection cancels the watch, and the transactions stay charged.
	f.CommitBlock(apitest.BlockOptions{})
	f.waitUntilMemoryIsReleased()

	// The whole quota is free again, including that of the unsent outcomes.
	call = f.openStream(f.service)
	copies := slices.Repeat(f.encodeTransfers(1), requestEntryCount)
	for range maxInFlight / requestEntryCount {
		require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: copies}))
	}
	f.waitForPending(maxInFlight)
}

func TestShutdownFlushesDeliveredReceipts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	call := f.openStream(f.service)
	require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: f.encodeTransfers(3)}))
	f.waitForPending(3)
	f.CommitBlock(apitest.BlockOptions{})
	require.NoError(t, f.server.Shutdown(t.Context()))
	outcomes, err := receiveOutcomes(call)
	require.NoError(t, err)
	require.Len(t, outcomes.GetBlocks()[0].GetReceipts(), 3)
	_, err = receiveOutcomes(call)
	requireRefusalDetail(t, protocol.RefusalUnavailable, err)
}
