package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/payment"
)

// acceptingStatuses are those of an outgoing pacs.002 that settle a hold, and neutralStatuses those that leave it reserved.
var (
	acceptingStatuses = []iso20022.Status{"ACCP", "ACSP", "ACSC", "ACCC", "ACWP"}
	neutralStatuses   = []iso20022.Status{"ACTC", "PDNG", "RCVD"}
)

func hasCode(err error, code Code) bool { return err != nil && ConvertError(err).Code == code }

// reserveCreditTransfer reserves a transaction of an outgoing pacs.008.
func (e *execution) reserveCreditTransfer(ctx context.Context, transaction *iso20022.Transaction) (iso20022.Outcome, error) {
	request := ReserveRequest{PaymentRequest: buildPaymentRequest(transaction), DurationMs: uint64(cmp.Or(e.HoldDuration, DefaultHoldDuration).Milliseconds())}
	getHold := e.findHold
	// takeOverIDs selects an account without a key only if that has a record of the ID.
	if e.holds[newHoldKey(request.From, request.PaymentID)] == nil && len(e.config.Accounts[request.From]) > 0 {
		if outcome, err := e.Reserve(ctx, request); err != nil || outcome.Status != StatusConflict {
			return e.translateDebit(ctx, outcome, err)
		}
		getHold = e.GetHold
	}
	// The duration is no part of the message, so a hold that differs only in that is this payment.
	outcome, err := getHold(ctx, request.From, request.PaymentID)
	if hasCode(err, CodeNotFound) || err == nil && e.compareHold(transaction, outcome.Hold) != nil {
		return conflictOutcome, nil
	}
	return translateOutcome(outcome, err)
}

// compareHold returns how terms differ from the hold that a transaction of a pacs.008 asks for, or nil.
func (e *execution) compareHold(transaction *iso20022.Transaction, terms *Hold) *iso20022.Reason {
	switch {
	case terms.Payee != transaction.Payee.Address:
		return iso20022.NewReason(iso20022.CodeCreditorAccount, "the reservation is for account %s, and the message for %s", terms.Payee, transaction.Payee.Address)
	case !transaction.IsEqual(terms.Amount, terms.Asset):
		return newAmountMismatch(transaction.Money, terms.Amount, terms.Asset)
	case terms.MessageDigest != transaction.Digest || terms.Reference != transaction.SelectReference():
		return iso20022.NewReason(iso20022.CodeNarrative, "the message differs from the one whose digest the payer has put on the ledger")
	case terms.Resolver != protocol.Address{} || terms.HashLock != protocol.Hash{}:
		return iso20022.NewReason(iso20022.CodeForbidden, "the reservation has a resolver or a hash lock, so the payee cannot settle it")
	default:
		return nil
	}
}

func newAmountMismatch(stated iso20022.Money, amount, asset string) *iso20022.Reason {
	return iso20022.NewReason(iso20022.CodeWrongAmount, "the payment is %s %s, and the message states %s %s", amount, asset, stated.Amount, stated.Currency)
}

// explainUnknown reports a payment whose status the message does not let the gateway read.
func explainUnknown(defect *iso20022.Reason) (iso20022.Outcome, error) {
	return iso20022.Outcome{Status: iso20022.StatusPending, Reason: defect}, nil
}

// translateRead is translateOutcome for a read. A payment that is absent may still be on its way.
func translateRead(outcome Outcome, err error) (iso20022.Outcome, error) {
	if hasCode(err, CodeNotFound) {
		return translateOutcome(Outcome{Status: StatusOpen}, nil)
	} else if err == nil && outcome.Status == StatusPaid {
		return iso20022.Outcome{Status: iso20022.StatusSettled}, nil
	}
	return translateOutcome(outcome, err)
}

