package loadgen

import (
	"encoding/json"
	"fmt"
	"iter"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

// Outcome is what a client finally learned about one trace line.
type Outcome string

// The outcomes. The first two come with a verified receipt.
const (
	OutcomeSucceeded  Outcome = "succeeded"
	OutcomeFailed     Outcome = "failed"
	OutcomeRefused    Outcome = "refused"
	OutcomeUnanswered Outcome = "unanswered"
)

// HistoryRecord is one line of history.jsonl.
type HistoryRecord struct {
	Line uint64 `json:"line"`
	// AtMs is the scheduled send time; the actual one is AtMs + LatenessMs.
	AtMs       int64   `json:"at_ms"`
	LatenessMs int64   `json:"lateness_ms,omitempty"`
	DoneMs     int64   `json:"done_ms"`
	Outcome    Outcome `json:"outcome"`
	// Code names the failure or the refusal.
	Code string `json:"code,omitempty"`
	// Height, Index and BlockHash are set with a receipt.
	Height    uint64        `json:"height,omitempty"`
	Index     *uint32       `json:"index,omitempty"`
	BlockHash protocol.Hash `json:"block_hash,omitzero"`

	Op OperationKind `json:"op"`
	// Node is the endpoint that was tried first.
	Node int                    `json:"node"`
	ID   protocol.TransactionID `json:"id,omitzero"`
	// Payment is set for a line with a payment ID. ID is then that of the receipt's transaction.
	Payment *PaymentRecord `json:"payment,omitempty"`
	// Hold is set instead for a line that reserves, settles or rejects.
	Hold *HoldRecord `json:"hold,omitempty"`
	// OriginalLine is the line that first sent the bytes of a resubmission.
	OriginalLine uint64 `json:"original_line,omitempty"`
	// PaymentLine is equal in all lines that send or cancel one keyed payment or payment ID, if
	// there are several. It is the first of them.
	PaymentLine uint64 `json:"payment_line,omitempty"`
	// IsResubmitted means that a later line, on any machine, sends the same bytes.
	IsResubmitted bool `json:"is_resubmitted,omitempty"`
	// Version is the protocol version that the transaction requires.
	Version protocol.Version `json:"version"`
	// PermittedRefusal is set if the transaction's content can justify a refusal.
	PermittedRefusal protocol.RefusalCode `json:"permitted_refusal,omitempty"`
	// WasInactive means that a node answered feature_not_active, whatever the outcome.
	WasInactive bool `json:"was_inactive,omitempty"`
	// Error explains an unanswered line, or came with the result of PayOnce.
	Error string `json:"error,omitempty"`
}

// HasReceipt reports whether the client verified a receipt.
func (r *HistoryRecord) HasReceipt() bool {
	return r.Outcome == OutcomeSucceeded || r.Outcome == OutcomeFailed
}

// IsCall reports whether the SDK built the line's transactions.
func (r *HistoryRecord) IsCall() bool { return r.Payment != nil || r.Hold != nil }

// Nonce returns the transaction's nonce: the line that first sent it.
func (r *HistoryRecord) Nonce() uint64 {
	if r.Op == KindResubmit {
		return r.OriginalLine
	}
	return r.Line
}

func (r *HistoryRecord) setAnswer(receipt *protocol.Receipt, err error) {
	// An inconclusive refusal counts as one, so that the checker reports it if the transaction executes.
	if code := client.GetRefusalCode(err); code != "" {
		r.Outcome, r.Code = OutcomeRefused, string(code)
		return
	}
	if err != nil {
		r.Outcome, r.Error = OutcomeUnanswered, err.Error()
		return
	}
	r.Outcome, r.Height, r.Index = OutcomeSucceeded, receipt.Block.Header.Height, new(receipt.Index)
	r.BlockHash = receipt.Block.Certificate.BlockHash
	if code := receipt.Result.Code; code != protocol.ResultSucceeded {
		r.Outcome, r.Code = OutcomeFailed, code.String()
	}
}

// ReadHistory streams the records of a history file.
func ReadHistory(path string) iter.Seq2[HistoryRecord, error] {
	return readLines(path, parseHistoryRecord)
}

func parseHistoryRecord(_ uint64, text []byte) (record HistoryRecord, err error) {
	if err := json.Unmarshal(text, &record); err != nil {
		return record, err
	}
	if !record.HasReceipt() && record.Outcome != OutcomeRefused && record.Outcome != OutcomeUnanswered {
		return record, fmt.Errorf("outcome is %q, expected succeeded, failed, refused or unanswered", record.Outcome)
	}
	if record.HasReceipt() && (record.Height == 0 || record.Index == nil) {
		return record, fmt.Errorf("outcome is %s, but height or index is missing", record.Outcome)
	}
	return record, nil
}
