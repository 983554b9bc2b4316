package csvfile

import (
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
	header := findNamedHeader(preamble, []string{idColumn}, usesCarriageReturns)
	records := newRecordReader(text, header.separator, usesCarriageReturns)
	err = header.visitRows(records, func(current record, cells []string) error {
		id := strings.Clone(cells[0])
		switch {
		case len(current.cells) > header.cellCount && slices.ContainsFunc(current.cells[header.cellCount:], isFilled),
			header.endOffset == 0 && strings.ContainsAny(id, separators) && !records.isQuoted(current, 0):
			return fmt.Errorf("row has more cells than expected: name the column of the IDs %q, or quote an ID that contains a separator", idColumn)
		case roundedNumberPattern.MatchString(id):
			return fmt.Errorf("payment ID %.40q is a number that a spreadsheet has rounded", id)
		}
		ids = append(ids, id)
		return validate(id)
	})
	if err != nil {
		return nil, err
	}
	return ids, nil
}
