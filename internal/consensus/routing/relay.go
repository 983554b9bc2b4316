package routing

import (
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
)

// packetOverheadBytes is charged for each relayed packet, to bound their number too.
const packetOverheadBytes = 512

// relayBytesPerSecond is what one neighbor may have relayed on each lane. It may save up two seconds of that.
var relayBytesPerSecond = [transport.LaneCount]int{transport.LaneConsensus: 4 << 20, transport.LaneBulk: 32 << 20, transport.LaneSync: 32 << 20}

// relayBudgets keeps a neighbor's own packets apart from those that it passes on,
// so that a faulty origin cannot use up the budget of a correct relay's own traffic.
type relayBudgets struct {
	own, transit [transport.LaneCount]*rate.Limiter
}

func (b *relayBudgets) chargePacket(now time.Duration, packet wire.TunnelPacket, isOwn bool) (isAllowed bool) {
	limiters, lane := &b.transit, packet.Lane
	if isOwn {
		limiters = &b.own
	}
	if limiters[lane] == nil {
		limiters[lane] = rate.NewLimiter(rate.Limit(relayBytesPerSecond[lane]), 2*relayBytesPerSecond[lane])
	}
	return limiters[lane].AllowN(time.Unix(0, int64(now)), packetOverheadBytes+len(packet.Payload))
}

// relayPacket passes on one copy of packet, in whose path this node is at position. It stores and verifies nothing.
func (r *Router) relayPacket(now time.Duration, sender *node, packet wire.TunnelPacket, position int) effect.List {
	next := r.membersByID[packet.Path[position+1]]
	// No correct route passes a relay between two linked nodes, so a faulty origin cannot multiply its traffic
	// with a long path. The first relay does not check that, because the origin sees its own links first.
	if next == nil || !next.hasSession || (position > 1 && areLinked(sender, next)) || !sender.budgets.chargePacket(now, packet, position == 1) {
		return nil
	}
	return effect.SendTo(packet, next.key)
}