// checkCreditTransfer compares a transaction of an incoming pacs.008 with its hold.
func (e *execution) checkCreditTransfer(ctx context.Context, transaction *iso20022.Transaction) (iso20022.Outcome, error) {
	if transaction.Defect != nil {
		return explainUnknown(transaction.Defect)
	} else if payee := transaction.Payee; !e.HasAccount(ctx, payee.Address) {
		return explainUnknown(iso20022.NewReason(iso20022.CodeCreditorAccount, "the payee %s is not an account of this gateway and token", payee.Identifier))
	}
	outcome, err := e.findHold(ctx, transaction.Payer.Address, transaction.PaymentID)
	if err == nil {
		if difference := e.compareHold(transaction, outcome.Hold); difference != nil {
			return newRejectedOutcome(difference), nil
		}
	}
	return translateRead(outcome, err)
}

// findPayment returns the payment that a transaction of a pacs.002 or pacs.028 names, and makes its payer that of transaction.
func (e *execution) findPayment(ctx context.Context, transaction *iso20022.Transaction) (outcome Outcome, err error) {
	for _, payer := range transaction.Original.Payers {
		if _, isRead := e.holds[newHoldKey(payer.Address, transaction.PaymentID)]; !isRead && e.HasAccount(ctx, payer.Address) {
			outcome, err = e.GetStatus(ctx, StatusQuery{Identity: Identity{From: payer.Address, PaymentID: transaction.PaymentID}})
		} else {
			outcome, err = e.findHold(ctx, payer.Address, transaction.PaymentID)
		}
		if outcome.Status == StatusFailed {
			// Another account may have paid an ID that is taken over.
			if isTakenOver, err := e.isTakenOver(ctx, outcome); err != nil {
				return Outcome{}, err
			} else if isTakenOver {
				outcome = Outcome{Status: StatusOpen}
			}
		}
		if outcome.Status != StatusOpen && !hasCode(err, CodeNotFound) {
			transaction.Payer = payer
			break
		}
	}
	return outcome, err
}

// compareOriginal returns how terms, which may be nil, differ from what transaction quotes of them, or nil.
func compareOriginal(transaction *iso20022.Transaction, terms *Hold) *iso20022.Reason {
	switch stated, reference := transaction.Original.Money, transaction.SelectReference(); {
	case terms == nil:
		return nil
	case stated != iso20022.Money{} && !stated.IsEqual(terms.Amount, terms.Asset):
		return newAmountMismatch(stated, terms.Amount, terms.Asset)
	case reference != "" && reference != terms.Reference:
		return iso20022.NewReason(iso20022.CodeNoOriginal, "the payment has the EndToEndId %q, and the message states %q", terms.Reference, reference)
	default:
		return nil
	}
}

// reportStatus answers a transaction of a pacs.028 or of an incoming pacs.002 from the ledger.
func (e *execution) reportStatus(ctx context.Context, transaction *iso20022.Transaction) (iso20022.Outcome, error) {
	if transaction.Defect != nil {
		return explainUnknown(transaction.Defect)
	}
	outcome, err := e.findPayment(ctx, transaction)
	if difference := compareOriginal(transaction, outcome.Hold); difference != nil {
		return explainUnknown(difference)
	}
	return translateRead(outcome, err)
}

