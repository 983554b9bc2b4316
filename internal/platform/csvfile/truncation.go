package csvfile

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// checkLastCell rejects a row without a line break if further text could make it another valid row.
func (t *table) checkLastCell(current record, scale uint8) error {
	if bytes.ContainsAny(current.text[len(current.text)-1:], "\r\n") || t.isRowComplete(current, scale) {
		return nil
	}
	lastIndex := len(current.cells) - 1
	return fmt.Errorf("the file may be truncated: it ends in %.140q of column %.80q without a line break; "+
		"if that row is complete, add the line break", current.cells[lastIndex], t.header.names[lastIndex])
}

func (t *table) isRowComplete(current record, scale uint8) bool {
	lastIndex := len(current.cells) - 1
	if lastReadIndex := slices.Max(slices.Collect(maps.Values(t.header.indexes))); lastIndex != lastReadIndex {
		return lastIndex > lastReadIndex
	}
	cell, isQuoted := current.cells[lastIndex], t.records.isQuoted(current, lastIndex)
	switch lastIndex {
	case t.header.indexes[columnAddress], t.header.indexes[columnFrom]:
		return true
	case t.header.indexes[columnAsset]:
		return isQuoted || !t.assets.isPrefixOfName(cell)
	case t.header.indexes[columnAmount]:
		number, _ := t.codes.cutUnit(cell)
		return isQuoted || len(t.options.ExpectedTotals) > 0 || !t.numbers.isPrefixOfNumber(number, current.line, scale)
	default: // In an ID or a reference, even a final quote may be the first of a doubled one.
		return false
	}
}

// isPrefixOfNumber reports whether an amount with another value can start with text,
// in a format that the rows above line allow. For example, 4.250,00 starts with 4.25.
func (f *numberFormat) isPrefixOfNumber(text string, line int, scale uint8) bool {
	knownSeparator := f.option
	if f.exampleLine < line {
		knownSeparator = cmp.Or(knownSeparator, f.separator)
	}
	for decimalSeparator, groupSeparator := range map[string]string{".": ",", ",": "."} {
		_, fraction, hasFraction := strings.Cut(text, decimalSeparator)
		if knownSeparator == groupSeparator || (hasFraction && len(fraction) >= int(scale)) {
			continue
		}
		for _, groupEnd := range []string{"", "0", "00"} {
			if _, isValid := normalizeNumber(text+groupEnd, decimalSeparator, groupSeparator); isValid {
				return true
			}
		}
	}
	return false
}
