package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func TestLargeNetworkCountsUnansweredDialsAgainstTheLimit(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

func TestLargeNetworkLeavesTheNextDialToAPeerThatHasExited(t *testing.T) {
	t.Parallel()
	node, exiting, closed := startNode(t), startNode(t), listenOnLoopback(t)
	go closeAcceptedConnections(closed)
	peers := []Peer{exiting.asPeer()}
	for range 2 * peersPerTimeScale {
		peers = append(peers, Peer{PublicKey: protocol.GenerateKey().PublicKey(), Address: closed.Addr().String()})
	}
	exiting.SetPeers([]Peer{{PublicKey: node.publicKey}})
	node.SetPeers(peers)
	waitForBothSides(node, exiting, true)

	s := node.findOpenSession(exiting.publicKey)
	require.NoError(t, exiting.Close())
	<-s.done
	node.mutex.Lock()
	defer node.mutex.Unlock()
	require.True(t, node.peers[exiting.publicKey].isStopped)
}

func closeAcceptedConnections(listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		_ = conn.Close()
	}
}
