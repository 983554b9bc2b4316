package client

import (
	"errors"
	"math"
	"slices"
	"time"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// A refusal is withheld while another node may have admitted a copy. Meanwhile the
// submission waits by ID. Once a block shows that no such copy can be admitted any
// more, the client sends the transaction again. Versions, assets and balance
// entries are never removed, so if that state still refuses it, the earlier ones did.

// resubmissionInterval applies if that block is far away, since the refusal may become obsolete.
const resubmissionInterval = 10 * time.Second

// withheldRefusal holds the transaction of a submission that waits by ID.
type withheldRefusal struct {
	transaction *protocol.Transaction
	refusal     *protocol.Refusal
	refusedAt   time.Time
}

// recordUnansweredCopy notes that the node of a will not report its outcome.
func (a *attempt) recordUnansweredCopy() {
	s := a.submission
	s.hasUnansweredCopy, s.admissibleUntilMs = true, max(s.admissibleUntilMs, a.maxBlockTimeMs)
}

// computeUncertainUntilMs returns the block time after which a refusal applies to every
// other copy of s, or 0 if there is none. A responsive node has admitted its copy.
func (s *submission) computeUncertainUntilMs() uint64 {
	untilMs := s.admissibleUntilMs
	for _, a := range s.attempts {
		if a.hasTransaction && !a.stream.isStalled {
			return math.MaxUint64
		}
		untilMs = max(untilMs, a.maxBlockTimeMs)
	}
	return untilMs
}

// isRefusalProven reports whether the bytes of s are invalid in every state, so
// that no copy can commit. It requires that the refusal is not disproved.
func isRefusalProven(s *submission, refusal *protocol.Refusal) bool {
	if refusal.Code == protocol.RefusalMalformed && s.transaction != nil {
		_, err := payment.Decode(s.transaction.Body())
		return err != nil && !errors.Is(err, payment.ErrUnknownFormat)
	}
	return refusal.Code == protocol.RefusalInvalidSignature || refusal.Code == protocol.RefusalWrongNetwork
}

// handleFinalRefusal returns or withholds the refusal of a node at s.minHeight or later.
func (d *dispatcher) handleFinalRefusal(s *submission, e *endpoint, refusal *protocol.Refusal, now time.Time) {
	untilMs := s.computeUncertainUntilMs()
	// "expiry_too_far" depends on the node's clock, so another node may have decided differently.
	appliesToEveryCopy := untilMs == 0 || (untilMs < s.minTimeMs && refusal.Code != protocol.RefusalExpiryTooFar)
	if appliesToEveryCopy && s.expiryClaimCount == 0 {
		if untilMs == 0 || !d.askSecondNode(s, e, now) {
			d.finishSubmission(s, nil, refusal)
		}
		return
	}
	s.isRefusalFinal, s.retryAt = true, now.Add(d.config.computeBackoff())
	if s.expiryClaimCount == 0 {
		s.refusal = refusal
	}
	if s.transaction != nil {
		s.transaction, s.withheld = nil, &withheldRefusal{transaction: s.transaction, refusal: refusal, refusedAt: now}
	}
}

// askSecondNode sends s to a usable node other than e, once, so that a single faulty
// node cannot deny a copy that another has admitted.
func (d *dispatcher) askSecondNode(s *submission, e *endpoint, now time.Time) (isSent bool) {
	if s.hasAskedSecondNode || s.transaction == nil {
		return false
	}
	s.hasAskedSecondNode, s.excluded = true, append(s.excluded, e)
	isSent = d.addAttempt(s, now)
	s.excluded = s.excluded[:len(s.excluded)-1]
	return isSent
}

// advanceWithheldRefusal sends the transaction again once the answer can differ or be returned.
func (d *dispatcher) advanceWithheldRefusal(s *submission, now time.Time) {
	if s.withheld == nil || s.expiryClaimCount > 0 {
		return
	}
	latest, untilMs := d.verifier.history.getLatest(), s.computeUncertainUntilMs()
	isActivated := s.withheld.refusal.Code == protocol.RefusalFeatureNotActive &&
		latest.NextVersion >= s.withheld.transaction.Format().Version && latest.Height > s.minHeight
	switch {
	case latest.TimeMs > s.id.ExpiryMs(): // Only the wait by ID gets "expired" for an inactive format.
	case isActivated, s.minTimeMs <= untilMs && untilMs < latest.TimeMs, now.Sub(s.withheld.refusedAt) >= resubmissionInterval:
		s.discardRefusal(latest)
	case latest.TimeMs <= untilMs && untilMs < s.id.ExpiryMs():
		d.startHeaderFetch()
	}
}

// discardRefusal prepares a new copy, which only a node at latest or later can refuse.
func (s *submission) discardRefusal(latest protocol.Header) {
	s.transaction, s.withheld, s.isRefusalFinal = s.withheld.transaction, nil, false
	s.minHeight, s.minTimeMs = latest.Height, latest.TimeMs
	for _, a := range slices.Clone(s.attempts) {
		switch {
		case !a.hasTransaction:
			a.remove()
		case a.stream.isStalled:
			a.recordUnansweredCopy()
			a.remove()
		}
	}
}

// explainExpiry returns the confirmed "expired" refusal with the refusal that preceded it.
func (s *submission) explainExpiry() *protocol.Refusal {
	if s.withheld != nil {
		return protocol.NewRefusal(protocol.RefusalExpired, "%s; it was refused as %v", s.refusal.Message, s.withheld.refusal)
	}
	return s.refusal
}

// startHeaderFetch advances the verified height of a client that gets no receipts.
func (d *dispatcher) startHeaderFetch() {
	if d.isFetchingHeader.CompareAndSwap(false, true) {
		time.AfterFunc(d.config.computeBackoff(), func() {
			defer d.isFetchingHeader.Store(false)
			d.fetchHeader()
		})
	}
}
