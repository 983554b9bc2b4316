// Package legacy pays IDs on a network whose protocol version is below 6. The ledger then knows only
// idempotency keys, and releases 4 and 5 derive different ones from an ID. So a client must read both
// keys and search the statement before it pays, and cancel the key of release 4 afterward.
package legacy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/settlement"
)

// ErrPaidByRelease4Too means that payments succeeded under both the key of an ID and its key of release 4.
var ErrPaidByRelease4Too = errors.New("a client of release 4 has paid this payment ID too")

// Payment has the fields of client.Payment that the formats of version 4 can carry.
type Payment struct {
	ID        string
	From      protocol.Address
	Operation protocol.Operation
	Reference string
}

// Ledger is the verified access to the network. Each error means an unknown outcome.
type Ledger struct {
	// GetKeyStatus does not retry a denied read at failed nodes if stopsAtDenial.
	GetKeyStatus func(ctx context.Context, account protocol.Address, key protocol.IdempotencyKey, stopsAtDenial bool) (keyed.Status, error)
	// ListRecentPayments returns successful payments of a statement whose keys have index 0.
	ListRecentPayments func(ctx context.Context, address protocol.Address) []payment.Payment
	// CheckSearch returns an error if ListRecentPayments may have been interrupted.
	CheckSearch func(ctx context.Context) error
	// CancelKey cancels the key of contents and returns its status, which stays open if signers cannot cancel it.
	CancelKey func(ctx context.Context, contents payment.Payment, signers []protocol.Signer) (keyed.Status, error)
}

// paymentKey is a payment under one key, with the status of that key.
type paymentKey struct {
	operation protocol.Operation
	contents  payment.Payment
	status    keyed.Status
}

// paymentKeys has the key of a payment's ID, and the key that release 4 derived from the ID and the contents.
type paymentKeys struct {
	current, release4 paymentKey
	// release4ReadError is set if the old key belongs to another payer and is unreadable. release4.status is
	// then unknown, which permits only the submission of a cancel, and no report of its outcome.
	release4ReadError error
}

// fetchPaymentKeys does not retry a denied read of another payer's key at failed nodes if isCancel.
func (l *Ledger) fetchPaymentKeys(ctx context.Context, p Payment, isCancel bool) (keys paymentKeys, err error) {
	if err := record.ValidateID(p.ID); err != nil {
		return keys, err
	}
	current, old := &keys.current, &keys.release4
	if current.operation, current.contents, err = p.AttachKey(payment.OrderLegs(p.Operation), record.DeriveKey(p.ID)); err != nil {
		return keys, err
	}
	if old.operation, old.contents, err = p.AttachKey(p.Operation, payment.DeriveRelease4Key(p.ID, p.Operation, p.Reference)); err != nil {
		return keys, err
	}
	// The keys are read in the reverse order of their closing, or a payment between the reads would look canceled.
	for _, key := range []*paymentKey{old, current} {
		hasOtherPayer := key.contents.Account != current.contents.Account
		status, err := l.GetKeyStatus(ctx, key.contents.Account, key.contents.Key, isCancel && hasOtherPayer)
		if err != nil && hasOtherPayer {
			keys.release4ReadError = fmt.Errorf("%w; release 4 may have paid this ID with idempotency key %s: repeat the call with a node and a token that serve account %s",
				err, key.contents.Key, key.contents.Account)
		} else if err != nil {
			return keys, err
		}
		key.status = status
	}
	return keys, nil
}

// SelectKey returns the payment with the key of its ID or, if that would pay it again, with the closed key of release 4.
// It ignores a canceled key of release 4 if isCancel, because it closes the ID only for these contents.
func (l *Ledger) SelectKey(ctx context.Context, p Payment, isCancel bool) (protocol.Operation, payment.Payment, error) {
	keys, err := l.fetchPaymentKeys(ctx, p, isCancel)
	if err == nil && !isCancel {
		err = keys.release4ReadError
	}
	if err != nil {
		return nil, payment.Payment{}, err
	}
	operation, contents, status := keys.current.operation, keys.current.contents, keys.current.status
	if isCancel {
		status = keyed.StatusCanceled
	}
	if payment.PrefersRelease4Key(keys.release4.status, status) {
		operation, contents = keys.release4.operation, keys.release4.contents
	}
	if keys.release4.status == keyed.StatusConsumed || keys.current.status == keyed.StatusConsumed {
		return operation, contents, nil
	}
	if earlier, isFound := l.FindRelease4Payment(ctx, p); isFound {
		if !slices.Contains(payment.ListAuthorizingAccounts(p.Operation, p.From), earlier.Account) {
			return nil, payment.Payment{}, fmt.Errorf("nothing was submitted, because release 4 has paid ID %q with other payers and idempotency key %s of account %s", p.ID, earlier.Key, earlier.Account)
		}
		return p.AttachKey(payment.MoveLegToFront(p.Operation, earlier.Account), earlier.Key)
	} else if err := l.CheckSearch(ctx); err != nil {
		return nil, payment.Payment{}, err
	}
	return operation, contents, nil
}

