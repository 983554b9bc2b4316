package apitest

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
)

// Server is a real API server on a loopback port.
type Server struct {
	*api.Server
	Address string
	// IsPaused blocks every write, as if the process were stopped.
	IsPaused atomic.Bool
	// Stop closes the listener and all connections. The end of the test calls it too.
	Stop func()
}

// StartServer serves backend without TLS or tokens, with frequent heartbeats.
func StartServer(t testing.TB, backend api.Backend) *Server {
	limits := api.NewDefaultLimits()
	limits.HeartbeatInterval = 50 * time.Millisecond
	return StartConfiguredServer(t, backend, config.API{}, limits)
}

// StartConfiguredServer serves backend with settings and limits.
func StartConfiguredServer(t testing.TB, backend api.Backend, settings config.API, limits api.Limits) *Server {
	apiServer, err := api.NewServerWithLimits(backend, settings, limits, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	reservePort(t, listener)
	server := &Server{Server: apiServer, Address: listener.Addr().String()}
	result := make(chan error, 1)
	go func() { result <- apiServer.Serve(pausableListener{listener, &server.IsPaused}) }()
	server.Stop = sync.OnceFunc(func() {
		server.IsPaused.Store(false)
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		require.NoError(t, apiServer.Shutdown(ctx))
		require.NoError(t, <-result)
	})
	t.Cleanup(server.Stop)
	return server
}

// reservePort keeps one connection to listener open until the test ends. After Stop, the
// port then refuses connections, and the kernel assigns it to no other test's server.
func reservePort(t testing.TB, listener net.Listener) {
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = dialed.Close() })
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
}

// WaitUntil fails the test unless condition becomes true within a generous timeout.
func WaitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 2*time.Millisecond)
}

type pausableListener struct {
	net.Listener
	isPaused *atomic.Bool
}

func (l pausableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return pausableConnection{connection, l.isPaused}, err
}

type pausableConnection struct {
	net.Conn
	isPaused *atomic.Bool
}

func (c pausableConnection) Write(data []byte) (int, error) {
	for c.isPaused.Load() {
		time.Sleep(5 * time.Millisecond)
	}
	return c.Conn.Write(data)
}
