package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

func TestRefusedCongestionControlIsReported(t *testing.T) {
	require.NoError(t, checkCongestionControl("reno"))
	require.Regexp(t, `refuses the TCP congestion control "missing" and would use "\w+"`, checkCongestionControl("missing"))
}

func TestCappedBackoffDoesNotShortenTheKernelsTimeout(t *testing.T) {
	sender, receiver := startPair(t)
	for _, c := range sender.findOpenSession(receiver.publicKey).listConnections() {
		require.GreaterOrEqual(t, getSocketOption(t, c.socket, unix.TCP_USER_TIMEOUT), 120_000)
	}
}

func TestUnsentLimitFollowsTheRateOfTheConnection(t *testing.T) {
	sender, receiver := startPair(t)
	s := sender.findOpenSession(receiver.publicKey).connections[LaneBulk].socket
	require.True(t, sender.Send(receiver.publicKey, LaneBulk, 0, nil))
	waitUntil(t, func() bool { return getSocketOption(t, s, unix.TCP_NOTSENT_LOWAT) > 0 })

	for expected, progress := range map[int]tcpProgress{
		minUnsentBytes: {windowBytes: 6000, roundTrip: 200 * time.Millisecond},
		256 << 10:      {windowBytes: 1 << 20, roundTrip: 200 * time.Millisecond},
		maxUnsentBytes: {windowBytes: 1 << 20, roundTrip: time.Millisecond},
	} {
		require.Equal(t, expected, computeUnsentLimit(progress))
	}
}

func getSocketOption(t *testing.T, s *socket, option int) (value int) {
	var err error
	require.NoError(t, s.raw.Control(func(descriptor uintptr) { value, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option) }))
	require.NoError(t, err)
	return value
}
