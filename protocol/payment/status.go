package payment

import (
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
)

// Status is what the ledger shows about a payment with an ID or an idempotency key.
type Status string

// The statuses of a payment. Package client describes each.
const (
	StatusOpen     Status = "open"
	StatusPaid     Status = "paid"
	StatusConflict Status = "conflict"
	StatusConsumed Status = "consumed"
	StatusCanceled Status = "canceled"
	StatusUnknown  Status = "unknown"
)

// The statuses of a hold.
const (
	StatusReserved Status = "reserved"
	StatusSettled  Status = "settled"
	StatusRejected Status = "rejected"
	StatusExpired  Status = "expired"
)

var holdStatuses = map[record.Status]Status{
	record.StatusReserved: StatusReserved, record.StatusSettled: StatusSettled, record.StatusRejected: StatusRejected, record.StatusExpired: StatusExpired,
}

// IsHold reports whether s is the status of a hold.
func (s Status) IsHold() bool {
	return s == StatusReserved || s == StatusSettled || s == StatusRejected || s == StatusExpired
}

// FindHoldStatus returns the status of the hold with the record stored, after a block with time timeMs. A
// hold is expired once that time exceeds its deadline, even if no transaction has released its funds yet.
func FindHoldStatus(stored *record.Record, timeMs uint64) Status {
	if stored.Status == record.StatusReserved && timeMs > codec.NewReader(stored.HoldContents).Uint64() {
		return StatusExpired
	}
	return holdStatuses[stored.Status]
}

// AccountKey is an idempotency key with its account.
type AccountKey struct {
	Account protocol.Address
	Key     protocol.IdempotencyKey
}

// ListClosingKeys returns the keys that decide the status of p, which has a format of version 6 or only
// Account, ID and Key. The key of Account is last, and must be read last: release 5 cancels the key of
// release 4 after it has paid, so a payment between reads in the other order would look canceled.
func (p Payment) ListClosingKeys() (keys []AccountKey) {
	accounts := p.ListAuthorizingAccounts()
	if p.ID != "" && p.BuildOperation() != nil {
		keys = append(keys, AccountKey{accounts[0], DeriveRelease4Key(p.ID, p.BuildOperation(), p.Reference)})
	}
	for _, account := range accounts {
		if account != p.Account {
			keys = append(keys, AccountKey{account, p.Key})
		}
	}
	return append(keys, AccountKey{p.Account, p.Key})
}

// DecideStatus returns the status of p from the record of its key and the statuses of ListClosingKeys. If a payment has
// succeeded, it also returns the key that it consumed. If p has no legs, StatusPaid says nothing about the contents.
// The caller must then apply NeedsWatermark.
func (p Payment) DecideStatus(stored record.Record, getStatus func(AccountKey) keyed.Status) (_ Status, consumed AccountKey) {
	if p.ID != "" && stored.Status.IsConsumed() {
		return p.compareRecord(&stored), AccountKey{p.Account, p.Key}
	}
	status := StatusOpen
	for _, key := range p.ListClosingKeys() {
		keyStatus, isOthersID := getStatus(key), p.ID != "" && key.Key == p.Key && key.Account != p.Account
		if keyStatus == keyed.StatusConsumed {
			return StatusConsumed, key
		} else if keyStatus == keyed.StatusCanceled && !isOthersID {
			status = StatusCanceled
		}
	}
	return status, consumed
}

// compareRecord returns the status of p if a payment or a reservation has written stored for its ID.
func (p Payment) compareRecord(stored *record.Record) Status {
	var contents codec.Writer
	if p.Hold != nil {
		p.Hold.EncodeContents(&contents)
	}
	switch {
	case p.Hold != nil && !hold.IsRepetition(contents, stored.HoldContents), p.Hold == nil && len(p.Legs) > 0 && stored.Digest != p.ComputeDigest():
		return StatusConflict
	case stored.Status.IsHold():
		return holdStatuses[stored.Status]
	default:
		return StatusPaid
	}
}

// NeedsWatermark reports whether status holds only while p's creation time is not below the watermark, and is otherwise
// StatusUnknown: p may then be paid, and its record pruned before the ID was paid or canceled again.
func (p Payment) NeedsWatermark(status Status, stored record.Record) bool {
	return p.CreatedMs != 0 && (status == StatusOpen || status == StatusCanceled || (status == StatusConflict || status.IsHold()) && stored.CreatedMs != p.CreatedMs)
}

// UsesKeyOf reports whether a success of p consumes p.Key under account.
func (p Payment) UsesKeyOf(account protocol.Address) bool {
	if p.Hold != nil {
		return p.Hold.Payer == account
	}
	return p.Account == account || p.HasRecordFormat && p.ID == "" && slices.ContainsFunc(p.Legs, func(leg Leg) bool { return leg.Debits(account) })
}
