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
