package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
)

func TestLongPathInACompleteMeshIsRelayedOnce(t *testing.T) {
	const validatorCount = 8
	var links [][2]int
	for second := range validatorCount {
		for first := range second {
			links = append(links, [2]int{first, second})
		}
	}
	n, p := newTestNetwork(t, validatorCount, links...)
	packet := wire.TunnelPacket{Lane: transport.LaneBulk}
	for _, process := range p {
		packet.Path = append(packet.Path, process.self.id)
	}
	p[0].perform(effect.SendTo(packet, p[1].self.key))
	clear(n.sentCounts)
	n.runFor(time.Second)
	require.Equal(t, 1, n.sentCounts[wire.KindBulkPacket])
}

func TestWithheldPacketIsRejectedOnceTheLinkHasRecovered(t *testing.T) {
	n, p := newTestNetwork(t, 3, lineOfThree...)
	withheld := capturePacket(t, p)
	n.setSession(p[0], p[2], true)
	n.runFor(time.Second)
	require.Zero(t, injectPacket(p[1], p[2], withheld))
}
