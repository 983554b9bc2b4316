package csvfile

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// checkCellCount detects cells that an unquoted separator has shifted past the named columns.
func (t *table) checkCellCount(cells []string) error {
	names, nextIndex, separator := t.header.names, t.header.indexes[columnAmount]+1, t.records.parser.Comma
	if separator == ',' && nextIndex < len(cells) && (len(cells) > len(names) || names[nextIndex] == "") && isNumber(cells[nextIndex]) {
		return fmt.Errorf("amount %.40q is followed by %.40q and the row has more cells than the header: quote a value that contains a comma",
			cells[nextIndex-1], cells[nextIndex])
	}
	if len(cells) > len(names) && slices.ContainsFunc(cells[len(names):], isFilled) {
		return fmt.Errorf("row has %d cells, the header has %d: quote a value that contains %q", len(cells), len(names), separator)
	}
	for _, index := range t.header.unknownIndexes {
		if index >= len(cells) {
			break
		} else if cells[index] != "" {
			return fmt.Errorf("column %d has no name and contains %.40q: quote a value that contains %q, or pass --ignore-column ''", index+1, cells[index], separator)
		}
	}
	return nil
}

// checkSplitAmount detects an amount that an unquoted comma may have split, as in
// 17,25 or 3,400.00, where the second part fills an optional column.
func (t *table) checkSplitAmount(current record, scale uint8) error {
	// maxPartCount covers 1,23,456, whose first two parts are no grouped number.
	const maxPartCount = 6
	amountIndex := t.header.indexes[columnAmount]
	// A valid address or asset to the right of the amount shows that no cell was shifted.
	if t.records.parser.Comma != ',' || max(t.header.indexes[columnAddress], t.header.indexes[columnFrom], t.header.indexes[columnAsset]) > amountIndex {
		return nil
	}
	parts := current.cells[amountIndex:]
	for count := 2; count <= min(len(parts), maxPartCount) && parts[count-1] != "" && isDigits(parts[count-1][:1]); count++ {
		joined := strings.Join(parts[:count], ",")
		number, _ := t.codes.cutUnit(joined)
		_, isGrouped := normalizeNumber(number, ".", ",")
		_, hasDecimalComma := normalizeNumber(number, ",", ".")
		// Spreadsheets print two decimals also for an asset that has none.
		hasDecimalComma = hasDecimalComma && countDecimals(number) <= max(int(scale), 2)
		isAmount := (isGrouped && t.options.DecimalSeparator != ",") || (hasDecimalComma && t.options.DecimalSeparator != ".")
		if isAmount && bytes.Contains(current.text, []byte(joined)) {
			return fmt.Errorf("%s is either one amount, or the amount %s followed by %s in column %.80q: "+
				"put the amount in quotes, or write it with a decimal point and no comma", joined, parts[0], parts[1], t.header.names[amountIndex+1])
		}
	}
	return nil
}

// checkLastCell rejects a file that may have been cut off inside an ID, an asset or an amount. Many complete
// files lack the final line break, so an amount passes if it has all its decimals or a control total.
func (t *table) checkLastCell(current record, scale uint8) error {
	if current.isTerminated() {
		return nil
	}
	lastIndex := len(current.cells) - 1
	cell := current.cells[lastIndex]
	// Otherwise 4.25 may be the start of 4.250,00.
	isSeparatorKnown := t.numbers.option != "" || t.numbers.exampleLine < current.line || t.records.parser.Comma == ','
	isAmountComplete := (isSeparatorKnown && countDecimals(cell) >= max(int(scale), 1)) || len(t.options.ExpectedTotals) > 0
	isAssetPrefix := lastIndex == t.header.indexes[columnAsset] && t.assets.isPrefixOfName(cell)
	if (lastIndex == t.header.indexes[columnAmount] && !isAmountComplete) || isAssetPrefix || lastIndex == t.header.indexes[columnID] {
		return fmt.Errorf("the file may be truncated: it ends in %.140q of column %.80q without a line break; "+
			"if that value is complete, add the line break", cell, t.header.names[lastIndex])
	}
	return nil
}

// isTerminated reports whether a line break or a quote shows that the last cell is complete.
func (r record) isTerminated() bool { return bytes.ContainsAny(r.text[len(r.text)-1:], "\r\n\"") }

// referenceFormat recognizes a file that was cut off inside its last reference,
// if at least two references precede that one and they differ only in their digits.
type referenceFormat struct {
	// template has a 0 for each digit. It is empty once two references differ in anything else.
	template string
	rowCount int
}

func (f *referenceFormat) checkRecord(current record, referenceIndex int, reference string) error {
	template := strings.Map(func(character rune) rune {
		if unicode.IsDigit(character) {
			return '0'
		}
		return character
	}, reference)
	switch f.rowCount++; {
	case f.rowCount == 1 || template == f.template:
		f.template = template
	case f.rowCount > 2 && reference != "" && strings.HasPrefix(f.template, template) && referenceIndex == len(current.cells)-1 && !current.isTerminated():
		return fmt.Errorf("the file may be truncated: it ends in the reference %.140q, which is shorter than all others and has no line break; "+
			"if the reference is complete, add the line break", reference)
	default:
		f.template = ""
	}
	return nil
}

// countDecimals returns the number of bytes after the last point or comma.
func countDecimals(number string) int {
	if index := strings.LastIndexAny(number, ".,"); index >= 0 {
		return len(number) - index - 1
	}
	return 0
}
