package api_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
)

// memoryListener accepts the connections that are sent to it.
type memoryListener struct {
	connections chan net.Conn
	closeOnce   sync.Once
}

func (l *memoryListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *memoryListener) Close() error {
	l.closeOnce.Do(func() { close(l.connections) })
	return nil
}

func (*memoryListener) Addr() net.Addr { return &net.UnixAddr{} }

// freezableConnection receives but sends nothing while isFrozen, like the socket of a stopped process.
type freezableConnection struct {
	net.Conn
	isFrozen *atomic.Bool
}

func (c freezableConnection) Write(data []byte) (int, error) {
	if c.isFrozen.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// startMemoryServer serves backend within a synctest bubble. Each client has its own connection.
func startMemoryServer(t *testing.T, backend api.Backend, limits api.Limits) (connectClient func(isFrozen *atomic.Bool) nerovav1connect.LedgerServiceClient) {
	server, err := api.NewServerWithLimits(backend, config.API{}, limits, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	listener := &memoryListener{connections: make(chan net.Conn)}
	go func() { _ = server.Serve(listener) }() // It returns nil after Shutdown.
	t.Cleanup(func() { require.NoError(t, server.Shutdown(context.Background())) })
	return func(isFrozen *atomic.Bool) nerovav1connect.LedgerServiceClient {
		httpClient := newHTTP2Client("")
		httpClient.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			dialed, accepted := net.Pipe()
			listener.connections <- accepted
			return freezableConnection{dialed, isFrozen}, nil
		}
		return nerovav1connect.NewLedgerServiceClient(httpClient, "http://localhost", connect.WithGRPC())
	}
}

func TestOnlyAFrozenSubscriberLosesItsStreamBeforeItsReplacementTimesOut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, limits := apitest.NewNetwork(t, 4), api.NewDefaultLimits()
		limits.MaxBlockStreams = 1
		connectClient := startMemoryServer(t, network.AddNode(), limits)
		network.CommitBlock(apitest.BlockOptions{})
		subscribe := func(isFrozen *atomic.Bool) error {
			stream, err := connectClient(isFrozen).StreamBlocks(t.Context(), &nerovav1.StreamBlocksRequest{})
			if err != nil || stream.Receive() {
				return err
			}
			return stream.Err()
		}
		var isPrimaryFrozen atomic.Bool
		require.NoError(t, subscribe(&isPrimaryFrozen))
		time.Sleep(5 * time.Minute)
		requireRefusalDetail(t, protocol.RefusalOverloaded, subscribe(new(atomic.Bool)))

		isPrimaryFrozen.Store(true)
		time.Sleep(client.DefaultRetryTimeout - 4*time.Second)
		require.NoError(t, subscribe(new(atomic.Bool)))
	})
}
