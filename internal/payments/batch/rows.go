package batch

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/internal/platform/parallel"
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
	idColumnName      = "payment_id"
)

// instruction is the payment that a row asks for.
type instruction struct {
	key       protocol.IdempotencyKey
	transfer  protocol.Transfer
	reference string
}

func (i instruction) buildOperation() protocol.Operation {
	return keyed.Transfer{Transfer: i.transfer, Details: keyed.Details{Key: i.key, Reference: i.reference}}
}

// writeContents omits the key.
func (i instruction) writeContents(w *codec.Writer) {
	i.transfer.EncodeTo(w)
	w.ShortBytes([]byte(i.reference))
}

func readContents(r *codec.Reader) instruction {
	return instruction{transfer: protocol.ReadTransfer(r), reference: string(r.ShortBytes())}
}

// paymentName is what a row says about its payment besides the contents.
type paymentName struct {
	// id is the payment ID as the file spells it.
	id string
	// createdMs is 0 for a permanent record.
	createdMs uint64
}

// Row is a validated row of a payment file.
type Row struct {
	instruction
	paymentName
	line int
	// attempt is this batch's latest transaction with the row's key, or nil.
	attempt *attempt
	// closedKey, unless it is nil, is the reason why this batch must not pay the row.
	closedKey *outcome
}

func (r *Row) isClosed() bool { return r.closedKey != nil }

// ReadRows validates a whole payment file. Its error lists the first invalid rows.
func ReadRows(input io.Reader, format csvfile.Options, sender protocol.Address) ([]Row, error) {
	format.IDColumn = cmp.Or(format.IDColumn, idColumnName)
	assignKey := newIDParser()
	// One growing slice would copy each row five times.
	var parts [][]Row
	rowCount := 0
	var invalid errorList
	for parsed, err := range readAhead(csvfile.ReadPayments(input, format), rowPartSize) {
		row := Row{paymentName: paymentName{parsed.ID, parsed.CreatedMs}, line: parsed.Line, instruction: instruction{
			transfer: protocol.Transfer{To: parsed.Address, Asset: parsed.Asset, Amount: parsed.Amount}, reference: parsed.Reference,
		}}
		if err == nil {
			if cause := cmp.Or(assignKey(&row), validateRow(row, parsed.From, sender)); cause != nil {
				err = &csvfile.RowError{Line: row.line, Cause: cause}
			}
		}
		if err != nil {
			invalid.addError(err)
		} else {
			if rowCount%rowPartSize == 0 {
				parts = append(parts, make([]Row, 0, rowPartSize))
			}
			parts[len(parts)-1], rowCount = append(parts[len(parts)-1], row), rowCount+1
		}
		if rowCount+invalid.count > MaxRowCount {
			return nil, fmt.Errorf("file has more than %d rows: split it", MaxRowCount)
		}
	}
	if invalid.count > 0 {
		return nil, invalid.joinErrors()
	} else if rowCount == 0 {
		return nil, errors.New("file has no row below its header")
	}
	return joinParts(parts, rowCount), nil
}

// rowPartSize is the number of rows that are passed on or allocated together.
const rowPartSize = 1024

// joinParts copies on all cores, because the first write to each page of the result takes most of the time.
func joinParts(parts [][]Row, rowCount int) []Row {
	rows := make([]Row, rowCount)
	_ = parallel.ForEachRange(len(parts), 1, func(start, end int) error {
		for index := start; index < end; index++ {
			copy(rows[index*rowPartSize:], parts[index])
		}
		return nil
	})
	return rows
}

// newIDParser returns a function that gives each row the key of its ID, which must be new.
func newIDParser() func(*Row) error {
	lines := map[protocol.Series]int{}
	return func(row *Row) error {
		id, err := payment.ParseID(row.id)
		if err != nil {
			return err
		}
		row.key = id.Key()
		if line, isRepeated := lines[row.key.Series]; isRepeated {
			return fmt.Errorf("payment ID %q repeats that of line %d", row.id, line)
		}
		lines[row.key.Series] = row.line
		return nil
	}
}

// checkNewIDs rejects IDs that a spreadsheet could respell. ReadRows accepts
// them, because the first build of release 5 has paid and approved such rows.
func checkNewIDs(rows []*Row) error {
	var invalid errorList
	for _, row := range rows {
		if _, err := payment.ParseFileID(row.id); err != nil {
			invalid.addError(&csvfile.RowError{Line: row.line, Cause: err})
		}
	}
	return invalid.joinErrors()
}

func validateRow(row Row, from *protocol.Address, sender protocol.Address) error {
	if from != nil && *from != sender {
		return fmt.Errorf("from is %s, but the paying account is %s", from, sender)
	}
	_, err := payment.NewTransfer(row.transfer, row.reference)
	return err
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
