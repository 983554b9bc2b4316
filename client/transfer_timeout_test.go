package client

import (
	"context"
	"crypto/rand"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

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
