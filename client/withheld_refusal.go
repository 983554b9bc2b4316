package client

import (
	"math"
	"slices"
	"time"

	"nerova.example/ledger/protocol"
)

// A refusal is withheld while another node may have admitted a copy. Meanwhile the
// submission waits by ID. The refusal is returned only with proof that it applies to
// a block after which no such copy can be admitted. No number of claims replaces that.
// Even then it is inconclusive, because a faulty node can submit the bytes once the state changes.

const (
	// resubmissionInterval applies to a refusal without such proof, which may become obsolete.
	resubmissionInterval = 10 * time.Second
	// maxRefusalChecks bounds the concurrent calls of checkWithheldRefusal. Others wait for a later tick.
	maxRefusalChecks = 16
)

// withheldRefusal holds the transaction of a submission that waits by ID.
type withheldRefusal struct {
	transaction *protocol.Transaction
	refusal     *protocol.Refusal
	source      *endpoint
	refusedAt   time.Time
	// verifiedHeight is the client's verified height at refusedAt.
	verifiedHeight uint64
	conditions     []stateCondition
	isBeingChecked bool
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

// handleFinalRefusal returns or withholds the refusal of a node at s.minHeight or later.
func (d *dispatcher) handleFinalRefusal(s *submission, source *settleStream, refusal *protocol.Refusal, now time.Time) {
	if !s.options.isFirstSubmission && refusal.Code.LeavesOutcomeOpen() && source.estimateNodeTimeMs() > s.id.ExpiryMs() {
		// A node would refuse an inactive format forever. The wait by ID gets a final outcome.
		s.hasUnansweredCopy, s.admissibleUntilMs = true, math.MaxUint64
	}
	if s.computeUncertainUntilMs() == 0 && s.expiryClaimCount == 0 {
		d.finishSubmission(s, nil, refusal)
		return
	}
	s.isRefusalFinal, s.retryAt = true, now.Add(d.config.computeBackoff())
	if s.expiryClaimCount == 0 {
		s.refusal = refusal
	}
	if s.transaction != nil {
		s.transaction, s.withheld = nil, &withheldRefusal{
			transaction: s.transaction, refusal: refusal, source: source.endpoint, refusedAt: now, conditions: d.listRefusalConditions(s, refusal.Code),
			verifiedHeight: d.verifier.history.getLatest().Height,
		}
	}
}

// advanceWithheldRefusal ends the wait for an unanswered copy before its expiry.
func (d *dispatcher) advanceWithheldRefusal(s *submission, now time.Time) {
	withheld := s.withheld
	if withheld == nil || withheld.isBeingChecked || s.expiryClaimCount > 0 {
		return
	}
	latest, untilMs := d.verifier.history.getLatest(), s.computeUncertainUntilMs()
	claimsInactive := withheld.refusal.Code == protocol.RefusalFeatureNotActive
	isActive, isAdmissionOver := latest.NextVersion >= withheld.transaction.Format().Version, latest.TimeMs > untilMs
	// No correct node admits an inactive format, so a new header proves this refusal whatever other copies exist.
	awaitsNewHeader := claimsInactive && !isActive && latest.TimeMs <= s.id.ExpiryMs()
	switch {
	case claimsInactive && !isActive && isAdmissionOver, awaitsNewHeader && latest.Height > withheld.verifiedHeight:
		d.finishSubmission(s, nil, withheld.refusal)
	case len(withheld.conditions) > 0 && isAdmissionOver:
		if !now.Before(s.retryAt) && d.refusalCheckCount < maxRefusalChecks {
			withheld.isBeingChecked = true
			d.refusalCheckCount++
			go d.checkWithheldRefusal(s, withheld)
		}
	case latest.TimeMs > s.id.ExpiryMs(): // Only the wait by ID gets "expired" for an inactive format.
	case claimsInactive && isActive && latest.Height > s.minHeight, now.Sub(withheld.refusedAt) >= resubmissionInterval:
		s.discardRefusal(latest.Height)
	case awaitsNewHeader, !isAdmissionOver && untilMs < s.id.ExpiryMs():
		d.startHeaderFetch()
	}
}

// checkWithheldRefusal returns or discards the refusal of s according to state proofs.
// Meanwhile s only awaits its ID, so no later copy can exist.
func (d *dispatcher) checkWithheldRefusal(s *submission, withheld *withheldRefusal) {
	isProven, err := d.verifyConditions(withheld.conditions)
	d.mutex.Lock()
	defer d.unlock()
	d.refusalCheckCount--
	withheld.isBeingChecked = false
	switch now := time.Now(); {
	case isProven:
		d.finishSubmission(s, nil, withheld.refusal)
	case err != nil:
		s.retryAt = now.Add(d.config.computeBackoff())
	case s.group != nil && s.expiryClaimCount == 0:
		s.discardRefusal(d.verifier.history.getLatest().Height)
		// The source may be faulty, so it gets the next copy only if no other node answers in time.
		s.avoided, s.avoidedUntil = withheld.source, now.Add(d.config.computeSilenceTimeout())
		d.advanceSubmission(s, now)
	}
}

// discardRefusal prepares a new copy, which only a node at minHeight or later can refuse.
func (s *submission) discardRefusal(minHeight uint64) {
	s.transaction, s.withheld, s.isRefusalFinal, s.minHeight = s.withheld.transaction, nil, false, minHeight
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

// explainExpiry returns the "expired" refusal with the refusal that preceded it.
func (s *submission) explainExpiry() *protocol.Refusal {
	if s.withheld != nil {
		return protocol.NewRefusal(protocol.RefusalExpired, "%s; it was refused as %v", s.expiryRefusal.Message, s.withheld.refusal)
	}
	return s.expiryRefusal
}

// startHeaderFetch advances the verified height of a client that gets no receipts.
func (d *dispatcher) startHeaderFetch() {
	if d.isFetchingHeader.CompareAndSwap(false, true) {
		time.AfterFunc(d.config.computeBackoff(), func() {
			defer d.isFetchingHeader.Store(false)
			_, _ = d.fetchState(protocol.Hash{}) // Any proof has the latest header. A later tick repeats a failed call.
		})
	}
}
