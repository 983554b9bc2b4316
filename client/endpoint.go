package client

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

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
	// reportedHeight is that of the last transition that this node has supplied. Later requests
	// start there, because the transitions of another node may belong to another history.
	reportedHeight atomic.Uint64
	// statementPageSize is the size of the next adaptive page, or 0 before the first adjustment.
	statementPageSize atomic.Uint32
	// isOnKeptChain is set once checkEndpointChain has succeeded.
	isOnKeptChain atomic.Bool
	chainCheck    singleflight.Group

	// The dispatcher's mutex guards the remaining fields.
	stream *settleStream
	// failure is why the node is unhealthy, or nil. Time never clears it, or a
	// paused node would delay new transactions periodically; a heartbeat does.
	failure error
	// recoverAt is the earliest time at which a heartbeat clears failure.
	recoverAt time.Time
	probedAt  time.Time
	// isProbed means that the probe of probedAt is unanswered.
	isProbed bool
	// warmAt ends the warm-up that follows a recovery.
	warmAt time.Time
	// degradedUntil ends the validity of the last evidence that other nodes answer sooner.
	degradedUntil time.Time
	// backloggedUntil follows the last time that a transaction became overdue at the node.
	backloggedUntil time.Time
	// movedCount is the number of delayed submissions that the node has taken over in this tick interval.
	movedCount int
	// stallCount is the number of stalls since the node last delivered a receipt.
	stallCount int
	// overload is the last "overloaded" refusal, which applies until overloadedUntil.
	overload        *protocol.Refusal
	overloadedUntil time.Time
	// substitute takes this node's traffic, which thus stays in large batches.
	substitute *endpoint
}

func (d *dispatcher) markUnhealthy(e *endpoint, failure error, now time.Time, backoff time.Duration) {
	if e.failure == nil && (e.stream == nil || !e.stream.isSuspected) {
		d.suspectedAt = now
	}
	if e.failure = failure; now.Add(backoff).After(e.recoverAt) {
		e.recoverAt = now.Add(backoff)
	}
}

func (e *endpoint) isNearerThan(other *endpoint) bool {
	return e.roundTrip.getMinimum()+roundTripTolerance < other.roundTrip.getMinimum()
}

func (e *endpoint) countAttempts() int {
	if e.stream == nil {
		return 0
	}
	return e.stream.attemptCount
}

func (e *endpoint) defersToSubstitute(now time.Time) bool {
	return e.substitute != nil && (now.Before(e.warmAt) || now.Before(e.backloggedUntil)) &&
		(now.Before(e.degradedUntil) || !e.isNearerThan(e.substitute))
}

// checkEndpoint reports whether e can take a transaction. If e is unhealthy, it
// requests a heartbeat at a limited rate.
func (d *dispatcher) checkEndpoint(e *endpoint, now time.Time) bool {
	if e.failure == nil {
		return !now.Before(e.overloadedUntil)
	}
	if !now.Before(e.recoverAt) && now.Sub(e.probedAt) >= d.config.computeProbeLead() {
		d.probeEndpoint(e, now)
	}
	return false
}

// selectEndpoint returns the node for the next copy of s, or nil if none is usable yet.
func (d *dispatcher) selectEndpoint(s *submission, now time.Time) *endpoint {
	preferred := d.endpoints[s.options.endpointIndex]
	// A transaction that has already waited for one node must not wait for a second.
	firstStream := s.firstAttempt.stream
	needsConfirmation := firstStream != nil && firstStream.isStalled && !s.options.isPinned
	isUsable := func(e *endpoint) bool {
		return e != nil && d.checkEndpoint(e, now) && s.acceptsEndpoint(e, now) &&
			(e == preferred || d.canTakeOver(e, now)) && (!needsConfirmation || d.isConfirmed(e, now))
	}
	switch {
	case !s.options.isPinned && preferred.defersToSubstitute(now) && isUsable(preferred.substitute):
		return preferred.substitute
	case isUsable(preferred):
		preferred.substitute = nil
		return preferred
	case s.options.isPinned:
		return nil
	case isUsable(preferred.substitute):
		return preferred.substitute
	case now.Equal(d.exhaustedAt):
		return nil
	}
	if substitute := d.selectSubstitute(isUsable, now); substitute != nil {
		// A second copy of one transaction is no reason to move all the others.
		if preferred.substitute == nil || !d.isSubstituteCandidate(preferred.substitute, now) {
			preferred.substitute = substitute
		}
		return substitute
	}
	if !slices.ContainsFunc(d.endpoints, func(e *endpoint) bool { return d.isSubstituteCandidate(e, now) }) {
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
	candidates := d.listCandidates(s.options)
	if now.Sub(s.startedAt) < d.config.computeSilenceTimeout() && slices.ContainsFunc(candidates, func(e *endpoint) bool { return e.failure == nil }) {
		return nil // A substitute may be confirmed soon.
	}
	for _, e := range candidates {
		if e.stream != nil && e.stream.unavailability != nil && now.Sub(e.stream.receivedAt) < d.config.HedgeDelay &&
			!slices.Contains(s.consulted, e) && s.acceptsEndpoint(e, now) {
			return e
		}
	}
	return nil
}

func (d *dispatcher) probeEndpoint(e *endpoint, now time.Time) {
	if e.probedAt, e.isProbed = now, true; e.stream == nil {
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
		d.markUnhealthy(e, failure, time.Now(), d.config.computeBackoff())
	}
}
