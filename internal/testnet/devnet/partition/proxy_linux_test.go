package partition

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func countDescriptors(t require.TestingT) int {
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	return len(entries)
}

// The kernel completes connections to a paused process until its backlog is full,
// and then drops the SYNs. The dials of this test meet both cases.
func TestProxyReleasesAbandonedDialsToAPausedBackend(t *testing.T) {
	const backlogSize, dialCount = 20, 60
	backend, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer backend.Close()
	socket, err := backend.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) { require.NoError(t, syscall.Listen(int(descriptor), backlogSize)) }))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	proxy := Proxy{Table: NewTable(1), BackendAddress: backend.Addr().String()}
	var server, dialers sync.WaitGroup
	server.Go(func() { proxy.Serve(t.Context(), listener) })
	t.Cleanup(server.Wait)
	initialCount := countDescriptors(t)

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for range dialCount {
		dialers.Go(func() {
			_, err := new(tls.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
			assert.ErrorIs(t, err, context.DeadlineExceeded)
		})
	}
	dialers.Wait()

	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.LessOrEqual(t, countDescriptors(t), initialCount)
	}, connectTimeout/2, 10*time.Millisecond)
}
