package batch

import (
	"context"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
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
	keys, assignKey := make([]protocol.IdempotencyKey, len(rows)), newKeyAssigner("")
	for index, row := range rows {
		keys[index] = assignKey(row.instruction)
	}
	statuses, err := b.options.Ledger.GetKeyStatuses(ctx, b.options.Account, keys)
	if err != nil {
		return fmt.Errorf("read the statuses of the rows' keys of release 4: %w", err)
	}
	var closed errorList
	for index, status := range statuses {
		if status.Status != keyed.StatusOpen {
			closed.addError(fmt.Errorf("line %d: %s, at height %d or earlier", rows[index].line, b.formatInstruction(rows[index].instruction), status.LastWriteHeight))
		}
	}
	if closed.count == 0 {
		return nil
	}
	return fmt.Errorf("a file of release 4, which had no payment IDs, has paid or canceled rows with the same contents:\n%w\n"+
		"remove the rows that it paid, or pass --repeat-release-4-rows if they are further payments", closed.joinErrors())
}

// supersedeRelease4Keys is client.SupersedeRelease4Key for each of rows, which the account must be able to pay.
func (b *Batch) supersedeRelease4Keys(ctx context.Context, rows []*Row) error {
	for start := 0; start < len(rows); start += maxInFlight {
		var keys, supersessionKeys, oldKeys []protocol.IdempotencyKey
		for _, row := range rows[start:min(start+maxInFlight, len(rows))] {
			key := row.deriveRelease4Key()
			keys = append(keys, payment.DeriveSupersessionKey(key), key)
		}
		statuses, err := b.options.Ledger.GetKeyStatuses(ctx, b.options.Account, keys)
		for index := 0; index < len(statuses); index += 2 {
			if statuses[index+1].Status != keyed.StatusOpen {
				continue
			} else if oldKeys = append(oldKeys, keys[index+1]); statuses[index].Status == keyed.StatusOpen {
				supersessionKeys = append(supersessionKeys, keys[index])
			}
		}
		if len(oldKeys) > 0 {
			b.options.ReportProgress(fmt.Sprintf("Closing the keys of release 4: %d of %d rows done", start, len(rows)))
		}
		// The cancels commit in this order, or a crash between them would cancel the rows.
		for _, keys := range [][]protocol.IdempotencyKey{supersessionKeys, oldKeys} {
			if err == nil {
				err = b.cancelKeys(ctx, keys, rows[0].transfer.Asset)
			}
		}
		if err != nil {
			return fmt.Errorf("%d rows were not sent: close their keys of release 4: %w", len(rows), err)
		}
	}
	return nil
}

// isExportedID reports whether a migration gave id to a row whose old key it had canceled.
func isExportedID(id string) bool {
	return new(protocol.IdempotencyKey).UnmarshalText([]byte(id)) == nil
}
