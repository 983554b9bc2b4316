package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// These tests are not parallel, because their handshakes saturate the cores and the others have real timeouts.

func TestLargeNetworkCountsUnansweredDialsAgainstTheLimit(t *testing.T) {
	node, silent := startNode(t), listenOnLoopback(t)
	peers := make([]Peer, 499)
	for index := range peers {
		peers[index].PublicKey = protocol.GenerateKey().PublicKey()
	}
	node.SetPeers(peers)
	require.Equal(t, 1, node.getTimeScale(), "peers without an address do not slow the timers")

	for index := range peers {
		peers[index].Address = silent.Addr().String()
	}
	node.SetPeers(peers)
	require.Equal(t, 4, node.getTimeScale())
	node.mutex.Lock()
	defer node.mutex.Unlock()
	initialCount := node.countNegotiations()
	require.GreaterOrEqual(t, initialCount, maxLargeDialsPerInterval)
	node.startDueDials()
	require.LessOrEqual(t, node.countNegotiations(), initialCount+minDialsPerInterval)
}

func TestStoppedPeersAreDialedFewAtATimeInTurn(t *testing.T) {
	node, closed := startNode(t), listenOnLoopback(t)
	go closeAcceptedConnections(closed)
	peers := make([]Peer, 10*maxStoppedDialsPerInterval)
	for index := range peers {
		peers[index] = Peer{PublicKey: protocol.GenerateKey().PublicKey(), Address: closed.Addr().String()}
	}
	node.SetPeers(peers)

	waitUntil(t, func() bool {
		node.mutex.Lock()
		defer node.mutex.Unlock()
		for _, p := range node.peers {
			if !p.isStopped {
				return false
			}
		}
		return true
	})

	node.mutex.Lock()
	defer node.mutex.Unlock()
	startedAt := getTimestamp()
	for tickCount := 1; tickCount <= 10; tickCount++ {
		for _, p := range node.peers {
			p.dialDelayTicks = 0
		}
		node.startDueDials()
		dialedCount := 0
		for _, p := range node.peers {
			if p.dialedAt >= startedAt {
				dialedCount++
			}
		}
		require.Equal(t, tickCount*maxStoppedDialsPerInterval, dialedCount)
	}
}

func TestDialOfAStoppedPeerIsPostponedForALimitedTime(t *testing.T) {
	node, peers := startNode(t), make([]Peer, minPostponingPeerCount)
	for index := range peers {
		peers[index].PublicKey = protocol.GenerateKey().PublicKey()
	}
	node.SetPeers(peers)
	node.mutex.Lock()
	defer node.mutex.Unlock()
	for dialAge, expectedTicks := range map[time.Duration]int64{0: slowRedialTicks, maxPostponedDialAge: 0} {
		p := node.peers[peers[0].PublicKey]
		p.isStopped, p.dialDelayTicks, p.dialedAt = true, 0, getTimestamp()-timestamp(dialAge)
		node.postponeDialIfStopped(p)
		require.Equal(t, expectedTicks, p.dialDelayTicks)
	}
}

func TestLargeNetworkLeavesTheNextDialToAPeerThatHasExited(t *testing.T) {
	node, exiting := startNode(t), startNode(t)
	exiting.SetPeers([]Peer{{PublicKey: node.publicKey}})
	node.SetPeers(append(generateLargeNetwork(t), exiting.asPeer()))
	waitForBothSides(node, exiting, true)

	s := node.findOpenSession(exiting.publicKey)
	require.NoError(t, exiting.Close())
	<-s.done
	node.mutex.Lock()
	defer node.mutex.Unlock()
	require.True(t, node.peers[exiting.publicKey].isStopped)
}