// applyStatus settles or rejects the hold that a transaction of an outgoing pacs.002 names. The outcome is always that of the payment.
func (e *execution) applyStatus(ctx context.Context, transaction *iso20022.Transaction) (iso20022.Outcome, error) {
	status := transaction.Original.Status
	if transaction.Defect != nil || slices.Contains(neutralStatuses, status) {
		return e.reportStatus(ctx, transaction)
	}
	outcome, err := e.findPayment(ctx, transaction)
	difference := compareOriginal(transaction, outcome.Hold)
	// A message that differs from its hold is the very reason to reject that hold.
	if difference != nil && (status != iso20022.StatusRejected || outcome.Status == StatusSettled) {
		return explainUnknown(difference)
	} else if err != nil || outcome.Status != StatusReserved {
		return translateRead(outcome, err)
	}
	name := HoldName{Account: outcome.Hold.Payee, Payer: outcome.Payer, PaymentID: outcome.PaymentID}
	if state := e.holds[newHoldKey(name.Payer, name.PaymentID)]; state != nil {
		name.terms = &state.Hold
	}
	switch {
	case status == iso20022.StatusRejected:
		outcome, err = e.Reject(ctx, RejectRequest{HoldName: name, Reason: cmp.Or(transaction.Original.ReasonCode, iso20022.CodeNarrative)})
	case slices.Contains(acceptingStatuses, status):
		outcome, err = e.Settle(ctx, SettleRequest{HoldName: name})
	default:
		return explainUnknown(iso20022.NewReason(iso20022.CodeFormat, "the status %q neither accepts nor rejects the payment, which is still reserved", status))
	}
	if hasCode(err, CodeUnknownAccount) || hasCode(err, CodeInvalidRequest) {
		return explainUnknown(iso20022.NewReason(iso20022.CodeForbidden, "the payment is still reserved: %s", ConvertError(err).Message))
	}
	return translateOutcome(outcome, err)
}

// buildReturnOf returns the return that a transaction of a pacs.004 describes, or the reason why there can be none.
func (e *execution) buildReturnOf(ctx context.Context, transaction *iso20022.Transaction) (client.Return, *iso20022.Reason, error) {
	transfer, defect := e.convertMoney(transaction.Money)
	if defect = cmp.Or(transaction.Defect, defect); defect != nil {
		return client.Return{}, defect, nil
	}
	stated := transaction.Original
	r := client.Return{
		ID: stated.ReturnPaymentID, From: transaction.Payee.Address, Reference: stated.ReturnID, MessageDigest: transaction.Digest,
		Payer: transaction.Payer.Address, OriginalID: transaction.PaymentID, Amount: transfer.Amount, Reason: stated.ReasonCode,
	}
	original, err := runCall(ctx, e.Service, func(ctx context.Context) (*client.OriginalPayment, error) {
		return confirmAbsence(ctx, e.Service,
			func() (*client.OriginalPayment, error) { return e.ledger.FindOriginal(ctx, r.From, r) },
			func(_ *client.OriginalPayment, err error) bool { return errors.Is(err, client.ErrNoOriginal) })
	})
	if hasCode(err, CodeNotFound) {
		return r, iso20022.NewReason(iso20022.CodeNoOriginal, "%s", ConvertError(err).Message), nil
	} else if err != nil {
		return r, nil, err
	}
	asset, err := e.findAssetByID(ctx, original.Asset)
	terms := &Hold{Asset: asset.Code, Amount: asset.formatAmount(original.Amount), Reference: original.Reference}
	if original.Asset != transfer.Asset || transfer.Amount.Compare(original.Amount) > 0 {
		return r, newAmountMismatch(transaction.Money, terms.Amount, terms.Asset), err
	}
	// A payment can be returned in full only once. Without a RtrId, an equal part in another message may be a second return.
	if r.Original = original; stated.ReturnID == "" && transfer.Amount != original.Amount {
		r.MessageDigest = e.message.BindDigest(transaction.Digest)
	}
	return r, compareOriginal(transaction, terms), err
}

// payReturn pays a transaction of an outgoing pacs.004.
func (e *execution) payReturn(ctx context.Context, transaction *iso20022.Transaction) (iso20022.Outcome, error) {
	r, defect, err := e.buildReturnOf(ctx, transaction)
	switch {
	case err != nil:
		return iso20022.Outcome{}, err
	case defect != nil && r.Original == nil:
		return e.explainMissingOriginal(ctx, r, defect)
	case defect != nil:
		return newRejectedOutcome(defect), nil
	}
	return translateOutcome(e.Return(ctx, ReturnRequest{
		PaymentRequest: PaymentRequest{
			Identity{From: r.From, PaymentID: r.ID},
			Contents{To: r.Payer, Asset: transaction.Currency, Amount: transaction.Amount, Reference: r.Reference, MessageDigest: r.MessageDigest},
		},
		OriginalPaymentID: r.Original.ID, Reason: r.Reason,
		Original: &Original{Amount: e.assets[transaction.Currency].formatAmount(r.Original.Amount), Reference: r.Original.Reference, MessageDigest: r.Original.MessageDigest},
	}))
}

