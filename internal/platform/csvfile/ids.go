package csvfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// ReadIDs returns the cells below the name idColumn in a table, or the lines of a file without that name.
// It passes each to validate, and reports the first error with its line.
func ReadIDs(input io.Reader, idColumn string, validate func(id string) error) (ids []string, _ error) {
	text, preamble, usesCarriageReturns, err := decodeText(input)
	if err != nil {
		return nil, err
	}
	separator, columnIndex, header := findIDColumn(preamble, idColumn, usesCarriageReturns)
	records := newRecordReader(text, separator, usesCarriageReturns)
	for {
		records.parser.LazyQuotes = records.parser.InputOffset() < header.endOffset
		current, err := records.readRecord()
		if errors.Is(err, io.EOF) {
			return ids, nil
		} else if err != nil {
			return nil, err
		}
		if records.parser.InputOffset() <= header.endOffset || !slices.ContainsFunc(current.cells, isFilled) {
			continue
		}
		var id string
		if columnIndex < len(current.cells) {
			id = strings.Clone(current.cells[columnIndex])
		}
		switch err = current.checkSingleLine(); {
		case err != nil:
		case len(current.cells) > header.cellCount && slices.ContainsFunc(current.cells[header.cellCount:], isFilled),
			header.endOffset == 0 && strings.ContainsAny(id, separators) && !records.isQuoted(current, 0):
			err = fmt.Errorf("row has more cells than expected: name the column of the IDs %q, or quote an ID that contains a separator", idColumn)
		case roundedNumberPattern.MatchString(id):
			err = fmt.Errorf("payment ID %.40q is a number that a spreadsheet has rounded", id)
		default:
			err = validate(id)
		}
		if err != nil {
			return nil, &RowError{Line: current.line, Cause: err}
		}
		ids = append(ids, id)
	}
}

// idHeader describes the header row of ReadIDs. endOffset is 0 if there is none.
type idHeader struct {
	endOffset int64
	cellCount int
}

func findIDColumn(preamble []byte, idColumn string, usesCarriageReturns bool) (_ rune, columnIndex int, _ idHeader) {
	for _, separator := range separators {
		records := newRecordReader(bytes.NewReader(preamble), separator, usesCarriageReturns)
		records.parser.LazyQuotes = true
		for current, err := records.readRecord(); err == nil; current, err = records.readRecord() {
			if index := slices.IndexFunc(current.cells, func(name string) bool { return normalizeName(name) == normalizeName(idColumn) }); index >= 0 {
				return separator, index, idHeader{records.parser.InputOffset(), len(current.cells)}
			}
		}
	}
	return ',', 0, idHeader{cellCount: 1}
}
