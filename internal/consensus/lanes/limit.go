package lanes

import (
	"time"

	"nerova.example/ledger/internal/network/wire"
)

// findLimit returns why a full batch still waits after this node has taken one of units.
// It only explains refusals, so an owner gains nothing by a false statement.
func (o *owner) findLimit(now time.Duration, units int) wire.LaneLimit {
	window, layout, boost := &o.store.window, o.lane.ownership.layout, o.pacer.getBoost()
	isWindowFull := units >= o.countFreeUnits()
	switch {
	case !isWindowFull && o.waitingUnits < o.store.batching.getBatchUnits():
		return wire.LimitNone
	case isWindowFull:
		return wire.LimitWindow
	case o.pacer.nextAt <= now:
		return wire.LimitOwner
	case o.pacer.getDelay() >= o.store.batching.getBoostDelay():
		return wire.LimitQueueing
	case window.getLaneRate(layout, 2*boost) == window.getLaneRate(layout, boost):
		return wire.LimitBlock
	}
	return wire.LimitRamp
}

// findLimit returns the limit that the owners state for most of this node's unechoed units. Owners
// without a backlog state none, and then this node's credit, or its delay in reading their batches, is the limit.
func (o *origin) findLimit() (limit wire.LaneLimit) {
	var unitsByLimit [wire.LaneLimitCount]int
	for _, used := range o.routes {
		if latest := used.ownership.latest; latest != nil {
			if unitsByLimit[latest.Limit] += used.unechoedUnits; unitsByLimit[latest.Limit] > unitsByLimit[limit] {
				limit = latest.Limit
			}
		}
	}
	return limit
}
