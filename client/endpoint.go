package client

import (
	"slices"
	"sync/atomic"
	"time"

	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
)

const (
	// roundTripTolerance is the difference up to which two nodes count as equally near.
	roundTripTolerance = 10 * time.Millisecond
	// warmUpHedgeDelays is how long after its recovery a node is a second choice. It has
	// usually restarted, so its caches are cold and some peers are not connected yet.
	warmUpHedgeDelays = 4
)

// endpoint is one node and the client's view of its health.
type endpoint struct {
	address   string
	service   nerovav1connect.LedgerServiceClient
	roundTrip *roundTripMeter
	// interruptsStreams makes the next settleCall a pollingCall.
	interruptsStreams atomic.Bool

	// The dispatcher's mutex guards the remaining fields.
	stream *settleStream
	// failure is why the node is unhealthy, or nil. Time never clears it, or a
	// paused node would delay new transactions periodically; a heartbeat does.
	failure error
	// recoverAt is the earliest time at which a heartbeat clears failure.
	recoverAt time.Time
	probedAt  time.Time
	// warmAt ends the warm-up that follows a recovery.
	warmAt time.Time
	// stallCount is the number of stalls since the node last delivered a receipt.
	stallCount int
	// overload is the last "overloaded" refusal, which applies until overloadedUntil.
	overload        *protocol.Refusal
	overloadedUntil time.Time
	// substitute takes this node's traffic, which thus stays in large batches.
	substitute *endpoint
}

func (e *endpoint) markUnhealthy(failure error, recoverAt time.Time) {
	e.failure = failure
	if recoverAt.After(e.recoverAt) {
		e.recoverAt = recoverAt
	}
}

func (e *endpoint) defersToSubstitute(now time.Time) bool {
	return e.substitute != nil && now.Before(e.warmAt) && e.substitute.roundTrip.getMinimum() <= e.roundTrip.getMinimum()+roundTripTolerance
}

// checkEndpoint reports whether e can take a transaction. If e is unhealthy, it
// requests a heartbeat, at most once per backoff.
func (d *dispatcher) checkEndpoint(e *endpoint, now time.Time) bool {
	if e.failure == nil {
		return !now.Before(e.overloadedUntil)
	}
	if !now.Before(e.recoverAt) && now.Sub(e.probedAt) >= d.config.computeBackoff() {
		d.probeEndpoint(e, now)
	}
	return false
}

// selectEndpoint returns the node for the next copy of s, or nil if none is usable.
func (d *dispatcher) selectEndpoint(s *submission, now time.Time) *endpoint {
	isUsable := func(e *endpoint) bool {
		return e != nil && d.checkEndpoint(e, now) && !slices.Contains(s.excluded, e) && !s.hasAttemptAt(e)
	}
	preferred := d.endpoints[s.options.endpointIndex]
	switch {
	case !s.options.isPinned && preferred.defersToSubstitute(now) && isUsable(preferred.substitute):
		return preferred.substitute
	case isUsable(preferred):
		preferred.substitute = nil
		return preferred
	case s.options.isPinned || now.Equal(d.exhaustedAt):
		return nil
	case isUsable(preferred.substitute):
		return preferred.substitute
	}
	if substitute := d.selectSubstitute(isUsable, now); substitute != nil {
		// A second copy of one transaction is no reason to move all the others.
		if preferred.substitute == nil || !d.checkEndpoint(preferred.substitute, now) {
			preferred.substitute = substitute
		}
		return substitute
	}
	if !slices.ContainsFunc(d.endpoints, func(e *endpoint) bool { return d.checkEndpoint(e, now) }) {
		d.exhaustedAt = now
	}
	return nil
}

// selectReceiptSource returns a node that answers but is unavailable, or nil. It admits
// nothing, but it returns the receipts that it has stored, also without a quorum.
func (d *dispatcher) selectReceiptSource(s *submission, now time.Time) *endpoint {
	if s.options.isFirstSubmission || slices.ContainsFunc(s.attempts, func(a *attempt) bool { return !a.stream.isStalled }) {
		return nil
	}
	for _, e := range d.listCandidates(s.options) {
		if e.stream != nil && e.stream.unavailability != nil && now.Sub(e.stream.receivedAt) < d.config.HedgeDelay &&
			!slices.Contains(s.consulted, e) && !slices.Contains(s.excluded, e) && !s.hasAttemptAt(e) {
			return e
		}
	}
	return nil
}

// selectSubstitute returns a usable node, or nil. Nodes often fail together, and an
// idle one fails unnoticed, so those that have just answered at the current height come first.
func (d *dispatcher) selectSubstitute(isUsable func(*endpoint) bool, now time.Time) *endpoint {
	verifiedHeight, _ := d.verifier.history.getProgress()
	confirmed := d.selectNearest(func(e *endpoint) bool {
		return e.stream != nil && now.Sub(e.stream.receivedAt) < d.config.computeProbeDelay() &&
			e.stream.nodeHeight+1 >= verifiedHeight && !now.Before(e.warmAt) && isUsable(e)
	})
	if confirmed != nil {
		return confirmed
	}
	return d.selectNearest(isUsable)
}

// selectNearest avoids nodes in other regions, which would add their round trip to
// every transaction. Round-robin spreads the traffic of several failed nodes.
func (d *dispatcher) selectNearest(isUsable func(*endpoint) bool) *endpoint {
	var nearest *endpoint
	for offset, firstIndex := 0, d.cursor+1; offset < len(d.endpoints); offset++ {
		index := (firstIndex + offset) % len(d.endpoints)
		e := d.endpoints[index]
		if isUsable(e) && (nearest == nil || e.roundTrip.getMinimum()+roundTripTolerance < nearest.roundTrip.getMinimum()) {
			nearest, d.cursor = e, index
		}
	}
	return nearest
}

// probeIdleEndpoints requests heartbeats, so that a substitute is confirmed when one is needed.
func (d *dispatcher) probeIdleEndpoints(now time.Time) {
	for _, e := range d.endpoints {
		if e.failure == nil && (e.stream == nil || e.stream.attemptCount == 0) && now.Sub(e.probedAt) >= d.config.HedgeDelay/2 {
			d.probeEndpoint(e, now)
		}
	}
}

func (d *dispatcher) probeEndpoint(e *endpoint, now time.Time) {
	if e.probedAt = now; e.stream == nil {
		d.openStream(e)
	} else {
		e.stream.requestHeartbeat()
	}
}

// listCandidates returns the nodes that a request may use.
func (d *dispatcher) listCandidates(options requestOptions) []*endpoint {
	if options.isPinned {
		return d.endpoints[options.endpointIndex:][:1]
	}
	return d.endpoints
}

// orderCandidates returns the nodes in the order in which a read tries them:
// from the preferred one onward, healthy ones first.
func (d *dispatcher) orderCandidates(options requestOptions) []*endpoint {
	candidates := d.listCandidates(options)
	d.mutex.Lock()
	defer d.unlock()
	var healthy, unhealthy []*endpoint
	now := time.Now()
	for offset := range candidates {
		if e := candidates[(options.endpointIndex+offset)%len(candidates)]; d.checkEndpoint(e, now) {
			healthy = append(healthy, e)
		} else {
			unhealthy = append(unhealthy, e)
		}
	}
	return append(healthy, unhealthy...)
}

// reportFailure marks e as unhealthy after a read.
func (d *dispatcher) reportFailure(e *endpoint, failure error) {
	d.mutex.Lock()
	defer d.unlock()
	if e.failure == nil {
		e.markUnhealthy(failure, time.Now().Add(d.config.computeBackoff()))
	}
}
