package iso20022

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

// markerKeyCount keys express 2^24 values, so one edit in 16 million has the value of its original.
const markerKeyCount = 4

// Marker stores a hash in one state entry of a paying account: the value is the choice of canceled keys in one range of a series.
//
// A request cancels its keys, then reads the range, and continues only if no other key is closed. Of two
// requests with different values, the one whose last cancel commits later sees a key of the other, so
// at most one continues. Requests with equal values never exclude each other, also after a crash.
type Marker [markerKeyCount]protocol.IdempotencyKey

func newMarker(name, value protocol.Hash) (marker Marker) {
	const choiceCount = keyed.RangeSize / markerKeyCount
	for index := range marker {
		marker[index] = protocol.IdempotencyKey{Series: protocol.Series(name[:]), Index: uint64(index*choiceCount + int(value[index])%choiceCount)}
	}
	return marker
}

// DeriveIDMarker returns the marker that binds m.ID to m's transactions. The customers of one bank
// may share its account and choose their MsgIds independently, so each Transaction.Debtor has its own.
func (m *Message) DeriveIDMarker(debtor string) Marker { return m.deriveIDMarkerIn(m.Scope, debtor) }

// DeriveUnscopedIDMarker returns the ID marker that m would have without its scope.
func (m *Message) DeriveUnscopedIDMarker(debtor string) Marker { return m.deriveIDMarkerIn("", debtor) }

func (m *Message) deriveIDMarkerIn(scope, debtor string) Marker {
	return newMarker(hashFields("MsgId", scope, debtor, m.ID), m.contentDigest)
}

// DeriveScopeMarker returns the marker that binds m's transactions to m.Scope. A message without a scope only reads it.
func (m *Message) DeriveScopeMarker() Marker {
	return newMarker(hashFields("scope", string(m.contentDigest[:])), hashFields(m.Scope))
}

// DeriveContentKey returns the key whose cancel records that m's transactions have been sent without a scope.
func (m *Message) DeriveContentKey() protocol.IdempotencyKey {
	hash := hashFields("content", string(m.contentDigest[:]))
	return protocol.IdempotencyKey{Series: protocol.Series(hash[:])}
}

// DeriveAliasKey returns the key whose cancel records that t.UnscopedID replaces the scoped t.PaymentID.
func (t *Transaction) DeriveAliasKey() protocol.IdempotencyKey {
	hash := hashFields("alias", t.PaymentID)
	return protocol.IdempotencyKey{Series: protocol.Series(hash[:])}
}
