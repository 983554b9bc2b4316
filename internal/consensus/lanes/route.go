package lanes

import (
	"cmp"
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// An origin may have as many units waiting at an owner as that region echoed within
	// creditPeriod, and at least an equal share of half a window. Its excess goes to the other lanes.
	// That share rises to burstCredit as far as all origins together stay within two windows.
	creditPeriod = 300 * time.Millisecond
	minCredit    = 16
	burstCredit  = 48
	// spillDelay is the queueing at an owner from which on an origin prefers other lanes.
	spillDelay = 60 * time.Millisecond
	// echoTimeout plus a round trip is how long an origin waits to see its transactions in a batch.
	echoTimeout = 350 * time.Millisecond
	// suspensionDuration is how long an origin avoids an owner that failed to commit its transactions.
	suspensionDuration = 10 * time.Second
	// Below minForwardUnits, a forward's packet costs its owner more CPU time than its transactions.
	minForwardUnits = 32
	// Proposers get no forwards only in a region of membersPerProposer times their number. Otherwise its lanes would change constantly.
	membersPerProposer = 4
)

// route is an origin's use of one owner.
type route struct {
	ownership *ownership
	// entries holds what was sent and has not committed, and unechoedUnits what no batch has held.
	entries       []*entry
	unechoedUnits int
	// unechoed begins with the oldest such entry, once isLate has removed the others.
	unechoed []*entry
	// progressAt is the last time at which the owner was not overdue.
	progressAt     time.Duration
	suspendedUntil time.Duration
	congestedUntil time.Duration
}

func (o *origin) getHealth(owned *ownership) *regionHealth { return &o.regions[owned.getRegion()] }

// getRank returns 0 for a prompt route, and otherwise 1.
func (o *origin) getRank(now time.Duration, used *route) int {
	if now < used.congestedUntil || o.selector.isSuspect(used.ownership.getKey()) {
		return 1
	}
	return 0
}

func isUnechoed(sent *entry) bool { return sent.lane == nil }

// isLate reports whether the owner has kept a transaction for longer than spillDelay.
func (o *origin) isLate(now time.Duration, used *route) bool {
	for len(used.unechoed) > 0 && (used.unechoed[0].route != used || used.unechoed[0].lane != nil) {
		used.unechoed[0], used.unechoed = nil, used.unechoed[1:]
	}
	// The forward and its echo both wait for processors. Origins that took this for congestion would all send to every owner.
	maxDelay := o.store.config.Peers.GetRoundTrip(used.ownership.getKey()) + FlushInterval + spillDelay + 2*o.store.batching.getSchedulingDelay()
	return len(used.unechoed) > 0 && now > used.unechoed[0].forwardedAt+maxDelay
}

// isWindowFull reports whether the owner waits for a commit. Its claim counts only if it has used a part of the usual window.
func (o *origin) isWindowFull(owned *ownership) bool {
	limit := o.store.window.getSendLimit(owned.layout, 1)
	return owned.unsettledUnits >= limit*4/5 || (owned.latest != nil && owned.latest.Limit == wire.LimitWindow && owned.unsettledUnits >= limit/16)
}

func (o *origin) findRoute(owned *ownership) *route {
	if index := slices.IndexFunc(o.routes, func(used *route) bool { return used.ownership == owned }); index >= 0 {
		return o.routes[index]
	}
	return nil
}

// openRoute takes an index in the current term.
func (o *origin) openRoute(index uint16) *route {
	owned := o.store.openOwnership(o.store.layouts[0].term, index)
	if used := o.findRoute(owned); used != nil {
		return used
	}
	o.routes = append(o.routes, &route{ownership: owned})
	return o.routes[len(o.routes)-1]
}

// requeueEntries takes the selected entries back from a route, and reports whether there were any.
func (o *origin) requeueEntries(used *route, isSelected func(*entry) bool) bool {
	count := len(used.entries)
	used.entries = slices.DeleteFunc(used.entries, func(sent *entry) bool {
		if !isSelected(sent) {
			return false
		}
		if sent.lane == nil {
			used.unechoedUnits -= sent.units
		}
		queue := queueRetried
		if sent.failureCount >= maxAssignedAttempts {
			queue = queueEscalated
		}
		sent.route, sent.lane, o.queues[queue] = nil, nil, append(o.queues[queue], sent)
		o.store.config.Statistics.ResentTransactions.Add(1)
		return true
	})
	assertInvariant(used.unechoedUnits >= 0, "route to %v has %d unechoed units", used.ownership.ownershipID, used.unechoedUnits)
	return len(used.entries) < count
}

