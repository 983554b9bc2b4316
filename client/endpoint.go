package client

import (
	"slices"
	"time"

	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
)

// endpoint is one node and the client's view of its health.
type endpoint struct {
	address   string
	service   nerovav1connect.LedgerServiceClient
	roundTrip *roundTripMeter

	// The dispatcher's mutex guards the remaining fields.
	stream *settleStream
	// failure is why the node is unhealthy, or nil. Time never clears it, or a
	// paused node would delay new transactions periodically; a heartbeat does.
	failure error
	// recoverAt is the earliest time at which a heartbeat clears failure.
	recoverAt time.Time
	probedAt  time.Time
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

// checkEndpoint reports whether e can take a transaction. If e is unhealthy, it
// requests a heartbeat, at most once per backoff.
func (d *dispatcher) checkEndpoint(e *endpoint, now time.Time) bool {
	if e.failure == nil {
		return !now.Before(e.overloadedUntil)
	}
	if !now.Before(e.recoverAt) && now.Sub(e.probedAt) >= d.config.computeBackoff() {
		e.probedAt = now
		if e.stream == nil {
			d.openStream(e)
		} else {
			e.stream.requestHeartbeat()
		}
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
	case isUsable(preferred):
		preferred.substitute = nil
		return preferred
	case s.options.isPinned || now.Equal(d.exhaustedAt):
		return nil
	case isUsable(preferred.substitute):
		return preferred.substitute
	}
	if substitute := d.selectSubstitute(isUsable); substitute != nil {
		preferred.substitute = substitute
		return substitute
	}
	if !slices.ContainsFunc(d.endpoints, func(e *endpoint) bool { return d.checkEndpoint(e, now) }) {
		d.exhaustedAt = now
	}
	return nil
}

// selectSubstitute returns one of the nearest usable nodes, or nil. A node in another
// region would add its round trip to every transaction. Round-robin spreads the
// traffic of several failed nodes.
func (d *dispatcher) selectSubstitute(isUsable func(*endpoint) bool) *endpoint {
	const roundTripTolerance = 10 * time.Millisecond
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
