package client

import (
	"slices"
	"time"
)

// Nodes often fail together, and an idle one fails unnoticed. A node therefore becomes a
// substitute only once it is confirmed: it has answered after the latest sign of any failure.
// journal/client-failover.md has the alternatives and the measurements.

const (
	// probesPerTick bounds the connections that one failover opens while no node has answered.
	probesPerTick = 4
	// maxMovedPerTick spreads the backlog of an outage, all of which would otherwise
	// go to the first node that recovers.
	maxMovedPerTick = 512
	// minBacklogCount keeps a client with little traffic at its preferred node.
	minBacklogCount = 256
)

func (d *dispatcher) isConfirmed(e *endpoint, now time.Time) bool {
	stream := e.stream
	return stream != nil && stream.receivedAt.After(d.suspectedAt) && now.Sub(stream.receivedAt) < d.config.computeSilenceTimeout()
}

func (d *dispatcher) canTakeOver(e *endpoint, now time.Time) bool {
	return e.movedCount < maxMovedPerTick || !now.Equal(d.tickAt)
}

func (d *dispatcher) isSubstituteCandidate(e *endpoint, now time.Time) bool {
	return d.checkEndpoint(e, now) && d.canTakeOver(e, now) && d.isConfirmed(e, now)
}

// selectSubstitute returns a usable and confirmed node, if possible a warm one, or nil.
func (d *dispatcher) selectSubstitute(isUsable func(*endpoint) bool, now time.Time) *endpoint {
	if warm := d.selectWarmSubstitute(isUsable, now); warm != nil {
		return warm
	}
	return d.selectConfirmed(isUsable, now)
}

func (d *dispatcher) selectWarmSubstitute(isUsable func(*endpoint) bool, now time.Time) *endpoint {
	return d.selectConfirmed(func(e *endpoint) bool { return !now.Before(e.warmAt) && isUsable(e) }, now)
}

// selectConfirmed returns the nearest confirmed node or nil, and probes nodes that would be better.
func (d *dispatcher) selectConfirmed(isUsable func(*endpoint) bool, now time.Time) *endpoint {
	confirmed := d.selectNearest(func(e *endpoint) bool { return isUsable(e) && d.isConfirmed(e, now) })
	for d.probeBudget > 0 {
		candidate := d.selectNearest(func(e *endpoint) bool {
			return (confirmed == nil || e.isNearerThan(confirmed)) && d.checkEndpoint(e, now) && !d.isConfirmed(e, now) &&
				(!e.isProbed || now.Sub(e.probedAt) >= d.config.HedgeDelay)
		})
		if candidate == nil {
			break
		}
		d.probeBudget--
		d.probeEndpoint(candidate, now)
	}
	// Soon after a failure, a nearer node's answer is worth up to one round trip of the farther one.
	if confirmed != nil && now.Sub(d.suspectedAt) < min(confirmed.roundTrip.getMinimum(), d.config.computeProbeLead()) &&
		slices.ContainsFunc(d.endpoints, func(e *endpoint) bool { return e.isProbed && e.isNearerThan(confirmed) && isUsable(e) }) {
		return nil
	}
	return confirmed
}

// selectNearest avoids nodes in other regions, which would add their round trip to
// every transaction. Among equally near ones it takes the least loaded, in round-robin order.
func (d *dispatcher) selectNearest(isUsable func(*endpoint) bool) *endpoint {
	var nearest *endpoint
	for offset, firstIndex := 0, d.cursor+1; offset < len(d.endpoints); offset++ {
		index := (firstIndex + offset) % len(d.endpoints)
		e := d.endpoints[index]
		if (nearest == nil || e.isNearerThan(nearest) || (!nearest.isNearerThan(e) && 2*e.countAttempts() < nearest.countAttempts())) && isUsable(e) {
			nearest, d.cursor = e, index
		}
	}
	return nearest
}

// handleConfirmation lets the submissions that wait for a node use e, also instead of a farther substitute.
func (d *dispatcher) handleConfirmation(e *endpoint, now time.Time) {
	for _, other := range d.endpoints {
		if other.failure != nil && other.substitute != nil && e.isNearerThan(other.substitute) && !now.Before(e.warmAt) {
			other.substitute = nil
		}
	}
	d.requestTick()
}

// markDegraded makes e a second choice, also for the nodes that it substitutes for.
func (d *dispatcher) markDegraded(e *endpoint, now time.Time) {
	e.degradedUntil, e.warmAt = now.Add(d.config.HedgeDelay/2), now.Add(warmUpHedgeDelays*d.config.HedgeDelay)
	for _, other := range d.endpoints {
		if other.substitute == e {
			other.substitute = nil
		}
	}
}

// assignUnusedSubstitute moves the new transactions of a degraded node to one that substitutes
// for no other. A slow network degrades most nodes, and must not multiply the load of the rest.
func (d *dispatcher) assignUnusedSubstitute(e *endpoint, now time.Time) {
	isUsed := make(map[*endpoint]bool)
	for _, other := range d.endpoints {
		isUsed[other.substitute] = true
	}
	e.substitute = d.selectWarmSubstitute(func(other *endpoint) bool { return !isUsed[other] && d.checkEndpoint(other, now) }, now)
}

// redirectFromBacklog moves the new transactions of a node with overdue ones to an equally near node
// with under half as many. A full block serves all nodes equally, so a longer queue means a longer wait.
func (d *dispatcher) redirectFromBacklog(e *endpoint, now time.Time) {
	if e.countAttempts() < minBacklogCount {
		return
	}
	target := d.selectWarmSubstitute(func(other *endpoint) bool {
		return 2*other.countAttempts() < e.countAttempts() && !e.isNearerThan(other) && d.checkEndpoint(other, now)
	}, now)
	if target == nil {
		return
	}
	e.backloggedUntil = now.Add(d.config.computeBackoff())
	for _, source := range d.endpoints {
		if source == e || source.substitute == e {
			source.substitute = target
		}
	}
}

// hedgeDegradedStream awaits the receipts of the stream's transactions at a second node. That node
// gets their bytes only if the first may not forward them, because copies burden the proposer.
func (d *dispatcher) hedgeDegradedStream(stream *settleStream, now time.Time) {
	if stream.attemptCount == 0 || !now.Before(stream.endpoint.degradedUntil) {
		return
	}
	target := d.selectWarmSubstitute(func(e *endpoint) bool { return d.checkEndpoint(e, now) }, now)
	if target == nil {
		return
	}
	if stream.endpoint.substitute == nil {
		d.assignUnusedSubstitute(stream.endpoint, now)
	}
	for _, a := range stream.sent {
		switch s := a.submission; {
		case a == s.watch || a.isHedged || s.options.isPinned || !s.acceptsEndpoint(target, now):
		case stream.isForwardingUncertain && len(s.attempts) < maxUnbudgetedCopies:
			a.isHedged = true
			d.addAttemptAt(s, target, now)
		case s.watch == nil:
			s.watch = &attempt{submission: s, stream: target.stream, queuedAt: now}
			target.stream.enqueueAttempt(s.watch)
		}
	}
}
