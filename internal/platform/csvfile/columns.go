package csvfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// VisitColumns passes visit the cells below names, in that order, for each row of a table of text. Other
// columns are ignored. The cells are valid until visit returns, and its first error is reported with the line.
func VisitColumns(input io.Reader, names []string, visit func(cells []string) error) error {
	text, preamble, usesCarriageReturns, err := decodeText(input)
	if err != nil {
		return err
	}
	header := findNamedHeader(preamble, names, usesCarriageReturns)
	if header.endOffset == 0 {
		return fmt.Errorf("no header row with the columns %s", strings.Join(names, " and "))
	}
	return header.visitRows(newRecordReader(text, header.separator, usesCarriageReturns), func(_ record, cells []string) error {
		if index := slices.IndexFunc(cells, roundedNumberPattern.MatchString); index >= 0 {
			return fmt.Errorf("%s %.40q is a number that a spreadsheet has rounded", names[index], cells[index])
		} else if slices.Equal(findColumns(cells, names), findColumns(names, names)) {
			return nil // Concatenated files repeat the header.
		}
		return visit(cells)
	})
}

// namedHeader describes the header row of a table of text. endOffset is 0 if there is none.
type namedHeader struct {
	separator     rune
	endOffset     int64
	cellCount     int
	columnIndexes []int
}

// findColumns returns the index in cells of each of names, or -1.
func findColumns(cells, names []string) (indexes []int) {
	for _, name := range names {
		indexes = append(indexes, slices.IndexFunc(cells, func(cell string) bool { return normalizeName(cell) == normalizeName(name) }))
	}
	return indexes
}

// findNamedHeader returns the first row that has all of names, or else the layout of a file with a single column.
func findNamedHeader(preamble []byte, names []string, usesCarriageReturns bool) namedHeader {
	for _, separator := range separators {
		records := newRecordReader(bytes.NewReader(preamble), separator, usesCarriageReturns)
		records.parser.LazyQuotes = true
		for current, err := records.readRecord(); err == nil; current, err = records.readRecord() {
			if indexes := findColumns(current.cells, names); !slices.Contains(indexes, -1) {
				return namedHeader{separator, records.parser.InputOffset(), len(current.cells), indexes}
			}
		}
	}
	return namedHeader{separator: ',', cellCount: 1, columnIndexes: []int{0}}
}

// visitRows passes visit each row below the header that is not empty, with its cells in the named columns.
func (h namedHeader) visitRows(records recordReader, visit func(current record, cells []string) error) error {
	for {
		records.parser.LazyQuotes = records.parser.InputOffset() < h.endOffset
		current, err := records.readRecord()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if records.parser.InputOffset() <= h.endOffset || !slices.ContainsFunc(current.cells, isFilled) {
			continue
		}
		cells := make([]string, len(h.columnIndexes))
		for position, index := range h.columnIndexes {
			if index < len(current.cells) {
				cells[position] = current.cells[index]
			}
		}
		if err = current.checkSingleLine(); err == nil {
			err = visit(current, cells)
		}
		if err != nil {
			return &RowError{Line: current.line, Cause: err}
		}
	}
}
