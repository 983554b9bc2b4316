package client

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
)

// throttledListener accepts connections that send at most 320 KiB a second.
type throttledListener struct{ net.Listener }

func (l throttledListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return throttledConnection{connection}, err
}

type throttledConnection struct{ net.Conn }

func (c throttledConnection) Write(data []byte) (int, error) {
	for segment := range slices.Chunk(data, 16<<10) {
		time.Sleep(time.Duration(len(segment)) * time.Second / (320 << 10))
		if _, err := c.Conn.Write(segment); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestLargeResponseOutlastsTheCallTimeout(t *testing.T) {
	t.Parallel()
	incompressible := make([]byte, 480<<10)
	_, _ = rand.Read(incompressible) // It never fails.
	server := httptest.NewUnstartedServer(connect.NewUnaryHandlerSimple(nerovav1connect.LedgerServiceGetTransitionsProcedure,
		func(context.Context, *nerovav1.GetTransitionsRequest) (*nerovav1.GetTransitionsResponse, error) {
			return &nerovav1.GetTransitionsResponse{Checkpoints: [][]byte{incompressible}}, nil
		}))
	server.Listener, server.Config.Protocols = throttledListener{server.Listener}, new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	ledger, err := New(Config{Endpoints: []string{server.URL}, Genesis: protocol.Hash{1}, HedgeDelay: 500 * time.Millisecond})
	require.NoError(t, err)
	defer ledger.Close()
	require.NoError(t, ledger.callWithFailover(t.Context(), nil, func(ctx context.Context, e *endpoint) error {
		_, err := callWithTimeout(ctx, &ledger.config, e.service.GetTransitions, &nerovav1.GetTransitionsRequest{})
		return err
	}))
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