// abandonEntries is requeueEntries for a failure of the owner, which it suspends.
func (o *origin) abandonEntries(now time.Duration, used *route, isFailed func(*entry) bool) {
	hasFailed := o.requeueEntries(used, func(sent *entry) bool {
		if !isFailed(sent) {
			return false
		}
		sent.failureCount++
		return true
	})
	if hasFailed {
		used.suspendedUntil = now + suspensionDuration
		o.backlog.recordFault(now)
		o.backlog.retryingUntil = now + faultDuration
		o.store.config.Statistics.AbandonedOwners.Add(1)
	}
}

// checkRoutes abandons the lanes that are closed or silent. A lane with a full window is not
// silent, so a failed round, which fills every window, sends no transaction again.
func (o *origin) checkRoutes(now time.Duration) {
	o.routes = slices.DeleteFunc(o.routes, func(used *route) bool {
		owned := used.ownership
		isLate, isFull := o.isLate(now, used), o.isWindowFull(owned)
		if isLate || isFull {
			used.congestedUntil, o.getHealth(owned).promptAt = now+spillDelay, now+promptDuration
		}
		if isFull || used.unechoedUnits == 0 {
			used.progressAt = now
		}
		switch {
		case !o.store.isOpen(owned):
			o.requeueEntries(used, func(*entry) bool { return true })
			return true
		case owned.isFaulty || owned.isWithheld():
			o.abandonEntries(now, used, func(*entry) bool { return true })
		case now >= used.progressAt+o.computeEchoTimeout(owned):
			o.abandonEntries(now, used, isUnechoed)
		case !o.isUsable(owned):
			// An owner that has stopped fills no gap, so no block will reach the batches behind one.
			o.requeueEntries(used, func(sent *entry) bool { return isLate && isUnechoed(sent) || o.isStranded(now, sent) })
		}
		return false
	})
}

// isStranded reports whether the batch that holds sent has followed a gap for an echo timeout.
func (o *origin) isStranded(now time.Duration, sent *entry) bool {
	return sent.lane != nil && sent.sequence > sent.lane.contiguous && now >= sent.forwardedAt+o.computeEchoTimeout(sent.lane.ownership)
}

// computeEchoTimeout grows while all lanes are slow, because sending again would then only add to their load.
func (o *origin) computeEchoTimeout(owned *ownership) time.Duration {
	return max(echoTimeout+o.store.config.Peers.GetRoundTrip(owned.getKey()), min(maxWait, 3*o.echoDelay)) + min(queueingFactor*max(0, o.store.queueing-boostDelay), maxWait)
}

func (o *origin) isUsable(owned *ownership) bool {
	key := owned.getKey()
	return !owned.isFaulty && !owned.isWithheld() && (key == o.store.self || o.store.config.Peers.IsLive(key))
}

// findRegionRoute returns the first usable lane of assigned, or nil. It prefers an owner that is no suspect and does not lag, because
// a slow machine has a small window, and a bare quorum waits for every millisecond that it spends on a lane.
func (o *origin) findRegionRoute(now time.Duration, assigned region) (first *route) {
	// Without other regions to spill to, a standby replaces an owner that is late although it states no limit.
	isSoleRegion := len(o.store.layouts[0].regions) == 1
	for _, index := range assigned.owners {
		if used := o.openRoute(index); now >= used.suspendedUntil && o.isUsable(used.ownership) {
			isStalled := isSoleRegion && now < used.congestedUntil && now >= o.backlog.ownerLimitedUntil
			key := used.ownership.getKey()
			if first = cmp.Or(first, used); !isStalled && !o.store.config.Peers.IsLagging(key) && !o.selector.isSuspect(key) && !o.isBusyProposer(now, key, assigned) {
				return used
			}
		}
	}
	return first
}

// isBusyProposer reports whether a standby should replace an owner for the time of its turn.
// On busy processors, the work of a lane can delay its owner's proposal until the round fails.
func (o *origin) isBusyProposer(now time.Duration, key protocol.PublicKey, assigned region) bool {
	turnEnds := o.store.proposerUntil
	return now < turnEnds[key] && len(assigned.members) >= membersPerProposer*len(turnEnds) && o.store.batching.isBusy()
}

// listAssignedRoutes returns the usable lane of each region: nearest first, and congested ones last.
func (o *origin) listAssignedRoutes(now time.Duration) (routes []*route) {
	layout := o.store.layouts[0]
	for _, region := range layout.regions {
		if used := o.findRegionRoute(now, region); used != nil {
			routes = append(routes, used)
		}
	}
	// Regions that are equally near, as the parts of one region are, each prefer their own lane.
	selfIndex, _ := layout.validators.FindIndex(o.store.self)
	getDistance := func(used *route) time.Duration {
		roundTrip := o.store.config.Peers.GetRoundTrip(used.ownership.getKey())
		if used.ownership.getRegion() == layout.regionOf[selfIndex] {
			return roundTrip / 2
		}
		return roundTrip + time.Millisecond
	}
	slices.SortStableFunc(routes, func(a, b *route) int {
		return cmp.Or(cmp.Compare(o.getRank(now, a), o.getRank(now, b)), cmp.Compare(getDistance(a), getDistance(b)))
	})
	return routes
}

