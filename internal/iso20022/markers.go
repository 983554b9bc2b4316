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
func (m *Message) DeriveIDMarker(debtor string) Marker {
	return newMarker(hashFields("MsgId", debtor, m.ID), m.contentDigest)
}

// DeriveContentKey returns the key whose cancel records that a request may have signed m's transactions.
func (m *Message) DeriveContentKey() protocol.IdempotencyKey {
	hash := hashFields("content", string(m.contentDigest[:]))
	return protocol.IdempotencyKey{Series: protocol.Series(hash[:])}
}

// DeriveDebtorKey returns the key whose cancel records that an account pays for a Transaction.Debtor.
func DeriveDebtorKey(debtor string) protocol.IdempotencyKey {
	hash := hashFields("debtor", debtor)
	return protocol.IdempotencyKey{Series: protocol.Series(hash[:])}
}

// Registration is what an account cancels a key for before it pays.
//
// The customers of one bank share the first agent of their pacs.008, but may each have a row and an account. Such an account
// therefore registers only its Row. It also registers anyRow, so that a request reads the rows in no other account.
type Registration struct {
	Debtor string
	// Row is empty if the account pays for all of Debtor.
	Row string
}

// anyRow is no identifier, because XML has no such character.
const anyRow = "\x00"

// DeriveKey returns the key whose cancel records r.
func (r Registration) DeriveKey() protocol.IdempotencyKey {
	if r.Row == "" {
		return DeriveDebtorKey(r.Debtor)
	}
	hash := hashFields("debtor", r.Debtor, r.Row)
	return protocol.IdempotencyKey{Series: protocol.Series(hash[:])}
}

// ListOwnRegistrations returns those that t.Payer needs before it pays t.
func (t *Transaction) ListOwnRegistrations() []Registration {
	if t.payerRow == "" {
		return []Registration{{Debtor: t.Debtor}}
	}
	return []Registration{{t.Debtor, anyRow}, {t.Debtor, t.payerRow}}
}

// ListDebtorRegistrations returns those of which an account has at least one if it has paid t, under any accounts file.
func (t *Transaction) ListDebtorRegistrations() []Registration {
	if len(t.furtherPayers) == 0 {
		return []Registration{{Debtor: t.Debtor}}
	}
	return []Registration{{Debtor: t.Debtor}, t.GetAnyRowRegistration()}
}

// GetAnyRowRegistration returns the one without which an account has paid under none of ListRowRegistrations.
func (t *Transaction) GetAnyRowRegistration() Registration { return Registration{t.Debtor, anyRow} }

// ListRowRegistrations returns one for each identifier after t.Debtor with which an accounts file can select the payer of t.
func (t *Transaction) ListRowRegistrations() (registrations []Registration) {
	for _, identifier := range t.furtherPayers {
		registrations = append(registrations, Registration{t.Debtor, identifier})
	}
	return registrations
}
