package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusShowsAbandonedConnectionWithUnreadInput(t *testing.T) {
	listener := listenOnLoopback(t)
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	accepted, err := newSocket(conn, 1)
	require.NoError(t, err)
	require.Equal(t, tcpStatus{}, accepted.getStatus())

	_, err = dialed.Write([]byte("unread"))
	require.NoError(t, err)
	require.NoError(t, dialed.Close())
	waitUntil(t, func() bool { return accepted.getStatus().isClosedByPeer })
}
