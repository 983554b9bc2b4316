package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

// Status is what the ledger proves about a payment ID.
type Status string

// The statuses. All but StatusReserved, StatusOpen and StatusUnknown are final.
const (
	// StatusPaid means that this request or an earlier one has paid exactly these contents.
	StatusPaid Status = "paid"
	// StatusFailed means that the ID is canceled: nothing has moved under it, and nothing ever will.
	StatusFailed Status = "failed"
	// StatusConflict means that the ID is used with other contents, or that the hold is settled with another amount.
	StatusConflict Status = "conflict"
	StatusReserved Status = "reserved"
	StatusSettled  Status = "settled"
	StatusRejected Status = "rejected"
	StatusExpired  Status = "expired"
	// StatusOpen answers only a read: the ID has no record yet, and a request in progress can still use it.
	StatusOpen Status = "open"
	// StatusUnknown means that the request may have taken effect, or may still. Repeat it.
	StatusUnknown Status = "unknown"
)

// The values of Outcome.Reason that are neither a protocol.ResultCode nor a protocol.RefusalCode.
const (
	// ReasonCanceled is that of a StatusFailed whose cause only an earlier request has seen.
	ReasonCanceled = "canceled"
	// ReasonNoAnswer is that of a StatusUnknown that no node has explained.
	ReasonNoAnswer = "no_answer"
	// ReasonPaidTwice is that of a StatusPaid whose ID a client of release 4 has paid too, before protocol version 6.
	ReasonPaidTwice = "paid_twice"
)

// Outcome is the verified state of a payment ID.
type Outcome struct {
	Status Status `json:"status"`
	// Payer is the account to which PaymentID belongs.
	Payer     protocol.Address `json:"payer"`
	PaymentID string           `json:"payment_id"`
	// Reason is a code, such as insufficient_funds, for a request that has not had its effect, or ReasonPaidTwice. Message explains it.
	Reason  string `json:"reason,omitzero"`
	Message string `json:"message,omitzero"`
	// Height and Time are those of a block at which the ID had Status.
	Height uint64    `json:"height,omitzero"`
	Time   time.Time `json:"time,omitzero"`
	// TransactionID is set if the transaction of this very request has succeeded.
	TransactionID string `json:"transaction_id,omitzero"`
	// Hold is set with the statuses of a hold, and in the conflict of a settlement.
	Hold *Hold `json:"hold,omitzero"`
	// IsAsRequested means that a write has had its effect, through this request or an earlier one.
	IsAsRequested bool `json:"-"`
}

func (o Outcome) withBlock(block *protocol.CertifiedHeader, receipt *protocol.Receipt) Outcome {
	if block != nil {
		o.Height, o.Time = block.Header.Height, convertTime(block.Header.TimeMs)
	}
	if receipt != nil && receipt.Result.Code == protocol.ResultSucceeded {
		o.TransactionID = receipt.Result.ID.String()
	}
	return o
}

// newUnknownOutcome explains err, or else the result code of receipt.
func newUnknownOutcome(receipt *protocol.Receipt, err error) Outcome {
	outcome := Outcome{Status: StatusUnknown, Reason: cmp.Or(string(client.GetRefusalCode(err)), ReasonNoAnswer)}
	if receipt != nil && !errors.Is(err, client.ErrOutcomeUnknown) {
		outcome.Reason = receipt.Result.Code.String()
	}
	if err != nil {
		outcome.Message = err.Error()
	}
	return outcome
}

// convertPaymentResult returns StatusOpen for a transaction that has failed without closing the ID.
func convertPaymentResult(result client.PaymentResult, err error) Outcome {
	outcome := Outcome{}.withBlock(result.Block, result.Receipt)
	switch {
	case errors.Is(err, client.ErrPaymentConflict):
		outcome.Status, outcome.Reason, outcome.Message = StatusConflict, protocol.ResultPaymentConflict.String(), err.Error()
	case client.GetRefusalCode(err) == protocol.RefusalUnknownSender:
		outcome.Status, outcome.Reason, outcome.Message = StatusOpen, string(protocol.RefusalUnknownSender), err.Error()
	case err != nil:
		return newUnknownOutcome(result.Receipt, err)
	case result.Status == client.PaymentPaid:
		outcome.Status, outcome.IsAsRequested = StatusPaid, true
	case result.Status == client.PaymentCanceled:
		outcome.Status, outcome.Reason = StatusFailed, ReasonCanceled
	case result.Status == client.PaymentOpen:
		outcome.Status, outcome.Reason = StatusOpen, result.Receipt.Result.Code.String()
	case result.Status.IsHold():
		outcome.Status, outcome.Reason, outcome.Message = StatusConflict, protocol.ResultPaymentConflict.String(), "the payment ID belongs to a hold"
	default:
		return newUnknownOutcome(result.Receipt, nil)
	}
	// The status holds either way, but the caller must learn of a double payment, and of a cancel to repeat.
	if result.Release4KeyError != nil && outcome.Message == "" {
		outcome.Message = result.Release4KeyError.Error()
	}
	if errors.Is(result.Release4KeyError, client.ErrPaidByRelease4Too) && outcome.Status == StatusPaid {
		outcome.Reason = ReasonPaidTwice
	}
	return outcome
}

// submitUntilFinal runs submit, which uses the ID and the transfer of p, and never returns StatusOpen.
//
// A failed transaction does not make "not paid" final: a copy of the gateway that was killed may have signed
// another, which stays valid for minutes and succeeds once funds arrive. So the failure is reported only
// after the ledger has canceled the ID. If that other transaction wins the race, the ID is closed by it,
// and a second submission compares the contents.
func (s *Service) submitUntilFinal(ctx context.Context, p client.Payment, signers []protocol.Signer, submit func() Outcome) Outcome {
	outcome := submit()
	if outcome.Status == StatusOpen {
		outcome = s.closeFailedID(ctx, p, signers, outcome, submit)
	}
	outcome.Payer, outcome.PaymentID = p.From, p.ID
	return outcome
}

func (s *Service) closeFailedID(ctx context.Context, p client.Payment, signers []protocol.Signer, failure Outcome, submit func() Outcome) Outcome {
	// A refusal is only one node's claim, with which a faulty node must not end a valid payment.
	isRefusal := failure.Reason == string(protocol.RefusalUnknownSender)
	if isRefusal {
		if balance, err := s.ledger.GetBalance(ctx, p.From, p.Operation.(protocol.Transfer).Asset); err != nil || balance.Exists {
			failure.Status = StatusUnknown
			return failure
		}
	}
	result, err := s.ledger.CancelPayment(ctx, p, signers...)
	if err == nil && result.Status == client.PaymentCanceled {
		if isRefusal {
			failure.Reason = protocol.ResultInsufficientFunds.String()
		}
		failure.Status, failure.Message = StatusFailed, "the payment ID is canceled, so another attempt needs a new one"
		return failure.withBlock(result.Block, nil)
	}
	if err == nil || errors.Is(err, client.ErrPaymentConflict) {
		if outcome := submit(); outcome.Status != StatusOpen {
			return outcome
		}
		err = errors.New("the ID was closed and is open again, because its record has been pruned")
	}
	return Outcome{Status: StatusUnknown, Reason: failure.Reason, Message: "this attempt has not succeeded, but another one still can: " + err.Error()}
}
