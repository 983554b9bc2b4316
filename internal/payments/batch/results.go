package batch

import (
	"bytes"
	"encoding/csv"
	"io"
	"runtime"
	"strconv"
	"sync"
	"time"

	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/protocol"
)

const (
	// resultHeaderPrefix starts the result files of every release. The byte order mark makes spreadsheets read UTF-8.
	resultHeaderPrefix = "\uFEFFline,to,asset,amount,reference,status,detail,transaction_id,height,index,block_time"
	resultHeader       = resultHeaderPrefix + ",run,idempotency_key," + idColumnName + "\n"
)

// RowReport is a row as it was parsed, with its status.
type RowReport struct {
	Line      int                     `json:"line"`
	ID        string                  `json:"payment_id"`
	To        protocol.Address        `json:"to"`
	Asset     string                  `json:"asset"`
	Amount    string                  `json:"amount"`
	Reference string                  `json:"reference"`
	CreatedMs uint64                  `json:"created_ms,omitempty"`
	Status    string                  `json:"status,omitempty"`
	Key       protocol.IdempotencyKey `json:"idempotency_key,omitzero"`
}

// ListRows returns the rows in the order of the file.
func (b *Batch) ListRows() []RowReport {
	reports := make([]RowReport, len(b.rows))
	for index := range b.rows {
		reports[index] = b.describeRow(&b.rows[index])
	}
	return reports
}

func (r *Row) describeContents(asset protocol.Asset) RowReport {
	return RowReport{Line: r.line, ID: r.id, To: r.transfer.To, Asset: asset.Code, Amount: r.transfer.Amount.FormatDecimal(asset.Scale), Reference: r.reference, CreatedMs: r.createdMs, Key: r.key}
}

func (b *Batch) describeRow(row *Row) RowReport {
	report := row.describeContents(b.options.Format.Assets[row.transfer.Asset])
	report.Status = row.getStatus().String()
	return report
}

// writeResults formats parts of the rows concurrently.
func (b *Batch) writeResults(output io.Writer) error {
	const partRowCount = 4096
	_, err := io.WriteString(output, resultHeader)
	parts := make([]bytes.Buffer, runtime.GOMAXPROCS(0))
	for rows := b.rows; len(rows) > 0 && err == nil; {
		var group sync.WaitGroup
		for index := range parts {
			partRows := rows[:min(partRowCount, len(rows))]
			rows = rows[len(partRows):]
			group.Go(func() {
				table := csv.NewWriter(&parts[index])
				for rowIndex := range partRows {
					_ = table.Write(b.formatResult(&partRows[rowIndex])) // A buffer accepts every write.
				}
				table.Flush()
			})
		}
		group.Wait()
		for index := 0; index < len(parts) && err == nil; index++ {
			_, err = parts[index].WriteTo(output)
		}
	}
	return err
}

func (b *Batch) formatResult(row *Row) []string {
	var transactionID, height, index, blockTime, run string
	result, report := row.getOutcome(), b.describeRow(row)
	if position := result.position; position.Height != 0 {
		transactionID, height, index = result.transactionID.String(), strconv.FormatUint(position.Height, 10), strconv.Itoa(int(position.Index))
		if blockTime, run = formatTime(result.blockTimeMs), "earlier"; b.isFromThisRun(result) {
			run = "current"
		}
	} else if row.attempt != nil && row.attempt.mayHavePaid() && !row.attempt.isPaid() {
		transactionID = b.journal.buildBody(row.attempt).ComputeID().String()
	}
	return []string{
		strconv.Itoa(report.Line), report.To.String(), csvfile.EscapeText(report.Asset), report.Amount, csvfile.EscapeText(report.Reference),
		report.Status, csvfile.EscapeText(result.detail), transactionID, height, index, blockTime, run, report.Key.String(), csvfile.EscapeFormulas(report.ID),
	}
}

func formatTime(timeMs uint64) string {
	return time.UnixMilli(int64(timeMs)).UTC().Format(time.RFC3339)
}
