package transport

import (
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// testTimeout only ends a test that hangs.
const testTimeout = time.Minute

type receivedMessage struct {
	from    protocol.PublicKey
	lane    Lane
	kind    uint8
	payload []byte
}

// testNode is a Transport on loopback that records its events and its log.
type testNode struct {
	*Transport
	key            *protocol.PrivateKey
	messages       chan receivedMessage
	duplicateCount atomic.Int64
	// Locking an element blocks the handler on that lane.
	handlerLocks [LaneCount]sync.RWMutex

	recordMutex sync.Mutex
	changes     map[protocol.PublicKey][]bool
	log         strings.Builder
	tb          testing.TB
}

func listenOnLoopback(tb testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(tb, err)
	tb.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startNode(tb testing.TB, options ...func(*Config)) *testNode {
	n := &testNode{messages: make(chan receivedMessage, 4096), changes: map[protocol.PublicKey][]bool{}, tb: tb}
	config := Config{Key: protocol.GenerateKey(), Listener: listenOnLoopback(tb), Logger: slog.New(slog.NewTextHandler(n, nil)), Handler: n}
	for _, apply := range options {
		apply(&config)
	}
	transport, err := New(config)
	require.NoError(tb, err)
	n.Transport, n.key = transport, config.Key.(*protocol.PrivateKey)
	tb.Cleanup(func() {
		require.NoError(tb, n.Close())
		if tb.Failed() && n.log.Len() > 0 {
			tb.Logf("log of %s:\n%s", n.publicKey, n.log.String())
		}
	})
	return n
}

func withKey(key *protocol.PrivateKey) func(*Config) {
	return func(config *Config) { config.Key = key }
}

// withLongFlushTimeout keeps a lack of CPU time from ending the flush of Close.
func withLongFlushTimeout(config *Config) { config.flushTimeout = testTimeout }

// requireFlush requires that Close ends by the peer's confirmation, and not by withLongFlushTimeout.
func (n *testNode) requireFlush() {
	n.tb.Helper()
	startedAt := time.Now()
	require.NoError(n.tb, n.Close())
	require.Less(n.tb, time.Since(startedAt), n.flushTimeout)
}

func (n *testNode) HandleMessage(from protocol.PublicKey, lane Lane, kind uint8, payload []byte) {
	n.handlerLocks[lane].RLock()
	defer n.handlerLocks[lane].RUnlock()
	if len(n.getChanges(from))%2 == 0 {
		n.tb.Error("message handled while the peer is reported as disconnected")
	}
	n.messages <- receivedMessage{from, lane, kind, payload}
}

func (n *testNode) HandlePeerChange(peer protocol.PublicKey, isConnected bool) {
	n.recordMutex.Lock()
	defer n.recordMutex.Unlock()
	if isConnected != (len(n.changes[peer])%2 == 0) {
		n.tb.Errorf("change to %t follows %v", isConnected, n.changes[peer])
	}
	n.changes[peer] = append(n.changes[peer], isConnected)
}

func (n *testNode) HandleDuplicateKey(protocol.PublicKey) { n.duplicateCount.Add(1) }

func (n *testNode) Write(line []byte) (int, error) {
	n.recordMutex.Lock()
	defer n.recordMutex.Unlock()
	return n.log.Write(line)
}

func (n *testNode) getChanges(peer protocol.PublicKey) []bool {
	n.recordMutex.Lock()
	defer n.recordMutex.Unlock()
	return slices.Clip(n.changes[peer])
}

func (n *testNode) asPeer() Peer {
	return Peer{PublicKey: n.publicKey, Address: n.listener.Addr().String()}
}

func (n *testNode) waitForLog(expected string) {
	n.tb.Helper()
	waitUntil(n.tb, func() bool {
		n.recordMutex.Lock()
		defer n.recordMutex.Unlock()
		return strings.Contains(n.log.String(), expected)
	})
}

// waitForChanges requires that the peer's history becomes exactly expected.
func (n *testNode) waitForChanges(peer *testNode, expected ...bool) {
	n.tb.Helper()
	waitUntil(n.tb, func() bool { return len(n.getChanges(peer.publicKey)) >= len(expected) })
	require.Equal(n.tb, expected, n.getChanges(peer.publicKey))
}

func (n *testNode) receiveMessage() receivedMessage {
	select {
	case message := <-n.messages:
		return message
	case <-time.After(testTimeout):
		require.FailNow(n.tb, "no message arrived")
		return receivedMessage{}
	}
}

func (n *testNode) countCandidates() (count int) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for _, p := range n.peers {
		count += len(p.candidates)
	}
	return count
}

func waitUntil(tb testing.TB, condition func() bool) {
	tb.Helper()
	require.Eventually(tb, condition, testTimeout, 2*time.Millisecond)
}

// connectNodes gives only dialer an address, which must lead to listener.
func connectNodes(dialer, listener *testNode, address string) {
	listener.SetPeers([]Peer{{PublicKey: dialer.publicKey}})
	dialer.SetPeers([]Peer{{PublicKey: listener.publicKey, Address: address}})
	waitForBothSides(dialer, listener, true)
}

func startPair(tb testing.TB) (dialer, listener *testNode) {
	dialer, listener = startNode(tb), startNode(tb)
	connectNodes(dialer, listener, listener.asPeer().Address)
	return dialer, listener
}

func waitForBothSides(a, b *testNode, expected ...bool) {
	a.tb.Helper()
	a.waitForChanges(b, expected...)
	b.waitForChanges(a, expected...)
}

// requireTraffic sends a message on every lane in both directions.
func requireTraffic(tb testing.TB, a, b *testNode) {
	tb.Helper()
	for sender, receiver := range map[*testNode]*testNode{a: b, b: a} {
		for lane := range Lane(LaneCount) {
			expected := receivedMessage{sender.publicKey, lane, 255, []byte("payload")}
			require.True(tb, sender.Send(receiver.publicKey, lane, expected.kind, expected.payload))
			require.Equal(tb, expected, receiver.receiveMessage())
		}
	}
}

// runInBothKeyOrders covers both roles of the negotiation.
func runInBothKeyOrders(t *testing.T, test func(t *testing.T, dialer, listener *testNode)) {
	t.Parallel()
	first, second := protocol.GenerateKey(), protocol.GenerateKey()
	for name, keys := range map[string][2]*protocol.PrivateKey{"original": {first, second}, "swapped": {second, first}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, startNode(t, withKey(keys[0])), startNode(t, withKey(keys[1])))
		})
	}
}
