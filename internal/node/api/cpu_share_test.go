package api_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// newBusyFixture returns a node at which a backlog of CPU time does not drain during a test.
func newBusyFixture(t *testing.T) *fixture {
	return newFixture(t, func(settings *config.API, limits *api.Limits) {
		settings.TokensFile, limits.GetSpareCoreCount = createCredentials(t).TokensFile, func() float64 { return 1e-8 }
		limits.ReservedCoreCount = 0
	})
}

func TestExcessReadsAreRefusedButNeitherSubmissionsNorOtherClients(t *testing.T) {
	t.Parallel()
	f := newBusyFixture(t)
	service := f.newService("first")
	f.openStream(service)
	startedAt := time.Now()
	group, ctx := errgroup.WithContext(t.Context())
	var servedCount atomic.Int64
	for range 100 {
		group.Go(func() (err error) {
			for err == nil {
				if _, err = service.GetStatus(ctx, &nerovav1.GetStatusRequest{}); err == nil {
					servedCount.Add(1)
				}
			}
			return err
		})
		require.NoError(t, f.openStream(service).Send(&nerovav1.SettleRequest{Transactions: f.encodeTransfers(1)}))
	}
	requireRefusalDetail(t, protocol.RefusalOverloaded, group.Wait())
	// After its burst, the client waits for the whole debt before each call.
	const burstCount = int64(api.CPUBurst / api.CallCost)
	require.Positive(t, servedCount.Load())
	require.LessOrEqual(t, servedCount.Load(), burstCount+1+int64(time.Since(startedAt)/time.Second))
	f.waitForPending(100)
	_, err := f.newService("second").GetStatus(t.Context(), &nerovav1.GetStatusRequest{})
	require.NoError(t, err)
}

func TestEveryCallThatSettlesNothingIsChargedToItsClient(t *testing.T) {
	t.Parallel()
	f := newBusyFixture(t)
	service, transfers := f.newService("first"), f.encodeTransfers(2000)
	var group errgroup.Group
	submitTransfers := func() error {
		_, err := service.SubmitBatch(t.Context(), &nerovav1.SubmitBatchRequest{Transactions: transfers})
		return err
	}
	group.Go(submitTransfers)
	f.waitForPending(len(transfers))
	f.CommitBlock(apitest.BlockOptions{})
	require.NoError(t, group.Wait())
	f.waitUntilMemoryIsReleased()
	require.Zero(t, f.server.GetCPUBacklog("first"))

	stream, err := service.StreamBlocks(t.Context(), &nerovav1.StreamBlocksRequest{ToHeight: 1})
	require.NoError(t, err)
	require.True(t, stream.Receive(), stream.Err())
	streamCost := f.server.GetCPUBacklog("first")
	require.Greater(t, streamCost, time.Millisecond)

	require.NoError(t, submitTransfers())
	require.Greater(t, f.server.GetCPUBacklog("first"), streamCost+time.Millisecond)
	require.Zero(t, f.server.GetCPUBacklog("second"))
}

func TestLargeRequestOfAClientInDebtIsDelayedButAnswered(t *testing.T) {
	t.Parallel()
	f := newBusyFixture(t)
	transfers, chargedAt := f.encodeTransfers(2000), time.Now()
	delay := f.server.ExhaustCPUShare("first")
	f.StartCommitting(50*time.Millisecond, apitest.BlockOptions{})
	response, err := f.newService("first").SubmitBatch(t.Context(), &nerovav1.SubmitBatchRequest{Transactions: transfers})
	require.NoError(t, err)
	require.Empty(t, response.GetOutcomes().GetRefusals())
	require.Len(t, f.node.ListReceived(), len(transfers))
	require.Greater(t, time.Since(chargedAt), max(delay, time.Second))
}

