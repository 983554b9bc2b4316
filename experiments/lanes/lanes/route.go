package lanes

import (
	"cmp"
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
)

const (
	// An origin may have as many units waiting at an owner as that region echoed
	// within creditPeriod, and at least minCredit. Its excess goes to the other lanes.
	creditPeriod = 300 * time.Millisecond
	minCredit    = 48
	// suspensionDuration is how long an origin avoids a lane that failed to commit its transactions.
	suspensionDuration = 5 * time.Second
)

// route is an origin's use of one lane.
type route struct {
	lane *lane
	// entries holds what was sent and has not committed, and unechoedUnits what no batch has held.
	entries       []*entry
	unechoedUnits int
	// unechoed begins with the oldest such entry, once isCongested has removed the others.
	unechoed []*entry
	// progressAt is the last time at which the owner was not overdue.
	progressAt     time.Duration
	suspendedUntil time.Duration
	congestedUntil time.Duration
}

func (r *route) getRank(now time.Duration) int {
	if now < r.congestedUntil {
		return 1
	}
	return 0
}

// isCongested reports whether further transactions would queue at the owner, behind its pacing or until the next commit.
func (o *origin) isCongested(now time.Duration, used *route) bool {
	for len(used.unechoed) > 0 && (used.unechoed[0].route != used || used.unechoed[0].sequence != 0) {
		used.unechoed[0], used.unechoed = nil, used.unechoed[1:]
	}
	config := o.store.config
	maxDelay := config.Peers.GetRoundTrip(used.lane.getOwnerKey()) + config.BatchInterval + config.SpillDelay
	return o.isWindowFull(used.lane) || (len(used.unechoed) > 0 && now > used.unechoed[0].forwardedAt+maxDelay)
}

// isWindowFull leaves a margin for the transactions and the batches that are in flight.
func (o *origin) isWindowFull(held *lane) bool {
	return held.unsettledUnits >= o.store.window.getSendLimit(held.layout)*4/5
}

func (o *origin) openRoute(id ID) *route {
	if index := slices.IndexFunc(o.routes, func(used *route) bool { return used.lane.id == id }); index >= 0 {
		return o.routes[index]
	}
	added := &route{lane: o.store.openLane(id)}
	o.routes = append(o.routes, added)
	return added
}

// requeueEntries takes the selected entries back from a route, and suspends it if there are any.
func (o *origin) requeueEntries(now time.Duration, used *route, isFailed func(*entry) bool) {
	used.entries = slices.DeleteFunc(used.entries, func(sent *entry) bool {
		if !isFailed(sent) {
			return false
		}
		if sent.sequence == 0 {
			used.unechoedUnits -= sent.units
		}
		queue := queueRetried
		if sent.attemptCount >= maxAssignedAttempts {
			queue = queueEscalated
		}
		sent.route, sent.sequence, o.queues[queue] = nil, 0, append(o.queues[queue], sent)
		used.suspendedUntil = now + suspensionDuration
		return true
	})
	assertInvariant(used.unechoedUnits >= 0, "route of lane %v has %d unechoed units", used.lane.id, used.unechoedUnits)
}

// checkRoutes abandons the lanes that are closed or silent. A lane with a full window is not
// silent, so a failed round, which fills every window, sends no transaction again.
func (o *origin) checkRoutes(now time.Duration) {
	config := o.store.config
	o.routes = slices.DeleteFunc(o.routes, func(used *route) bool {
		held := used.lane
		isClosed := o.store.laneByID[held.id] != held
		if o.isCongested(now, used) {
			used.congestedUntil = now + config.SpillDelay
		}
		if o.isWindowFull(held) || used.unechoedUnits == 0 {
			used.progressAt = now
		}
		if isClosed || held.isFaulty || held.isWithheld {
			o.requeueEntries(now, used, func(*entry) bool { return true })
		} else if now >= used.progressAt+o.computeEchoTimeout(held) {
			o.requeueEntries(now, used, func(sent *entry) bool { return sent.sequence == 0 })
		}
		return isClosed
	})
}

// computeEchoTimeout grows while all lanes are slow, because sending again would then only add to their load.
func (o *origin) computeEchoTimeout(held *lane) time.Duration {
	config := o.store.config
	return max(config.EchoTimeout+config.Peers.GetRoundTrip(held.getOwnerKey()), min(maxWait, 3*o.echoDelay))
}

