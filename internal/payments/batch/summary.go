package batch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Summary counts the rows by status.
type Summary struct {
	RowCount int `json:"row_count"`
	// PaidCount is the sum of NewlyPaidCount and EarlierPaidCount.
	PaidCount        int `json:"paid_count"`
	NewlyPaidCount   int `json:"newly_paid_count"`
	EarlierPaidCount int `json:"earlier_paid_count"`
	ConsumedCount    int `json:"consumed_count"`
	CanceledCount    int `json:"canceled_count"`
	FailedCount      int `json:"failed_count"`
	UnknownCount     int `json:"unknown_count"`
	NotSentCount     int `json:"not_sent_count"`

	EarlierPaidBlocks BlockSpan    `json:"earlier_paid_blocks,omitzero"`
	ConsumedBlocks    BlockSpan    `json:"consumed_blocks,omitzero"`
	Totals            []AssetTotal `json:"totals"`
}

// AssetTotal sums the rows of one asset, in its decimals.
type AssetTotal struct {
	Asset             string `json:"asset"`
	Amount            string `json:"amount"`
	PaidAmount        string `json:"paid_amount"`
	NewlyPaidAmount   string `json:"newly_paid_amount"`
	EarlierPaidAmount string `json:"earlier_paid_amount"`
	ConsumedAmount    string `json:"consumed_amount"`
}

// BlockSpan is the first and the last block of some payments.
type BlockSpan struct {
	First DatedBlock `json:"first"`
	Last  DatedBlock `json:"last"`
}

func (s *BlockSpan) addBlock(block DatedBlock) {
	if block.Height <= cmp.Or(s.First.Height, block.Height) {
		s.First = block
	}
	if block.Height > s.Last.Height {
		s.Last = block
	}
}

func (s BlockSpan) String() string {
	if s.First == s.Last {
		return "at " + s.First.String()
	}
	return fmt.Sprintf("from %s to %s", s.First, s.Last)
}

// DatedBlock is a height with its time, which is 0 if the header was not read.
type DatedBlock struct {
	Height uint64 `json:"height"`
	TimeMs uint64 `json:"block_time_ms,omitzero"`
}

func (b DatedBlock) String() string {
	if b.TimeMs == 0 {
		return fmt.Sprintf("height %d", b.Height)
	}
	return fmt.Sprintf("%s (height %d)", formatTime(b.TimeMs), b.Height)
}

func formatTime(timeMs uint64) string {
	return time.UnixMilli(int64(timeMs)).UTC().Format(time.RFC3339)
}

// Summarize returns the current state of the rows.
func (b *Batch) Summarize() Summary {
	counts := b.countRows()
	summary := Summary{
		RowCount: len(b.rows), PaidCount: counts[StatusPaid], ConsumedCount: counts[StatusConsumed], CanceledCount: counts[StatusCanceled],
		FailedCount: counts[StatusFailed], UnknownCount: counts[StatusUnknown], NotSentCount: counts[StatusNotSent],
	}
	all, newlyPaid, earlierPaid, consumed := assetSums{}, assetSums{}, assetSums{}, assetSums{}
	for index := range b.rows {
		row := &b.rows[index]
		all.addTransfer(row.transfer)
		switch status := row.getStatus(); {
		case status == StatusConsumed:
			consumed.addTransfer(row.transfer)
			if row.closedHeight != 0 {
				summary.ConsumedBlocks.addBlock(b.getClosingBlock(row))
			}
		case status != StatusPaid:
		case b.isFromThisRun(row.attempt):
			summary.NewlyPaidCount++
			newlyPaid.addTransfer(row.transfer)
		default:
			summary.EarlierPaidCount++
			earlierPaid.addTransfer(row.transfer)
			summary.EarlierPaidBlocks.addBlock(DatedBlock{row.attempt.position.Height, row.attempt.blockTimeMs})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		asset := b.options.Assets[id]
		paid, _ := newlyPaid[id].Add(earlierPaid[id])
		summary.Totals = append(summary.Totals, AssetTotal{
			Asset: asset.Code, Amount: all[id].FormatDecimal(asset.Scale), PaidAmount: paid.FormatDecimal(asset.Scale),
			NewlyPaidAmount: newlyPaid[id].FormatDecimal(asset.Scale), EarlierPaidAmount: earlierPaid[id].FormatDecimal(asset.Scale),
			ConsumedAmount: consumed[id].FormatDecimal(asset.Scale),
		})
	}
	return summary
}

// isFromThisRun requires an attempt with a receipt.
func (b *Batch) isFromThisRun(a *attempt) bool { return a.position.Height > b.startHeight }

func (b *Batch) getClosingBlock(row *Row) DatedBlock {
	return DatedBlock{row.closedHeight, b.blockTimes[row.closedHeight]}
}
