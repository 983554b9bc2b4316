package client

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"nerova.example/ledger/protocol"
)

// backlogPerOverloadRetry submissions may wait for overloaded nodes for each of Config.MaxOverloadRetries.
const backlogPerOverloadRetry = 4096

// advanceSubmission decides what follows for a submission that has no attempt:
// another copy, a delay, or its refusal as the result.
func (d *dispatcher) advanceSubmission(s *submission, now time.Time) {
	if s.group != nil && len(s.attempts) == 0 {
		d.retryOrFinish(s, now)
	}
	if s.group == nil {
		return
	}
	if len(s.attempts) == 0 || s.isRefusalFinal {
		d.delayed[s] = struct{}{}
	} else if s.attempts[0].queuedAt.Equal(now) {
		delete(d.delayed, s)
	}
}

func (d *dispatcher) retryOrFinish(s *submission, now time.Time) {
	switch {
	case s.awaitsExpiryProof:
	case s.expiryClaimCount > 0:
		d.confirmExpiry(s, now)
	case !s.hasUnansweredCopy && (s.isRefusalFinal || now.Sub(s.startedAt) >= d.config.RetryTimeout):
		d.finishSubmission(s, nil, d.selectFinalError(s))
	case now.Before(s.retryAt) || d.addAttempt(s, now):
	case d.exceedsOverloadBacklog(s, now):
		d.finishSubmission(s, nil, d.endpoints[s.options.endpointIndex].overload)
	case d.canRecover(s):
	case s.hasUnansweredCopy:
		d.finishWithUnknownOutcome(s)
	default:
		d.finishSubmission(s, nil, d.selectFinalError(s))
	}
}

// exceedsOverloadBacklog reports whether s must not join the submissions that wait
// while no node is usable. They are all sent when a delay ends, so without a bound
// the retries would multiply the load.
func (d *dispatcher) exceedsOverloadBacklog(s *submission, now time.Time) bool {
	if s.hasUnansweredCopy || len(d.delayed)/backlogPerOverloadRetry < d.config.MaxOverloadRetries {
		return false
	}
	_, isWaiting := d.delayed[s]
	return !isWaiting && now.Before(d.endpoints[s.options.endpointIndex].overloadedUntil) &&
		!slices.ContainsFunc(d.listCandidates(s.options), func(e *endpoint) bool { return d.checkEndpoint(e, now) })
}

// canRecover reports whether any endpoint may take s later.
func (d *dispatcher) canRecover(s *submission) bool {
	return slices.ContainsFunc(d.listCandidates(s.options), func(e *endpoint) bool {
		return !slices.Contains(s.excluded, e) && (e.stream != nil || !isPermanent(e.failure))
	})
}

func (d *dispatcher) selectFinalError(s *submission) error {
	preferred := d.endpoints[s.options.endpointIndex]
	switch {
	case s.refusal != nil:
		return s.refusal
	case preferred.failure != nil:
		if refusal, isRefusal := errors.AsType[*protocol.Refusal](preferred.failure); isRefusal && isPermanent(refusal) {
			// The node refused the call, which says nothing about this transaction.
			return protocol.NewRefusal(protocol.RefusalUnavailable, "%v", preferred.failure)
		}
		return newUnavailableError(preferred.failure)
	default:
		return cmp.Or(preferred.overload, protocol.NewRefusal(protocol.RefusalUnavailable, "no node admits transactions"))
	}
}

// handleRefusal applies a node's refusal of attempt a.
func (d *dispatcher) handleRefusal(a *attempt, answer entryAnswer, now time.Time) {
	s, e, refusal := a.submission, a.stream.endpoint, answer.refusal
	if answer.wasAdmitted {
		if a.hasTransaction {
			a.maxBlockTimeMs = math.MaxUint64 // No later refusal applies to an admitted copy.
		}
		a.recordUnansweredCopy()
	}
	a.remove()
	if handle := s.options.handleRefusal; handle != nil {
		d.callbacks = append(d.callbacks, func() { handle(answer.refusal) })
	}
	switch {
	case isRefusalDisproved(s, answer, d.config.Genesis):
		s.excluded = append(s.excluded, e)
		refusal = protocol.NewRefusal(protocol.RefusalUnavailable, "node %s sent a false refusal: %v", e.address, refusal)
	case isRefusalProven(s, refusal):
		d.finishWithProvenRefusal(s, refusal)
		return
	case refusal.Code == protocol.RefusalMalformed && len(s.excluded) == 0 && s.computeUncertainUntilMs() == 0:
		// The client knows only some of the rules for payloads, so it asks a second node.
		s.excluded = append(s.excluded, e)
	case refusal.Code == protocol.RefusalExpired:
		s.expiryRefusal = refusal
		d.handleExpiry(s, e, now)
	case refusal.Code == protocol.RefusalUnknown, refusal.Code == protocol.RefusalPruned, refusal.Code == protocol.RefusalPermissionDenied:
		s.excluded = append(s.excluded, e)
	case refusal.Code == protocol.RefusalOverloaded:
		if !refusal.IsTransactionSpecific {
			a.stream.overloadedAt = now
		}
		d.handleOverload(s, e, refusal, now)
	case refusal.Code == protocol.RefusalUnavailable:
		d.handleUnavailability(s, e, refusal, now)
	case answer.nodeHeight < s.minHeight:
		// The node may lack the block that funded the sender or activated the feature.
		refusal = newBehindRefusal(answer.nodeHeight, s.minHeight)
		d.handleUnavailability(s, e, refusal, now)
	case s.computeUncertainUntilMs() == 0 && d.canConfirmRefusal(s, e, now):
		s.excluded = append(s.excluded, e)
	default:
		d.handleFinalRefusal(s, a.stream, refusal, now)
	}
	if !s.isRefusalFinal || refusal.Code == protocol.RefusalExpired {
		s.refusal = refusal
	}
	d.advanceSubmission(s, now)
}

