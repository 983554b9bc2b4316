package batch

import (
	"errors"
	"fmt"
	"io"

	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

const (
	// MaxRowCount bounds a payment file, whose rows are held in memory.
	MaxRowCount = 5_000_000
	// maxReportedErrors bounds the rows that one error message lists.
	maxReportedErrors = 20
)

// instruction is the content by which a row is recognized in a later run.
type instruction struct {
	transfer  protocol.Transfer
	reference string
}

func (i instruction) EncodeTo(w *codec.Writer) {
	i.transfer.EncodeTo(w)
	w.ShortBytes([]byte(i.reference))
}

func readInstruction(r *codec.Reader) instruction {
	return instruction{transfer: protocol.ReadTransfer(r), reference: string(r.ShortBytes())}
}

// Row is a validated row of a payment file.
type Row struct {
	instruction
	line int
	// attempt is the row's latest transaction, or nil if none was signed.
	attempt *attempt
	key     protocol.IdempotencyKey
	// keyStatus is read only for a row that this batch has not paid. Until then it is open.
	keyStatus keyed.Status
	// closedHeight is the last height at which the key can have been closed, or 0.
	closedHeight uint64
}

// ReadRows validates a whole payment file. Its error lists the first invalid rows.
func ReadRows(input io.Reader, options csvfile.Options, sender protocol.Address) ([]Row, error) {
	var rows []Row
	var invalid errorList
	for parsed, err := range csvfile.ReadPayments(input, options) {
		row := Row{line: parsed.Line, instruction: instruction{
			transfer: protocol.Transfer{To: parsed.Address, Asset: parsed.Asset, Amount: parsed.Amount}, reference: parsed.Reference,
		}}
		if err == nil {
			err = validateRow(row, parsed.From, sender)
		}
		if err != nil {
			invalid.addError(err)
		} else {
			rows = append(rows, row)
		}
		if len(rows)+invalid.count > MaxRowCount {
			return nil, fmt.Errorf("file has more than %d rows: split it", MaxRowCount)
		}
	}
	if invalid.count > 0 {
		return nil, invalid.joinErrors()
	} else if len(rows) == 0 {
		return nil, errors.New("file has no row below its header")
	}
	return rows, nil
}

func validateRow(row Row, from *protocol.Address, sender protocol.Address) error {
	if from != nil && *from != sender {
		return &csvfile.RowError{Line: row.line, Cause: fmt.Errorf("from is %s, but the key controls %s", from, sender)}
	}
	if _, err := payment.NewTransfer(row.transfer, row.reference); err != nil {
		return &csvfile.RowError{Line: row.line, Cause: err}
	}
	return nil
}

// assetSums cannot overflow over rows that ReadRows has accepted.
type assetSums map[protocol.AssetID]protocol.Amount

func (s assetSums) addTransfer(transfer protocol.Transfer) {
	s[transfer.Asset], _ = s[transfer.Asset].Add(transfer.Amount)
}

// errorList counts errors and retains the first maxReportedErrors.
type errorList struct {
	reported []error
	count    int
}

func (l *errorList) addError(err error) {
	if l.count++; l.count <= maxReportedErrors {
		l.reported = append(l.reported, err)
	}
}

func (l *errorList) joinErrors() error {
	if l.count > maxReportedErrors {
		return fmt.Errorf("%w\nand %d more rows", errors.Join(l.reported...), l.count-maxReportedErrors)
	}
	return errors.Join(l.reported...)
}
