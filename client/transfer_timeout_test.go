package client

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/trie"
)

// throttledListener accepts connections in memory that send at most bytesPerSecond.
type throttledListener struct {
	connections    chan net.Conn
	bytesPerSecond int
}

func (l throttledListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return throttledConnection{connection, l.bytesPerSecond}, nil
	}
	return nil, net.ErrClosed
}

func (l throttledListener) Close() error {
	close(l.connections)
	return nil
}

func (throttledListener) Addr() net.Addr { return new(net.TCPAddr) }

func (l throttledListener) dialConnection(context.Context, string, string) (net.Conn, error) {
	dialed, accepted := net.Pipe()
	l.connections <- accepted
	return &meteredConnection{Conn: dialed}, nil
}

type throttledConnection struct {
	net.Conn
	bytesPerSecond int
}

func (c throttledConnection) Write(data []byte) (int, error) {
	for segment := range slices.Chunk(data, 16<<10) {
		time.Sleep(time.Duration(len(segment)) * time.Second / time.Duration(c.bytesPerSecond))
		if _, err := c.Conn.Write(segment); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestLargeResponseOutlastsTheCallTimeout(t *testing.T) {
	t.Parallel()
	checkSlowResponse(t, 320<<10, 500*time.Millisecond)
}

func TestPingsDoNotEndASlowResponse(t *testing.T) {
	t.Parallel()
	checkSlowResponse(t, 135_000/8, DefaultHedgeDelay)
	// This HedgeDelay permits a call of 160 s.
	checkSlowResponse(t, 32_000/8, 10*time.Second)
}

// checkSlowResponse requires that a response of 480 KiB arrives, later than the call timeout.
func checkSlowResponse(t *testing.T, bytesPerSecond int, hedgeDelay time.Duration) {
	incompressible := make([]byte, 480<<10)
	_, _ = rand.Read(incompressible) // It never fails.
	synctest.Test(t, func(t *testing.T) {
		server := &http.Server{Protocols: new(http.Protocols), ReadHeaderTimeout: time.Minute}
		server.Protocols.SetUnencryptedHTTP2(true)
		server.Handler = connect.NewUnaryHandlerSimple(nerovav1connect.LedgerServiceGetTransitionsProcedure,
			func(context.Context, *nerovav1.GetTransitionsRequest) (*nerovav1.GetTransitionsResponse, error) {
				return &nerovav1.GetTransitionsResponse{Checkpoints: [][]byte{incompressible}}, nil
			})
		listener := throttledListener{make(chan net.Conn), bytesPerSecond}
		go func() { _ = server.Serve(listener) }() // It returns http.ErrServerClosed.
		defer server.Close()
		ledger, err := New(Config{Endpoints: []string{"127.0.0.1:1"}, Genesis: protocol.Hash{1}, HedgeDelay: hedgeDelay})
		require.NoError(t, err)
		defer ledger.Close()
		ledger.transports.cleartext.DialContext, ledger.transports.standard.DialContext = listener.dialConnection, listener.dialConnection
		startedAt := time.Now()
		require.NoError(t, ledger.callWithFailover(t.Context(), nil, func(ctx context.Context, e *endpoint) error {
			_, err := callWithTimeout(ctx, &ledger.config, e.service.GetTransitions, &nerovav1.GetTransitionsRequest{})
			return err
		}))
		require.Greater(t, time.Since(startedAt), ledger.config.computeCallTimeout())
		time.Sleep(time.Minute) // The server's last write ends.
	})
}

func TestTransportsMeterTheirConnections(t *testing.T) {
	server := httptest.NewServer(nil)
	defer server.Close()
	transports := newTransports(nil)
	for _, transport := range []*http.Transport{transports.standard, transports.cleartext} {
		connection, err := transport.DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		require.IsType(t, &meteredConnection{}, connection)
		require.NoError(t, connection.Close())
	}
}

func TestBlockTimeoutKeepsGrowingOnlyWhilePartsArrive(t *testing.T) {
	require.Equal(t, maxBlockTimeout, (&blockStream{timeout: time.Minute}).computeNextTimeout())
	require.Equal(t, 2*time.Minute, (&blockStream{timeout: time.Minute, isReceiving: true}).computeNextTimeout())
}

func TestBlockWhoseFirstPartIsIncompleteCountsAsArriving(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
		_ = http.NewResponseController(writer).Flush() // It fails if the client has timed out.
		<-request.Context().Done()
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	c := newCluster(t, 0)
	ledger := c.newClient(Config{Endpoints: []string{server.URL}, Checkpoint: new(c.CommitBlock(apitest.BlockOptions{})), HedgeDelay: 50 * time.Millisecond})
	defer ledger.Close()
	stream := ledger.newBlockStream(BlockRange{To: 1}, requestOptions{}, nil)
	for !errors.Is(stream.followEndpoint(t.Context(), ledger.endpoints[0]), errNoBlock) {
		require.Less(t, stream.timeout, maxBlockTimeout)
	}
}

// slowKeyService takes 200 ms for each call, and records whether two overlap.
type slowKeyService struct {
	nerovav1connect.LedgerServiceClient
	runningCount atomic.Int64
	callCount    atomic.Int64
	hasOverlap   atomic.Bool
}

func (s *slowKeyService) GetKeyStatuses(ctx context.Context, request *nerovav1.GetKeyStatusesRequest) (*nerovav1.GetKeyStatusesResponse, error) {
	if s.callCount.Add(1); s.runningCount.Add(1) > 1 {
		s.hasOverlap.Store(true)
	}
	defer s.runningCount.Add(-1)
	time.Sleep(200 * time.Millisecond)
	return s.LedgerServiceClient.GetKeyStatuses(context.WithoutCancel(ctx), request)
}

func TestKeyStatusCallsDoNotShareASlowLink(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	keys := make([]protocol.IdempotencyKey, 3*maxKeysPerCall)
	var writes []trie.Entry
	for index := range keys {
		// A large neighbor gives each key a leaf, and so a proof, of its own.
		keys[index].Series = protocol.Series{1, byte(index), byte(index >> 8)}
		neighbor := keyed.ComputeStateKey(protocol.Address{1}, keys[index])
		neighbor[protocol.HashSize-1]++
		writes = append(writes, trie.Entry{Key: neighbor, Value: make([]byte, trie.MaxLeafSize/2)})
	}
	c.CommitBlock(apitest.BlockOptions{Writes: writes})
	ledger := c.newClient(Config{HedgeDelay: 250 * time.Millisecond, RetryTimeout: time.Minute})
	service := &slowKeyService{LedgerServiceClient: ledger.endpoints[0].service}
	ledger.endpoints[0].service = service
	_, err := ledger.GetKeyStatuses(t.Context(), protocol.Address{1}, keys)
	require.NoError(t, err)
	require.GreaterOrEqual(t, service.callCount.Load(), int64(3))
	require.False(t, service.hasOverlap.Load())
}
