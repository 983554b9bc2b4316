package client

import (
	"fmt"
	"time"

	"nerova.example/ledger/protocol"
)

const (
	// ticksPerHedgeDelay sets the resolution of hedging and retries.
	ticksPerHedgeDelay = 20
	// hedgesPerTick bounds the extra copies of transactions at nodes that appear
	// healthy: 10 per second by default. When the whole network is slow this is
	// all the extra load. When only the node is, the receipts of these copies
	// reveal it.
	hedgesPerTick = 1
	// maxMissedBlocks is the number of blocks from other nodes after which a
	// node that delivered no receipt is stalled. The first may have been
	// proposed before the transaction arrived.
	maxMissedBlocks = 2
	// maxUnbudgetedCopies stops a transaction that no node can commit, such as
	// a disputed one, from spreading to every node.
	maxUnbudgetedCopies = 3
	// maxBackoffDoublings applies to a node that stalls repeatedly although its
	// heartbeats are healthy. By default it is avoided for up to 8 s, less than RetryTimeout.
	maxBackoffDoublings = 4
	// outcomeGracePeriod is how long after the expiry a submission waits for an answer.
	outcomeGracePeriod = time.Minute
)

// armTick schedules a tick, so that an idle client has no timer.
func (d *dispatcher) armTick() {
	if !d.isTickArmed && len(d.submissions) > 0 {
		d.isTickArmed = true
		time.AfterFunc(d.config.HedgeDelay/ticksPerHedgeDelay, d.handleTick)
	}
}

func (d *dispatcher) handleTick() {
	d.mutex.Lock()
	defer d.unlock()
	now := time.Now()
	for _, e := range d.endpoints {
		if e.stream == nil {
			continue
		}
		stall := d.diagnoseStall(e.stream, now)
		if e.stream.isStalled = stall != nil; e.stream.isStalled {
			if e.failure == nil {
				e.markUnhealthy(e.wrapError(stall), now.Add(d.config.computeBackoff()<<min(e.stallCount, maxBackoffDoublings)))
				e.stallCount++
			}
			e.stream.removeQueuedAttempts()
		}
	}
	hedgeBudget := hedgesPerTick
	for s := range d.submissions {
		d.resumeAfterActivation(s)
		switch {
		case now.After(s.computeDeadline()):
			d.finishWithUnknownOutcome(s)
		case d.checkInactiveFeature(s):
			d.finishSubmission(s, nil, s.refusal)
		case len(s.attempts) == 0:
			d.advanceSubmission(s, now)
		default:
			d.hedgeIfSlow(s, now, &hedgeBudget)
		}
	}
	d.isTickArmed = false
	d.armTick()
}

// diagnoseStall returns the evidence, if any, that the stream's node and not
// the network is the reason for which attempts are waiting.
func (d *dispatcher) diagnoseStall(stream *settleStream, now time.Time) error {
	if stream.attemptCount == 0 || now.Sub(stream.progressAt) < d.config.HedgeDelay {
		return nil
	}
	_, advanceCount := d.verifier.history.getProgress()
	switch {
	case now.Sub(stream.receivedAt) >= d.config.HedgeDelay:
		return fmt.Errorf("no response for %s", d.config.HedgeDelay)
	case stream.unavailability != nil:
		return stream.unavailability
	case len(d.endpoints) > 1 && advanceCount-stream.advanceCountAtProgress >= maxMissedBlocks:
		return fmt.Errorf("no receipt for %s while blocks committed", d.config.HedgeDelay)
	default:
		return nil
	}
}

// hedgeIfSlow sends another copy of s if its latest copy is at a stalled node,
// or is overdue and the budget allows it.
func (d *dispatcher) hedgeIfSlow(s *submission, now time.Time, budget *int) {
	latest := s.attempts[len(s.attempts)-1]
	isOverdue := now.Sub(latest.queuedAt) >= d.config.HedgeDelay*time.Duration(len(s.attempts))
	switch {
	case now.Before(s.retryAt):
	case latest.stream.isStalled && len(s.attempts) < maxUnbudgetedCopies:
		// The stalled node may never answer, so this also repeats a refused hedge.
		latest.isHedged = d.addAttempt(s, now) || latest.isHedged
	case isOverdue && !latest.isHedged && *budget > 0 && d.addAttempt(s, now):
		latest.isHedged = true
		*budget--
	}
}

// computeDeadline returns the time at which s ends even without an answer.
func (s *submission) computeDeadline() time.Time {
	startMs := uint64(s.startedAt.UnixMilli())
	validityMs := min(max(s.id.ExpiryMs(), startMs)-startMs, protocol.MaxValidityMs)
	return s.startedAt.Add(time.Duration(validityMs)*time.Millisecond + outcomeGracePeriod)
}
