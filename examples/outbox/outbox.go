package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
)

// outbox pays each record of its database exactly once.
type outbox struct {
	database  *database
	ledger    *client.Client
	nodeCount int
	signer    *protocol.PrivateKey
	validity  time.Duration
	// nextKey is in a series that is new at each start. A stored counter would go back
	// with a restored database, and give a new payment a key that is already consumed.
	nextKey    protocol.IdempotencyKey
	reportStep func(r *record, step string)
}

func (o *outbox) getPayer() payer {
	return payer{o.ledger.GetGenesisHash(), o.signer.PublicKey().Address()}
}

// checkPayers refuses a run with another network or account than those of the pending records.
func (o *outbox) checkPayers() error {
	current := o.getPayer()
	for _, r := range o.database.records {
		if r.Status != statusPending {
			continue
		}
		// Earlier builds stored no payer.
		if r.Payer == (payer{}) {
			r.Payer = current
			if transaction, err := protocol.DecodeTransaction(r.Transaction); err == nil {
				body := transaction.Body()
				r.Payer = payer{body.Genesis, body.Signers[0].Address()}
			}
		}
		if r.Payer != current {
			return fmt.Errorf("payment %q is pending for account %s with genesis %s, which -key and -genesis must select", r.ID, r.Payer.Account, r.Payer.Genesis)
		}
	}
	return nil
}

// addPayment ignores a payment that the database already has, in any letter case of id.
func (o *outbox) addPayment(id string, transfer protocol.Transfer) error {
	if index := slices.IndexFunc(o.database.records, func(r *record) bool { return strings.EqualFold(r.ID, id) }); index >= 0 {
		if o.database.records[index].Transfer != transfer {
			return fmt.Errorf("payment %q exists with another recipient, asset or amount", id)
		}
		return nil
	}
	if err := o.checkPayers(); err != nil {
		return err
	}
	added := &record{ID: id, Payer: o.getPayer(), Transfer: transfer, Key: o.nextKey, Status: statusPending}
	o.nextKey.Index++
	o.database.records = append(o.database.records, added)
	return o.commitStep(added, "added")
}

func (o *outbox) commitStep(r *record, step string) error {
	if err := o.database.commitRecords(); err != nil {
		return err
	}
	o.reportStep(r, step)
	return nil
}

// payPending stops at the first payment whose outcome is unknown. The next run continues there.
func (o *outbox) payPending(ctx context.Context) error {
	if err := o.checkPayers(); err != nil {
		return err
	}
	for _, r := range o.database.records {
		for r.Status == statusPending {
			if err := o.advanceRecord(ctx, r); err != nil {
				return fmt.Errorf("payment %q: %w", r.ID, err)
			}
		}
	}
	return nil
}

func (o *outbox) advanceRecord(ctx context.Context, r *record) error {
	if r.Transaction == nil {
		return o.signRecord(ctx, r)
	}
	transaction, err := protocol.DecodeTransaction(r.Transaction)
	if err != nil {
		return err
	}
	receipt, err := o.submitTransaction(ctx, transaction)
	o.reportStep(r, "submitted")
	switch {
	case err != nil:
		return o.resolveByKey(ctx, r, transaction.ID().ExpiryMs(), err)
	case receipt.Result.Code == protocol.ResultSucceeded:
		r.Status, r.Receipt = statusPaid, codec.Encode(receipt)
		return o.commitStep(r, r.Status)
	case receipt.Result.Code == protocol.ResultKeyConsumed:
		return o.closeRecord(r, keyed.StatusConsumed)
	case receipt.Result.Code == protocol.ResultMigrated:
		return o.signRecord(ctx, r) // The transaction was stored before protocol version 6.
	default:
		return o.cancelRecord(ctx, r, receipt.Result.Code.String())
	}
}

// submitTransaction asks the next node after an unproven refusal, because a faulty one could repeat it at every run.
func (o *outbox) submitTransaction(ctx context.Context, transaction *protocol.Transaction) (receipt *protocol.Receipt, err error) {
	for index := range o.nodeCount {
		receipt, err = o.ledger.Submit(ctx, transaction, client.WithEndpoint(index))
		refusal, isInconclusive := errors.AsType[*client.InconclusiveRefusalError](err)
		// The client returns these two codes only after it has asked other nodes.
		if !isInconclusive || refusal.Code == protocol.RefusalUnavailable || refusal.Code == protocol.RefusalExpired {
			break
		}
	}
	return receipt, err
}

func (o *outbox) signRecord(ctx context.Context, r *record) error {
	// The formats of all protocol versions consume the same key, and a numbered key needs no migration.
	operation, err := o.ledger.AttachKey(ctx, o.signer.PublicKey().Address(), r.Transfer, r.Key, r.ID)
	if err != nil {
		return err
	}
	expiryMs := uint64(o.ledger.EstimateBlockTime(ctx).Add(o.validity).UnixMilli())
	transaction, err := protocol.NewBody(o.ledger.GetGenesisHash(), expiryMs, rand.Uint64(), operation, o.signer.PublicKey()).Sign(o.signer)
	if err != nil {
		return err
	}
	o.reportStep(r, "signed")
	r.Transaction = transaction.Bytes()
	return o.commitStep(r, "stored")
}

// resolveByKey handles a submission that returned no receipt. The key's status is
// part of the current state, so even a node that has pruned the block proves it.
func (o *outbox) resolveByKey(ctx context.Context, r *record, expiryMs uint64, cause error) error {
	status, err := o.ledger.GetKeyStatus(ctx, o.signer.PublicKey().Address(), r.Key)
	switch {
	case err != nil:
		return errors.Join(cause, err)
	case status.Status != keyed.StatusOpen:
		return o.closeRecord(r, status.Status)
	case status.Block.Header.TimeMs > expiryMs:
		return o.signRecord(ctx, r)
	case client.GetRefusalCode(cause) == protocol.RefusalExpiryTooFar:
		r.Transaction = nil // The key makes it safe for the next run to sign again.
		return errors.Join(cause, o.commitStep(r, "discarded"))
	case errors.Is(cause, client.ErrOutcomeUnknown):
		return cause
	default:
		return o.cancelRecord(ctx, r, cause.Error())
	}
}

// cancelRecord makes a failure final. Until then, a copy that a restored database
// does not know of could succeed.
func (o *outbox) cancelRecord(ctx context.Context, r *record, failure string) error {
	status, err := o.ledger.CancelKeyFor(ctx, r.Payer.Account, keyed.Cancel{Key: r.Key, Asset: r.Transfer.Asset}, o.signer)
	if err != nil {
		return fmt.Errorf("cancel after %s: %w", failure, err)
	}
	if o.reportStep(r, "key_closed"); status == keyed.StatusCanceled {
		r.Failure = failure
	}
	return o.closeRecord(r, status)
}

func (o *outbox) closeRecord(r *record, status keyed.Status) error {
	if r.Status = statusCanceled; status == keyed.StatusConsumed {
		r.Status = statusKeyConsumed
	}
	return o.commitStep(r, r.Status)
}
