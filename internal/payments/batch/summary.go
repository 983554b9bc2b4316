package batch

import (
	"maps"
	"slices"

	"nerova.example/ledger/protocol"
)

// Summary counts the rows by status.
type Summary struct {
	RowCount  int `json:"row_count"`
	PaidCount int `json:"paid_count"`
	// NewlyPaidCount is the part of PaidCount that this run paid.
	NewlyPaidCount      int          `json:"newly_paid_count"`
	PaidEarlierCount    int          `json:"paid_earlier_count"`
	PaidByApprovalCount int          `json:"paid_by_approval_count"`
	ConflictCount       int          `json:"conflict_count"`
	ConsumedCount       int          `json:"consumed_count"`
	CanceledCount       int          `json:"canceled_count"`
	TooOldCount         int          `json:"too_old_count"`
	FailedCount         int          `json:"failed_count"`
	UnknownCount        int          `json:"unknown_count"`
	NotSentCount        int          `json:"not_sent_count"`
	Totals              []AssetTotal `json:"totals"`
}

// AssetTotal sums the rows of one asset, in its decimals.
type AssetTotal struct {
	Asset           string `json:"asset"`
	Amount          string `json:"amount"`
	PaidAmount      string `json:"paid_amount"`
	NewlyPaidAmount string `json:"newly_paid_amount"`
}

// assetSums cannot overflow over rows that ReadRows has accepted.
type assetSums map[protocol.AssetID]protocol.Amount

func (s assetSums) addTransfer(transfer protocol.Transfer) {
	s[transfer.Asset], _ = s[transfer.Asset].Add(transfer.Amount)
}

// Summarize returns the current state of the rows.
func (b *Batch) Summarize() Summary {
	counts := b.countRows()
	summary := Summary{
		RowCount: len(b.rows), PaidCount: counts[StatusPaid], PaidEarlierCount: counts[StatusPaidEarlier], ConflictCount: counts[StatusConflict],
		PaidByApprovalCount: counts[StatusPaidByApproval], ConsumedCount: counts[StatusConsumed], CanceledCount: counts[StatusCanceled], TooOldCount: counts[StatusTooOld],
		FailedCount: counts[StatusFailed], UnknownCount: counts[StatusUnknown], NotSentCount: counts[StatusNotSent],
	}
	all, paid, newlyPaid := assetSums{}, assetSums{}, assetSums{}
	for index := range b.rows {
		row := &b.rows[index]
		all.addTransfer(row.transfer)
		if result := row.getOutcome(); result.status == StatusPaid {
			if paid.addTransfer(row.transfer); b.isFromThisRun(result) {
				summary.NewlyPaidCount++
				newlyPaid.addTransfer(row.transfer)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		asset := b.options.Format.Assets[id]
		summary.Totals = append(summary.Totals, AssetTotal{
			Asset: asset.Code, Amount: all[id].FormatDecimal(asset.Scale),
			PaidAmount: paid[id].FormatDecimal(asset.Scale), NewlyPaidAmount: newlyPaid[id].FormatDecimal(asset.Scale),
		})
	}
	return summary
}

func (b *Batch) isFromThisRun(result outcome) bool {
	return (result.status == StatusPaid || result.status == StatusFailed) && result.position.Height > b.startHeight
}
