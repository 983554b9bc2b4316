package batch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

// maxUnfundedCancelCount is half of the burst of entries without funds that a node admits from one client.
const maxUnfundedCancelCount = 1000

// resolveRelease4Keys continues resolveRows with the keys under which release 4 paid or canceled single payments.
func (b *Batch) resolveRelease4Keys(ctx context.Context, rows []*Row) error {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row *Row) bool { return row.getStatus() == StatusPaidEarlier || row.id == "" })
	var canceled []*Row
	if err := resolvePayments(ctx, b.options, rows, func(row *Row) protocol.Operation {
		return instruction{row.deriveRelease4Key(), row.transfer, row.reference}.buildOperation()
	}, func(row *Row, resolution client.Resolution) {
		if oldKey := b.convertResolution(row, resolution); payment.PrefersRelease4Key(getKeyStatus(oldKey), getKeyStatus(row.closedKey)) {
			if row.closedKey = oldKey; oldKey.status == StatusCanceled {
				canceled = append(canceled, row)
			}
		}
	}); err != nil {
		return err
	}
	// A copy may have paid such a row and canceled its old key between the two reads.
	return b.resolveCurrentKeys(ctx, canceled)
}

func (r *Row) deriveRelease4Key() protocol.IdempotencyKey {
	return payment.DeriveRelease4Key(r.id, r.transfer, r.reference)
}

func getKeyStatus(closedKey *outcome) keyed.Status {
	switch {
	case closedKey == nil:
		return keyed.StatusOpen
	case closedKey.status == StatusCanceled:
		return keyed.StatusCanceled
	default:
		return keyed.StatusConsumed
	}
}

func (b *Batch) checkRelease4Payments(ctx context.Context, rows []*Row) error {
	return errors.Join(b.checkRelease4Rows(ctx, rows), b.checkRelease4IDs(ctx, rows))
}

// checkRelease4Rows rejects new rows whose contents a file of release 4 has paid, because the
// file may be that one with IDs added. Under a label, release 4 canceled the unlabeled key.
func (b *Batch) checkRelease4Rows(ctx context.Context, rows []*Row) error {
	if b.options.RepeatsRelease4Rows {
		return nil
	}
	rows = slices.DeleteFunc(slices.Clone(rows), func(row *Row) bool {
		return isExportedID(row.id) || (row.attempt != nil && row.attempt.instruction == row.instruction)
	})
	var keys []protocol.IdempotencyKey
	var keyRows []*Row
	assignKey := newKeyAssigner("")
	for _, row := range rows {
		keys, keyRows = append(keys, assignKey(row.instruction)), append(keyRows, row)
		if row.reference == "" {
			// The column of references may have been renamed to that of the IDs.
			keys, keyRows = append(keys, assignKey(instruction{transfer: row.transfer, reference: row.id})), append(keyRows, row)
		}
	}
	statuses, err := b.options.Ledger.GetKeyStatuses(ctx, b.options.Account, keys)
	if err != nil {
		return fmt.Errorf("read the statuses of the rows' keys of release 4: %w", err)
	}
	var closed errorList
	for index, status := range statuses {
		if row := keyRows[index]; status.Status != keyed.StatusOpen {
			closed.addError(fmt.Errorf("line %d: %s, at height %d or earlier", row.line, b.formatInstruction(row.instruction), status.LastWriteHeight))
		}
	}
	if closed.count == 0 {
		return nil
	}
	return fmt.Errorf("a file of release 4, which had no payment IDs, has paid or canceled rows with the same contents:\n%w\n"+
		"remove the rows that it paid, or pass --repeat-release-4-rows if they are further payments", closed.joinErrors())
}

// checkRelease4IDs rejects open rows whose IDs a statement shows paid by release 4. The contents
// then differ, or the row's own key of release 4 would be consumed.
func (b *Batch) checkRelease4IDs(ctx context.Context, rows []*Row) error {
	ids := make([]string, len(rows))
	for index, row := range rows {
		ids[index] = row.id
	}
	var paid errorList
	earlierPayments := b.options.Ledger.FindRelease4Payments(ctx, b.options.Account, ids)
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("look up earlier payments: %w", err)
	}
	for _, row := range rows {
		if earlier, isPaid := earlierPayments[row.id]; isPaid {
			paid.addError(fmt.Errorf("line %d: release 4 has paid payment ID %q with other contents or letter case, under idempotency key %s: "+
				"see 'nerova statement', then remove the row or give it a new ID", row.line, row.id, earlier.Key))
		}
	}
	return paid.joinErrors()
}

// CloseRelease4Keys is client.CloseRelease4Key for each paid, consumed or canceled row. Call it after Run.
func (b *Batch) CloseRelease4Keys(ctx context.Context) error {
	// The paid rows come first, because the account has certainly held their assets.
	rows := append(b.selectRows(StatusPaid, StatusPaidByApproval, StatusPaidEarlier), b.selectRows(StatusConsumed, StatusCanceled)...)
	if len(rows) == 0 || b.options.IsDryRun || b.encoding.IsRecorded {
		return nil
	}
	return b.cancelRelease4Keys(ctx, rows, rows[0].transfer.Asset)
}

