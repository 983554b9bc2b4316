package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

// Identity names a payment, a hold or a return of one of the gateway's accounts.
type Identity struct {
	// From is the paying account, to which PaymentID belongs.
	From      protocol.Address `json:"from"`
	PaymentID string           `json:"payment_id"`
	// CreatedAt is optional, and is client.Payment.CreatedAt: every repetition must have the same.
	CreatedAt time.Time `json:"created_at,omitzero"`
}

// Contents is what a payment moves, and what it is compared by.
type Contents struct {
	To protocol.Address `json:"to"`
	// Asset is a code, and Amount a decimal string such as "12.50".
	Asset         string        `json:"asset"`
	Amount        string        `json:"amount"`
	Reference     string        `json:"reference,omitzero"`
	MessageDigest protocol.Hash `json:"message_digest,omitzero"`
}

// PaymentRequest is a transfer.
type PaymentRequest struct {
	Identity
	Contents
}

// ReturnRequest repays a part of a transfer or a settled hold. From is its payee, and To its payer.
type ReturnRequest struct {
	PaymentRequest
	OriginalPaymentID string `json:"original_payment_id"`
	Reason            string `json:"reason,omitzero"`
	// Original is optional. Without it, the return of a transfer needs a node that has the transfer's block.
	Original *Original `json:"original,omitzero"`
}

// Original repeats the credit event of the payment that a return repays.
type Original struct {
	Amount        string        `json:"amount"`
	Reference     string        `json:"reference,omitzero"`
	MessageDigest protocol.Hash `json:"message_digest,omitzero"`
}

// StatusQuery names a payment ID of any payer.
type StatusQuery struct {
	Identity
	// Contents is required unless From is an account of the gateway. Without it, StatusPaid says nothing about what was paid.
	Contents *Contents
}

// buildPayment validates identity and contents, which may be nil.
func (s *Service) buildPayment(ctx context.Context, identity Identity, contents *Contents) (client.Payment, error) {
	p := client.Payment{ID: identity.PaymentID, From: identity.From, CreatedAt: identity.CreatedAt}
	if err := validateID("payment_id", p.ID); err != nil {
		return p, err
	} else if !p.CreatedAt.IsZero() {
		if lead := p.CreatedAt.Sub(s.ledger.EstimateBlockTime(ctx)); lead > protocol.MaxCreationLeadMs*time.Millisecond {
			return p, NewError(CodeInvalidRequest, "created_at is %s in the future, expected at most %s", lead.Round(time.Second), protocol.MaxCreationLeadMs*time.Millisecond)
		}
	}
	if contents == nil {
		_, err := p.BuildCancel(0)
		return p, checkInput(err)
	} else if contents.To == (protocol.Address{}) {
		return p, NewError(CodeInvalidRequest, "to is required")
	}
	asset, err := s.FindAsset(ctx, contents.Asset)
	if err != nil {
		return p, err
	}
	amount, err := asset.parseAmount("amount", contents.Amount)
	if err != nil {
		return p, err
	}
	p.Operation, p.Reference, p.MessageDigest = protocol.Transfer{To: contents.To, Asset: asset.ID, Amount: amount}, contents.Reference, contents.MessageDigest
	_, err = p.BuildOperation()
	return p, checkInput(err, contents.To.Validate())
}

func validateID(field, id string) error {
	if id == "" {
		return NewError(CodeInvalidRequest, "%s is required", field)
	} else if err := record.ValidateID(id); err != nil {
		return NewError(CodeInvalidRequest, "%s: %v", field, err)
	}
	return nil
}

// preparePayment is buildPayment that also returns the signers of identity.From.
func (s *Service) preparePayment(ctx context.Context, identity Identity, contents *Contents) (client.Payment, []protocol.Signer, error) {
	signers, err := s.findSigners(ctx, "from", identity.From)
	if err != nil {
		return client.Payment{}, nil, err
	}
	p, err := s.buildPayment(ctx, identity, contents)
	return p, signers, err
}

