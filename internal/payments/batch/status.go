package batch

import "nerova.example/ledger/protocol/keyed"

// Status is what is known about a row. StatusPaid, StatusConsumed and StatusCanceled
// are final. With any other, the key may be open, so another batch can pay the row.
type Status uint8

// The statuses. With the first two, this batch has paid the row or may have.
const (
	// StatusPaid has a verified receipt of success for a transaction of this batch.
	StatusPaid Status = iota
	// StatusUnknown means that a transaction of this batch has no verified outcome.
	StatusUnknown
	// StatusConsumed means that a payment with the row's key succeeded, and this batch has no receipt of it.
	StatusConsumed
	// StatusCanceled means that no payment with the row's key can succeed.
	StatusCanceled
	// StatusFailed has a verified receipt of failure: this batch moved nothing.
	StatusFailed
	// StatusNotSent means that no transaction of this batch can pay the row.
	StatusNotSent
)

var statusNames = [...]string{"paid", "unknown", "consumed", "canceled", "failed", "not_sent"}

func (s Status) String() string { return statusNames[s] }

func (r *Row) getStatus() Status {
	switch {
	case r.keyStatus == keyed.StatusConsumed || (r.attempt != nil && r.attempt.isReceiptPruned):
		return StatusConsumed
	case r.keyStatus == keyed.StatusCanceled:
		return StatusCanceled
	case r.attempt != nil:
		return r.attempt.status
	default:
		return StatusNotSent
	}
}
