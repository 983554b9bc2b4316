package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/payment"
)

// ErrNoOriginal means that no endpoint shows a transfer or a settled hold with which the payer has paid the returning account under that ID.
var ErrNoOriginal = errors.New("there is no payment to return")

// Return is a repayment that succeeds at most once, however often it is made.
type Return struct {
	// ID, From, Reference, MessageDigest and CreatedAt are as in Payment, and belong to the return. From is the payee of the original.
	ID            string
	From          protocol.Address
	Reference     string
	MessageDigest protocol.Hash
	CreatedAt     time.Time
	// Payer and OriginalID name a transfer or a settled hold.
	Payer      protocol.Address
	OriginalID string
	Amount     protocol.Amount
	// Reason is optional, and has at most 140 bytes.
	Reason string
	// Original is optional. Without it, the client looks up the contents, which for a transfer needs a node that has its block.
	Original *OriginalPayment
}

// OriginalPayment is what the ledger needs to know about the payment that a return repays.
type OriginalPayment struct {
	Asset protocol.AssetID
	hold.Original
}

// NewOriginalPayment returns the original that a transfer or a settlement of a hold with contents is, or nil for any other kind.
func NewOriginalPayment(contents payment.Payment) *OriginalPayment {
	if contents.ID == "" || contents.Kind != "transfer" && contents.Kind != payment.KindSettle {
		return nil
	}
	label := hold.Label{ID: contents.ID, Reference: contents.Reference, MessageDigest: contents.MessageDigest}
	return &OriginalPayment{contents.Legs[0].Asset, hold.Original{Amount: contents.Legs[0].Amount, Label: label}}
}

// BuildOperation returns the operation with which payee makes r, whose Original must be set.
func (r Return) BuildOperation(payee protocol.Address) (hold.Return, error) {
	if r.Original == nil {
		return hold.Return{}, errors.New("Return.Original is nil")
	}
	details, err := Payment{ID: r.ID, From: r.From, Reference: r.Reference, MessageDigest: r.MessageDigest, CreatedAt: r.CreatedAt}.buildDetails()
	operation := hold.Return{
		Transfer: protocol.Transfer{To: r.Payer, Asset: r.Original.Asset, Amount: r.Amount}, Original: r.Original.Original, Reason: r.Reason, Details: details,
	}
	return operation, cmp.Or(err, operation.Validate(payee))
}

// ReturnPayment is PayOnce for r, and needs protocol version 6. A result with the status PaymentOpen has the
// reason in its receipt: protocol.ResultReturnExceeded, protocol.ResultUnknownOriginal, or that of a failed transfer.
func (c *Client) ReturnPayment(ctx context.Context, r Return, signers ...protocol.Signer) (_ PaymentResult, err error) {
	payee := selectAccount(r.From, signers)
	if r.Original == nil {
		if r.Original, err = c.FindOriginal(ctx, payee, r); err != nil {
			return PaymentResult{}, err
		}
	}
	operation, err := r.BuildOperation(payee)
	if err != nil {
		return PaymentResult{}, err
	}
	contents, err := payment.DecodeOperation(operation, payee)
	if err != nil {
		return PaymentResult{}, err
	}
	return c.submitRecorded(ctx, operation, contents, signers)
}

// FindOriginal returns the payment to payee that r.Payer and r.OriginalID name. If its record has been pruned, an earlier
// success of r.ID supplies it, so that a repetition still learns that it is paid. The error is otherwise ErrNoOriginal, or that of a read.
func (c *Client) FindOriginal(ctx context.Context, payee protocol.Address, r Return) (*OriginalPayment, error) {
	original, err := c.findRecordedOriginal(ctx, payee, r.Payer, r.OriginalID)
	if !errors.Is(err, ErrNoOriginal) {
		return original, err
	}
	status, statusError := c.GetPaymentStatus(ctx, Payment{ID: r.ID, From: payee})
	if statusError != nil || status.Status != PaymentPaid {
		return nil, cmp.Or(statusError, err)
	}
	earlier, lookupError := c.FindPayment(ctx, payee, r.ID)
	if earlier == nil {
		return nil, cmp.Or(lookupError, ErrPaymentConsumed)
	}
	contents, _ := payment.Decode(earlier.Body) // FindPayment has decoded it.
	if contents.Original == nil || !contents.Legs[0].Credits(r.Payer) || !strings.EqualFold(contents.Original.ID, r.OriginalID) {
		return nil, fmt.Errorf("%w, by transaction %s", ErrPaymentConflict, earlier.Receipt.Result.ID)
	}
	return &OriginalPayment{contents.Legs[0].Asset, *contents.Original}, nil
}

func (c *Client) findRecordedOriginal(ctx context.Context, payee, payer protocol.Address, id string) (*OriginalPayment, error) {
	switch state, err := c.GetHold(ctx, payer, id); {
	case errors.Is(err, ErrNoHold):
	case err != nil:
		return nil, err
	case state.Payee != payee:
		return nil, fmt.Errorf("%w: only the payee %s returns the hold %q, and the account is %s", ErrNoOriginal, state.Payee, id, payee)
	case state.Status != HoldSettled:
		return nil, fmt.Errorf("%w: the hold %q is %s, expected a settled one", ErrNoOriginal, id, state.Status)
	default:
		return &OriginalPayment{state.Asset, hold.Original{Amount: state.SettledAmount, Label: state.Label}}, nil
	}
	paid, err := c.FindPayment(ctx, payer, id)
	if isDenied(err) {
		paid, err = c.FindCredit(ctx, payee, payer, id)
	}
	if err != nil {
		return nil, fmt.Errorf("look up payment ID %q of %s: %w", id, payer, err)
	} else if paid == nil {
		return nil, fmt.Errorf("%w: %s has no record of a payment with ID %q, or no endpoint has its block", ErrNoOriginal, payer, id)
	}
	contents, _ := payment.Decode(paid.Body) // The lookup has decoded it.
	original := NewOriginalPayment(contents)
	if original == nil {
		return nil, fmt.Errorf("%w: payment ID %q of %s is that of a %s, expected a transfer of protocol version 6 or a hold", ErrNoOriginal, id, payer, contents.Kind)
	} else if !contents.Legs[0].Credits(payee) {
		return nil, fmt.Errorf("%w: only the payee %s returns the payment %q, and the account is %s", ErrNoOriginal, contents.Legs[0].To, id, payee)
	}
	return original, nil
}

// FindCredit returns the last payment of payer with id in the statement of payee, or nil. It serves a token
// that excludes the payer, and needs the statement index. A node can omit the payment, so nil proves nothing.
func (c *Client) FindCredit(ctx context.Context, payee, payer protocol.Address, id string) (found *CommittedTransaction, _ error) {
	query := StatementQuery{Address: payee, From: Position{Height: c.GetVerifiedHeight()}, PaymentID: id}
	latest, err := c.GetStatement(ctx, query)
	if err != nil {
		return nil, err
	}
	err = visitPages(payee, BlockRange{From: max(1, latest.EarliestHeight), To: latest.Next.Height - 1}, func(entry *StatementEntry) error {
		if len(entry.MovedLegs) > 0 && entry.Payment.UsesKeyOf(payer) {
			found = &entry.CommittedTransaction
		}
		return nil
	}, func(query StatementQuery) (*StatementPage, error) {
		query.PaymentID = id
		return c.GetStatement(ctx, query)
	})
	return found, err
}
