package csvfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// numberEndPattern captures the first and the further digit groups of text that may be the end of an amount, such as 250.00, 250.- or 25 Euro.
var numberEndPattern = regexp.MustCompile(`^([0-9]+)((?:[. '][0-9]+)*)[^0-9]*$`)

// decimalEndPattern matches text that ends in a number with one decimal point, such as "Invoices 27.01".
var decimalEndPattern = regexp.MustCompile(`(^|[^0-9.])[0-9]+\.[0-9]+$`)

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
	index := t.header.indexes[columnAmount]
	if t.findLastValidatedIndex(current) > index || !t.mayContinueNumber(current, index, current.cells[index], scale) {
		return nil
	}
	return fmt.Errorf("%[1]s,%[2]s is either one amount, or the amount %[1]s followed by %.40[3]q in column %.80[4]q: "+
		"put the amount in quotes, or write it with a decimal point and no comma",
		current.cells[index], strings.TrimRightFunc(current.cells[index+1], isNotDigit), current.cells[index+1], t.header.names[index+1])
}

// mayContinueNumber reports whether the separator after the cell at index may be a comma inside a number that begins with start.
func (t *table) mayContinueNumber(current record, index int, start string, scale uint8) bool {
	// maxPartCount covers 1,23,456, whose first two parts are no grouped number.
	const maxPartCount = 6
	if t.records.parser.Comma != ',' || t.records.isQuoted(current, index) {
		return false
	}
	number := strings.TrimLeftFunc(start, isNotDigit)
	for next := index + 1; next < min(len(current.cells), index+maxPartCount) && !t.records.isQuoted(current, next); next++ {
		match := numberEndPattern.FindStringSubmatch(current.cells[next])
		if match == nil {
			break
		}
		number += "," + match[1]
		_, isGrouped := normalizeNumber(number, ".", ",")
		_, hasDecimalComma := normalizeNumber(number, ",", ".")
		// Spreadsheets print two decimals also for an asset that has none.
		hasDecimalComma = hasDecimalComma && match[2] == "" && len(match[1]) <= max(int(scale), 2)
		if (isGrouped && t.options.DecimalSeparator != ",") || (hasDecimalComma && t.options.DecimalSeparator != ".") {
			return true
		}
	}
	return false
}

// checkShiftedAmount detects a row such as "Invoices 1001,1002,50.00", in which an unquoted
// separator in a text may have moved the amount to an optional column on its right.
func (t *table) checkShiftedAmount(current record, scale uint8) error {
	cells, index := current.cells, t.header.indexes[columnAmount]
	idIndex, hasID := t.header.indexes[columnID]
	textIndex := index - 1
	// An ID of one word is text only if a number with decimals follows the amount, which then is no numeric reference.
	if hasID && textIndex == idIndex && !strings.Contains(cells[idIndex], " ") && (index+1 >= len(cells) || isDigits(cells[index+1])) {
		textIndex--
	}
	if textIndex <= t.findLastValidatedIndex(current) || t.records.isQuoted(current, index) ||
		t.records.isQuoted(current, index-1) || len(t.options.ExpectedTotals) > 0 {
		return nil
	}
	previous := cells[index-1]
	finalDigits := previous[len(strings.TrimRight(previous, "0123456789")):]
	// Text has commas anywhere, and other separators only in lists.
	mayBeListItem := isDigits(cells[index]) && (finalDigits != "" || (previous != "" && t.records.parser.Comma == ','))
	// A number with decimals is an item if the text ends in one, or if a space follows only a separator after text.
	mayBeListItem = mayBeListItem || decimalEndPattern.MatchString(previous)
	for next := t.findLastValidatedIndex(current) + 2; next <= index && index+1 < len(cells); next++ {
		mayBeListItem = mayBeListItem || (t.records.followsSpace(current, next) && !t.records.followsSpace(current, index+1))
	}
	if !mayBeListItem && (finalDigits == "" || !t.mayContinueNumber(current, index-1, finalDigits, scale)) {
		return nil
	}
	// Without the shift, the row must still have its ID.
	for shift := 1; max(index, idIndex)+shift < len(cells); shift++ {
		if other := cells[index+shift]; t.codes.isAmount(other) {
			return fmt.Errorf("the amount is either %.40q, or %.40q if the text before it contains %q: put the amount in quotes, or pass --expect-total",
				cells[index], other, t.records.parser.Comma)
		}
	}
	return nil
}

// findLastValidatedIndex returns the index of the last address or asset of a valid row. No cell before it was shifted.
func (t *table) findLastValidatedIndex(current record) int {
	index := max(t.header.indexes[columnAddress], t.header.indexes[columnFrom])
	if t.header.getCell(current.cells, columnAsset) != "" {
		index = max(index, t.header.indexes[columnAsset])
	}
	return index
}

func isNotDigit(character rune) bool { return character < '0' || character > '9' }
