package transport

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func TestFloodOfHandshakesEvictsNoConnectionOfAPeer(t *testing.T) {
	const maxCount = 300
	newSource := func(index int) netip.Prefix {
		return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}), 32)
	}
	for name, test := range map[string]struct {
		peer             *peerState
		floodSourceCount int
	}{
		"new peer, one source":       {&peerState{}, 1},
		"dialed peer, many sources":  {&peerState{dialedSource: newSource(0)}, 10 * maxCount},
		"inbound peer, many sources": {&peerState{inboundSource: newSource(0), dialedSource: newSource(1)}, 10 * maxCount},
	} {
		var handshakes handshakeList
		handshakes.countPeerSources(map[protocol.PublicKey]*peerState{{}: test.peer})
		var removals []func()
		for range handshakesPerPeer {
			removals = append(removals, handshakes.add(newSource(0), func(error) { t.Errorf("%s: the peer is evicted", name) }, maxCount))
		}
		for index := range 10 * maxCount {
			removals = append(removals, handshakes.add(newSource(1+index%test.floodSourceCount), func(error) {}, maxCount))
		}
		require.Equal(t, maxCount, handshakes.handshakes.Len())
		for _, remove := range removals {
			remove()
		}
		require.Empty(t, handshakes.sources)
	}
}

func TestSourcesOfPeersAreRecorded(t *testing.T) {
	dialer, listener := startNode(t), startNode(t)
	connectNodes(dialer, listener, listener.asPeer().Address)
	for _, node := range []*testNode{dialer, listener} {
		require.Eventually(t, func() bool {
			node.handshakes.mutex.Lock()
			defer node.handshakes.mutex.Unlock()
			return node.handshakes.peerCounts[netip.MustParsePrefix("127.0.0.1/32")] == 1
		}, testTimeout, tickInterval/10)
	}
}
