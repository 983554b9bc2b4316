package api

import (
	"bytes"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/netaddress"
)

func TestNodeLimitEvictsFromTheAddressWithMostConnections(t *testing.T) {
	limiter := newConnectionLimiter(Limits{GetMaxConnections: computeMaxConnections, MaxUnauthenticated: 3, ReadTimeout: time.Hour}, slog.New(slog.DiscardHandler))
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

// pipeListener accepts any number of silent connections from one address.
type pipeListener struct{ net.Listener }

func (pipeListener) Accept() (net.Conn, error) {
	accepted, _ := net.Pipe()
	return accepted, nil
}

func TestBurstFromOneAddressIsAcceptedAndItsExcessIsReported(t *testing.T) {
	readCounter := func(counter prometheus.Counter) int {
		registry := prometheus.NewRegistry()
		registry.MustRegister(counter)
		families, err := registry.Gather()
		require.NoError(t, err)
		return int(families[0].GetMetric()[0].GetCounter().GetValue())
	}
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		limits := NewDefaultLimits()
		limits.GetMaxConnections = func() int { return maxConnections }
		listener := limitedListener{pipeListener{}, newConnectionLimiter(limits, slog.New(slog.NewTextHandler(&log, nil)))}
		acceptConnections := func(count int) {
			for range count {
				_, err := listener.Accept()
				require.NoError(t, err)
			}
		}
		evictedCount, expiredCount := readCounter(evictedConnectionCounter), readCounter(expiredConnectionCounter)
		acceptConnections(2048)
		require.Equal(t, 2048, listener.limiter.unauthenticatedCount)
		require.Empty(t, log.String())

		acceptConnections(100)
		require.Equal(t, evictedCount+100, readCounter(evictedConnectionCounter))
		require.Equal(t, 1, strings.Count(log.String(), "too many have not authenticated"))

		time.Sleep(limits.ReadTimeout)
		synctest.Wait()
		require.GreaterOrEqual(t, readCounter(expiredConnectionCounter), expiredCount+2048)
		require.Zero(t, listener.limiter.unauthenticatedCount)
	})
}
