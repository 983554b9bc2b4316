package client

import (
	"errors"
	"slices"
	"time"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// maxKeyChecks bounds the concurrent calls of checkMissingKeys. Others wait for a later tick.
const maxKeyChecks = 16

// recordUnansweredCopy notes that the node of a will not report its outcome.
func (a *attempt) recordUnansweredCopy() {
	s := a.submission
	s.hasUnansweredCopy, s.admissibleUntilMs = true, max(s.admissibleUntilMs, a.maxBlockTimeMs)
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

// advanceWithheldRefusal ends the wait for an unanswered copy before its expiry.
// Versions, assets and balance entries are never removed. If a block at or after
// admissibleUntilMs still lacks the one that the refusal names, no correct node has
// admitted the copy or will. If a block has it, the refusal is obsolete.
func (d *dispatcher) advanceWithheldRefusal(s *submission, now time.Time) {
	if s.refusedTransaction == nil || s.expiryClaimCount > 0 || s.isCheckingKeys {
		return
	}
	latest, isInactive := d.verifier.history.getLatest(), s.refusal.Code == protocol.RefusalFeatureNotActive
	switch {
	case isInactive && latest.NextVersion >= s.refusedTransaction.Format().Version:
		s.discardRefusal(latest.Height)
	case !isInactive && len(s.missingKeys) == 0:
	case slices.ContainsFunc(s.attempts, func(a *attempt) bool { return a.hasTransaction }):
	case latest.TimeMs < s.admissibleUntilMs:
		d.startHeaderFetch()
	case isInactive:
		d.finishSubmission(s, nil, s.refusal)
	case !now.Before(s.retryAt) && d.keyCheckCount < maxKeyChecks:
		s.isCheckingKeys = true
		d.keyCheckCount++
		go d.checkMissingKeys(s, s.missingKeys)
	}
}

// checkMissingKeys returns or discards the refusal of s according to proofs of keys.
// Meanwhile s only awaits its ID, so no later copy can exist.
func (d *dispatcher) checkMissingKeys(s *submission, keys []protocol.Hash) {
	var value []byte
	var err error
	for index := 0; index < len(keys) && value == nil && err == nil; index++ {
		value, err = d.fetchState(keys[index])
	}
	d.mutex.Lock()
	defer d.unlock()
	d.keyCheckCount--
	s.isCheckingKeys, s.retryAt = false, time.Now().Add(d.config.computeBackoff())
	switch {
	case err != nil || s.refusedTransaction == nil || s.expiryClaimCount > 0:
	case value == nil:
		d.finishSubmission(s, nil, s.refusal)
	default:
		s.discardRefusal(d.verifier.history.getLatest().Height)
	}
}

// listMissingKeys returns state keys whose joint absence makes every node refuse
// the transaction with code, or nil if there are none.
func listMissingKeys(transaction *protocol.Transaction, code protocol.RefusalCode) (keys []protocol.Hash) {
	decoded, err := payment.Decode(transaction.Body())
	if err != nil || len(decoded.Legs) == 0 {
		return nil
	}
	if code == protocol.RefusalUnknownAsset {
		return []protocol.Hash{protocol.ComputeAssetKey(slices.Max(decoded.ListAssets()))}
	}
	for _, leg := range decoded.Legs {
		// The issuer, who signs a mint or a burn, needs no balance.
		if code == protocol.RefusalUnknownSender && leg.From != nil && leg.To != nil {
			keys = append(keys, protocol.ComputeBalanceKey(*leg.From, leg.Asset))
		}
	}
	return keys
}

// discardRefusal resumes a submission whose refusal is obsolete at height. Without
// a new copy it would wait for its expiry.
func (s *submission) discardRefusal(height uint64) {
	s.transaction, s.refusedTransaction, s.isRefusalFinal, s.minHeight = s.refusedTransaction, nil, false, height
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
			_, _ = d.fetchState(protocol.Hash{}) // Any proof has the latest header. A later tick repeats a failed call.
		})
	}
}