// AttachKey returns operation with key and the reference of p.
func (p Payment) AttachKey(operation protocol.Operation, key protocol.IdempotencyKey) (_ protocol.Operation, contents payment.Payment, err error) {
	if operation, err = payment.AttachDetails(operation, key, p.Reference); err == nil {
		contents, err = payment.DecodeOperation(operation, p.From)
	}
	if err == nil && contents.Account == (protocol.Address{}) {
		err = errors.New("the payment's From is zero")
	}
	return operation, contents, err
}

// CloseRelease4Key cancels the key with which release 4 would pay p, if the key of p.ID is closed, and returns its status.
func (l *Ledger) CloseRelease4Key(ctx context.Context, p Payment, signers []protocol.Signer, isCancel bool) (keyed.Status, error) {
	keys, err := l.fetchPaymentKeys(ctx, p, isCancel)
	status := keys.release4.status
	if err = cmp.Or(err, keys.release4ReadError); err == nil && keys.current.status != keyed.StatusOpen && status == keyed.StatusOpen {
		status, err = l.CancelKey(ctx, keys.release4.contents, signers)
	}
	if err != nil {
		return status, fmt.Errorf("cancel the key of release 4, which a repetition tries again: %w", err)
	} else if status == keyed.StatusConsumed && keys.current.status == keyed.StatusConsumed {
		return status, fmt.Errorf("%w, with idempotency key %s", ErrPaidByRelease4Too, keys.release4.contents.Key)
	}
	return status, nil
}

// FindRelease4Payment returns a recent payment that release 4 made under the ID of p, with any contents.
func (l *Ledger) FindRelease4Payment(ctx context.Context, p Payment) (_ payment.Payment, isFound bool) {
	// Release 4 gave the key of a settlement to the payer of whichever leg was first.
	// A limited token finds it in the statement of another payer.
	accounts := payment.ListAuthorizingAccounts(p.Operation, p.From)
	owner := payment.ListAuthorizingAccounts(payment.OrderLegs(p.Operation), p.From)[0]
	for _, address := range accounts {
		if mint, isMint := p.Operation.(protocol.Mint); isMint {
			// A mint is not in its issuer's statement.
			address = mint.To
		}
		for _, earlier := range l.ListRecentPayments(ctx, address) {
			if earlier.HasRelease4ID(p.ID) && p.mayCorrect(earlier, owner) {
				return earlier, true
			}
		}
	}
	return payment.Payment{}, false
}

// mayCorrect reports whether p, whose ID belongs to owner, may be a correction of earlier.
// Otherwise a counterparty has used the same ID for an unrelated payment.
func (p Payment) mayCorrect(earlier payment.Payment, owner protocol.Address) bool {
	current, isSettlement := p.Operation.(settlement.Settlement)
	return hasIDOwner(earlier, owner) || isSettlement && earlier.Kind == "settlement" && slices.ContainsFunc(earlier.Legs, func(old payment.Leg) bool {
		return old.Debits(owner) || slices.ContainsFunc(current.Legs, func(leg settlement.Leg) bool { return old.Debits(leg.From) && old.Credits(leg.To) })
	})
}

// hasIDOwner reports whether the ID of earlier belongs to account under release 4, or under
// release 5, which gives that of a settlement to its lowest debited address.
func hasIDOwner(earlier payment.Payment, account protocol.Address) bool {
	return earlier.Account == account || earlier.Kind == "settlement" &&
		slices.MinFunc(earlier.Legs, func(a, b payment.Leg) int { return bytes.Compare(a.From[:], b.From[:]) }).Debits(account)
}

// FindRelease4Payments is FindRelease4Payment for many IDs. It bounds the pairs of an ID and an entry, each of which takes up to three hashes.
func (l *Ledger) FindRelease4Payments(ctx context.Context, account protocol.Address, ids []string) map[string]payment.Payment {
	const maxPairCount = 850_000
	if len(ids) == 0 {
		return nil
	}
	found, pairCount := map[string]payment.Payment{}, 0
	for _, earlier := range l.ListRecentPayments(ctx, account) {
		if !hasIDOwner(earlier, account) {
			continue
		}
		for _, id := range ids {
			if earlier.HasRelease4ID(id) {
				found[id] = earlier
			}
		}
		if pairCount += len(ids); pairCount >= maxPairCount {
			break
		}
	}
	return found
}
