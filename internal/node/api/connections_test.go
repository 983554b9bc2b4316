package api

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/netaddress"
)

func TestNodeLimitEvictsFromTheAddressWithMostConnections(t *testing.T) {
	limiter := newConnectionLimiter(Limits{GetMaxConnections: computeMaxConnections, MaxUnauthenticated: 3, MaxUnauthenticatedPerAddress: 3, ReadTimeout: time.Hour})
	addConnection := func(host string) (added, evicted *limitedConnection) {
		pipe, _ := net.Pipe()
		added = &limitedConnection{Conn: pipe, limiter: limiter, source: netaddress.ComputeSource((&net.TCPAddr{IP: net.ParseIP(host)}).String())}
		t.Cleanup(func() { _ = added.Close() })
		return added, limiter.addConnection(added)
	}
	addConnection("192.0.2.1")
	expected, _ := addConnection("2001:db8::1")
	addConnection("2001:db8::2")
	_, actual := addConnection("192.0.2.2")
	require.Same(t, expected, actual)
}
