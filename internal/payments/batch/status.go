package batch

import (
	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

// Status is what is known about a row.
type Status uint8

// The statuses. With the first three the payment ID may be open, so the row can still be paid.
const (
	// StatusNotSent means that no transaction of this batch can pay the row.
	StatusNotSent Status = iota
	// StatusUnknown means that a transaction of this batch has no verified outcome.
	StatusUnknown
	// StatusFailed has a verified receipt of failure: this batch moved nothing.
	StatusFailed
	// StatusPaid has a verified receipt of success for a transaction of this batch.
	StatusPaid
	// StatusPaidEarlier is StatusPaid by a transaction that the state directory does not record.
	StatusPaidEarlier
	// StatusConflict means that a payment with the row's ID and other contents succeeded.
	StatusConflict
	// StatusConsumed means that a payment with the row's ID succeeded, and no node shows which.
	StatusConsumed
	// StatusCanceled means that no payment with the row's ID can succeed.
	StatusCanceled
	// StatusPaidByApproval is StatusPaid for a transaction that another machine may have sent too, and may report as StatusPaid.
	StatusPaidByApproval
	// StatusTooOld means that the ledger may have dropped the ID's record, so the row may be paid and can no longer be sent.
	StatusTooOld
)

var statusNames = [...]string{"not_sent", "unknown", "failed", "paid", "paid_earlier", "conflict", "consumed", "canceled", "paid_by_approval", "too_old"}

func (s Status) String() string { return statusNames[s] }

// outcome is a status with its evidence.
type outcome struct {
	status Status
	detail string
	// transactionID is that of a receipt. Without one, the fields from here on are zero.
	transactionID protocol.TransactionID
	position      client.Position
	blockTimeMs   uint64
}

var tooOldOutcome = outcome{status: StatusTooOld, detail: "the creation time is before the retention of payment records: the account's statement shows whether the ID was paid"}

func newOutcome(status Status, receipt *protocol.Receipt) outcome {
	header := &receipt.Block.Header
	return outcome{
		status: status, detail: receipt.Result.Code.String(), transactionID: receipt.Result.ID,
		position: client.Position{Height: header.Height, Index: receipt.Index}, blockTimeMs: header.TimeMs,
	}
}

func (r *Row) getOutcome() outcome {
	switch a := r.attempt; {
	case r.closedKey != nil:
		return *r.closedKey
	case a != nil && (a.mayHavePaid() || a.instruction == r.instruction):
		return a.outcome
	default:
		return outcome{}
	}
}

func (r *Row) getStatus() Status { return r.getOutcome().status }
