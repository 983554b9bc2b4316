package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

var (
	lineOfThree = [][2]int{{0, 1}, {1, 2}}
	lineOfFour  = [][2]int{{0, 1}, {1, 2}, {2, 3}}
	ringOfFour  = [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 0}}
	triangle    = [][2]int{{0, 1}, {1, 2}, {2, 0}}
)

func TestTunnelConnectsAndMeasuresAcrossTwoRelays(t *testing.T) {
	n, p := newTestNetwork(t, 4, lineOfFour...)
	p[3].clockError = time.Minute
	n.runFor(2 * echoInterval)

	require.True(t, n.isDelivered(p[0], p[3]))
	require.True(t, p[0].isConnected[p[3].self.key])
	info, _ := p[0].Router.GetPeerInfo(p[3].self.key)
	require.Equal(t, transport.PeerInfo{RoundTrip: 6 * linkDelay, ClockOffset: time.Minute, Capabilities: wire.GetCapabilities(routingRelease)}, info)
	described := []nodeinfo.Peer{{PublicKey: p[1].self.key}, {PublicKey: p[3].self.key}}
	p[0].DescribeLinks(described)
	require.Equal(t, []nodeinfo.Peer{
		{PublicKey: p[1].self.key, CanRelay: true, MissingLinks: []int{1}},
		{PublicKey: p[3].self.key, CanRelay: true, MissingLinks: []int{0}, Relays: []protocol.PublicKey{p[1].self.key, p[2].self.key}},
	}, described)

	n.setSession(p[2], p[3], false)
	n.runFor(500 * time.Millisecond)
	require.False(t, p[0].isConnected[p[3].self.key])
}

func TestCompleteMeshCostsOneMessagePerSecond(t *testing.T) {
	n, p := newTestNetwork(t, 3, triangle...)
	clear(n.sentCounts)
	n.runFor(time.Minute)
	require.Empty(t, p[0].RouteMessage(wire.Hello{}, p[1].self.key, p[2].self.key))
	require.Zero(t, n.sentCounts[wire.KindConsensusPacket])
	require.LessOrEqual(t, n.sentCounts[wire.KindLinkStates], 60*len(p))
}

func TestSilentLinkIsBypassedUntilItRecovers(t *testing.T) {
	n, p := newTestNetwork(t, 3, triangle...)
	n.interceptPacket = func(packet *testPacket) bool { return packet.from != p[0] || packet.to != p[2] }
	n.runFor(release4SilenceTimeout + 500*time.Millisecond)
	require.True(t, n.isDelivered(p[0], p[2]))

	n.setSession(p[0], p[2], false)
	require.True(t, p[2].isConnected[p[0].self.key], "the tunnel outlives the session")

	n.interceptPacket = nil
	n.setSession(p[0], p[2], true)
	n.runFor(500 * time.Millisecond)
	require.Empty(t, p[0].RouteMessage(wire.Hello{}, p[2].self.key))
	require.True(t, p[2].isConnected[p[0].self.key])
}

func TestUnansweredTunnelCarriesOnlyEchoes(t *testing.T) {
	n, p := newTestNetwork(t, 3, triangle...)
	n.interceptPacket = func(packet *testPacket) bool { return packet.message.Kind() != wire.KindConsensusPacket }
	n.setSession(p[0], p[2], false)
	clear(n.sentCounts)
	n.runFor(echoInterval)

	require.Positive(t, n.sentCounts[wire.KindConsensusPacket])
	require.Empty(t, p[0].RouteMessage(wire.Hello{}, p[2].self.key))
}

func TestRelayThatDropsPacketsIsReplaced(t *testing.T) {
	n, p := newTestNetwork(t, 4, ringOfFour...)
	faulty := p[0].byKey[p[2].self.key].route[0]
	n.interceptPacket = func(packet *testPacket) bool {
		return packet.from.self.key != faulty.key || packet.message.Kind() != wire.KindConsensusPacket
	}
	require.False(t, n.isDelivered(p[0], p[2]))
	n.runFor(2 * echoInterval)
	require.True(t, n.isDelivered(p[0], p[2]))
}

// Each change of the route cancels the pending echo, so such a relay would never fail one.
func TestRelayThatKeepsWithdrawingItsLinkIsAvoided(t *testing.T) {
	n, p := newTestNetwork(t, 5, [2]int{0, 1}, [2]int{1, 2}, [2]int{2, 3}, [2]int{3, 4}, [2]int{4, 0})
	for index := range 6 {
		n.setSession(p[1], p[2], index%2 == 1)
		n.runFor(echoInterval / 2)
	}
	require.Len(t, p[0].byKey[p[2].self.key].route, 2)
}

