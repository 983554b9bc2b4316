package batch

import (
	"context"
	"fmt"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
)

// Encoding selects the transaction format of a row. The zero value is the keyed format of protocol versions 4 and 5.
type Encoding struct {
	// IsRecorded selects the format of payment records, which carries the ID and the creation time.
	IsRecorded bool
	// IsAccountExplicit is record.Details.IsAccountExplicit.
	IsAccountExplicit bool
}

func (e Encoding) buildPayment(i instruction, name paymentName) protocol.Operation {
	if !e.IsRecorded {
		return i.buildOperation()
	}
	details := record.Details{ID: name.id, Reference: i.reference, CreatedMs: name.createdMs, IsAccountExplicit: e.IsAccountExplicit}
	return record.Payment{Operation: i.transfer, Details: details}
}

func (e Encoding) buildCancel(key protocol.IdempotencyKey, asset protocol.AssetID) protocol.Operation {
	if !e.IsRecorded {
		return keyed.Cancel{Key: key, Asset: asset}
	}
	return record.Cancel{Details: record.Details{Key: key, IsAccountExplicit: e.IsAccountExplicit}, Asset: asset}
}

// writeName omits the creation time from the formats of release 5.
func (e Encoding) writeName(w *codec.Writer, name paymentName) {
	if w.ShortBytes([]byte(name.id)); e.IsRecorded {
		w.Uint64(name.createdMs)
	}
}

func (e Encoding) readName(r *codec.Reader) (name paymentName) {
	if name.id = string(r.ShortBytes()); e.IsRecorded {
		name.createdMs = r.Uint64()
	}
	return name
}

// selectEncoding reads how the account pays IDs. A run that began with keys keeps them until the
// account has migrated, and so does an approval of that time, so that activation interrupts neither.
func (b *Batch) selectEncoding(ctx context.Context, isFirstPass bool) (err error) {
	if b.mode, err = b.options.Ledger.GetPaymentMode(ctx, b.options.Account); err != nil {
		return fmt.Errorf("read whether the account has migrated: %w", err)
	}
	keepsKeys := !isFirstPass && !b.encoding.IsRecorded
	b.encoding.IsAccountExplicit = b.options.IsAccountExplicit
	if approval := b.options.Approval; approval != nil {
		keepsKeys, b.encoding.IsAccountExplicit = !approval.Encoding.IsRecorded, approval.Encoding.IsAccountExplicit
		if approval.Encoding.IsRecorded && b.mode == client.PaymentModeKeys {
			return fmt.Errorf("the approval needs protocol version %d, which the node has not reached", record.Version)
		}
	}
	b.encoding.IsRecorded = b.mode == client.PaymentModeRecords || (b.mode == client.PaymentModeUnmigrated && !keepsKeys)
	return nil
}

// checkEncoding returns the reasons for which the ledger would fail new transactions of rows, or would pay them again.
func (b *Batch) checkEncoding(ctx context.Context, rows []*Row) error {
	switch approval := b.options.Approval; {
	case len(rows) == 0:
		return nil
	case !b.encoding.IsRecorded:
		return b.checkRelease4Payments(ctx, rows)
	case b.mode == client.PaymentModeUnmigrated:
		return client.ErrNotMigrated
	case approval != nil && !approval.Encoding.IsRecorded:
		return fmt.Errorf("account %s has migrated since the approval was created: create and sign it again", b.options.Account)
	}
	var future errorList
	maxCreatedMs := b.estimateTimeMs(ctx) + protocol.MaxCreationLeadMs
	for _, row := range rows {
		if row.createdMs > maxCreatedMs {
			future.addError(fmt.Errorf("line %d: the creation time %s is in the future", row.line, formatTime(row.createdMs)))
		}
	}
	if future.count > 0 {
		return future.joinErrors()
	}
	// The files of release 4 had no IDs, so no migration can list their rows.
	if policy, _, err := b.options.Ledger.GetPaymentPolicy(ctx); err != nil || policy.HasOnlyRecords {
		return err
	}
	return b.checkRelease4Rows(ctx, rows)
}
