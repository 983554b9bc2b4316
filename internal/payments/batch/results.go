package batch

import (
	"bufio"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strconv"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// byteOrderMark makes spreadsheets read the result file as UTF-8.
const byteOrderMark = "\uFEFF"

// Summary counts the rows by status.
type Summary struct {
	RowCount  int `json:"row_count"`
	PaidCount int `json:"paid_count"`
	// EarlierPaidCount is the part of PaidCount that earlier runs recorded.
	EarlierPaidCount int          `json:"earlier_paid_count"`
	FailedCount      int          `json:"failed_count"`
	UnknownCount     int          `json:"unknown_count"`
	NotSentCount     int          `json:"not_sent_count"`
	Totals           []AssetTotal `json:"totals"`
}

// AssetTotal sums the rows of one asset, in its decimals.
type AssetTotal struct {
	Asset      string `json:"asset"`
	Amount     string `json:"amount"`
	PaidAmount string `json:"paid_amount"`
}

// Summarize returns the current state of the rows.
func (b *Batch) Summarize() Summary {
	counts := b.countRows()
	summary := Summary{
		RowCount: len(b.rows), PaidCount: counts[StatusPaid], EarlierPaidCount: b.earlierPaidCount,
		FailedCount: counts[StatusFailed], UnknownCount: counts[StatusUnknown], NotSentCount: counts[StatusNotSent],
	}
	amounts, paidAmounts := assetSums{}, assetSums{}
	for _, row := range b.rows {
		if amounts.addTransfer(row.transfer); row.getStatus() == StatusPaid {
			paidAmounts.addTransfer(row.transfer)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(amounts)) {
		asset := b.options.Assets[id]
		summary.Totals = append(summary.Totals, AssetTotal{
			Asset: asset.Code, Amount: amounts[id].FormatDecimal(asset.Scale), PaidAmount: paidAmounts[id].FormatDecimal(asset.Scale),
		})
	}
	return summary
}

// HasResults reports whether any run has signed a row, and the file accounts for every payment.
func (b *Batch) HasResults() bool {
	return b.journal.recordCount > 0 && !b.isSuperseded && b.checkUnmatched() == nil
}

func (b *Batch) removeResults() error {
	if err := b.options.FS.Remove(b.options.Paths.Results); err != nil {
		return err
	}
	return b.options.FS.SyncDirectory(filepath.Dir(b.options.Paths.Results))
}

func (b *Batch) writeOutputs(ctx context.Context) error {
	if !b.HasResults() {
		return nil
	}
	if err := b.writeFile(b.options.Paths.Results, b.writeResults); err != nil {
		return err
	}
	assets := map[protocol.AssetID]bool{}
	for _, a := range b.journal.attempts {
		assets[a.transfer.Asset] = true
	}
	proof, err := b.options.Ledger.GetChainProof(ctx, slices.Collect(maps.Keys(assets)))
	if err != nil {
		return fmt.Errorf("%s was not updated: %w", b.options.Paths.Receipts, err)
	}
	return b.writeFile(b.options.Paths.Receipts, func(output io.Writer) error {
		return client.WriteReceiptFile(output, proof, b.journal.readReceipts())
	})
}

func (b *Batch) writeFile(path string, write func(io.Writer) error) error {
	reader, writer := io.Pipe()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		buffered := bufio.NewWriterSize(writer, 1<<20)
		writer.CloseWithError(errors.Join(write(buffered), buffered.Flush()))
	}()
	err := errors.Join(vfs.WriteStreamAtomically(b.options.FS, path, reader), reader.Close())
	<-finished
	return err
}

func (b *Batch) writeResults(output io.Writer) error {
	if _, err := io.WriteString(output, byteOrderMark+"line,to,asset,amount,reference,status,detail,transaction_id,height,index,block_time\n"); err != nil {
		return err
	}
	table := csv.NewWriter(output)
	for index := range b.rows {
		cells, err := b.formatResult(&b.rows[index])
		if err == nil {
			err = table.Write(cells)
		}
		if err != nil {
			return err
		}
	}
	table.Flush()
	return table.Error()
}

func (b *Batch) formatResult(row *Row) ([]string, error) {
	var detail, id, height, index, blockTime string
	a, status := row.attempt, row.getStatus()
	if status != StatusNotSent {
		body, err := b.journal.buildBody(a)
		if err != nil {
			return nil, err
		}
		id = body.ComputeID().String()
	}
	if status == StatusPaid || status == StatusFailed {
		detail, blockTime = a.code.String(), formatTime(a.blockTimeMs)
		height, index = strconv.FormatUint(a.position.Height, 10), strconv.Itoa(int(a.position.Index))
	} else if status == StatusUnknown && a.cause != nil {
		detail = a.cause.Error()
	}
	asset := b.options.Assets[row.transfer.Asset]
	return []string{
		strconv.Itoa(row.line), row.transfer.To.String(), csvfile.EscapeText(asset.Code), row.transfer.Amount.FormatDecimal(asset.Scale),
		csvfile.EscapeText(row.reference), status.String(), csvfile.EscapeText(detail), id, height, index, blockTime,
	}, nil
}
