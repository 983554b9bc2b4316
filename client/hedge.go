package client

import (
	"fmt"
	"time"

	"nerova.example/ledger/protocol"
)

const (
	// missedHeartbeatCount announced intervals of silence stall a stream, unless Config allows more.
	missedHeartbeatCount = 3
	// requestedTickDelay lets the answers to several probes share one tick.
	requestedTickDelay = 2 * time.Millisecond
	// hedgesPerTick bounds the extra copies of transactions at nodes that appear
	// healthy: 20 per second by default. When the whole network is slow this is
	// all the extra load. When only the node is, the receipts of these copies
	// reveal it.
	hedgesPerTick = 1
	// maxMissedBlocks is the number of blocks from other nodes after which a
	// node that delivered no receipt is stalled. The first may have been
	// proposed before the transaction arrived.
	maxMissedBlocks = 2
	// An overloaded node holds several blocks of other clients' transactions, and
	// second copies would add to the overload.
	maxMissedBlocksInOverload = 12
	// maxUnbudgetedCopies stops a transaction that no node can commit, such as
	// a disputed one, from spreading to every node.
	maxUnbudgetedCopies = 4
	// maxBackoffDoublings applies to a node that stalls repeatedly although its
	// heartbeats are healthy. By default it is avoided for up to 8 s, less than RetryTimeout.
	maxBackoffDoublings = 4
	// outcomeGracePeriod is how long after the expiry a submission waits for an answer.
	outcomeGracePeriod = time.Minute
	// deadlineCheckInterval is long because that check visits every submission.
	deadlineCheckInterval = 10 * time.Second
)

// armTick schedules a tick, so that an idle client has no timer.
func (d *dispatcher) armTick() {
	if d.tickTimer == nil && d.submissionCount > 0 {
		interval := d.config.computeTickInterval()
		d.tickTimer, d.nextTickAt = time.AfterFunc(interval, d.handleTick), time.Now().Add(interval)
	}
}

// requestTick brings the next tick forward.
func (d *dispatcher) requestTick() {
	if tickAt := time.Now().Add(requestedTickDelay); d.tickTimer != nil && tickAt.Before(d.nextTickAt) && d.tickTimer.Stop() {
		d.nextTickAt = tickAt
		d.tickTimer.Reset(requestedTickDelay)
	}
}

func (d *dispatcher) handleTick() {
	d.mutex.Lock()
	defer d.unlock()
	now := time.Now()
	d.beginTick(now)
	for _, e := range d.endpoints {
		if e.stream != nil {
			d.checkStream(e.stream, now)
		}
	}
	d.checkDeadlines(now)
	for s := range d.delayed {
		switch d.advanceWithheldRefusal(s, now); {
		case s.group == nil:
		case len(s.attempts) == 0:
			d.advanceSubmission(s, now)
		default:
			d.hedgeIfSlow(s, now)
		}
	}
	d.tickTimer = nil
	d.armTick()
}

func (d *dispatcher) beginTick(now time.Time) {
	if d.tickAt = now; now.Sub(d.nextTickAt) > d.config.computeProbeLead() {
		d.resumedAt = now
	}
	d.renewBudgets(now)
}

func (d *dispatcher) renewBudgets(now time.Time) {
	if now.Sub(d.budgetsRenewedAt) >= d.config.computeTickInterval() {
		d.budgetsRenewedAt, d.hedgeBudget, d.probeBudget = now, hedgesPerTick, probesPerTick
		for _, e := range d.endpoints {
			e.movedCount = 0
		}
	}
}

// checkStream marks submissions as delayed: all those of a stalled stream, and
// otherwise its oldest overdue one, since the budget allows no more hedges.
func (d *dispatcher) checkStream(stream *settleStream, now time.Time) {
	wasSuspected, isSilent := stream.isSuspected, stream.isSilent(now)
	if stream.isSuspected = stream.isSilent(now.Add(d.config.computeProbeLead())); stream.isSuspected && stream.endpoint.failure == nil {
		if !wasSuspected {
			d.suspectedAt = now
		}
		d.selectConfirmed(func(e *endpoint) bool { return d.checkEndpoint(e, now) }, now)
	}
	stall := d.diagnoseStall(stream, now)
	if stream.isStalled = stall != nil; !stream.isStalled {
		d.hedgeDegradedStream(stream, now)
		if a := stream.takeOverdueAttempt(now.Add(-d.config.HedgeDelay)); a != nil {
			d.delayed[a.submission] = struct{}{}
			d.redirectFromBacklog(stream.endpoint, now)
		}
		return
	}
	switch e := stream.endpoint; {
	case e.failure != nil:
	case isSilent: // The next heartbeat refutes that.
		d.markUnhealthy(e, e.wrapError(stall), now, 0)
	default:
		d.markUnhealthy(e, e.wrapError(stall), now, d.config.computeBackoff()<<min(e.stallCount, maxBackoffDoublings))
		e.stallCount++
	}
	for _, s := range stream.removeQueuedAttempts() {
		d.delayed[s] = struct{}{}
	}
	for _, a := range stream.sent {
		d.delayed[a.submission] = struct{}{}
	}
}

