package batch

import (
	"context"
	"crypto/sha256"
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

// Release 3 paid equal rows of different files, but they share one key of release 4. The migration
// that cancels such a key records that on the ledger, by canceling two derived keys. Another state
// directory can then tell its own row from one that a copy has exported, or that the user has canceled.

// exportedIDPrefix precedes a key that would read as a time.
const exportedIDPrefix = "key-"

func deriveExportKey(domain string, firstNonce uint64, oldKey protocol.IdempotencyKey) protocol.IdempotencyKey {
	w := codec.Writer(domain)
	w.Uint64(firstNonce)
	oldKey.EncodeTo(&w)
	digest := sha256.Sum256(w)
	return protocol.IdempotencyKey{Series: protocol.Series(digest[:])}
}

// deriveOwnerKey is canceled if this state directory, or a copy of it, has exported oldKey.
func (h *legacyHistory) deriveOwnerKey(oldKey protocol.IdempotencyKey) protocol.IdempotencyKey {
	return deriveExportKey("nerova/export-owner", h.firstNonce, oldKey)
}

// deriveMigratedKey is canceled, after its owner key, if any state directory of release 3 has exported oldKey.
func deriveMigratedKey(oldKey protocol.IdempotencyKey) protocol.IdempotencyKey {
	return deriveExportKey("nerova/export-migrated", 0, oldKey)
}

// formatExportedID must never change its result for a valid ID, or a repeated migration would pay the row again.
func formatExportedID(key protocol.IdempotencyKey) string {
	if _, err := payment.ParseFileID(key.String()); err != nil {
		return exportedIDPrefix + key.String()
	}
	return key.String()
}

// exportedRow is a row of Paths.Unpaid.
type exportedRow struct {
	*Row
	exportedID string
}

// selectExportedRows finds the canceled rows that nothing else has paid or will pay.
func (b *Batch) selectExportedRows(ctx context.Context) error {
	h, rows := b.journal.legacy, b.selectRows(StatusCanceled)
	var keys, ownerKeys, migratedKeys []protocol.IdempotencyKey
	for _, row := range rows {
		if !h.hasKeys {
			// The keys are read in the reverse order of their cancels.
			keys = append(keys, deriveMigratedKey(row.key), h.deriveOwnerKey(row.key))
		}
	}
	statuses, err := b.options.Ledger.GetKeyStatuses(ctx, b.options.Account, keys)
	if err != nil {
		return err
	}
	var exported []exportedRow
	hasSharedKey := false
	for index, row := range rows {
		isMigrated := !h.hasKeys && statuses[2*index].Status == keyed.StatusCanceled
		// Any other cancel may stand for a payment by other means, or under a label.
		if h.canceledKeys[row.key] {
			if exported = append(exported, exportedRow{row, formatExportedID(row.key)}); !h.hasKeys && !isMigrated {
				ownerKeys, migratedKeys = append(ownerKeys, h.deriveOwnerKey(row.key)), append(migratedKeys, deriveMigratedKey(row.key))
			}
		} else if isMigrated && statuses[2*index+1].Status == keyed.StatusOpen {
			exported, hasSharedKey = append(exported, exportedRow{row, formatExportedID(h.deriveOwnerKey(row.key))}), true
		}
	}
	if hasSharedKey && !b.options.IsDryRun {
		if err := b.stopRelease3(ctx); err != nil {
			return err
		}
	}
	for _, row := range exported {
		row.closedKey.detail = "exported to " + b.options.Paths.Unpaid
	}
	if b.exported = exported; b.options.IsDryRun {
		return nil
	}
	for _, keys := range [][]protocol.IdempotencyKey{ownerKeys, migratedKeys} {
		if err := b.cancelKeys(ctx, keys, b.journal.attempts[0].transfer.Asset); err != nil {
			return fmt.Errorf("record the export on the ledger: %w", err)
		}
	}
	return nil
}

// stopRelease3 requires that release 3 has paid no unpaid row, and makes it refuse the state directory.
func (b *Batch) stopRelease3(ctx context.Context) error {
	if err := b.checkRelease3State(ctx); err != nil || len(b.journal.legacy.canceledKeys) > 0 {
		return err
	}
	return b.recordCancels(nil)
}

// CheckOmittedRows returns an error that lists the first canceled rows that a migration has not exported, or nil.
func (b *Batch) CheckOmittedRows() error {
	var omitted errorList
	for _, row := range b.selectRows(StatusCanceled) {
		if b.journal.legacy != nil && row.closedKey.detail == "" {
			omitted.addError(fmt.Errorf("line %d: %s", row.line, b.formatInstruction(row.instruction)))
		}
	}
	if omitted.count == 0 {
		return nil
	}
	return fmt.Errorf("%d rows are not exported, because another file or command canceled their keys:\n%w\n"+
		"check the account's statement, and pay those that are still owed under new IDs", omitted.count, omitted.joinErrors())
}
