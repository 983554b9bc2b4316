package client

import (
	"slices"
	"time"

	"nerova.example/ledger/protocol"
)

// recordUnansweredCopy notes that the node of a will not report its outcome.
func (d *dispatcher) recordUnansweredCopy(a *attempt, now time.Time) {
	s := a.submission
	s.hasUnansweredCopy = true
	if a.hasTransaction {
		verifiedHeight, _ := d.verifier.history.getProgress()
		s.unansweredAt, s.unansweredHeight = now, max(s.unansweredHeight, verifiedHeight)
	}
}

// checkInactiveFeature reports whether a withheld "feature_not_active" can be
// returned without waiting for the expiry. The version never decreases, so if a
// block that is later than the unanswered copy still lacks the feature, no node
// admitted that copy. The block must be later by both height and time, because
// a node's height can lag and the local clock can be wrong.
func (d *dispatcher) checkInactiveFeature(s *submission) bool {
	if !s.hasUnansweredCopy || !s.isRefusalFinal || s.refusal.Code != protocol.RefusalFeatureNotActive {
		return false
	}
	latest := d.verifier.history.getLatest()
	if latest.NextVersion >= s.requiredVersion || slices.ContainsFunc(s.attempts, func(a *attempt) bool { return a.hasTransaction }) {
		return false
	}
	if latest.Height > maxHeartbeatLag && latest.Height-maxHeartbeatLag > s.unansweredHeight &&
		latest.TimeMs > uint64(s.unansweredAt.UnixMilli()) {
		return true
	}
	d.startHeaderFetch()
	return false
}

// resumeAfterActivation discards a withheld "feature_not_active" once the feature
// is active. The unanswered copy may now commit, so the refusal can never be
// returned, and without a new copy the submission would wait for its expiry.
func (d *dispatcher) resumeAfterActivation(s *submission) {
	if s.refusedTransaction == nil || s.refusal.Code != protocol.RefusalFeatureNotActive {
		return
	}
	latest := d.verifier.history.getLatest()
	if latest.NextVersion < s.requiredVersion {
		return
	}
	s.transaction, s.refusedTransaction, s.isRefusalFinal, s.minHeight = s.refusedTransaction, nil, false, latest.Height
	for _, a := range slices.Clone(s.attempts) {
		if !a.hasTransaction {
			a.remove()
		}
	}
}

// startHeaderFetch advances the verified height of a client that gets no receipts.
func (d *dispatcher) startHeaderFetch() {
	if d.isFetchingHeader.CompareAndSwap(false, true) {
		time.AfterFunc(d.config.computeBackoff(), func() {
			defer d.isFetchingHeader.Store(false)
			d.fetchLatestHeader()
		})
	}
}
