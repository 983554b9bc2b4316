package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

// The statuses of a hold. A hold ends exactly once, so all but the first are final.
const (
	HoldReserved = payment.StatusReserved
	HoldSettled  = payment.StatusSettled
	HoldRejected = payment.StatusRejected
	// HoldExpired means that the block time has exceeded the deadline; see also HoldState.IsReleased.
	HoldExpired = payment.StatusExpired
)

var (
	// ErrNoHold means that the payer has no record of the hold: it was not reserved, or has been pruned. A limited token also gets it for the holds of others.
	ErrNoHold = errors.New("the payer has no such hold")
	// ErrHoldEnded means that the hold has ended in another way than the call needs. It comes with a complete HoldResult.
	ErrHoldEnded = errors.New("the hold has ended")
)

// FailureError reports a transaction that is committed and has changed nothing, for example with protocol.ResultInsufficientFunds.
type FailureError struct{ Receipt *protocol.Receipt }

func (e *FailureError) Error() string { return "transaction failed: " + e.Receipt.Result.Code.String() }

// Unwrap returns ErrPaymentConflict, ErrPaymentTooOld, ErrNotMigrated and the like, if the result code has such an error.
func (e *FailureError) Unwrap() error {
	code := e.Receipt.Result.Code
	return cmp.Or(errorsByResultCode[code], map[protocol.ResultCode]error{
		protocol.ResultPaymentConflict: ErrPaymentConflict, protocol.ResultKeyConsumed: ErrPaymentConsumed, protocol.ResultUnknownHold: ErrNoHold,
	}[code])
}

// Reservation is a hold that begins at most once, however often it is reserved.
type Reservation struct {
	// ID, From, Reference, MessageDigest and CreatedAt are as in Payment. A hold and a payment cannot share an ID.
	ID            string
	From          protocol.Address
	Reference     string
	MessageDigest protocol.Hash
	CreatedAt     time.Time
	// Transfer has the payee and the greatest amount that it can receive.
	Transfer protocol.Transfer
	// Duration is from one second to 30 days.
	Duration time.Duration
	// Deadline is optional, and by default Duration after the current block time. A repetition may have another.
	Deadline time.Time
	// Resolver is optional: the account that settles the hold in place of the payee. Both can reject it.
	Resolver protocol.Address
	// HashLock is optional: the SHA-256 of the preimage with which anyone settles the hold, and without which nobody does.
	HashLock protocol.Hash
}

// maxEstimateLag exceeds the age that the latest block has when it arrives, by which EstimateBlockTime is early.
const maxEstimateLag = 15 * time.Second

// BuildOperation returns the operation that reserves r for payer. Duration counts from blockTime, or
// from the local time if that is slightly later: a hold of a second would otherwise end before its block.
func (r Reservation) BuildOperation(payer protocol.Address, blockTime time.Time) (hold.Reserve, error) {
	details, err := Payment{ID: r.ID, From: r.From, Reference: r.Reference, MessageDigest: r.MessageDigest, CreatedAt: r.CreatedAt}.buildDetails()
	if lag := time.Since(blockTime.Round(0)); lag > 0 && lag < maxEstimateLag {
		blockTime = blockTime.Add(lag)
	}
	if r.Deadline.IsZero() {
		r.Deadline = blockTime.Add(r.Duration)
	}
	if r.Resolver == r.Transfer.To {
		r.Resolver = protocol.Address{}
	}
	operation := hold.Reserve{Details: details, Terms: hold.Terms{
		DeadlineMs: uint64(max(0, r.Deadline.UnixMilli())), DurationMs: uint64(max(0, r.Duration.Milliseconds())),
		Payee: r.Transfer.To, Asset: r.Transfer.Asset, Amount: r.Transfer.Amount, Resolver: r.Resolver, HashLock: r.HashLock,
	}}
	return operation, cmp.Or(err, operation.Terms.Validate(payer))
}

// HoldState is the verified state of a hold.
type HoldState struct {
	hold.Hold
	Status PaymentStatus
	// IsReleased is false while the amount is held, which it can be for a moment after the hold has expired.
	IsReleased bool
	// SettledAmount is what the payee has received, and ReturnedAmount the part of it that the payee has repaid.
	SettledAmount, ReturnedAmount protocol.Amount
	// Reason is that of a rejection.
	Reason string
	// RecordHeight is that of the reservation, or of the transaction that ended the hold.
	RecordHeight uint64
	// Block is a block at which the hold had this state.
	Block *protocol.CertifiedHeader
}