// canConfirmRefusal reports whether Config.ConfirmsRefusals has a healthy endpoint to ask after source has refused s.
func (d *dispatcher) canConfirmRefusal(s *submission, source *endpoint, now time.Time) bool {
	return d.config.ConfirmsRefusals && slices.ContainsFunc(d.listCandidates(s.options), func(e *endpoint) bool {
		return e != source && s.acceptsEndpoint(e, now) && d.checkEndpoint(e, now)
	})
}

func (d *dispatcher) handleUnavailability(s *submission, e *endpoint, refusal *protocol.Refusal, now time.Time) {
	if !slices.Contains(s.consulted, e) {
		s.consulted = append(s.consulted, e)
	}
	d.markUnhealthy(e, e.wrapError(refusal), now, d.config.computeBackoff())
}

func newBehindRefusal(nodeHeight, verifiedHeight uint64) *protocol.Refusal {
	return protocol.NewRefusal(protocol.RefusalUnavailable, "node is at height %d, behind verified height %d", nodeHeight, verifiedHeight)
}

// isRefusalDisproved checks the refusals that the client can check.
func isRefusalDisproved(s *submission, answer entryAnswer, genesis protocol.Hash) bool {
	switch answer.refusal.Code {
	case protocol.RefusalExpired:
		return answer.provenTimeMs <= s.id.ExpiryMs()
	case protocol.RefusalOversized:
		return true // No protocol.Transaction exceeds the maximum size.
	case protocol.RefusalInvalidSignature:
		return s.transaction == nil || s.transaction.VerifySignatures()
	case protocol.RefusalWrongNetwork:
		return s.transaction == nil || s.transaction.Genesis() == genesis
	default:
		return false
	}
}

// handleExpiry applies a proof that the transaction can no longer commit. That
// it did not commit earlier is only the claim of e.
func (d *dispatcher) handleExpiry(s *submission, e *endpoint, now time.Time) {
	for _, other := range slices.Clone(s.attempts) {
		if other.stream.endpoint.failure != nil || d.diagnoseStall(other.stream, now) != nil {
			other.remove()
		}
	}
	s.excluded = append(s.excluded, e)
	s.isRefusalFinal, s.expiredAt = true, cmp.Or(s.expiredAt, now)
	s.expiryClaimCount++
}

// confirmExpiry asks a second node, whose receipt would save reading the blocks, and then starts the proof.
func (d *dispatcher) confirmExpiry(s *submission, now time.Time) {
	switch {
	case s.expiryClaimCount >= 2 || now.Sub(s.expiredAt) >= d.config.HedgeDelay || !d.canRecover(s):
		d.startExpiryProof(s)
	case !now.Before(s.retryAt):
		d.addAttempt(s, now)
	}
}

func (d *dispatcher) handleOverload(s *submission, e *endpoint, refusal *protocol.Refusal, now time.Time) {
	delay := cmp.Or(refusal.RetryAfter, d.config.computeBackoff())
	if refusal.IsTransactionSpecific {
		if s.retryAt = now.Add(delay); d.canConfirmRefusal(s, e, now) {
			s.avoided, s.avoidedUntil = e, s.retryAt.Add(d.config.computeSilenceTimeout())
		}
	} else if d.config.MaxOverloadRetries > 0 {
		e.overload, e.overloadedUntil = refusal, now.Add(delay)
	}
	if s.overloadCount++; s.overloadCount > d.config.MaxOverloadRetries {
		s.isRefusalFinal, s.refusal, s.retryAt = true, refusal, now.Add(delay)
	}
}