// sendRowsKeepingFunds is sendRows, except that if rows empty a balance, it cancels the paid rows' keys
// of release 4 before it sends the last row. Nodes admit the cancels of an empty balance at a low rate.
func (b *Batch) sendRowsKeepingFunds(ctx context.Context, rows []*Row) error {
	if len(rows) == 0 || len(b.rows) <= maxUnfundedCancelCount || b.options.IsDryRun || b.encoding.IsRecorded {
		return b.sendRows(ctx, rows)
	}
	state, err := b.readAccountState(ctx, rows)
	if err != nil {
		return err
	}
	totals, lastIndex := sumRows(rows), len(rows)-1
	// The cancels of an approval name each row's own asset, and the last row keeps funds in only one.
	if (b.options.Approval != nil && len(totals) > 1) || !slices.ContainsFunc(rows, func(row *Row) bool {
		return state.balances[row.transfer.Asset].Amount.Compare(totals[row.transfer.Asset]) <= 0
	}) {
		return b.sendRows(ctx, rows)
	} else if err := b.sendRows(ctx, rows[:lastIndex]); err != nil {
		return err
	}
	// sendRows checks for conflicts only before each of its own chunks.
	unpaidRows := slices.DeleteFunc(slices.Clone(rows[:lastIndex]), func(row *Row) bool { return row.getStatus() != StatusNotSent && row.getStatus() != StatusFailed })
	if err := b.resolveRows(ctx, unpaidRows); err != nil {
		return err
	} else if b.countRows()[StatusConflict] > 0 {
		return ErrConflict
	}
	// A failed cancel must not block the last row. CloseRelease4Keys retries it and returns its error.
	_ = b.cancelRelease4Keys(ctx, b.selectRows(StatusPaid, StatusPaidByApproval, StatusPaidEarlier), rows[lastIndex].transfer.Asset)
	if err := ctx.Err(); err != nil {
		return err
	}
	return b.sendRows(ctx, rows[lastIndex:])
}

// cancelRelease4Keys cancels the open keys of rows. Nodes admit each cancel by the account's balance of asset.
func (b *Batch) cancelRelease4Keys(ctx context.Context, rows []*Row, asset protocol.AssetID) error {
	var paidTwice errorList
	for start := 0; start < len(rows); start += minInFlight {
		consumed, err := b.cancelRelease4Chunk(ctx, rows[start:min(start+minInFlight, len(rows))], asset,
			fmt.Sprintf("Canceling the paid rows' keys of release 4: %d of %d done", start, len(rows)))
		if err := cmp.Or(err, b.findDoublePayments(ctx, consumed, &paidTwice)); err != nil {
			return errors.Join(paidTwice.joinErrors(), fmt.Errorf("the paid rows' keys of release 4 were not all canceled; running the command again retries that: %w", err))
		}
	}
	return paidTwice.joinErrors()
}

// cancelRelease4Chunk returns the rows whose keys of release 4 are consumed.
func (b *Batch) cancelRelease4Chunk(ctx context.Context, rows []*Row, asset protocol.AssetID, progressMessage string) (consumed []*Row, _ error) {
	var keys, openKeys []protocol.IdempotencyKey
	rowsByKey, approval := map[protocol.IdempotencyKey]*Row{}, b.options.Approval
	for _, row := range rows {
		key := row.deriveRelease4Key()
		keys, rowsByKey[key] = append(keys, key), row
	}
	statuses, err := b.options.Ledger.GetKeyStatuses(ctx, b.options.Account, keys)
	if err != nil {
		return nil, err
	}
	for index, status := range statuses {
		if status.Status == keyed.StatusConsumed {
			consumed = append(consumed, rows[index])
		} else if status.Status == keyed.StatusOpen && (approval == nil || approval.hasCancel(rows[index])) {
			openKeys = append(openKeys, keys[index])
		}
	}
	if len(openKeys) > 0 {
		b.options.ReportProgress(progressMessage)
	}
	signCancels := b.newCancelSigner(asset)
	if approval != nil {
		signCancels = func(ctx context.Context, keys []protocol.IdempotencyKey) ([]*protocol.Transaction, error) {
			expiryMs, err := approval.selectExpiry(b.estimateTimeMs(ctx))
			if err != nil {
				return nil, err
			}
			return b.pacer.signChunk(len(keys), func(index int) (*protocol.Transaction, error) {
				return approval.buildCancel(rowsByKey[keys[index]], expiryMs)
			})
		}
	}
	consumedKeys, err := b.closeKeys(ctx, openKeys, signCancels)
	for _, key := range consumedKeys {
		consumed = append(consumed, rowsByKey[key])
	}
	return consumed, err
}

// findDoublePayments takes rows that release 4 has paid, and adds those whose current keys are consumed too to paidTwice.
func (b *Batch) findDoublePayments(ctx context.Context, rows []*Row, paidTwice *errorList) error {
	var keys []protocol.IdempotencyKey
	for _, row := range rows {
		keys = append(keys, row.key)
	}
	statuses, err := b.options.Ledger.GetKeyStatuses(ctx, b.options.Account, keys)
	if err != nil {
		return err
	}
	for index, status := range statuses {
		if row := rows[index]; status.Status == keyed.StatusConsumed {
			paidTwice.addError(fmt.Errorf("line %d: %w, with idempotency key %s", row.line, client.ErrPaidByRelease4Too, row.deriveRelease4Key()))
		}
	}
	return nil
}

// isExportedID reports whether the migration of release 5 gave id to a row whose old key it had canceled.
func isExportedID(id string) bool {
	return new(protocol.IdempotencyKey).UnmarshalText([]byte(strings.TrimPrefix(id, "key-"))) == nil
}
