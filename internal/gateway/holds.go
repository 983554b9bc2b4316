package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
)

// ReserveRequest holds an amount for To.
type ReserveRequest struct {
	PaymentRequest
	// DurationMs is from one second to 30 days. A repetition must have the same, and keeps the first deadline.
	DurationMs uint64 `json:"duration_ms"`
	// Resolver and HashLock are optional, as in client.Reservation.
	Resolver protocol.Address `json:"resolver,omitzero"`
	HashLock *protocol.Hash   `json:"hash_lock,omitzero"`
}

// HoldName names a hold, and the account of the gateway that ends it.
type HoldName struct {
	Account   protocol.Address `json:"account"`
	Payer     protocol.Address `json:"payer"`
	PaymentID string           `json:"payment_id"`
	// MessageDigest is optional. If the hold has another, the request is refused.
	MessageDigest *protocol.Hash `json:"message_digest,omitzero"`

	// terms is optional, and spares the read of the hold.
	terms *hold.Hold
	// preimage is that of a settlement.
	preimage []byte
}

// SettleRequest pays a hold to its payee.
type SettleRequest struct {
	HoldName
	// Amount is optional, by default all of the hold, and needs Asset. If the hold has another asset, the request is refused.
	Amount *string `json:"amount,omitzero"`
	Asset  string  `json:"asset,omitzero"`
	// Preimage is hexadecimal, and required by a hash lock.
	Preimage string `json:"preimage,omitzero"`
}

// RejectRequest releases a hold.
type RejectRequest struct {
	HoldName
	Reason string `json:"reason,omitzero"`
}

// Hold is the terms of a hold, and what is known of its end.
type Hold struct {
	Payer         protocol.Address `json:"payer"`
	PaymentID     string           `json:"payment_id"`
	Payee         protocol.Address `json:"payee"`
	Asset         string           `json:"asset"`
	Amount        string           `json:"amount"`
	Deadline      time.Time        `json:"deadline"`
	Resolver      protocol.Address `json:"resolver,omitzero"`
	HashLock      protocol.Hash    `json:"hash_lock,omitzero"`
	Reference     string           `json:"reference,omitzero"`
	MessageDigest protocol.Hash    `json:"message_digest,omitzero"`
	// SettledAmount, ReturnedAmount and RejectionReason are empty until they apply.
	SettledAmount   string `json:"settled_amount,omitzero"`
	ReturnedAmount  string `json:"returned_amount,omitzero"`
	RejectionReason string `json:"rejection_reason,omitzero"`
}

func newHold(state client.HoldState, asset Asset) *Hold {
	converted := &Hold{
		Payer: state.Payer, PaymentID: state.ID, Payee: state.Payee, Asset: asset.Code, Amount: asset.formatAmount(state.Amount), Deadline: convertTime(state.DeadlineMs),
		Resolver: state.Resolver, HashLock: state.HashLock, Reference: state.Reference, MessageDigest: state.MessageDigest, RejectionReason: state.Reason,
	}
	if !state.SettledAmount.IsZero() {
		converted.SettledAmount = asset.formatAmount(state.SettledAmount)
	}
	if !state.ReturnedAmount.IsZero() {
		converted.ReturnedAmount = asset.formatAmount(state.ReturnedAmount)
	}
	return converted
}

func newHoldOutcome(result client.HoldResult, asset Asset) Outcome {
	outcome := Outcome{Status: Status(result.Status), Payer: result.Payer, PaymentID: result.ID, Hold: newHold(result.HoldState, asset)}
	return outcome.withBlock(result.Block, result.Receipt)
}

// convertHoldResult returns StatusOpen for a transaction that has failed without changing the ID.
func convertHoldResult(result client.HoldResult, err error, asset Asset) Outcome {
	failure, isFailure := errors.AsType[*client.FailureError](err)
	switch {
	case err == nil:
		outcome := newHoldOutcome(result, asset)
		outcome.IsAsRequested = true
		return outcome
	case errors.Is(err, client.ErrHoldEnded):
		outcome := newHoldOutcome(result, asset)
		outcome.Reason = "hold_" + string(result.Status)
		return outcome
	case errors.Is(err, client.ErrPaymentConsumed): // No hold has used an idempotency key.
		return Outcome{Status: StatusConflict, Reason: protocol.ResultPaymentConflict.String(), Message: "the payment ID was paid before the account's migration"}
	case isFailure:
		resolution := client.Resolution{Status: client.ClassifyReceipt(failure.Receipt.Result.Code, false), Block: failure.Receipt.Block}
		return convertPaymentResult(client.PaymentResult{Resolution: resolution, Receipt: failure.Receipt}, failure.Unwrap())
	default:
		return convertPaymentResult(client.PaymentResult{}, err)
	}
}