func TestCallOverItsBudgetIsRefusedOnlyAfterTheRetryDelay(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(_ *config.API, limits *api.Limits) { limits.MaxMemorySize = 1 })
	sentAt := time.Now()
	_, err := f.service.GetStatus(t.Context(), &nerovav1.GetStatusRequest{})
	requireRefusalDetail(t, protocol.RefusalOverloaded, err)
	require.GreaterOrEqual(t, time.Since(sentAt), 250*time.Millisecond)
}

func TestOpenBlockStreamWaitsForTheDebtOfItsClient(t *testing.T) {
	t.Parallel()
	f := newBusyFixture(t)
	service := f.newService("first")
	f.CommitBlock(apitest.BlockOptions{})
	stream, err := service.StreamBlocks(t.Context(), &nerovav1.StreamBlocksRequest{FromHeight: 1})
	require.NoError(t, err)
	require.True(t, stream.Receive(), stream.Err())
	for f.server.GetCPUBacklog("first") < api.CPUBurst {
		// Opening a stream is charged to the share of live blocks.
		header, err := service.StreamBlocks(t.Context(), &nerovav1.StreamBlocksRequest{ToHeight: 1, HeadersOnly: true})
		require.NoError(t, err)
		require.True(t, header.Receive(), header.Err())
		require.NoError(t, header.Close())
	}
	committedAt := time.Now()
	f.CommitBlock(apitest.BlockOptions{})
	require.True(t, stream.Receive(), stream.Err())
	// A slow machine only lengthens the wait.
	require.Greater(t, time.Since(committedAt), time.Second)
}

// loadLimitRecorder reports the BlockLoadLimit of each call.
type loadLimitRecorder struct {
	*apitest.Node
	limits chan nodeinfo.BlockLoadLimit
}

func (n loadLimitRecorder) Submit(encoded [][]byte, deliver func([]nodeinfo.Outcome), options nodeinfo.SubmitOptions) func() {
	n.limits <- options.AllowBlockLoad
	return n.Node.Submit(encoded, deliver, options)
}

func (n loadLimitRecorder) Watch(ids []protocol.TransactionID, deliver func([]nodeinfo.Outcome), allowLoad nodeinfo.BlockLoadLimit) func() {
	n.limits <- allowLoad
	return n.Node.Watch(ids, deliver, allowLoad)
}

func TestEachClientHasOneBudgetForLoadingOldBlocks(t *testing.T) {
	t.Parallel()
	f, limits := newFixture(t, nil), api.NewDefaultLimits()
	limits.GetSpareCoreCount = func() float64 { return 1e-8 }
	node := loadLimitRecorder{f.node, make(chan nodeinfo.BlockLoadLimit, 2)}
	server := apitest.StartConfiguredServer(t, node, config.API{TokensFile: createCredentials(t).TokensFile}, limits)
	f.baseURL = "http://" + server.Address
	for _, token := range []string{"first", "second"} {
		require.Zero(t, server.GetCPUBacklog(token))
		request := &nerovav1.SettleRequest{Transactions: f.encodeTransfers(1), TransactionIds: []string{f.SignTransfers(1)[0].ID().String()}}
		require.NoError(t, f.openStream(f.newService(token)).Send(request))
		for _, allowLoad := range []nodeinfo.BlockLoadLimit{<-node.limits, <-node.limits} {
			initialBacklog := server.GetCPUBacklog(token)
			require.True(t, allowLoad(1000))
			require.Greater(t, server.GetCPUBacklog(token), initialBacklog)
		}
	}
}

func TestCopiesOfAPendingTransactionAreChargedToTheirClient(t *testing.T) {
	t.Parallel()
	f := newBusyFixture(t)
	copies := slices.Repeat(f.encodeTransfers(1), 2000)
	f.StartCommitting(50*time.Millisecond, apitest.BlockOptions{})
	_, err := f.newService("first").SubmitBatch(t.Context(), &nerovav1.SubmitBatchRequest{Transactions: copies})
	require.NoError(t, err)
	require.Greater(t, f.server.GetCPUBacklog("first"), 10*time.Millisecond)
}
