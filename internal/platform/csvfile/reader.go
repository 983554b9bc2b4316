// Package csvfile streams payment, settlement and balance tables from CSV files
// as spreadsheets save them. It accepts any spelling that has a single meaning,
// and reports every other one with its line.
package csvfile

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"nerova.example/ledger/protocol"
)

// Options describe the network and what the file itself does not state.
type Options struct {
	// Assets is indexed by protocol.AssetID.
	Assets []protocol.Asset
	// DefaultAsset is the asset code or ID of a file without an asset column.
	DefaultAsset string
	// DecimalSeparator is "." or ",". If it is empty, an amount whose value
	// depends on it, such as 1,234, is an error.
	DecimalSeparator string
	// ReportIgnoredColumn, if not nil, receives each unrecognized column name.
	ReportIgnoredColumn func(name string)
}

// Row is one valid row.
type Row struct {
	// Line is the row's first line in the file, counted from 1.
	Line int
	// From is nil unless the file has a column of debited accounts.
	From *protocol.Address
	// Address is the recipient of a payment or the holder of a balance.
	Address   protocol.Address
	Asset     protocol.AssetID
	Amount    protocol.Amount
	Reference string
}

// RowError reports an invalid row. Reading continues after it; any other error
// ends the sequence.
type RowError struct {
	Line  int
	Cause error
}

func (e *RowError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Cause) }
func (e *RowError) Unwrap() error { return e.Cause }

// ReadPayments yields the rows of a file whose amounts must be positive.
func ReadPayments(input io.Reader, options Options) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for row, err := range ReadBalances(input, options) {
			if err == nil && row.Amount.IsZero() {
				err = &RowError{Line: row.Line, Cause: errors.New("amount is 0, expected a positive amount")}
			}
			if !yield(row, err) {
				return
			}
		}
	}
}

// ReadBalances yields the rows of a file whose amounts may be zero.
func ReadBalances(input io.Reader, options Options) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		source, err := openTable(input, options)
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

// table is a file whose header has been read.
type table struct {
	options Options
	input   *rowLimiter
	records *csv.Reader
	header  header
	// assetIDs caches FindAsset by upper-case name.
	assetIDs map[string]protocol.AssetID
}

func (t *table) readRow() (Row, error) {
	for {
		t.input.remainingSize = maxRowSize
		cells, err := t.records.Read()
		if errors.Is(err, errRowTooLong) {
			return Row{}, fmt.Errorf("at byte %d: %w", t.records.InputOffset(), err)
		} else if err != nil {
			return Row{}, err
		}
		trimCells(cells)
		if !slices.ContainsFunc(cells, isFilled) || slices.Equal(cells, t.header.names) {
			continue
		}
		row, err := t.parseRow(cells)
		row.Line, _ = t.records.FieldPos(0)
		if err != nil {
			return Row{}, &RowError{Line: row.Line, Cause: err}
		}
		return row, nil
	}
}

func (t *table) parseRow(cells []string) (row Row, err error) {
	if err := t.checkShape(cells); err != nil {
		return row, err
	}
	if row.Address, err = protocol.ParseAddress(t.header.getCell(cells, columnAddress)); err != nil {
		return row, err
	}
	if t.header.hasColumn(columnFrom) {
		from, err := protocol.ParseAddress(t.header.getCell(cells, columnFrom))
		if err != nil {
			return row, fmt.Errorf("from: %w", err)
		}
		row.From = &from
	}
	if row.Asset, err = t.resolveAsset(t.header.getCell(cells, columnAsset)); err != nil {
		return row, err
	}
	// Without the copy, the reference would retain the text of the whole row.
	row.Reference = strings.Clone(t.header.getCell(cells, columnReference))
	row.Amount, err = parseAmount(t.header.getCell(cells, columnAmount), t.options.Assets[row.Asset].Scale, t.options.DecimalSeparator)
	return row, err
}

// checkShape detects cells that an unquoted separator has shifted, as in 12,50.
func (t *table) checkShape(cells []string) error {
	names, nextIndex := t.header.names, t.header.indexes[columnAmount]+1
	if t.records.Comma == ',' && nextIndex < len(cells) && plainNumberPattern.MatchString(cells[nextIndex]) &&
		(len(cells) > len(names) || names[nextIndex] == "") {
		return fmt.Errorf("amount %.40q is followed by %.40q and the row has more cells than the header: quote a value that contains a comma",
			cells[nextIndex-1], cells[nextIndex])
	}
	if len(cells) > len(names) && slices.ContainsFunc(cells[len(names):], isFilled) {
		return fmt.Errorf("row has %d cells, the header has %d: quote a value that contains %q", len(cells), len(names), t.records.Comma)
	}
	return nil
}

func (t *table) resolveAsset(cell string) (protocol.AssetID, error) {
	if cell == "" && t.header.hasColumn(columnAsset) && len(t.options.Assets) > 1 {
		return 0, errors.New("asset is empty")
	}
	name := strings.ToUpper(cmp.Or(cell, t.options.DefaultAsset))
	if id, isCached := t.assetIDs[name]; isCached {
		return id, nil
	}
	id, err := FindAsset(t.options.Assets, name)
	if err == nil {
		t.assetIDs[strings.Clone(name)] = id
	}
	return id, err
}

func trimCells(cells []string) {
	for index, cell := range cells {
		cells[index] = strings.TrimSpace(cell)
	}
}

func isFilled(cell string) bool { return cell != "" }
