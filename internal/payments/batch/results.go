package batch

import (
	"encoding/csv"
	"io"
	"strconv"

	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/protocol"
)

const (
	// The byte order mark makes spreadsheets read the result file as UTF-8.
	release3ResultHeader = "\uFEFFline,to,asset,amount,reference,status,detail,transaction_id,height,index,block_time"
	resultHeader         = release3ResultHeader + ",run,idempotency_key"
)

// RowReport is a row as it was parsed, with its status.
type RowReport struct {
	Line      int              `json:"line"`
	To        protocol.Address `json:"to"`
	Asset     string           `json:"asset"`
	Amount    string           `json:"amount"`
	Reference string           `json:"reference"`
	Status    string           `json:"status"`
	// Key is zero if a transaction of release 3 may have paid the row, which no cancel could rule out.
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

func (b *Batch) describeRow(row *Row) RowReport {
	asset, key := b.options.Assets[row.transfer.Asset], row.key
	if a := row.attempt; a != nil && a.isFromRelease3 && a.mayHavePaid() {
		key = protocol.IdempotencyKey{}
	}
	return RowReport{
		Line: row.line, To: row.transfer.To, Asset: asset.Code, Amount: row.transfer.Amount.FormatDecimal(asset.Scale),
		Reference: row.reference, Status: row.getStatus().String(), Key: key,
	}
}

func (b *Batch) writeResults(output io.Writer) error {
	if _, err := io.WriteString(output, resultHeader+"\n"); err != nil {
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
	var id, height, index, blockTime, run, key string
	a, status := row.attempt, row.getStatus()
	if a != nil && (a.mayHavePaid() || status == StatusFailed) {
		body, err := b.journal.buildBody(a)
		if err != nil {
			return nil, err
		}
		id = body.ComputeID().String()
	}
	if status == StatusPaid || status == StatusFailed {
		height, index, blockTime = strconv.FormatUint(a.position.Height, 10), strconv.Itoa(int(a.position.Index)), formatTime(a.blockTimeMs)
		if run = "earlier"; b.isFromThisRun(a) {
			run = "current"
		}
	}
	report := b.describeRow(row)
	if !report.Key.IsZero() {
		key = report.Key.String()
	}
	return []string{
		strconv.Itoa(report.Line), report.To.String(), csvfile.EscapeText(report.Asset), report.Amount, csvfile.EscapeText(report.Reference),
		report.Status, csvfile.EscapeText(b.explainStatus(row)), id, height, index, blockTime, run, key,
	}, nil
}

func (b *Batch) explainStatus(row *Row) string {
	var closingTime string
	if row.closedHeight != 0 {
		closingTime = " no later than " + b.getClosingBlock(row).String()
	}
	switch a, status := row.attempt, row.getStatus(); {
	case status == StatusPaid || status == StatusFailed:
		return a.code.String()
	case status == StatusUnknown && a.cause != nil:
		return a.cause.Error()
	case status == StatusConsumed && a != nil && a.isReceiptPruned:
		return "this transaction or an identical row of another batch succeeded" + closingTime + ": no node retains the blocks that show which"
	case status == StatusConsumed:
		return "an identical row of another batch or state directory succeeded" + closingTime
	case status == StatusCanceled:
		return "the key was canceled" + closingTime
	default:
		return ""
	}
}