// computeSilenceTimeout is also short before the first response, because nothing has been sent then.
func (s *settleStream) computeSilenceTimeout() time.Duration {
	config := s.dispatcher.config
	if s.heartbeatInterval == 0 && !s.heartbeatAt.IsZero() {
		return config.HedgeDelay
	}
	return min(max(config.computeSilenceTimeout(), missedHeartbeatCount*s.heartbeatInterval), config.HedgeDelay)
}

// isSilent reports whether the node has failed unless it responds before deadline.
func (s *settleStream) isSilent(deadline time.Time) bool {
	var roundTrip time.Duration // The node schedules a heartbeat only once it has the first request.
	if s.heartbeatInterval != 0 {
		roundTrip = min(s.endpoint.roundTrip.getMinimum(), s.dispatcher.config.computeSilenceTimeout())
	}
	silence := min(deadline.Sub(s.receivedAt), deadline.Sub(s.busyAt)-roundTrip, deadline.Sub(s.dispatcher.resumedAt))
	return s.attemptCount > 0 && !s.isProcessing.Load() && silence >= s.computeSilenceTimeout()
}

// takeOverdueAttempt returns each sent attempt that was queued before cutoff once, oldest first.
func (s *settleStream) takeOverdueAttempt(cutoff time.Time) *attempt {
	for ; s.overdueIndex < s.nextEntryIndex; s.overdueIndex++ {
		if a := s.sent[s.overdueIndex]; a != nil {
			if a.queuedAt.After(cutoff) {
				break
			}
			s.overdueIndex++
			return a
		}
	}
	return nil
}

func (d *dispatcher) checkDeadlines(now time.Time) {
	if now.Sub(d.deadlinesCheckedAt) < deadlineCheckInterval {
		return
	}
	d.deadlinesCheckedAt = now
	blockTime, _ := d.verifier.clock.estimateTime(now)
	for s := range d.iterateSubmissions {
		if now.After(s.computeDeadline(blockTime.Sub(now))) {
			d.finishWithUnknownOutcome(s)
		}
	}
}

// diagnoseStall returns the evidence, if any, that the stream's node and not
// the network is the reason for which attempts are waiting.
func (d *dispatcher) diagnoseStall(stream *settleStream, now time.Time) error {
	if stream.attemptCount == 0 {
		return nil
	}
	_, advanceCount := d.verifier.history.getProgress()
	missedBlockLimit := uint64(maxMissedBlocks)
	if now.Sub(stream.overloadedAt) < d.config.RetryTimeout {
		missedBlockLimit = maxMissedBlocksInOverload
	}
	switch {
	case stream.isSilent(now):
		return fmt.Errorf("no response for %s", stream.computeSilenceTimeout())
	case stream.unavailability != nil:
		return stream.unavailability
	case len(d.endpoints) > 1 && now.Sub(stream.progressAt) >= d.config.HedgeDelay && advanceCount-stream.advanceCountAtProgress >= missedBlockLimit:
		return fmt.Errorf("no receipt for %s while blocks committed", d.config.HedgeDelay)
	default:
		return nil
	}
}

// hedgeIfSlow sends another copy of s if its latest copy is at a stalled node,
// or is overdue and the budget allows it.
func (d *dispatcher) hedgeIfSlow(s *submission, now time.Time) {
	latest := s.attempts[len(s.attempts)-1]
	isOverdue := now.Sub(latest.queuedAt) >= d.config.HedgeDelay*time.Duration(len(s.attempts))
	switch {
	case now.Before(s.retryAt):
	case latest.stream.isStalled && len(s.attempts) < maxUnbudgetedCopies:
		// The stalled node may never answer, so this also repeats a refused hedge.
		latest.isHedged = d.addAttempt(s, now) || latest.isHedged
	case isOverdue && !latest.isHedged && d.hedgeBudget > 0 && d.addAttempt(s, now):
		latest.isHedged = true
		d.hedgeBudget--
	}
}

// computeDeadline returns the time after which the next check ends s even without an answer.
// clockOffset is block time minus local time.
func (s *submission) computeDeadline(clockOffset time.Duration) time.Time {
	startMs := uint64(s.startedAt.Add(clockOffset).UnixMilli())
	validityMs := min(max(s.id.ExpiryMs(), startMs)-startMs, protocol.MaxValidityMs)
	return s.startedAt.Add(time.Duration(validityMs)*time.Millisecond + outcomeGracePeriod - deadlineCheckInterval)
}
