package batch

import (
	"encoding/csv"
	"io"
	"strconv"
	"strings"
	"time"

	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/protocol"
)

const (
	// resultHeaderPrefix starts the result files of every release. The byte order mark makes spreadsheets read UTF-8.
	resultHeaderPrefix    = "\uFEFFline,to,asset,amount,reference,status,detail,transaction_id,height,index,block_time"
	release4ResultColumns = resultHeaderPrefix + ",run,idempotency_key"
	resultHeader          = release4ResultColumns + "," + idColumnName + "\n"
)

// RowReport is a row as it was parsed, with its status.
type RowReport struct {
	Line int `json:"line"`
	// ID is empty in a migration.
	ID        string           `json:"payment_id"`
	To        protocol.Address `json:"to"`
	Asset     string           `json:"asset"`
	Amount    string           `json:"amount"`
	Reference string           `json:"reference"`
	Status    string           `json:"status,omitempty"`
	// Key is zero if a transaction without a key may have paid the row, which no cancel could rule out.
	Key protocol.IdempotencyKey `json:"idempotency_key,omitzero"`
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
	return RowReport{Line: r.line, ID: r.id, To: r.transfer.To, Asset: asset.Code, Amount: r.transfer.Amount.FormatDecimal(asset.Scale), Reference: r.reference, Key: r.key}
}

func (b *Batch) describeRow(row *Row) RowReport {
	report := row.describeContents(b.options.Format.Assets[row.transfer.Asset])
	report.Status = row.getStatus().String()
	if a := row.attempt; a != nil && a.isUnkeyed && a.mayHavePaid() {
		report.Key = protocol.IdempotencyKey{}
	}
	return report
}

func (b *Batch) writeResults(output io.Writer) error {
	header := resultHeader
	if b.journal.legacy != nil {
		// hasLegacyResults must still recognize the file after a migration.
		header = release4ResultColumns + "\n"
	}
	columnCount := strings.Count(header, ",") + 1
	return writeTable(output, header, len(b.rows), func(index int) []string { return b.formatResult(&b.rows[index])[:columnCount] })
}

func writeTable(output io.Writer, header string, rowCount int, formatRow func(index int) []string) error {
	_, err := io.WriteString(output, header)
	table := csv.NewWriter(output)
	for index := 0; index < rowCount && err == nil; index++ {
		err = table.Write(formatRow(index))
	}
	if err != nil {
		return err
	}
	table.Flush()
	return table.Error()
}

func (b *Batch) formatResult(row *Row) []string {
	var transactionID, height, index, blockTime, run, key string
	result, report := row.getOutcome(), b.describeRow(row)
	if position := result.position; position.Height != 0 {
		transactionID, height, index = result.transactionID.String(), strconv.FormatUint(position.Height, 10), strconv.Itoa(int(position.Index))
		if blockTime, run = formatTime(result.blockTimeMs), "earlier"; b.isFromThisRun(result) {
			run = "current"
		}
	} else if row.attempt != nil && row.attempt.mayHavePaid() {
		transactionID = b.journal.buildBody(row.attempt).ComputeID().String()
	}
	if !report.Key.IsZero() {
		key = report.Key.String()
	}
	return []string{
		strconv.Itoa(report.Line), report.To.String(), csvfile.EscapeText(report.Asset), report.Amount, csvfile.EscapeText(report.Reference),
		report.Status, csvfile.EscapeText(result.detail), transactionID, height, index, blockTime, run, key, csvfile.EscapeFormulas(report.ID),
	}
}

func formatTime(timeMs uint64) string {
	return time.UnixMilli(int64(timeMs)).UTC().Format(time.RFC3339)
}
