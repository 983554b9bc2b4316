// Package csvfile streams payment, settlement and balance tables from CSV files
// as spreadsheets save them. It accepts any spelling that has a single meaning,
// and reports every other one with its line.
package csvfile

import (
	"errors"
	"fmt"
	"io"
	"iter"

	"nerova.example/ledger/protocol"
)

// Options describe the network and what the file itself does not state.
type Options struct {
	// Assets is indexed by protocol.AssetID.
	Assets []protocol.Asset
	// DefaultAsset is the asset code or ID of every row, unless it is "".
	DefaultAsset string
	// DecimalSeparator is "." or ",". If it is empty, an amount whose value
	// depends on it, such as 1,234, is an error.
	DecimalSeparator string
	// IDColumn names the column of Row.ID, which the file must have unless the name is "".
	IDColumn string
	// DefaultCreatedMs is the Row.CreatedMs of a row without a creation time.
	DefaultCreatedMs uint64
	// IgnoredColumns names the columns that are not read. Any other unknown column is an error.
	IgnoredColumns []string
	// ExpectedRowCount, if not nil, is the number of rows without headers and totals.
	ExpectedRowCount *int
	// ExpectedTotals, if not empty, has the sum of each asset as CODE=AMOUNT. The
	// amount alone suffices for a file with one asset.
	ExpectedTotals []string
}

// Row is one valid row.
type Row struct {
	// Line is counted from 1.
	Line int
	// ID is the text of Options.IDColumn.
	ID string
	// From is nil unless the file has a column of debited accounts.
	From *protocol.Address
	// Address is the recipient of a payment or the holder of a balance.
	Address   protocol.Address
	Asset     protocol.AssetID
	Amount    protocol.Amount
	Reference string
	// CreatedMs is the Unix time in the column of creation times, or 0.
	CreatedMs uint64
}

// RowError reports an invalid row. Reading continues after it; any other error
// ends the sequence.
type RowError struct {
	Line  int
	Cause error
}

func (e *RowError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Cause) }
func (e *RowError) Unwrap() error { return e.Cause }

// ReadPayments yields the rows of a file whose amounts must be positive. Totals
// are checked last, so no row may be used before the sequence ends.
func ReadPayments(input io.Reader, options Options) iter.Seq2[Row, error] {
	return readRows(input, options, true)
}

// ReadBalances is ReadPayments for a file whose amounts may be zero.
func ReadBalances(input io.Reader, options Options) iter.Seq2[Row, error] {
	return readRows(input, options, false)
}

func readRows(input io.Reader, options Options, holdsPayments bool) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		source, err := openTable(input, options, holdsPayments)
		if err != nil {
			yield(Row{}, err)
			return
		}
		for {
			row, err := source.readRow()
			_, isRowError := errors.AsType[*RowError](err)
			if errors.Is(err, io.EOF) || !yield(row, err) || (err != nil && !isRowError) {
				return
			}
		}
	}
}
