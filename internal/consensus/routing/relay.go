package routing

import (
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
)

// envelopeOverheadBytes is charged for each relayed envelope, to bound their number too.
const envelopeOverheadBytes = 512

// relayBytesPerSecond is what one neighbor may have relayed on each lane. It may save up two seconds of that.
var relayBytesPerSecond = [transport.LaneCount]int{transport.LaneConsensus: 4 << 20, transport.LaneBulk: 32 << 20, transport.LaneSync: 32 << 20}

// relayBudgets keeps a neighbor's own envelopes apart from those that it passes on,
// so that a faulty origin cannot use up the budget of a correct relay's own traffic.
type relayBudgets struct {
	own, transit [transport.LaneCount]*rate.Limiter
}

func (b *relayBudgets) chargeEnvelope(now time.Duration, envelope wire.Envelope, isOwn bool) (isAllowed bool) {
	limiters, lane := &b.transit, envelope.Lane
	if isOwn {
		limiters = &b.own
	}
	if limiters[lane] == nil {
		limiters[lane] = rate.NewLimiter(rate.Limit(relayBytesPerSecond[lane]), 2*relayBytesPerSecond[lane])
	}
	return limiters[lane].AllowN(time.Unix(0, int64(now)), envelopeOverheadBytes+len(envelope.Payload))
}

// relayEnvelope passes on one copy of envelope, in whose path this node is at position. It stores and verifies nothing.
func (r *Router) relayEnvelope(now time.Duration, sender *node, envelope wire.Envelope, position int) effect.List {
	next := r.membersByID[envelope.Path[position+1]]
	// No correct route passes a relay between two linked nodes, so a faulty origin cannot multiply its traffic
	// with a long path. The first relay does not check that, because the origin sees its own links first.
	if next == nil || !next.canRoute || (position > 1 && areLinked(sender, next)) || !sender.budgets.chargeEnvelope(now, envelope, position == 1) {
		return nil
	}
	return effect.SendTo(envelope, next.key)
}
