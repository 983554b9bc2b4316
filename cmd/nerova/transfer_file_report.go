package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"nerova.example/ledger/internal/payments/batch"
)

type paymentFileReport struct {
	// Rows is set only in a dry run, and Paths only in another.
	Rows []batch.RowReport `json:"rows,omitempty"`
	batch.Summary
	*batch.Paths
}

func (r paymentFileReport) selectError(runError error) error {
	switch {
	case errors.Is(runError, batch.ErrLabelOmitted):
		return runError
	case runError != nil:
		err := fmt.Errorf("%w\nrun the same command again to continue; it pays no row twice", runError)
		if r.UnknownCount > 0 && !errors.Is(runError, context.Canceled) {
			return &exitError{code: exitNoAnswer, cause: err}
		}
		return err
	case r.FailedCount > 0:
		return &exitError{code: exitTransactionFailed, cause: fmt.Errorf("%d rows failed; --retry-failed sends them again", r.FailedCount)}
	default:
		return nil
	}
}

// addClosedKeys fails the command, because a row that is identical to a paid one may
// be a second debt. The code is exitKeyConsumed only if every other row is paid.
func (r paymentFileReport) addClosedKeys(err error) error {
	if r.CanceledCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d rows are canceled: they belong to a batch with a --label, or the account canceled their keys", r.CanceledCount))
	}
	if r.ConsumedCount == 0 {
		return err
	}
	consumed := fmt.Errorf("%d rows are consumed: identical rows are already paid, and this batch has no receipts of them; "+
		"if one is a further payment, give it a new reference", r.ConsumedCount)
	if err == nil && r.ConsumedCount+r.PaidCount == r.RowCount {
		return &exitError{code: exitKeyConsumed, cause: consumed}
	}
	return errors.Join(err, consumed)
}

func (r paymentFileReport) writeText(w io.Writer) {
	if len(r.Rows) > 0 {
		fmt.Fprintln(w, "LINE\tTO\tAMOUNT\tSTATUS\tREFERENCE")
		for _, row := range r.Rows {
			fmt.Fprintf(w, "%d\t%s\t%s %s\t%s\t%q\n", row.Line, row.To, row.Amount, row.Asset, row.Status, row.Reference)
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "Rows:\t%d\nPaid now:\t%d\nPaid earlier:\t%s\nConsumed:\t%s\n", r.RowCount, r.NewlyPaidCount,
		formatDatedCount(r.EarlierPaidCount, r.EarlierPaidBlocks), formatDatedCount(r.ConsumedCount, r.ConsumedBlocks))
	fmt.Fprintf(w, "Canceled:\t%d\nFailed:\t%d\nUnknown:\t%d\nNot sent:\t%d\n", r.CanceledCount, r.FailedCount, r.UnknownCount, r.NotSentCount)
	for _, total := range r.Totals {
		fmt.Fprintf(w, "%s:\t%s paid now, %s paid earlier and %s consumed, of %s\n",
			total.Asset, total.NewlyPaidAmount, total.EarlierPaidAmount, total.ConsumedAmount, total.Amount)
	}
	if r.Paths != nil {
		fmt.Fprintf(w, "Results:\t%s\n", r.Results)
		if r.Receipts != "" {
			fmt.Fprintf(w, "Receipts:\t%s\n", r.Receipts)
		}
	}
}

func formatDatedCount(rowCount int, blocks batch.BlockSpan) string {
	if blocks == (batch.BlockSpan{}) {
		return fmt.Sprint(rowCount)
	}
	return fmt.Sprintf("%d, %s", rowCount, blocks)
}
