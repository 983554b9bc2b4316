package loadgen

import (
	"cmp"
	"context"
	"crypto/sha256"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

// The codes of a line that the SDK refuses by the state of a hold, or of the payment to return.
const (
	CodeNoHold        = "no_hold"
	CodeHoldEnded     = "hold_ended"
	CodeNoOriginal    = "no_original"
	CodeAboveOriginal = "above_original"
)

var codesByError = map[error]string{
	client.ErrNoHold: CodeNoHold, client.ErrHoldEnded: CodeHoldEnded, client.ErrNoOriginal: CodeNoOriginal, hold.ErrAboveOriginal: CodeAboveOriginal,
}

// PaymentName identifies a payment or a hold.
type PaymentName struct {
	Payer protocol.Address `json:"payer"`
	ID    string           `json:"id"`
}

// HoldRecord is the part of a HistoryRecord that describes a call of Reserve, SettleHold or RejectHold.
type HoldRecord struct {
	// Call is KindReserve, KindSettle or KindReject, also in a repetition.
	Call OperationKind `json:"call"`
	Hold hold.Hold     `json:"terms"`
	// Amount is what a settlement asked for.
	Amount protocol.Amount `json:"amount,omitzero"`
	// Status, SettledAmount and StatusHeight are those of the client.HoldResult, if the call had one.
	Status        client.PaymentStatus `json:"status,omitempty"`
	SettledAmount protocol.Amount      `json:"settled_amount,omitzero"`
	StatusHeight  uint64               `json:"status_height,omitempty"`
	// IsConfirmed means that the call returned no error.
	IsConfirmed bool `json:"is_confirmed,omitempty"`
	// Signed lists every transaction that the call signed.
	Signed []Fingerprint `json:"signed,omitempty"`
}

// prepareHold is preparePayment for a reservation, or for the line that ends it. The deadline
// follows from the trace, so that line needs no answer to the reservation.
func (s *Signer) prepareHold(payer Payer, operation Operation, history *HistoryRecord) *paymentCall {
	leg, preimage := operation.Legs[0], []byte(nil)
	from, to := s.keys.getKey(leg.From), s.keys.getKey(leg.To)
	reservation := client.Reservation{
		ID: operation.PaymentID, Reference: operation.Reference, CreatedAt: s.convertCreationTime(operation),
		Transfer: protocol.Transfer{To: to.address, Asset: leg.Asset, Amount: leg.Amount},
		Duration: time.Duration(operation.DurationMs) * time.Millisecond, Deadline: time.UnixMilli(s.startMs + operation.deadlineMs),
	}
	if operation.HasHashLock {
		preimage = []byte(operation.PaymentID)
		reservation.HashLock = sha256.Sum256(preimage)
	}
	reserve, _ := reservation.BuildOperation(from.address, time.Time{}) // The call returns that error.
	described := &HoldRecord{Call: operation.holdCall, Hold: reserve.BuildHold(from.address)}
	history.Version, history.Hold = record.Version, described
	call, key := &paymentCall{}, to.key
	if described.Call == KindReserve {
		key = from.key
	}
	if described.Call == KindSettle {
		described.Amount = cmp.Or(operation.SettledAmount, leg.Amount)
	}
	call.send = func(ctx context.Context) {
		var result client.HoldResult
		var err error
		switch signer := (recordingSigner{key, call}); described.Call {
		case KindReserve:
			result, err = payer.Reserve(ctx, reservation, signer)
		case KindSettle:
			result, err = payer.SettleHold(ctx, protocol.Address{}, hold.Settle{Hold: described.Hold, Amount: described.Amount, Preimage: preimage}, signer)
		default:
			result, err = payer.RejectHold(ctx, protocol.Address{}, hold.Reject{Hold: described.Hold}, signer)
		}
		history.setHoldResult(result, err)
		described.Signed = call.closeSigners()
	}
	return call
}

func (r *HistoryRecord) setHoldResult(result client.HoldResult, err error) {
	if r.Hold.Status, r.Hold.SettledAmount, r.Hold.IsConfirmed = result.Status, result.SettledAmount, err == nil; result.Block != nil {
		r.Hold.StatusHeight = result.Block.Header.Height
	}
	r.setCallAnswer(result.Receipt, err)
	if result.Receipt == nil && err == nil {
		r.refuseByState(CodeHoldEnded)
	}
}

// refuseByState records an answer that an open loop must expect, because it sends a line whatever became of the earlier ones.
func (r *HistoryRecord) refuseByState(code string) {
	r.Outcome, r.Code, r.Error = OutcomeRefused, code, ""
}

// bindReturn lets the SDK look up the original, as the command does.
func bindReturn(original PaymentName, amount protocol.Amount) payFunc {
	return func(payer Payer, ctx context.Context, payment client.Payment, signers ...protocol.Signer) (client.PaymentResult, error) {
		return payer.ReturnPayment(ctx, client.Return{
			ID: payment.ID, Reference: payment.Reference, CreatedAt: payment.CreatedAt,
			Payer: original.Payer, OriginalID: original.ID, Amount: amount,
		}, signers...)
	}
}