// HoldResult is the verified result of a call that begins or ends a hold.
type HoldResult struct {
	HoldState
	// Receipt is that of this call's transaction, which has succeeded unless an earlier one decided the state. It is nil if nodes refused it for that reason.
	Receipt *protocol.Receipt
}

// GetHold returns the hold of payer with id, in any letter case, or ErrNoHold. Any node proves it without
// history. A limited token needs Config.TrustsNodeState, and must cover the payer, the payee or the resolver.
func (c *Client) GetHold(ctx context.Context, payer protocol.Address, id string, options ...Option) (HoldState, error) {
	if err := record.ValidateID(id); err != nil {
		return HoldState{}, err
	}
	query := stateQuery{keys: []protocol.Hash{record.ComputeStateKey(payer, record.DeriveKey(id).Series)}}
	query.fetch = func(ctx context.Context, e *endpoint, minHeight uint64) ([]byte, [][]byte, error) {
		response, err := callWithTimeout(ctx, &c.config, e.service.GetHold, &nerovav1.GetHoldRequest{Payer: payer.String(), PaymentId: id, MinHeight: minHeight})
		return response.GetCertifiedHeader(), [][]byte{response.GetProof()}, err
	}
	var answer stateAnswer
	err := c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) (err error) {
		answer, err = c.readCurrentState(ctx, e, query)
		return err
	})
	if err != nil {
		return HoldState{}, err
	}
	stored, err := record.Decode(answer.values[0])
	if err != nil {
		return HoldState{}, err
	} else if !stored.Status.IsHold() {
		return HoldState{}, fmt.Errorf("%w: payment ID %q of %s, at height %d", ErrNoHold, id, payer, answer.block.Header.Height)
	}
	return DecodeHoldState(payer, stored, answer.block)
}

// DecodeHoldState returns the hold of payer whose record was stored after block. With GetKeyStatuses, it reads many holds at once.
func DecodeHoldState(payer protocol.Address, stored record.Record, block *protocol.CertifiedHeader) (state HoldState, err error) {
	state = HoldState{
		Status: payment.FindHoldStatus(&stored, block.Header.TimeMs), IsReleased: stored.Status != record.StatusReserved,
		SettledAmount: stored.SettledAmount, ReturnedAmount: stored.ReturnedAmount, Reason: stored.Reason, RecordHeight: stored.Height, Block: block,
	}
	state.Hold, err = hold.DecodeContents(payer, stored.HoldContents)
	return state, err
}

// Reserve signs and submits r, which needs protocol version 6. Without an error, the hold is reserved or, in a
// repetition, perhaps settled. After an error that wraps ErrOutcomeUnknown, or a crash, call it again with an equal r.
// A committed failure is a *FailureError, and the repetition of a hold that was rejected or has expired gets ErrHoldEnded.
func (c *Client) Reserve(ctx context.Context, r Reservation, signers ...protocol.Signer) (HoldResult, error) {
	payer := selectAccount(r.From, signers)
	operation, err := r.BuildOperation(payer, c.EstimateBlockTime(ctx))
	if err != nil {
		return HoldResult{}, err
	}
	contents, err := payment.DecodeOperation(operation, payer)
	if err != nil {
		return HoldResult{}, err
	}
	committed, err := c.submitAfterMigration(ctx, operation, contents, signers)
	return c.ResolveHoldSubmission(ctx, contents, committed.Receipt, err)
}

// SettleHold ends a hold with a payment, on behalf of account, which is as Payment.From. settle.Hold comes from
// GetHold or StreamHolds, and a zero settle.Amount selects all of it. The error is nil only if the hold is settled with
// that amount, through this call or an earlier one. The other errors are those of Reserve and hold.Settle.Validate.
func (c *Client) SettleHold(ctx context.Context, account protocol.Address, settle hold.Settle, signers ...protocol.Signer) (HoldResult, error) {
	settle.Amount, account = cmp.Or(settle.Amount, settle.Hold.Amount), selectAccount(account, signers)
	if err := cmp.Or(settle.Hold.Validate(), settle.Validate(account)); err != nil {
		return HoldResult{}, err
	}
	return c.endHold(ctx, account, settle, signers)
}

