package client

import (
	"bytes"
	"errors"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

// isRefusalProven reports whether the bytes of s are invalid in every state, so
// that no copy can commit. It requires that the refusal is not disproved.
func isRefusalProven(s *submission, refusal *protocol.Refusal) bool {
	if refusal.Code == protocol.RefusalMalformed && s.transaction != nil {
		_, err := payment.Decode(s.transaction.Body())
		return err != nil && !errors.Is(err, payment.ErrUnknownFormat)
	}
	return refusal.Code == protocol.RefusalInvalidSignature || refusal.Code == protocol.RefusalWrongNetwork
}

// stateCondition is a predicate on the value of a state key, which is nil if the key is absent.
type stateCondition struct {
	key   protocol.Hash
	isMet func(value []byte) bool
}

func isAbsent(value []byte) bool { return value == nil }

// newMissingHoldCondition is met if the payer lacks the hold that ending names. Had a copy
// ended that hold, its record would be retained beyond the copy's expiry.
func newMissingHoldCondition(ending payment.Payment) stateCondition {
	return stateCondition{record.ComputeStateKey(ending.Hold.Payer, ending.Key.Series), func(value []byte) bool {
		var contents codec.Writer
		ending.Hold.EncodeContents(&contents)
		stored, err := record.Decode(value)
		return err == nil && !bytes.Equal(stored.HoldContents, contents)
	}}
}

// listRefusalConditions returns conditions that jointly make every node refuse
// s.transaction, or nil if state proofs cannot confirm code. Assets and balance entries
// are never removed, so conditions that a state meets were also met before it.
func (d *dispatcher) listRefusalConditions(s *submission, code protocol.RefusalCode) (conditions []stateCondition) {
	decoded, err := payment.Decode(s.transaction.Body())
	if decoded.EndsHold() && code == protocol.RefusalUnknownSender {
		return []stateCondition{newMissingHoldCondition(decoded)}
	} else if decoded.Kind == payment.KindReserve {
		decoded.Legs = []payment.Leg{{From: &decoded.Hold.Payer, To: &decoded.Hold.Payee, Asset: decoded.Hold.Asset}} // Nodes admit it as they would this transfer.
	}
	switch {
	case err != nil || len(decoded.Legs) == 0:
		return nil
	case code == protocol.RefusalUnknownAsset:
		return []stateCondition{{protocol.ComputeAssetKey(slices.Max(decoded.ListAssets())), isAbsent}}
	case code != protocol.RefusalUnknownSender:
		return nil
	}
	hasOtherIssuer := func(value []byte) bool {
		asset, err := protocol.DecodeAsset(value)
		// Governance may have replaced the issuer after a copy executed.
		return err == nil && asset.Issuer != decoded.Account && !d.verifier.history.haveAssetsChangedAfter(s.startHeight)
	}
	for _, leg := range decoded.Legs {
		if leg.From != nil && leg.To != nil {
			conditions = append(conditions, stateCondition{protocol.ComputeBalanceKey(*leg.From, leg.Asset), isAbsent})
		} else {
			conditions = append(conditions, stateCondition{protocol.ComputeAssetKey(leg.Asset), hasOtherIssuer})
		}
	}
	return conditions
}

// verifyConditions reports whether states at the verified height or later meet all conditions.
func (d *dispatcher) verifyConditions(conditions []stateCondition) (areMet bool, err error) {
	for _, condition := range conditions {
		if value, err := d.fetchState(condition.key); err != nil || !condition.isMet(value) {
			return false, err
		}
	}
	return true, nil
}