// Reserve returns the status of the hold, StatusFailed, StatusConflict or StatusUnknown.
func (s *Service) Reserve(ctx context.Context, request ReserveRequest) (Outcome, error) {
	return s.runWrite(ctx, "reserve", func(ctx context.Context) (Outcome, error) {
		p, signers, err := s.preparePayment(ctx, request.Identity, &request.Contents)
		if err != nil {
			return Outcome{}, err
		}
		r, err := buildReservation(request, p)
		if err != nil {
			return Outcome{}, err
		} else if err := s.requireRecords(ctx, "a hold"); err != nil {
			return Outcome{}, err
		}
		asset := s.assets.Load().byID[r.Transfer.Asset]
		return s.submitUntilFinal(ctx, p, signers, func() Outcome {
			result, err := s.ledger.Reserve(ctx, r, signers...)
			return convertHoldResult(result, err, asset)
		}), nil
	})
}

func buildReservation(request ReserveRequest, p client.Payment) (client.Reservation, error) {
	r := client.Reservation{
		ID: p.ID, From: p.From, Reference: p.Reference, MessageDigest: p.MessageDigest, CreatedAt: p.CreatedAt,
		Transfer: p.Operation.(protocol.Transfer), Duration: time.Duration(request.DurationMs) * time.Millisecond, Resolver: request.Resolver,
	}
	if request.DurationMs < hold.MinDurationMs || request.DurationMs > hold.MaxDurationMs {
		return r, NewError(CodeInvalidRequest, "duration_ms is %d, expected %d to %d", request.DurationMs, hold.MinDurationMs, hold.MaxDurationMs)
	}
	if request.HashLock != nil {
		if r.HashLock = *request.HashLock; r.HashLock == (protocol.Hash{}) {
			return r, NewError(CodeInvalidRequest, "hash_lock is all zeros, expected the SHA-256 of a preimage")
		}
	}
	_, err := r.BuildOperation(r.From, time.Now())
	return r, checkInput(err, r.Resolver.Validate())
}

// Settle returns the status of the hold, StatusConflict or StatusUnknown. StatusReserved comes with the
// reason for which the settlement has failed. Without the hold, its error has CodeNotFound.
func (s *Service) Settle(ctx context.Context, request SettleRequest) (Outcome, error) {
	request.preimage, _ = hex.DecodeString(request.Preimage) // buildSettle reports the error.
	outcome, err := s.endHold(ctx, "settle", request.HoldName, func(terms hold.Hold, asset Asset) (submitEndFunc, error) {
		settle, err := s.buildSettle(ctx, request, terms, asset)
		return func(ctx context.Context, signers []protocol.Signer) (client.HoldResult, error) {
			return s.ledger.SettleHold(ctx, request.Account, settle, signers...)
		}, err
	})
	if outcome.Status == StatusSettled && !outcome.IsAsRequested {
		outcome.Status = StatusConflict
	}
	return outcome, err
}

func (s *Service) buildSettle(ctx context.Context, request SettleRequest, terms hold.Hold, asset Asset) (settle hold.Settle, err error) {
	settle = hold.Settle{Hold: terms, Amount: terms.Amount}
	if request.Asset != "" || request.Amount != nil {
		if named, err := s.FindAsset(ctx, request.Asset); err != nil {
			return settle, err
		} else if named != asset {
			return settle, NewError(CodeInvalidRequest, "asset is %s, but the hold is in %s", named.Code, asset.Code)
		}
	}
	if request.Amount != nil {
		if settle.Amount, err = asset.parseAmount("amount", *request.Amount); err != nil {
			return settle, err
		} else if settle.Amount.Compare(terms.Amount) > 0 {
			return settle, NewError(CodeInvalidRequest, "amount is %s, but the hold has %s", *request.Amount, asset.formatAmount(terms.Amount))
		}
	}
	if settle.Preimage, err = hex.DecodeString(request.Preimage); err != nil {
		return settle, NewError(CodeInvalidRequest, "preimage is not hexadecimal: %v", err)
	}
	return settle, checkInput(settle.Validate(request.Account))
}

// Reject is Settle for a rejection.
func (s *Service) Reject(ctx context.Context, request RejectRequest) (Outcome, error) {
	return s.endHold(ctx, "reject", request.HoldName, func(terms hold.Hold, _ Asset) (submitEndFunc, error) {
		reject := hold.Reject{Hold: terms, Reason: request.Reason}
		return func(ctx context.Context, signers []protocol.Signer) (client.HoldResult, error) {
			return s.ledger.RejectHold(ctx, request.Account, reject, signers...)
		}, checkInput(reject.Validate(request.Account))
	})
}

type submitEndFunc func(context.Context, []protocol.Signer) (client.HoldResult, error)