// capturePacket returns the packet of a message from p[0] to p[2], which does not arrive.
func capturePacket(t *testing.T, p []*testProcess) (captured wire.TunnelPacket) {
	t.Helper()
	n := p[0].network
	n.interceptPacket = func(packet *testPacket) bool {
		tunneled, _ := packet.message.(wire.TunnelPacket)
		if tunneled.PayloadKind == wire.KindHelloReply {
			captured = tunneled
		}
		return tunneled.PayloadKind != wire.KindHelloReply
	}
	require.False(t, n.isDelivered(p[0], p[2]))
	n.interceptPacket = nil
	return captured
}

func injectPacket(relay, destination *testProcess, packet wire.TunnelPacket) (deliveredCount int) {
	destination.delivered = nil
	destination.perform(destination.HandleMessage(relay.network.now, relay.self.key, packet))
	return len(destination.delivered)
}

func TestRelayCanNeitherChangeNorRepeatAnPacket(t *testing.T) {
	_, p := newTestNetwork(t, 4, [2]int{0, 1}, [2]int{1, 2}, [2]int{1, 3})
	original := capturePacket(t, p)
	for name, changePacket := range map[string]func(*wire.TunnelPacket){
		"payload":     func(e *wire.TunnelPacket) { e.Payload = codec.Encode(wire.HelloReply{}) },
		"sequence":    func(e *wire.TunnelPacket) { e.Sequence += 100 },
		"origin":      func(e *wire.TunnelPacket) { e.Path[0] = p[3].self.id },
		"destination": func(e *wire.TunnelPacket) { e.Path[2] = p[3].self.id },
		"direction":   func(e *wire.TunnelPacket) { slices.Reverse(e.Path) },
		"no path":     func(e *wire.TunnelPacket) { e.Path = nil },
	} {
		changed := original
		changed.Path = slices.Clone(original.Path)
		changePacket(&changed)
		for _, destination := range []*testProcess{p[0], p[2], p[3]} {
			require.Zero(t, injectPacket(p[1], destination, changed), name)
		}
	}
	require.Equal(t, 1, injectPacket(p[1], p[2], original))
	require.Zero(t, injectPacket(p[1], p[2], original))
}

func TestPacketIsValidOnlyBetweenItsTwoProcesses(t *testing.T) {
	for _, restartedIndex := range []int{0, 2} {
		n, p := newTestNetwork(t, 3, lineOfThree...)
		p = slices.Clone(p)
		earlier := capturePacket(t, p)
		n.setSession(p[1], p[restartedIndex], false)
		// The clock makes the first advertisement of the new process seem outdated.
		p[restartedIndex] = n.startProcess(restartedIndex, -time.Hour)
		n.setSession(p[1], p[restartedIndex], true)
		n.runFor(2 * time.Second)

		require.Zero(t, injectPacket(p[1], p[2], earlier))
		require.True(t, n.isDelivered(p[0], p[2]))
	}
}

func TestSecondProcessWithOneKeyGetsNoTunnelWhileTheFirstResponds(t *testing.T) {
	n, p := newTestNetwork(t, 4, lineOfFour...)
	duplicate := n.startProcess(0, time.Hour)
	n.setSession(duplicate, p[3], true)
	for range 1000 {
		n.runFor(linkDelay)
		require.False(t, duplicate.isConnected[p[1].self.key] || duplicate.isConnected[p[2].self.key])
	}
	require.True(t, n.isDelivered(p[2], p[0]))

	n.setSession(p[0], p[1], false)
	n.runFor(3 * time.Second)
	require.True(t, n.isDelivered(p[1], duplicate))
}

func TestLinkStateNeedsTheSignatureOfItsOrigin(t *testing.T) {
	n, p := newTestNetwork(t, 3, lineOfThree...)
	forged := *p[2].self.state
	forged.Sequence, forged.Missing = forged.Sequence+1, []wire.NodeID{p[1].self.id}
	p[0].perform(p[0].HandleMessage(n.now, p[1].self.key, wire.LinkStates{States: []wire.LinkState{forged}}))
	n.runFor(time.Second)
	require.True(t, n.isDelivered(p[0], p[2]))
}

func TestRelayBoundsEachNeighborsTraffic(t *testing.T) {
	n, p := newTestNetwork(t, 4, lineOfFour...)
	countRelayed := func(now time.Duration, path ...wire.NodeID) (relayedCount int) {
		packet := wire.TunnelPacket{Path: path, Payload: make([]byte, 1<<20-packetOverheadBytes), Lane: transport.LaneBulk}
		for range 1000 {
			relayedCount += len(p[2].HandleMessage(now, p[1].self.key, packet))
		}
		return relayedCount
	}
	path := []wire.NodeID{p[0].self.id, p[1].self.id, p[2].self.id, p[3].self.id}
	require.Equal(t, 64, countRelayed(n.now, path...))
	require.Equal(t, 32, countRelayed(n.now+time.Second, path...))
	require.Zero(t, countRelayed(n.now+time.Minute, path[3], path[2], path[1], path[2], path[3]), "a loop")
	require.Equal(t, 64, countRelayed(n.now+time.Second, path[1:]...), "the neighbor's own packets")
}