// Pay returns StatusPaid, StatusFailed, StatusConflict or StatusUnknown.
func (s *Service) Pay(ctx context.Context, request PaymentRequest) (Outcome, error) {
	return s.runWrite(ctx, "pay", func(ctx context.Context) (Outcome, error) {
		p, signers, err := s.preparePayment(ctx, request.Identity, &request.Contents)
		if err != nil {
			return Outcome{}, err
		}
		return s.submitUntilFinal(ctx, p, signers, func() Outcome { return convertPaymentResult(s.ledger.PayOnce(ctx, p, signers...)) }), nil
	})
}

// Return has the statuses of Pay. Without the original, its error has CodeNotFound.
func (s *Service) Return(ctx context.Context, request ReturnRequest) (Outcome, error) {
	return s.runWrite(ctx, "return", func(ctx context.Context) (Outcome, error) {
		p, signers, err := s.preparePayment(ctx, request.Identity, &request.Contents)
		if err != nil {
			return Outcome{}, err
		}
		r, err := s.buildReturn(ctx, request, p)
		if errors.Is(err, client.ErrPaymentConflict) || errors.Is(err, client.ErrPaymentConsumed) {
			return s.submitUntilFinal(ctx, p, signers, func() Outcome { return convertPaymentResult(client.PaymentResult{}, err) }), nil
		} else if err != nil {
			return Outcome{}, err
		}
		return s.submitUntilFinal(ctx, p, signers, func() Outcome { return convertPaymentResult(s.ledger.ReturnPayment(ctx, r, signers...)) }), nil
	})
}

func (s *Service) buildReturn(ctx context.Context, request ReturnRequest, p client.Payment) (r client.Return, err error) {
	transfer := p.Operation.(protocol.Transfer)
	r = client.Return{
		ID: p.ID, From: p.From, Reference: p.Reference, MessageDigest: p.MessageDigest, CreatedAt: p.CreatedAt,
		Payer: transfer.To, OriginalID: request.OriginalPaymentID, Amount: transfer.Amount, Reason: request.Reason,
	}
	if err := validateID("original_payment_id", r.OriginalID); err != nil {
		return r, err
	} else if err := s.requireRecords(ctx, "a return"); err != nil {
		return r, err
	}
	if original := request.Original; original != nil {
		label := hold.Label{ID: r.OriginalID, Reference: original.Reference, MessageDigest: original.MessageDigest}
		r.Original = &client.OriginalPayment{Asset: transfer.Asset, Original: hold.Original{Label: label}}
		r.Original.Amount, err = s.assets.Load().byID[transfer.Asset].parseAmount("original.amount", original.Amount)
	} else {
		r.Original, err = confirmAbsence(ctx, s,
			func() (*client.OriginalPayment, error) { return s.ledger.FindOriginal(ctx, r.From, r) },
			func(_ *client.OriginalPayment, err error) bool { return errors.Is(err, client.ErrNoOriginal) })
	}
	if errors.Is(err, client.ErrNoOriginal) && hasAccountLimit(ctx) {
		// The SDK's message names the payee of another account's payment.
		return r, NewError(CodeNotFound, "no listed node has a transfer or a settled hold from %s to %s with payment ID %q", r.Payer, r.From, r.OriginalID)
	}
	if err != nil {
		return r, err
	} else if r.Original.Asset != transfer.Asset {
		return r, NewError(CodeInvalidRequest, "asset is %s, but payment %q was in another asset", request.Asset, r.OriginalID)
	}
	_, err = r.BuildOperation(r.From)
	return r, checkInput(err)
}

