package batch

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

// recoverAttempts finds the outcomes of earlier runs, and requires that the file
// still has every row that they paid.
func (b *Batch) recoverAttempts(ctx context.Context, blockTimeMs uint64) error {
	if err := b.importRelease3(ctx, blockTimeMs); err != nil {
		return err
	}
	if unknown := selectUnknown(b.journal.attempts); len(unknown) > 0 {
		pending, err := b.resolveFromKeys(ctx, unknown)
		// A pending attempt is normally sent again, but one whose row was edited must not be.
		if err == nil && len(b.unmatched) > 0 {
			err = b.waitForOutcomes(ctx, pending)
		}
		if b.unmatched = matchRows(b.rows, b.journal.attempts); err != nil {
			return err
		}
	}
	return b.checkUnmatched()
}

func selectUnknown(attempts []*attempt) (unknown []*attempt) {
	for _, a := range attempts {
		if a.status == StatusUnknown && !a.isReceiptPruned {
			unknown = append(unknown, a)
		}
	}
	return unknown
}

// waitForOutcomes decides each attempt without sending it and without trusting a node.
func (b *Batch) waitForOutcomes(ctx context.Context, attempts []*attempt) error {
	pending, err := b.resolveFromKeys(ctx, attempts)
	if err != nil {
		return err
	}
	return b.resolveFromBlocks(ctx, pending, 0)
}

// resolveFromKeys returns the attempts that the current state does not decide.
func (b *Batch) resolveFromKeys(ctx context.Context, attempts []*attempt) (pending []*attempt, err error) {
	var keyedAttempts, unsuccessful, consumed []*attempt
	for _, a := range attempts {
		if a.isFromRelease3 {
			pending = append(pending, a)
		} else {
			keyedAttempts = append(keyedAttempts, a)
		}
	}
	statuses, err := b.readKeys(ctx, len(keyedAttempts), func(index int) protocol.IdempotencyKey { return keyedAttempts[index].key })
	if err != nil {
		return nil, err
	}
	var lastHeight uint64
	for index, a := range keyedAttempts {
		switch key := statuses[index]; {
		case key.Status == keyed.StatusOpen && key.Block.Header.TimeMs <= a.expiryMs:
			a.absentHeight, pending = key.Block.Header.Height, append(pending, a)
		case key.Status == keyed.StatusConsumed && key.LastWriteHeight > a.absentHeight:
			consumed, lastHeight = append(consumed, a), max(lastHeight, key.LastWriteHeight)
		default:
			unsuccessful = append(unsuccessful, a)
		}
	}
	if err := b.journal.recordUnsuccessful(unsuccessful); err != nil {
		return nil, err
	}
	if err = b.resolveFromBlocks(ctx, consumed, lastHeight); !hasRefusalCode(err, protocol.RefusalPruned) {
		return pending, err
	}
	for _, a := range selectUnknown(consumed) {
		a.isReceiptPruned = true
	}
	return pending, nil
}

// resolveFromBlocks verifies every block in which one of the attempts can have succeeded,
// and waits for those that are not committed yet. A lastHeight other than 0 is the last such block.
func (b *Batch) resolveFromBlocks(ctx context.Context, attempts []*attempt, lastHeight uint64) error {
	if len(attempts) == 0 {
		return nil
	}
	undecided := make(map[protocol.TransactionID]*attempt, len(attempts))
	absentHeight, lastExpiryMs := uint64(math.MaxUint64), uint64(0)
	for _, a := range attempts {
		body, err := b.journal.buildBody(a)
		if err != nil {
			return err
		}
		undecided[body.ComputeID()] = a
		absentHeight, lastExpiryMs = min(absentHeight, a.absentHeight), max(lastExpiryMs, a.expiryMs)
	}
	b.options.ReportProgress(fmt.Sprintf("Verifying the blocks from height %d until %s at the latest, for the outcome of %d transactions",
		absentHeight+1, formatTime(lastExpiryMs), len(attempts)))
	for block, err := range b.options.Ledger.StreamBlocks(ctx, client.BlockRange{From: absentHeight + 1, To: lastHeight}) {
		if err != nil {
			return fmt.Errorf("read the blocks after height %d, which decide whether %d rows are paid: %w", absentHeight, len(undecided), err)
		}
		if err := b.journal.recordReceipts(takeReceipts(block, undecided)); err != nil {
			return err
		}
		if len(undecided) == 0 || block.Header.TimeMs >= lastExpiryMs {
			break
		}
	}
	return b.journal.recordUnsuccessful(slices.Collect(maps.Values(undecided)))
}

// takeReceipts removes the block's transactions from undecided and returns their receipts.
func takeReceipts(block *client.Block, undecided map[protocol.TransactionID]*attempt) (entries []client.CommittedTransaction) {
	for index, result := range block.Results {
		if undecided[result.ID] != nil {
			delete(undecided, result.ID)
			entries = append(entries, client.CommittedTransaction{Body: block.Transactions[index].Body(), Receipt: block.BuildReceipt(index)})
		}
	}
	return entries
}
