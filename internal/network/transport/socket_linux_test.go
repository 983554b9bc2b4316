package transport

import (
	"log/slog"
	"net"
	"strings"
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

func TestRefusedCongestionControlIsLogged(t *testing.T) {
	var log strings.Builder
	logger := slog.New(slog.NewTextHandler(&log, nil))
	warnIfCongestionControlIsUnavailable(logger, "reno")
	require.Empty(t, log.String())
	warnIfCongestionControlIsUnavailable(logger, "missing")
	require.Regexp(t, `level=WARN .*deploy/sysctl/60-nerova.conf.* requested=missing actual=\w+ `, log.String())
	require.FileExists(t, "../../../deploy/sysctl/60-nerova.conf")
}