func TestLargeNetworkDialsStoppedPeersAtOnceOnlyIfTheyExceedAThird(t *testing.T) {
	peers := generateLargeNetwork(t)
	node := startNode(t)
	node.SetPeers(peers)
	for stoppedCount, expectedCount := range map[int]int{len(peers) / 3: maxStoppedDialsPerInterval / 2, len(peers)/3 + 1: maxLargeDialsPerInterval} {
		var actualCount int
		waitUntil(t, func() bool {
			node.mutex.Lock()
			defer node.mutex.Unlock()
			if node.countNegotiations() > 0 {
				return false
			}
			for index, peer := range peers {
				p := node.peers[peer.PublicKey]
				if p.isStopped, p.dialDelayTicks = index < stoppedCount, 0; !p.isStopped {
					p.address = ""
				}
			}
			startedAt := getTimestamp()
			node.startDueDials()
			for _, p := range node.peers {
				if p.dialedAt >= startedAt {
					actualCount++
				}
			}
			return true
		})
		require.Equal(t, expectedCount, actualCount, "dials with %d stopped peers", stoppedCount)
	}
}

func TestLanesShareOneConnectionOnlyIfBothNetworksAreLarge(t *testing.T) {
	large := generateLargeNetwork(t)
	for name, test := range map[string]struct {
		dialerPeers, listenerPeers []Peer
		expectedCount              int
	}{"both": {large, large, 1}, "dialer": {large, nil, LaneCount}, "listener": {nil, large, LaneCount}} {
		t.Run(name, func(t *testing.T) {
			dialer, listener := startNode(t, withLongFlushTimeout), startNode(t, withLongFlushTimeout)
			listener.SetPeers(append([]Peer{{PublicKey: dialer.publicKey}}, test.listenerPeers...))
			dialer.SetPeers(append([]Peer{listener.asPeer()}, test.dialerPeers...))
			waitForBothSides(dialer, listener, true)
			require.Len(t, dialer.findOpenSession(listener.publicKey).listConnections(), test.expectedCount)
			requireTraffic(t, dialer, listener)

			// Concurrent batches keep their lanes and size limits, and Close flushes all of them.
			for lane := range Lane(LaneCount) {
				require.True(t, dialer.Send(listener.publicKey, lane, uint8(lane), make([]byte, LaneConsensus.MaxPayloadBytes()+int(lane))))
			}
			dialer.requireFlush()
			for range LaneCount {
				actual := listener.receiveMessage()
				require.Equal(t, Lane(actual.kind), actual.lane)
				require.Len(t, actual.payload, LaneConsensus.MaxPayloadBytes()+int(actual.lane))
			}
		})
	}
}

func TestUnknownLaneEndsAMultiplexedSession(t *testing.T) {
	dialer, listener := startNode(t), startNode(t)
	listener.SetPeers(append(generateLargeNetwork(t), Peer{PublicKey: dialer.publicKey}))
	dialer.SetPeers(append(generateLargeNetwork(t), listener.asPeer()))
	waitForBothSides(dialer, listener, true)
	c := dialer.findOpenSession(listener.publicKey).connections[LaneConsensus]
	require.NoError(t, c.writeFrames(newControlFrame(frameLane, Lane(LaneCount))))
	listener.waitForLog("lane is 3, maximum is 2")
}

// generateLargeNetwork returns enough stopped peers to raise the time scale.
func generateLargeNetwork(t *testing.T) (peers []Peer) {
	t.Helper()
	closed := listenOnLoopback(t)
	go closeAcceptedConnections(closed)
	for range 2 * peersPerTimeScale {
		peers = append(peers, Peer{PublicKey: protocol.GenerateKey().PublicKey(), Address: closed.Addr().String()})
	}
	return peers
}

func closeAcceptedConnections(listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		_ = conn.Close()
	}
}

func TestTicksSlowDownExactlyInALargeNetwork(t *testing.T) {
	for peerCount := range 1000 {
		require.Equal(t, peerCount >= 200, ComputeNetworkScale(peerCount) > 1, "peerCount %d", peerCount)
		require.Equal(t, peerCount >= 200, computeTimeScale(peerCount) > 1, "peerCount %d", peerCount)
	}
}
