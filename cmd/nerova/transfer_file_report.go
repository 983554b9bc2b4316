package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"nerova.example/ledger/internal/payments/batch"
	"nerova.example/ledger/protocol"
)

type paymentFileReport struct {
	Account protocol.Address `json:"account"`
	// Rows is set only in a dry run, and Paths only in another.
	Rows []batch.RowReport `json:"rows,omitempty"`
	batch.Summary
	*batch.Paths
}

func (r paymentFileReport) explainRunError(runError error) error {
	switch {
	case errors.Is(runError, batch.ErrConflict):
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

// addClosedRows fails the command if this batch cannot pay a row, because the payer may
// have reused its ID for another debt. The code is exitKeyConsumed only if no row is unpaid.
func (r paymentFileReport) addClosedRows(err, conflicts error) error {
	if r.CanceledCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d rows are canceled: no payment can use their IDs", r.CanceledCount))
	}
	if conflicts != nil {
		// The first exit code counts, and a conflict needs attention before a failed row.
		err = errors.Join(&exitError{code: exitConflict, cause: conflicts}, err)
	}
	if r.TooOldCount > 0 {
		err = errors.Join(err, &exitError{code: exitNoAnswer, cause: fmt.Errorf("%d rows are too_old: the ledger no longer knows whether their IDs were paid; "+
			"see 'nerova statement' before you pay them without their creation times", r.TooOldCount)})
	}
	var consumed error
	if r.PaidEarlierCount > 0 {
		consumed = fmt.Errorf("%d rows are paid_earlier: another file or command paid their IDs; if one is a further payment, give it a new ID", r.PaidEarlierCount)
	}
	if r.ConsumedCount > 0 {
		consumed = errors.Join(consumed, fmt.Errorf("%d rows are consumed: their IDs are paid, and no listed node shows with which contents; "+
			"unless the account's migration listed them, add an archive to --node", r.ConsumedCount))
	}
	if err == nil && consumed != nil && r.PaidCount+r.PaidByApprovalCount+r.PaidEarlierCount+r.ConsumedCount == r.RowCount {
		return &exitError{code: exitKeyConsumed, cause: consumed}
	}
	return errors.Join(err, consumed)
}

// writeRowTable omits the column of statuses if the rows have none.
func writeRowTable(w io.Writer, rows []batch.RowReport) {
	writeLine := func(line any, id, to, amount, status, reference string) {
		if rows[0].Status != "" {
			amount += "\t" + status
		}
		fmt.Fprintf(w, "%v\t%s\t%s\t%s\t%s\n", line, id, to, amount, reference)
	}
	writeLine("LINE", "PAYMENT ID", "TO", "AMOUNT", "STATUS", "REFERENCE")
	for _, row := range rows {
		reference := strconv.Quote(row.Reference)
		if row.CreatedMs != 0 {
			reference += " (created " + formatUnixMs(row.CreatedMs) + ")"
		}
		writeLine(row.Line, row.ID, row.To.String(), row.Amount+" "+row.Asset, row.Status, reference)
	}
	fmt.Fprintln(w)
}

func (r paymentFileReport) writeText(w io.Writer) {
	if len(r.Rows) > 0 {
		writeRowTable(w, r.Rows)
	}
	fmt.Fprintf(w, "Account:\t%s\nRows:\t%d\nPaid:\t%d, of which %d in this run\n", r.Account, r.RowCount, r.PaidCount, r.NewlyPaidCount)
	writeField := func(name string, value any) {
		if value != 0 && value != "" {
			fmt.Fprintf(w, "%s:\t%v\n", name, value)
		}
	}
	writeField("Paid earlier", r.PaidEarlierCount)
	writeField("Paid by the approval, which another machine uses too", r.PaidByApprovalCount)
	writeField("Conflicts", r.ConflictCount)
	writeField("Consumed", r.ConsumedCount)
	writeField("Canceled", r.CanceledCount)
	writeField("Too old", r.TooOldCount)
	writeField("Failed", r.FailedCount)
	writeField("Unknown", r.UnknownCount)
	writeField("Not sent", r.NotSentCount)
	for _, total := range r.Totals {
		fmt.Fprintf(w, "%s:\t%s of %s paid, %s in this run\n", total.Asset, total.PaidAmount, total.Amount, total.NewlyPaidAmount)
	}
	if r.Paths != nil {
		writeField("Results", r.Results)
		writeField("Receipts", r.Receipts)
	}
}
