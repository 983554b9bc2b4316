package api_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func (f *fixture) openConnection() net.Conn {
	connection, err := net.Dial("tcp", f.server.Address)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(f.t, connection.SetDeadline(time.Now().Add(time.Minute)))
	return connection
}

func TestIdleUnauthenticatedConnectionsAreEvictedOldestFirst(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(settings *config.API, limits *api.Limits) {
		settings.TokensFile, limits.MaxUnauthenticated, limits.ReadTimeout = createCredentials(t).TokensFile, 2, time.Hour
	})
	established := f.openStream(f.newService("first"))
	evicted := []net.Conn{f.openConnection(), f.openConnection()}
	f.openConnection()
	f.openStream(f.newService("second"))
	for _, connection := range evicted {
		_, err := connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}
	require.NoError(t, established.Send(&nerovav1.SettleRequest{}))
	_, err := established.Receive()
	require.NoError(t, err)
}

func TestRefusedRequestDoesNotKeepItsConnectionOpen(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(settings *config.API, limits *api.Limits) {
		settings.TokensFile, limits.ReadTimeout = createCredentials(t).TokensFile, time.Second
	})
	connection := f.openConnection()
	_, err := io.WriteString(connection, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.NoError(t, err)
	_, err = io.ReadAll(connection)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestEachClientHasItsOwnConnectionLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(settings *config.API, limits *api.Limits) {
		settings.TokensFile, limits.GetMaxConnections = createCredentials(t).TokensFile, func() int { return 6 }
	})
	getStatus := func(token string) error {
		_, err := f.newService(token).GetStatus(t.Context(), &nerovav1.GetStatusRequest{})
		return err
	}
	var streams []*settleCall
	for range 3 { // Three quarters of 5, and also of the 4 that the second client leaves.
		streams = append(streams, f.openStream(f.newService("first")))
	}
	requireRefusalDetail(t, protocol.RefusalOverloaded, getStatus("first"))
	require.NoError(t, getStatus("second"))

	// The connection stays open, and each new one replaces the idle one.
	require.NoError(t, streams[0].CloseRequest())
	for range 3 {
		apitest.WaitUntil(t, func() bool { return getStatus("first") == nil })
	}
	for _, stream := range streams[1:] {
		require.NoError(t, stream.Send(&nerovav1.SettleRequest{}))
		_, err := stream.Receive()
		require.NoError(t, err)
	}
}

func TestClosedConnectionIsNoLongerCharged(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	connection := f.openConnection()
	_, err := io.WriteString(connection, "GET /missing HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.NoError(t, err)
	apitest.WaitUntil(t, func() bool { return f.sumGauges("nerova_api_connections") == 1 })
	require.NoError(t, connection.Close())
	apitest.WaitUntil(t, func() bool { return f.sumGauges("nerova_api_connections") == 0 })
}

type boundedNode struct {
	*apitest.Node
	options chan nodeinfo.SubmitOptions
}

func (n boundedNode) GetPoolOccupancy() (count, limit int) { return n.CountPending(), 640 }

func (n boundedNode) Submit(encoded [][]byte, deliver func([]nodeinfo.Outcome), options nodeinfo.SubmitOptions) func() {
	n.options <- nodeinfo.SubmitOptions{HasPriority: options.HasPriority, MaxBlockTimeMs: options.MaxBlockTimeMs}
	return n.Node.Submit(encoded, deliver, options)
}

func TestOneClientCannotFillTheMempool(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	settings := config.API{TokensFile: createCredentials(t).TokensFile}
	node := boundedNode{f.node, make(chan nodeinfo.SubmitOptions, 1)}
	f.baseURL = "http://" + apitest.StartConfiguredServer(t, node, settings, api.NewDefaultLimits()).Address
	for index, token := range []string{"first", "second"} {
		call := f.openStream(f.newService(token))
		require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: f.encodeTransfers(640)}))
		outcomes, err := receiveOutcomes(call)
		require.NoError(t, err)
		require.EqualValues(t, protocol.RefusalOverloaded, outcomes.GetRefusals()[0].GetCode())
		f.waitForPending([]int{560, 560 + 70}[index])
		require.Zero(t, <-node.options)
		if index == 0 {
			require.NoError(t, f.openStream(f.newService("second")).Send(&nerovav1.SettleRequest{Transactions: f.encodeTransfers(10), MaxBlockTimeMs: 7}))
			require.Equal(t, nodeinfo.SubmitOptions{HasPriority: true, MaxBlockTimeMs: 7}, <-node.options)
			f.waitForPending(570)
		}
	}
}

