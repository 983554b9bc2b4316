package transport

import (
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
	require.GreaterOrEqual(t, initialCount, maxDialsPerTick/4)
	node.startDueDials()
	require.LessOrEqual(t, node.countNegotiations(), initialCount+minDialsPerTick)
}

func TestStoppedPeersAreDialedFewAtATimeInTurn(t *testing.T) {
	t.Parallel()
	node, closed := startNode(t), listenOnLoopback(t)
	go func() {
		for conn, err := closed.Accept(); err == nil; conn, err = closed.Accept() {
			_ = conn.Close()
		}
	}()
	peers := make([]Peer, 10*maxStoppedDialsPerTick)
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
		require.Equal(t, tickCount*maxStoppedDialsPerTick, dialedCount)
	}
}
