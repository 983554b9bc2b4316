package partition

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// silenceDuration is how long a test observes that nothing arrives.
const silenceDuration = 200 * time.Millisecond

// certificateName is a name in the certificate of httptest.
const certificateName = "example.com"

func listGroups(table *Table) [][]int {
	var groups [][]int
	groupIndexes := map[string]int{}
	for index := range table.validatorCount {
		side := table.GetSide(index)
		if _, found := groupIndexes[side]; !found {
			groupIndexes[side] = len(groups)
			groups = append(groups, nil)
		}
		groups[groupIndexes[side]] = append(groups[groupIndexes[side]], index)
	}
	return groups
}

func TestTableCombinesPartitions(t *testing.T) {
	table := NewTable(5)
	table.Partition([]int{0, 1})
	table.Partition([]int{2})
	require.Equal(t, [][]int{{0, 1}, {2}, {3, 4}}, listGroups(table))
	table.Heal([]int{0})
	require.Equal(t, [][]int{{0, 3, 4}, {1}, {2}}, listGroups(table))
	table.Heal([]int{1})
	require.Equal(t, [][]int{{0, 1, 3, 4}, {2}}, listGroups(table))
	table.Heal([]int{0, 1, 3, 4})
	require.Equal(t, [][]int{{0, 1, 2, 3, 4}}, listGroups(table))
}

// link is a proxy in front of validator 1, which validator 0 dials.
type link struct {
	table        *Table
	proxyAddress string
	clientConfig *tls.Config
	accepted     chan net.Conn
	// forwardedCount includes connections whose handshake fails.
	forwardedCount atomic.Int32
}

func startLink(t *testing.T) *link {
	t.Helper()
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	backend, err := tls.Listen("tcp", "127.0.0.1:0", certificateSource.TLS)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	l := &link{table: NewTable(3), proxyAddress: listener.Addr().String(), accepted: make(chan net.Conn, 1)}
	l.clientConfig = certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
	l.clientConfig.ServerName = certificateName
	proxy := Proxy{Table: l.table, ValidatorIndex: 1, BackendAddress: backend.Addr().String(), DialerIndexes: map[string]int{certificateName: 0}}

	var group sync.WaitGroup
	group.Go(func() { proxy.Serve(t.Context(), listener) })
	group.Go(func() {
		for {
			connection, err := backend.Accept()
			if err != nil {
				return
			}
			l.forwardedCount.Add(1)
			if connection.(*tls.Conn).HandshakeContext(t.Context()) == nil {
				l.accepted <- connection
			}
		}
	})
	t.Cleanup(func() {
		require.NoError(t, backend.Close())
		group.Wait()
	})
	return l
}

func (l *link) dialProxy(ctx context.Context) (net.Conn, error) {
	return (&tls.Dialer{Config: l.clientConfig}).DialContext(ctx, "tcp", l.proxyAddress)
}

func TestProxyHoldsDataAndClosureUntilHeal(t *testing.T) {
	l := startLink(t)
	dialer, err := l.dialProxy(t.Context())
	require.NoError(t, err)
	acceptor := <-l.accepted
	l.table.Partition([]int{0})

	expected := make([]byte, 1<<20)
	_, _ = rand.Read(expected)
	go func() {
		_, _ = acceptor.Write(expected)
		_ = acceptor.Close()
	}()
	require.NoError(t, dialer.SetReadDeadline(time.Now().Add(silenceDuration)))
	_, err = dialer.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	l.table.Heal([]int{0})
	require.NoError(t, dialer.SetReadDeadline(time.Time{}))
	actual, err := io.ReadAll(dialer)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestProxyDropsNewConnectionsAcrossTheCutOnly(t *testing.T) {
	l := startLink(t)
	l.table.Partition([]int{1})
	ctx, cancel := context.WithTimeout(t.Context(), silenceDuration)
	defer cancel()
	_, err := l.dialProxy(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	l.table.Heal([]int{1})
	l.table.Partition([]int{0, 1})
	connection, err := l.dialProxy(t.Context())
	require.NoError(t, err)
	require.NoError(t, connection.Close())
	require.EqualValues(t, 1, l.forwardedCount.Load())
}

func TestCutLinksLastUntilTheirTargetIsHealed(t *testing.T) {
	table := NewTable(4)
	table.CutLinks([]int{0}, []int{0, 1, 2}, false)
	table.CutLinks([]int{2}, []int{0}, true)
	require.Equal(t, []int{1, 2}, table.ListCutPeers(0))
	require.Equal(t, [][]int{{0, 3, 1, 2}}, table.ListComponents([]int{0, 1, 2, 3}))
	require.Equal(t, [][]int{{0}, {1, 2}}, table.ListComponents([]int{0, 1, 2}))
	table.Heal([]int{1})
	require.Equal(t, []int{0}, table.ListCutPeers(1))
	table.Heal([]int{0})
	require.Equal(t, []int{2}, table.ListCutPeers(0))
	table.Heal([]int{2})
	require.Empty(t, table.ListCutPeers(0))
}

func TestOneWayCutHoldsOnlyTheDataOfItsTarget(t *testing.T) {
	for target := range 2 {
		l, peer, buffer := startLink(t), 1-target, make([]byte, 1)
		dialer, err := l.dialProxy(t.Context())
		require.NoError(t, err)
		connections := []net.Conn{dialer, <-l.accepted}
		readByte := func(index int, timeout time.Duration) error {
			require.NoError(t, connections[index].SetReadDeadline(time.Now().Add(timeout)))
			_, err := connections[index].Read(buffer)
			return err
		}
		l.table.CutLinks([]int{target}, []int{peer}, true)
		for _, connection := range connections {
			_, err := connection.Write(buffer)
			require.NoError(t, err)
		}
		require.NoError(t, readByte(target, time.Minute))
		require.ErrorIs(t, readByte(peer, silenceDuration), os.ErrDeadlineExceeded)

		ctx, cancel := context.WithTimeout(t.Context(), silenceDuration)
		_, err = l.dialProxy(ctx)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)

		l.table.Heal([]int{target})
		require.NoError(t, readByte(peer, time.Minute))
	}
}
