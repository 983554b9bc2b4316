package batch

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

// resolveFromBlocks decides each attempt without sending it and without trusting
// a node: it verifies every block from the attempt's signing to its expiry, and
// waits for those that are not committed yet.
func (b *Batch) resolveFromBlocks(ctx context.Context, attempts []*attempt) error {
	if len(attempts) == 0 {
		return nil
	}
	undecided := make(map[protocol.TransactionID]*attempt, len(attempts))
	signedHeight, lastExpiryMs := uint64(math.MaxUint64), uint64(0)
	for _, a := range attempts {
		body, err := b.journal.buildBody(a)
		if err != nil {
			return err
		}
		undecided[body.ComputeID()] = a
		signedHeight, lastExpiryMs = min(signedHeight, a.signedHeight), max(lastExpiryMs, a.expiryMs)
	}
	b.options.ReportProgress(fmt.Sprintf("Verifying the blocks from height %d until %s for the outcome of %d transactions",
		signedHeight+1, formatTime(lastExpiryMs), len(attempts)))
	for block, err := range b.options.Ledger.StreamBlocks(ctx, client.BlockRange{From: signedHeight + 1}) {
		if err != nil {
			return fmt.Errorf("read the blocks after height %d, which decide whether %d rows are paid: %w", signedHeight, len(undecided), err)
		}
		if err := b.journal.recordReceipts(takeReceipts(block, undecided)); err != nil || len(undecided) == 0 {
			return err
		}
		if block.Header.TimeMs >= lastExpiryMs {
			return b.journal.recordExpiry(slices.Collect(maps.Values(undecided)))
		}
	}
	panic("block stream without a last height ended without an error")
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

func formatTime(timeMs uint64) string {
	return time.UnixMilli(int64(timeMs)).UTC().Format(time.RFC3339)
}