// findProposerRoute returns the lane of the first proposer that has not failed this origin, or nil.
func (o *origin) findProposerRoute(now time.Duration) (first *route) {
	for _, key := range o.store.proposers {
		if index, isMember := o.store.layouts[0].validators.FindIndex(key); isMember {
			used := o.openRoute(uint16(index))
			if first = cmp.Or(first, used); now >= used.suspendedUntil {
				return used
			}
		}
	}
	return first
}

func (o *origin) hasQueued() bool {
	return slices.ContainsFunc(o.queues[:], func(queue []*entry) bool { return len(queue) > 0 })
}

// flush forwards the queued transactions. The proposer's lane takes those that assigned lanes have
// failed to commit, and all if no assigned lane is usable, so inclusion depends on no owner.
func (o *origin) flush(now time.Duration) (effects effect.List) {
	o.checkRoutes(now)
	o.store.config.Statistics.BacklogUnits.Store(int64(o.backlog.units))
	limit := o.findLimit()
	if o.store.config.Statistics.Limit.Store(uint32(limit)); limit != wire.LimitNone && o.backlog.getWait(now) >= minWait {
		o.backlog.ownerLimitedUntil = now + maxWait
	}
	if !o.hasQueued() {
		return nil
	}
	assigned, previousUnits := o.listAssignedRoutes(now), o.countUnechoedUnits()
	if len(assigned) == 0 || len(o.queues[queueEscalated]) > 0 {
		if fallback := o.findProposerRoute(now); fallback != nil && len(assigned) == 0 {
			assigned = append(assigned, fallback)
		} else if fallback != nil && now >= fallback.suspendedUntil {
			effects = o.forwardEntries(now, fallback, queueEscalated)
		}
	}
	for _, used := range assigned {
		effects.Add(o.forwardEntries(now, used, queuePriority, queueEscalated, queueRetried, queueNew)...)
	}
	if forwardCount := len(effects); forwardCount > 0 {
		o.forwardUnits = (o.countUnechoedUnits() - previousUnits) / forwardCount
	}
	return effects
}

func (o *origin) countUnechoedUnits() (units int) {
	for _, used := range o.routes {
		units += used.unechoedUnits
	}
	return units
}

// forwardEntries sends the heads of queues through used, as far as its credit permits.
func (o *origin) forwardEntries(now time.Duration, used *route, queues ...int) (effects effect.List) {
	owned, echoed := used.ownership, &o.getHealth(used.ownership).echoed
	echoed.add(now, creditPeriod, 0)
	share := o.store.window.getSendLimit(owned.layout, 1) / owned.layout.validators.Len()
	credit := max(minCredit, min(share/2, maxBatchUnits), min(2*share, burstCredit), int(echoed.sum))
	// A credit that covers less than the three hops of an echo would lower the echoed rate, and so itself.
	credit = max(credit, int(float64(credit)*float64(min(maxWait, o.store.config.Peers.GetRoundTrip(owned.getKey())*2))/float64(creditPeriod)))
	if health := o.getHealth(owned); now >= health.promptAt && !health.isSuspect(now) {
		credit = max(credit, maxBatchUnits)
	}
	for {
		list := o.takeEntries(now, used, min(maxBatchUnits, credit-used.unechoedUnits), queues)
		if len(list) == 0 {
			return effects
		}
		effects.Send(wire.LaneForward{Term: owned.term, PackedList: wire.PackList(list, o.store.batching.getFormat())}, owned.getKey())
	}
}

// takeEntries moves entries from queues to used until they reach maxUnits.
func (o *origin) takeEntries(now time.Duration, used *route, maxUnits int, queues []int) (list sigverify.HintedList) {
	if used.unechoedUnits == 0 {
		used.progressAt = now
	}
	units := 0
	for _, index := range queues {
		for ; units < maxUnits && len(o.queues[index]) > 0; o.queues[index] = o.queues[index][1:] {
			sent := o.queues[index][0]
			assertInvariant(sent.route == nil && !sent.isDone, "a queued transaction is sent or done")
			sent.route, sent.sentAt, sent.forwardedAt = used, o.store.commitCount, now
			used.entries, used.unechoed = append(used.entries, sent), append(used.unechoed, sent)
			list, units = append(list, sent.Hinted), units+sent.units
		}
	}
	used.unechoedUnits += units
	return list
}
