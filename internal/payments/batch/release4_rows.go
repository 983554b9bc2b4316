package batch

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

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

// CloseRelease4Keys is client.CloseRelease4Key for each paid row. Call it after Run. It does
// nothing under an approval, which has no signatures for cancels.
func (b *Batch) CloseRelease4Keys(ctx context.Context) error {
	if b.options.IsDryRun || b.options.Approval != nil || b.journal.legacy != nil {
		return nil
	}
	rows := b.selectRows(StatusPaid, StatusPaidEarlier)
	for start := 0; start < len(rows); start += maxInFlight {
		var keys, openKeys []protocol.IdempotencyKey
		for _, row := range rows[start:min(start+maxInFlight, len(rows))] {
			keys = append(keys, row.deriveRelease4Key())
		}
		statuses, err := b.options.Ledger.GetKeyStatuses(ctx, b.options.Account, keys)
		if err != nil {
			return err
		}
		for index, status := range statuses {
			if status.Status == keyed.StatusOpen {
				openKeys = append(openKeys, keys[index])
			}
		}
		if len(openKeys) > 0 {
			b.options.ReportProgress(fmt.Sprintf("Canceling the paid rows' keys of release 4: %d of %d done", start, len(rows)))
		}
		if err := b.cancelKeys(ctx, openKeys, rows[0].transfer.Asset); err != nil {
			return err
		}
	}
	return nil
}

// isExportedID reports whether a migration gave id to a row whose old key it had canceled.
func isExportedID(id string) bool {
	return new(protocol.IdempotencyKey).UnmarshalText([]byte(strings.TrimPrefix(id, exportedIDPrefix))) == nil
}
