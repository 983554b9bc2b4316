package routing

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	routingRelease = 4
	linkDelay      = 10 * time.Millisecond
)

// testNetwork runs Routers on a scripted clock. Each process sends a Hello on every session at every step.
type testNetwork struct {
	now        time.Duration
	releases   []int
	validators *protocol.ValidatorSet
	keys       []*protocol.PrivateKey
	processes  []*testProcess
	inFlight   []testPacket
	sentCounts map[wire.Kind]int
	// interceptPacket may change a packet, and returns false to lose it.
	interceptPacket func(*testPacket) bool
}

type testPacket struct {
	from, to *testProcess
	message  wire.Message
}

type testProcess struct {
	*Router
	network     *testNetwork
	table       *peers.Table
	clockError  time.Duration
	sessions    []*testProcess
	isConnected map[protocol.PublicKey]bool
	delivered   []Delivered
}

func newTestNetwork(t *testing.T, validatorCount int, links ...[2]int) (*testNetwork, []*testProcess) {
	t.Helper()
	return newPartialNetwork(t, validatorCount, slices.Repeat([]int{routingRelease}, validatorCount), links...)
}

// newPartialNetwork starts a process for each of releases. The other members are down.
func newPartialNetwork(t *testing.T, memberCount int, releases []int, links ...[2]int) (*testNetwork, []*testProcess) {
	t.Helper()
	n := &testNetwork{sentCounts: map[wire.Kind]int{}, releases: releases}
	var members []protocol.Validator
	for index := range memberCount {
		n.keys = append(n.keys, protocol.NewKeyFromSeed([protocol.SeedSize]byte{byte(index)}))
		members = append(members, protocol.Validator{PublicKey: n.keys[index].PublicKey(), Power: 1, Operator: "operator"})
	}
	var err error
	n.validators, err = protocol.NewValidatorSet(members)
	require.NoError(t, err)
	for index := range releases {
		n.startProcess(index, 0)
	}
	for _, link := range links {
		n.setSession(n.processes[link[0]], n.processes[link[1]], true)
	}
	n.runFor(2 * time.Second)
	return n, n.processes
}

func (n *testNetwork) startProcess(keyIndex int, clockError time.Duration) *testProcess {
	p := &testProcess{network: n, clockError: clockError, isConnected: map[protocol.PublicKey]bool{}}
	p.Router = NewRouter(Config{
		Key: n.keys[keyIndex], Nonce: uint64(len(n.processes)), Capabilities: wire.GetCapabilities(n.releases[keyIndex]), Environment: p, Logger: slog.New(slog.DiscardHandler),
	})
	p.table = peers.NewTable(p.self.key, n.releases[keyIndex], nil, p.Router)
	view := p.table.NewView(1, n.validators)
	p.perform(p.BeginHeight(n.now, view, view))
	n.processes = append(n.processes, p)
	return p
}

func (n *testNetwork) setSession(first, second *testProcess, isOpen bool) {
	for _, ends := range [][2]*testProcess{{first, second}, {second, first}} {
		local, remote := ends[0], ends[1]
		if local.sessions = slices.DeleteFunc(local.sessions, func(other *testProcess) bool { return other == remote }); isOpen {
			local.sessions = append(local.sessions, remote)
		}
		local.perform(local.HandleSession(n.now, remote.self.key, isOpen))
	}
}

func (n *testNetwork) runFor(duration time.Duration) {
	for range duration / linkDelay {
		n.now += linkDelay
		arrived := n.inFlight
		n.inFlight = nil
		for _, packet := range arrived {
			if n.interceptPacket == nil || n.interceptPacket(&packet) {
				packet.to.perform(packet.to.HandleMessage(n.now, packet.from.self.key, packet.message))
			}
		}
		for _, p := range n.processes {
			p.perform(p.Advance(n.now))
			for _, remote := range p.sessions {
				p.perform(effect.SendTo(wire.Hello{}, remote.self.key))
			}
		}
	}
}

// isDelivered routes one message, and reports whether exactly that arrives.
func (n *testNetwork) isDelivered(origin, destination *testProcess) bool {
	message := wire.HelloReply{Nonce: uint64(n.now), Height: 7}
	destination.delivered = nil
	origin.perform(origin.RouteMessage(message, destination.self.key))
	n.runFor(20 * linkDelay)
	return slices.Equal(destination.delivered, []Delivered{{From: origin.self.key, Message: message}})
}

func (p *testProcess) perform(effects effect.List) {
	for _, requested := range effects {
		switch e := requested.(type) {
		case effect.Send:
			for _, remote := range p.sessions {
				if slices.Contains(e.Recipients, remote.self.key) {
					p.network.sentCounts[e.Message.Kind()]++
					p.network.inFlight = append(p.network.inFlight, testPacket{p, remote, e.Message})
				}
			}
		case ConnectionChanged:
			p.isConnected[e.Key] = e.IsConnected
			p.table.HandleSession(e.Key, e.IsConnected)
		case Delivered:
			p.delivered = append(p.delivered, e)
		}
	}
}

func (p *testProcess) GetPeerInfo(key protocol.PublicKey) (transport.PeerInfo, bool) {
	index := slices.IndexFunc(p.sessions, func(remote *testProcess) bool { return remote.self.key == key })
	if index < 0 {
		return transport.PeerInfo{}, false
	}
	return transport.PeerInfo{RoundTrip: 2 * linkDelay, Capabilities: p.config.Capabilities & p.sessions[index].config.Capabilities}, true
}

func (p *testProcess) WallTimeMs() uint64 {
	return uint64((24*time.Hour + p.network.now + p.clockError).Milliseconds())
}
