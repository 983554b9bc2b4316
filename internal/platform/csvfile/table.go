package csvfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"nerova.example/ledger/protocol"
)

var (
	// roundedNumberPattern matches what a spreadsheet makes of a long number: 1.23457E+15, or
	// 15 significant digits and zeros. Fewer than four zeros occur too often by chance.
	roundedNumberPattern = regexp.MustCompile(`^([0-9]([.,][0-9]+[eE]\+?|[eE]\+)[0-9]+|[1-9][0-9]{14}0{4,})$`)
	formulaErrorPattern  = regexp.MustCompile(`^(#(N/A|NAME\?|DIV/0!|[A-Z]+!)|#{3,}|Err:[0-9]{3})$`)
)

// table is a file whose header has been read.
type table struct {
	options       Options
	holdsPayments bool
	records       recordReader
	header        header
	codes         assetIndex
	assets        assetResolver
	// titleUnits are the currencies that the rows above the header name.
	titleUnits []string

	numbers numberFormat
	totals  controlTotals
	// hasInvalidRow means that the sums are incomplete, so no total can match.
	hasInvalidRow bool
}

func openTable(input io.Reader, options Options, holdsPayments bool) (t *table, err error) {
	if !slices.Contains([]string{"", ".", ","}, options.DecimalSeparator) {
		return nil, fmt.Errorf(`decimal separator is %q, expected "." or ","`, options.DecimalSeparator)
	}
	t = &table{options: options, holdsPayments: holdsPayments, codes: newAssetIndex(options.Assets), totals: newControlTotals(options.Assets)}
	if t.records, t.header, err = (headerParser{t.codes, options.IgnoredColumns, options.IDColumn, holdsPayments}).openRecords(input); err != nil {
		return nil, err
	}
	t.numbers.option = options.DecimalSeparator
	t.assets = assetResolver{assets: options.Assets, header: t.header, defaultName: options.DefaultAsset, cache: map[string]protocol.AssetID{}}
	return t, cmp.Or(t.header.checkColumns(options.IDColumn), t.checkTitle())
}

// readRow returns io.EOF only if the file as a whole is valid.
func (t *table) readRow() (Row, error) {
	for {
		current, err := t.records.readRecord()
		if errors.Is(err, io.EOF) {
			return Row{}, cmp.Or(t.checkFile(), err)
		} else if err != nil {
			return Row{}, err
		}
		if !slices.ContainsFunc(current.cells, isFilled) || slices.EqualFunc(current.cells, t.header.names, strings.EqualFold) {
			continue
		}
		var row Row
		label := findTotalLabel(current.cells, t.header.getCell(current.cells, columnAddress))
		if err = cmp.Or(current.checkSingleLine(), t.checkCellCount(current.cells)); err == nil && label != nil {
			err = t.addTotalRow(current, label)
		} else if err == nil {
			row, err = t.addRow(current)
		}
		if err != nil {
			t.hasInvalidRow = true
			return Row{}, &RowError{Line: current.line, Cause: err}
		} else if label == nil {
			return row, nil
		}
	}
}

func (t *table) checkFile() error {
	if t.hasInvalidRow {
		return nil
	}
	return errors.Join(t.totals.checkTotalRows(), t.totals.checkExpectations(t.options.ExpectedRowCount, t.options.ExpectedTotals))
}

func (t *table) addRow(current record) (Row, error) {
	row, err := t.parseRow(current)
	if err != nil {
		return row, err
	}
	asset := t.options.Assets[row.Asset]
	err = cmp.Or(row.Address.Validate(), t.checkAssetAgainstTitle(asset),
		t.checkSplitAmount(current, asset.Scale), t.checkShiftedAmount(current, asset.Scale), t.checkLastCell(current, asset.Scale))
	if err == nil && t.holdsPayments {
		err = validatePayment(row)
	}
	if err == nil && len(t.options.ExpectedTotals) == 0 && t.holdsPayments && slices.ContainsFunc(current.cells, isTotalLabel) {
		err = t.totals.addLabeledRow(row)
	}
	if err != nil {
		return row, err
	}
	return row, t.totals.addRow(row)
}

func validatePayment(row Row) error {
	if row.Amount.IsZero() {
		return errors.New("amount is 0, expected a positive amount")
	}
	if roundedNumberPattern.MatchString(row.Reference) {
		return fmt.Errorf("reference %.40q is a number that a spreadsheet has rounded: format the column as text and enter it again", row.Reference)
	}
	if formulaErrorPattern.MatchString(row.Reference) {
		return fmt.Errorf("reference %.40q is the error value of a spreadsheet formula", row.Reference)
	}
	return nil
}

func (t *table) parseRow(current record) (row Row, err error) {
	cells := current.cells
	// Without the copies, the row would retain the text of all its cells.
	row = Row{Line: current.line, ID: strings.Clone(t.header.getCell(cells, columnID)), Reference: strings.Clone(t.header.getCell(cells, columnReference))}
	if row.Address, err = protocol.ParseRecipient(t.header.getCell(cells, columnAddress)); err != nil {
		return row, err
	}
	if t.header.hasColumn(columnFrom) {
		from, err := protocol.ParseAddress(t.header.getCell(cells, columnFrom))
		if err != nil {
			return row, fmt.Errorf("from: %w", err)
		}
		row.From = &from
	}
	row.CreatedMs = t.options.DefaultCreatedMs
	if cell := t.header.getCell(cells, columnCreationTime); cell != "" {
		if row.CreatedMs, err = ParseTimeMs(cell); err != nil {
			return row, fmt.Errorf("creation time is %.40q, %w", cell, err)
		}
	}
	if row.Asset, err = t.assets.resolveCell(t.header.getCell(cells, columnAsset)); err != nil {
		return row, err
	}
	asset := t.options.Assets[row.Asset]
	number, unit := t.codes.cutUnit(t.header.getCell(cells, columnAmount))
	if unit != "" && !isUnitOf(asset, unit) {
		return row, fmt.Errorf("asset is %s, but the amount has the unit %q", asset.Code, unit)
	}
	if number, err = t.numbers.parseNumber(number, current.line); err == nil {
		row.Amount, err = protocol.ParseDecimal(number, asset.Scale)
	}
	return row, err
}

// addTotalRow takes the result of findTotalLabel.
func (t *table) addTotalRow(current record, label []string) (err error) {
	total := totalRow{line: current.line, isSubtotal: label[1] != ""}
	number, _ := t.codes.cutUnit(t.header.getCell(current.cells, columnAmount))
	if total.sum, err = t.numbers.parseNumber(number, current.line); err != nil || t.hasInvalidRow {
		return err
	}
	name := t.header.getCell(current.cells, columnAsset)
	if name == "" || name == label[0] {
		name = label[2]
	}
	if name != "" {
		id, err := t.assets.resolveCell(name)
		if err != nil {
			return err
		}
		total.asset = &id
	}
	return t.totals.addTotalRow(total)
}

func isFilled(cell string) bool { return cell != "" }