// RejectHold is SettleHold for a rejection. The error is nil only if the hold is rejected, whatever the reason.
func (c *Client) RejectHold(ctx context.Context, account protocol.Address, reject hold.Reject, signers ...protocol.Signer) (HoldResult, error) {
	account = selectAccount(account, signers)
	if err := cmp.Or(reject.Hold.Validate(), reject.Validate(account)); err != nil {
		return HoldResult{}, err
	}
	return c.endHold(ctx, account, reject, signers)
}

func (c *Client) endHold(ctx context.Context, account protocol.Address, operation protocol.Operation, signers []protocol.Signer) (HoldResult, error) {
	contents, err := payment.DecodeOperation(operation, account)
	if err != nil {
		return HoldResult{}, err
	}
	submit := func() (HoldResult, error) {
		committed, err := c.signAndSubmit(ctx, account, operation, signers)
		return c.ResolveHoldSubmission(ctx, contents, committed.Receipt, err)
	}
	if result, err := submit(); GetRefusalCode(err) != protocol.RefusalUnknownSender {
		return result, err
	}
	// The hold is proven to be reserved, so the node may have lagged. Only one that has the block of that proof can refuse again.
	return submit()
}

var holdStatusesByKind = map[string]PaymentStatus{
	payment.KindReserve: HoldReserved, payment.KindSettle: HoldSettled, payment.KindReject: HoldRejected, payment.KindExpire: HoldExpired,
}

// ResolveHoldSubmission returns what Reserve, SettleHold or RejectHold would if Submit of a transaction with contents returned receipt and submitError.
func (c *Client) ResolveHoldSubmission(ctx context.Context, contents payment.Payment, receipt *protocol.Receipt, submitError error) (HoldResult, error) {
	requested := HoldState{Hold: *contents.Hold, Status: holdStatusesByKind[contents.Kind], IsReleased: contents.EndsHold(), Reason: contents.Reason}
	if contents.Kind == payment.KindSettle {
		requested.SettledAmount = contents.Legs[0].Amount
	}
	switch {
	case submitError != nil && (!contents.EndsHold() || GetRefusalCode(submitError) != protocol.RefusalUnknownSender):
		return HoldResult{}, submitError
	case submitError != nil: // Nodes refuse it for a hold that is absent or has ended, so the state may be the answer.
	case receipt.Result.Code == protocol.ResultSucceeded:
		requested.RecordHeight, requested.Block = receipt.Block.Header.Height, receipt.Block
		return HoldResult{requested, receipt}, nil
	case receipt.Result.Code < protocol.ResultHoldReserved || receipt.Result.Code > protocol.ResultHoldExpired:
		return HoldResult{Receipt: receipt}, &FailureError{receipt}
	}
	state, err := c.GetHold(ctx, requested.Payer, requested.ID)
	switch isOtherHold := contents.EndsHold() && state.Hold != requested.Hold; {
	case errors.Is(err, ErrNoHold) && submitError != nil:
		return HoldResult{}, err
	case err != nil:
		return HoldResult{Receipt: receipt}, fmt.Errorf("%w: read the state of the hold: %s", ErrOutcomeUnknown, err.Error())
	case isOtherHold:
		return HoldResult{Receipt: receipt}, fmt.Errorf("%w: that with payment ID %q has other terms", ErrNoHold, state.ID)
	case submitError != nil && state.Status == HoldReserved:
		return HoldResult{}, submitError
	}
	return HoldResult{state, receipt}, state.checkOutcome(requested)
}

// checkOutcome returns nil if s is what a transaction has requested, or can follow a requested reservation.
func (s *HoldState) checkOutcome(requested HoldState) error {
	switch {
	case s.Status == requested.Status && s.SettledAmount == requested.SettledAmount, s.Status == HoldSettled && requested.Status == HoldReserved:
		return nil
	case s.Status == HoldSettled:
		return fmt.Errorf("%w: it is settled with %s units", ErrHoldEnded, s.SettledAmount)
	case s.Reason != "":
		return fmt.Errorf("%w: it is rejected with the reason %q", ErrHoldEnded, s.Reason)
	default:
		return fmt.Errorf("%w: it is %s", ErrHoldEnded, s.Status)
	}
}