func TestOverloadedStreamSettlesTheTransactionsThatItAdmits(t *testing.T) {
	t.Parallel()
	const shareCount = 560
	f := newFixture(t, nil)
	node := boundedNode{f.node, make(chan nodeinfo.SubmitOptions, 1)}
	f.baseURL = "http://" + apitest.StartServer(t, node).Address
	call := f.openStream(f.newService(""))
	for range 2 {
		admitted := f.encodeTransfers(640)
		// The second request may reuse the buffer of the first.
		for _, transactions := range [][][]byte{admitted, f.encodeTransfers(640)} {
			require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: transactions, MaxBlockTimeMs: 7}))
			outcomes, err := receiveOutcomes(call)
			require.NoError(t, err)
			require.EqualValues(t, protocol.RefusalOverloaded, outcomes.GetRefusals()[0].GetCode())
			f.waitForPending(shareCount)
		}
		require.EqualValues(t, 7, (<-node.options).MaxBlockTimeMs)
		f.CommitBlock(apitest.BlockOptions{})
		block, err := f.node.ReadEncodedBlock(f.node.GetLastHeader().Header.Height)
		require.NoError(t, err)
		for _, transaction := range admitted[:shareCount] {
			require.True(t, bytes.Contains(block, transaction))
		}
		for receiptCount := 0; receiptCount < shareCount; {
			outcomes, err := receiveOutcomes(call)
			require.NoError(t, err)
			receiptCount += len(outcomes.GetBlocks()[0].GetReceipts())
		}
	}
}

// retainingNode counts a transaction as pending after its call has ended, as a mempool does.
type retainingNode struct{ boundedNode }

func (n retainingNode) Submit(encoded [][]byte, deliver func([]nodeinfo.Outcome), options nodeinfo.SubmitOptions) func() {
	n.boundedNode.Submit(encoded, deliver, options)
	return func() {}
}

func TestTransactionsOfAnEndedCallStayInTheShareOfTheirClient(t *testing.T) {
	t.Parallel()
	const callCount = 20
	f := newFixture(t, nil)
	node := retainingNode{boundedNode{f.node, make(chan nodeinfo.SubmitOptions, callCount)}}
	f.server = apitest.StartConfiguredServer(t, node, config.API{TokensFile: createCredentials(t).TokensFile}, api.NewDefaultLimits())
	f.baseURL = "http://" + f.server.Address
	submitWithoutWaiting := func(token string, count int) {
		_, err := f.newService(token).SubmitBatch(t.Context(), &nerovav1.SubmitBatchRequest{Transactions: f.encodeTransfers(count), TimeoutMs: 1})
		require.NoError(t, err)
	}
	for range callCount {
		submitWithoutWaiting("first", 32)
	}
	require.Equal(t, 560, f.node.CountPending())
	for len(node.options) > 0 {
		require.False(t, (<-node.options).HasPriority)
	}
	submitWithoutWaiting("second", 1)
	require.True(t, (<-node.options).HasPriority)

	f.CommitBlock(apitest.BlockOptions{})
	f.waitUntilMemoryIsReleased()
	submitWithoutWaiting("first", 640)
	require.Equal(t, 560, f.node.CountPending())
}

// deduplicatingNode has received only copies of one transaction.
type deduplicatingNode struct{ boundedNode }

func (n deduplicatingNode) GetPoolOccupancy() (count, limit int) {
	return min(1, n.CountPending()), 640
}

func TestCopiesOfAPendingTransactionTakeNoShareOfTheMempool(t *testing.T) {
	t.Parallel()
	const batchCount, copyCount = 8, 200
	f := newFixture(t, nil)
	node := deduplicatingNode{boundedNode{f.node, make(chan nodeinfo.SubmitOptions, batchCount)}}
	f.baseURL = "http://" + apitest.StartServer(t, node).Address
	call, copies := f.openStream(f.newService("")), slices.Repeat(f.encodeTransfers(1), copyCount)
	for index := range batchCount {
		require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: copies}))
		f.waitForPending((index + 1) * copyCount)
	}
}

// blockedNode admits nothing until resume is closed, and panics if it receives a value.
type blockedNode struct {
	*apitest.Node
	resume chan bool
}

func (n blockedNode) Submit(encoded [][]byte, deliver func([]nodeinfo.Outcome), options nodeinfo.SubmitOptions) func() {
	// A stream's requests are admitted concurrently, and each value of resume is for the earliest.
	options.Sequencer.WaitForEarlierBatches()
	if <-n.resume {
		panic("test")
	}
	return n.Node.Submit(encoded, deliver, options)
}

func TestExcessIsRefusedWhileAdmissionIsBusy(t *testing.T) {
	t.Parallel()
	f, limits := newFixture(t, nil), api.NewDefaultLimits()
	node := blockedNode{f.node, make(chan bool)}
	limits.MaxInFlight = 4
	f.baseURL = "http://" + apitest.StartConfiguredServer(t, node, config.API{}, limits).Address
	defer close(node.resume)
	call := f.openStream(f.newService(""))
	for range 3 {
		require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: f.encodeTransfers(2)}))
	}
	outcomes, err := receiveOutcomes(call)
	require.NoError(t, err)
	require.EqualValues(t, 4, outcomes.GetRefusals()[0].GetEntryIndex())
	node.resume <- false
	f.waitForPending(2)

	node.resume <- true
	_, err = receiveOutcomes(call)
	require.Equal(t, connect.CodeInternal, connect.CodeOf(err), "a panic in admission must end only the call")
}