// explainMissingOriginal rejects r only if its original is a hold for r.From, which is then not settled. Otherwise, the
// accounts file may have had another address for either party, with which an earlier request has made this return.
func (e *execution) explainMissingOriginal(ctx context.Context, r client.Return, defect *iso20022.Reason) (iso20022.Outcome, error) {
	outcome, err := e.GetHold(ctx, r.Payer, r.OriginalID)
	if err == nil && outcome.Hold.Payee == r.From && outcome.Status != StatusSettled {
		return newRejectedOutcome(defect), nil
	} else if err != nil && !hasCode(err, CodeNotFound) {
		return iso20022.Outcome{}, err
	}
	return explainUnknown(defect)
}

// checkReturn compares a transaction of an incoming pacs.004 with the ledger's record of the return.
func (e *execution) checkReturn(ctx context.Context, transaction *iso20022.Transaction) (iso20022.Outcome, error) {
	if payer := transaction.Payer; payer != nil && !e.HasAccount(ctx, payer.Address) {
		return explainUnknown(iso20022.NewReason(iso20022.CodeDebtorAccount, "the original payer %s is not an account of this gateway and token", payer.Identifier))
	}
	r, defect, err := e.buildReturnOf(ctx, transaction)
	if err != nil {
		return iso20022.Outcome{}, err
	} else if defect != nil {
		return explainUnknown(defect)
	}
	operation, err := r.BuildOperation(r.From)
	if err != nil {
		return explainUnknown(iso20022.NewReason(iso20022.CodeNarrative, "%v", err))
	}
	outcome, err := runCall(ctx, e.Service, func(ctx context.Context) (Outcome, error) {
		resolutions, err := confirmAbsence(ctx, e.Service,
			func() ([]client.Resolution, error) {
				return e.ledger.ResolvePayments(ctx, r.From, []protocol.Operation{operation})
			},
			func(resolutions []client.Resolution, err error) bool {
				return err == nil && resolutions[0].Status == client.PaymentOpen
			})
		if connect.CodeOf(err) == connect.CodePermissionDenied {
			return e.findReturnCredit(ctx, operation, r.From)
		} else if err != nil {
			return Outcome{}, err
		}
		return e.convertResolution(ctx, client.Payment{ID: r.ID, From: r.From}, resolutions[0])
	})
	if outcome.Status == StatusConflict {
		return newRejectedOutcome(iso20022.NewReason(iso20022.CodeNarrative, "the message differs from the return that the payee has put on the ledger")), nil
	}
	return translateRead(outcome, err)
}

// findReturnCredit compares expected, a return by account, with its recipient's statement. That is all that a limited node token can read.
func (e *execution) findReturnCredit(ctx context.Context, expected hold.Return, account protocol.Address) (Outcome, error) {
	credit, err := confirmAbsence(ctx, e.Service,
		func() (*client.CommittedTransaction, error) {
			return e.ledger.FindCredit(ctx, expected.Transfer.To, account, expected.ID)
		},
		func(credit *client.CommittedTransaction, err error) bool { return credit == nil && err == nil })
	if credit == nil || err != nil {
		return Outcome{Status: StatusOpen}, err
	}
	actual, err := payment.Decode(credit.Body)
	if err != nil {
		return Outcome{}, err
	} else if actual.Original == nil || *actual.Original != expected.Original || actual.MessageDigest != expected.MessageDigest {
		return Outcome{Status: StatusConflict}, nil
	} else if leg := actual.Legs[0]; !leg.Credits(expected.Transfer.To) || leg.Asset != expected.Transfer.Asset || leg.Amount != expected.Transfer.Amount {
		return Outcome{Status: StatusConflict}, nil
	}
	return Outcome{Status: StatusPaid}, nil
}
