package csvfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"
)

// maxRowSize keeps an unclosed quote from buffering the rest of the file.
const maxRowSize = 1 << 20

var errRowTooLong = fmt.Errorf("row exceeds %d bytes; check for an unclosed quote", maxRowSize)

// record is one row of text. It is valid until the next one is read.
type record struct {
	line int
	// cells have no surrounding white space.
	cells []string
	// text is the row as the file has it, with its quotes and its line break.
	text []byte
}

// checkSingleLine rejects a line break inside a cell, with which two stray quotes would hide a row.
func (r record) checkSingleLine() error {
	if bytes.ContainsAny(bytes.Trim(r.text, "\r\n"), "\r\n") {
		return errors.New("a cell contains a line break: remove it, or the stray quote before it")
	}
	return nil
}

// recordReader splits text into records.
type recordReader struct {
	parser *csv.Reader
	source *recordingReader
}

func newRecordReader(input io.Reader, separator rune, usesCarriageReturns bool) recordReader {
	source := &recordingReader{source: input, usesCarriageReturns: usesCarriageReturns}
	parser := csv.NewReader(source)
	parser.Comma, parser.FieldsPerRecord, parser.ReuseRecord = separator, -1, true
	// The option also trims a separator that is white space, which would drop empty cells.
	parser.TrimLeadingSpace = separator != '\t'
	return recordReader{parser, source}
}

func (r recordReader) readRecord() (record, error) {
	offset := r.parser.InputOffset()
	cells, err := r.parser.Read()
	if errors.Is(err, errRowTooLong) {
		return record{}, fmt.Errorf("at byte %d: %w", offset, err)
	} else if err != nil {
		return record{}, err
	}
	for index, cell := range cells {
		// Concatenated files have a byte order mark before each header.
		cells[index] = strings.TrimSpace(strings.TrimPrefix(cell, "\uFEFF"))
	}
	line, _ := r.parser.FieldPos(0)
	return record{line: line, cells: cells, text: r.source.recorded.Next(int(r.parser.InputOffset() - offset))}, nil
}

// isQuoted reports whether the cell at index is in quotes. current must be the last record, and a single line.
func (r recordReader) isQuoted(current record, index int) bool {
	_, column := r.parser.FieldPos(index)
	text := bytes.TrimLeft(current.text, "\r\n")
	return column <= len(text) && text[column-1] == '"'
}

// followsSpace reports whether the cell at index has a space before it. current must be the last record, and a single line.
func (r recordReader) followsSpace(current record, index int) bool {
	_, column := r.parser.FieldPos(index)
	text := bytes.TrimLeft(current.text, "\r\n")
	return bytes.HasSuffix(text[:min(column-1, len(text))], []byte(" "))
}

// recordingReader retains what was read and is not part of a record yet. Unlike
// that of io.LimitedReader, its limit is not io.EOF, which would truncate the file silently.
type recordingReader struct {
	source   io.Reader
	recorded bytes.Buffer
	// usesCarriageReturns means that lines end without the line feed that csv.Reader requires.
	usesCarriageReturns bool
}

func (r *recordingReader) Read(destination []byte) (int, error) {
	if r.recorded.Len() > maxRowSize {
		return 0, errRowTooLong
	}
	size, err := r.source.Read(destination)
	if r.usesCarriageReturns {
		copy(destination, bytes.ReplaceAll(destination[:size], []byte("\r"), []byte("\n")))
	}
	r.recorded.Write(destination[:size])
	return size, err
}