// Cancel closes a payment ID unless it is used. It returns StatusFailed, StatusPaid, the status of a hold, or StatusUnknown.
func (s *Service) Cancel(ctx context.Context, identity Identity) (Outcome, error) {
	return s.runWrite(ctx, "cancel", func(ctx context.Context) (Outcome, error) {
		p, signers, err := s.preparePayment(ctx, identity, nil)
		if err != nil {
			return Outcome{}, err
		} else if err := s.requireRecords(ctx, "a cancel"); err != nil {
			return Outcome{}, err
		}
		result, err := s.ledger.CancelPayment(ctx, p, signers...)
		var outcome Outcome
		if err == nil {
			outcome, err = s.convertResolution(ctx, p, result.Resolution)
		}
		if err != nil {
			outcome = newUnknownOutcome(result.Receipt, err)
		}
		outcome.Payer, outcome.PaymentID, outcome.IsAsRequested = p.From, p.ID, outcome.Status == StatusFailed
		return outcome.withBlock(nil, result.Receipt), nil
	})
}

// GetStatus returns the proven status of a payment ID. It reports StatusOpen only from a block that is no older than the call.
func (s *Service) GetStatus(ctx context.Context, query StatusQuery) (Outcome, error) {
	return runCall(ctx, s, func(ctx context.Context) (Outcome, error) {
		if query.From == (protocol.Address{}) {
			return Outcome{}, NewError(CodeInvalidRequest, "payer is required")
		} else if !s.HasAccount(ctx, query.From) && (query.Contents == nil || !s.HasAccount(ctx, query.Contents.To)) {
			return Outcome{}, NewError(CodeUnknownAccount, "payer %s is not an account of this gateway and token, so to must be one, with asset and amount", query.From)
		}
		p, err := s.buildPayment(ctx, query.Identity, query.Contents)
		if err != nil {
			return Outcome{}, err
		}
		if hasAccountLimit(ctx) && !s.HasAccount(ctx, p.From) {
			return s.readStatusAsPayee(ctx, p)
		}
		return confirmAbsence(ctx, s,
			func() (Outcome, error) { return s.readStatus(ctx, p) },
			func(outcome Outcome, err error) bool { return err == nil && outcome.Status == StatusOpen })
	})
}

func (s *Service) readStatus(ctx context.Context, p client.Payment) (Outcome, error) {
	resolution, err := s.ledger.GetPaymentStatus(ctx, p)
	if err != nil {
		return Outcome{}, err
	}
	return s.convertResolution(ctx, p, resolution)
}

// readStatusAsPayee gives one answer for every ID that has not paid or held for the caller, so that
// a limited token cannot tell which IDs another account has used.
func (s *Service) readStatusAsPayee(ctx context.Context, p client.Payment) (Outcome, error) {
	isHidden := func(outcome Outcome, err error) bool {
		if err != nil {
			return ConvertError(err).Code == CodeNotFound
		}
		return outcome.Status != StatusPaid && outcome.Hold == nil
	}
	outcome, err := confirmAbsence(ctx, s, func() (Outcome, error) { return s.readStatus(ctx, p) }, isHidden)
	if isHidden(outcome, err) {
		return Outcome{Status: StatusUnknown, Payer: p.From, PaymentID: p.ID, Message: "these contents are not proven to be paid, and the token excludes the payer"}, nil
	}
	return outcome, err
}

func (s *Service) convertResolution(ctx context.Context, p client.Payment, resolution client.Resolution) (Outcome, error) {
	outcome := Outcome{Payer: p.From, PaymentID: p.ID}.withBlock(resolution.Block, nil)
	switch status := resolution.Status; {
	case status.IsHold():
		return s.readHoldOutcome(ctx, p.From, p.ID)
	case status == client.PaymentPaid, status == client.PaymentOpen, status == client.PaymentConflict:
		outcome.Status = Status(status)
	case status == client.PaymentCanceled:
		outcome.Status, outcome.Reason = StatusFailed, ReasonCanceled
	default:
		outcome.Status, outcome.Message = StatusUnknown, fmt.Sprintf("the ledger's status is %q; only the payer's statement shows what was paid", status)
	}
	return outcome, nil
}