// listAssignedRoutes returns the usable lane of each region: nearest first, and congested ones last.
func (o *origin) listAssignedRoutes(now time.Duration) (routes []*route) {
	layout, peers := o.store.current, o.store.config.Peers
	for _, region := range layout.regions {
		for _, index := range region.owners {
			used, key := o.openRoute(ID{Term: layout.term, Owner: index}), layout.getKey(index)
			if now >= used.suspendedUntil && !used.lane.isFaulty && !used.lane.isWithheld && (key == o.store.self || peers.IsLive(key)) {
				routes = append(routes, used)
				break
			}
		}
	}
	// Regions that are equally near, as the parts of one region are, each prefer their own lane.
	selfIndex, _ := layout.validators.FindIndex(o.store.self)
	getDistance := func(used *route) time.Duration {
		if layout.regionOf[used.lane.id.Owner] == layout.regionOf[selfIndex] {
			return peers.GetRoundTrip(used.lane.getOwnerKey()) / 2
		}
		return peers.GetRoundTrip(used.lane.getOwnerKey())
	}
	slices.SortStableFunc(routes, func(a, b *route) int {
		return cmp.Or(cmp.Compare(a.getRank(now), b.getRank(now)), cmp.Compare(getDistance(a), getDistance(b)))
	})
	return routes
}

// findProposerRoute returns the lane of the first proposer, or nil.
func (o *origin) findProposerRoute() *route {
	for _, key := range o.store.proposers {
		if index, isMember := o.store.current.validators.FindIndex(key); isMember {
			return o.openRoute(ID{Term: o.store.current.term, Owner: uint16(index)})
		}
	}
	return nil
}

// advance forwards the queued transactions. The proposer's lane takes those that assigned lanes have
// failed to commit, and all if no assigned lane is usable, so inclusion depends on no owner.
func (o *origin) advance(now time.Duration) (effects effect.List) {
	o.checkRoutes(now)
	if len(o.pending) == 0 {
		return nil
	}
	o.flushedAt = now
	if slices.ContainsFunc(o.queues[:], func(queue []*entry) bool { return len(queue) > 0 }) {
		assigned := o.listAssignedRoutes(now)
		if fallback := o.findProposerRoute(); fallback != nil && len(assigned) == 0 {
			assigned = append(assigned, fallback)
		} else if fallback != nil {
			effects.Add(o.forwardEntries(now, fallback, queueEscalated)...)
		}
		for _, used := range assigned {
			effects.Add(o.forwardEntries(now, used, queueSystem, queueEscalated, queueRetried, queueNew)...)
		}
	}
	return append(effects, o.timer.schedule(now+o.store.config.ForwardInterval)...)
}

// forwardEntries sends the heads of queues through used, as far as its credit permits.
func (o *origin) forwardEntries(now time.Duration, used *route, queues ...int) effect.List {
	echoed := &o.echoedByRegion[used.lane.layout.regionOf[used.lane.id.Owner]]
	echoed.add(now, creditPeriod, 0)
	maxUnits := min(maxMessageUnits/2, max(minCredit, int(echoed.sum))-used.unechoedUnits)
	var list sigverify.HintedList
	units := 0
	for _, index := range queues {
		for ; units < maxUnits && len(o.queues[index]) > 0; o.queues[index] = o.queues[index][1:] {
			sent := o.queues[index][0]
			assertInvariant(sent.route == nil && !sent.isDone, "queued transaction %v is sent or done", sent.ID())
			sent.route, sent.sentAt, sent.forwardedAt, sent.attemptCount = used, o.store.commitCount, now, sent.attemptCount+1
			used.unechoed = append(used.unechoed, sent)
			list, used.entries, units = append(list, sent.Hinted), append(used.entries, sent), units+sent.units
		}
	}
	if units == 0 {
		return nil
	}
	if used.unechoedUnits == 0 {
		used.progressAt = now
	}
	used.unechoedUnits += units
	return effect.SendTo(Forward{Term: used.lane.id.Term, contents: packContents(list, o.store.config.Format)}, used.lane.getOwnerKey())
}