func (s *Service) endHold(ctx context.Context, operation string, name HoldName, prepare func(hold.Hold, Asset) (submitEndFunc, error)) (Outcome, error) {
	return s.runWrite(ctx, operation, func(ctx context.Context) (Outcome, error) {
		signers, err := s.findSigners(ctx, "account", name.Account)
		if err != nil {
			return Outcome{}, err
		}
		terms, asset, err := s.findHoldTerms(ctx, name)
		if err != nil {
			return Outcome{}, err
		}
		submit, err := prepare(terms, asset)
		if err != nil {
			return Outcome{}, err
		}
		result, err := submit(ctx, signers)
		outcome := convertHoldResult(result, err, asset)
		if outcome.Status == StatusOpen && result.Receipt != nil && result.Receipt.Result.Code != protocol.ResultUnauthorized {
			// The ledger reports a freeze or a pause only for a hold that is still reserved.
			outcome.Status, outcome.Hold = StatusReserved, newHold(client.HoldState{Hold: terms}, asset)
		} else if outcome.Status == StatusOpen {
			outcome.Status = StatusUnknown
		}
		outcome.Payer, outcome.PaymentID = terms.Payer, terms.ID
		return outcome, nil
	})
}

// findHoldTerms reads nothing for a hold that the feed has recently reported as reserved.
func (s *Service) findHoldTerms(ctx context.Context, name HoldName) (terms hold.Hold, asset Asset, err error) {
	terms, isCached := s.feed.findReservedHold(name.Payer, name.PaymentID)
	if name.terms != nil {
		terms = *name.terms
	} else if !isCached {
		state, err := s.readHold(ctx, name.Payer, name.PaymentID)
		if err != nil {
			return terms, asset, err
		}
		terms = state.Hold
	}
	// Anyone who has the preimage settles a hold with a hash lock, but a limited token must not act for other accounts.
	// This precedes every other check, because their errors state the terms.
	opensHashLock := terms.HasHashLock() && len(name.preimage) > 0 && sha256.Sum256(name.preimage) == terms.HashLock
	if !s.hasParty(ctx, terms) && (!opensHashLock || hasAccountLimit(ctx)) {
		return terms, asset, newNoHoldError(name.Payer, name.PaymentID)
	} else if name.MessageDigest != nil && *name.MessageDigest != terms.MessageDigest {
		return terms, asset, NewError(CodeInvalidRequest, "message_digest is %s, but the hold has %s", name.MessageDigest, terms.MessageDigest)
	}
	asset, err = s.findAssetByID(ctx, terms.Asset)
	return terms, asset, err
}

func (s *Service) hasParty(ctx context.Context, terms hold.Hold) bool {
	return slices.ContainsFunc(terms.ListParties(), func(party protocol.Address) bool { return s.HasAccount(ctx, party) })
}

func newNoHoldError(payer protocol.Address, id string) error {
	return NewError(CodeNotFound, "payer %s has no hold with payment ID %q that concerns an account of this gateway and token", payer, id)
}

func (s *Service) readHold(ctx context.Context, payer protocol.Address, id string) (client.HoldState, error) {
	if payer == (protocol.Address{}) {
		return client.HoldState{}, NewError(CodeInvalidRequest, "payer is required")
	} else if err := validateID("payment_id", id); err != nil {
		return client.HoldState{}, err
	} else if err := s.requireRecords(ctx, "a hold"); err != nil {
		return client.HoldState{}, err
	}
	state, err := confirmAbsence(ctx, s,
		func() (client.HoldState, error) { return s.ledger.GetHold(ctx, payer, id) },
		func(_ client.HoldState, err error) bool { return errors.Is(err, client.ErrNoHold) })
	if errors.Is(err, client.ErrNoHold) {
		return state, newNoHoldError(payer, id)
	} else if err != nil {
		return state, fmt.Errorf("read the hold: %w", err)
	}
	return state, nil
}

// GetHold returns the proven status and terms of a hold whose payer, payee or resolver is an account of the gateway.
// It reports CodeNotFound only from a block that is no older than the call.
func (s *Service) GetHold(ctx context.Context, payer protocol.Address, id string) (Outcome, error) {
	return runCall(ctx, s, func(ctx context.Context) (Outcome, error) { return s.readHoldOutcome(ctx, payer, id) })
}

func (s *Service) readHoldOutcome(ctx context.Context, payer protocol.Address, id string) (Outcome, error) {
	state, err := s.readHold(ctx, payer, id)
	if err != nil {
		return Outcome{}, err
	}
	return s.convertHoldState(ctx, state)
}

// convertHoldState hides a hold to which the caller is no party.
func (s *Service) convertHoldState(ctx context.Context, state client.HoldState) (Outcome, error) {
	if !s.hasParty(ctx, state.Hold) {
		return Outcome{}, newNoHoldError(state.Payer, state.ID)
	}
	asset, err := s.findAssetByID(ctx, state.Asset)
	return newHoldOutcome(client.HoldResult{HoldState: state}, asset), err
}
