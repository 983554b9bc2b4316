package csvfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"nerova.example/ledger/protocol"
)

const (
	// maxPreambleSize bounds the header together with the title rows above it.
	maxPreambleSize = 64 << 10
	// maxRowSize keeps an unclosed quote from buffering the rest of the file.
	maxRowSize = 1 << 20
	separators = ",;\t|"
)

var (
	errRowTooLong = fmt.Errorf("row exceeds %d bytes; check for an unclosed quote", maxRowSize)
	errNoHeader   = errors.New(`no header row: expected CSV text with the columns "to" (or "address") and "amount", ` +
		"separated by commas, semicolons, tabs or vertical bars")
)

type column int

const (
	columnAddress column = iota
	columnAmount
	columnAsset
	columnFrom
	columnReference
)

var columnsByName = map[string]column{
	"to": columnAddress, "address": columnAddress, "account": columnAddress, "recipient": columnAddress,
	"toaddress": columnAddress, "recipientaddress": columnAddress,
	"amount": columnAmount, "balance": columnAmount,
	"asset": columnAsset, "assetcode": columnAsset, "currency": columnAsset, "ccy": columnAsset,
	"from": columnFrom, "fromaddress": columnFrom, "sender": columnFrom,
	"reference": columnReference, "ref": columnReference, "paymentreference": columnReference,
}

var wordSeparatorRemover = strings.NewReplacer(" ", "", "\u00a0", "", "_", "", "-", "")

type header struct {
	names        []string
	indexes      map[column]int
	ignoredNames []string
	// conflict reports two columns with the same meaning.
	conflict error
}

func parseHeader(cells []string) header {
	h := header{names: slices.Clone(cells), indexes: map[column]int{}}
	for index, name := range cells {
		kind, isKnown := columnsByName[wordSeparatorRemover.Replace(strings.ToLower(name))]
		switch {
		case isKnown && h.hasColumn(kind):
			h.conflict = fmt.Errorf("columns %q and %q have the same meaning: rename or remove one", cells[h.indexes[kind]], name)
		case isKnown:
			h.indexes[kind] = index
		case name != "":
			h.ignoredNames = append(h.ignoredNames, name)
		}
	}
	return h
}

func (h header) hasColumn(kind column) bool {
	_, isPresent := h.indexes[kind]
	return isPresent
}

// getCell returns "" if the file lacks the column or the row ends before it.
func (h header) getCell(cells []string, kind column) string {
	if index, isPresent := h.indexes[kind]; isPresent && index < len(cells) {
		return cells[index]
	}
	return ""
}

// openTable selects the separator with which a row names the required columns.
func openTable(input io.Reader, options Options) (*table, error) {
	if !slices.Contains([]string{"", ".", ","}, options.DecimalSeparator) {
		return nil, fmt.Errorf(`decimal separator is %q, expected "." or ","`, options.DecimalSeparator)
	}
	text := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxPreambleSize)
	preamble, err := text.Peek(maxPreambleSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if bytes.ContainsRune(preamble, '\r') && !bytes.ContainsRune(preamble, '\n') {
		return nil, errors.New(`lines end with a carriage return alone: save the file as "CSV UTF-8", not "CSV (Macintosh)"`)
	}
	for _, separator := range separators {
		if _, err := readHeader(newRecordReader(bytes.NewReader(preamble), separator)); errors.Is(err, errNoHeader) {
			continue
		}
		t := &table{options: options, input: &rowLimiter{text, maxRowSize}, assetIDs: map[string]protocol.AssetID{}}
		t.records = newRecordReader(t.input, separator)
		if t.header, err = readHeader(t.records); err != nil {
			return nil, err
		}
		return t, t.checkColumns()
	}
	return nil, errNoHeader
}

func (t *table) checkColumns() error {
	if report := t.options.ReportIgnoredColumn; report != nil {
		for _, name := range t.header.ignoredNames {
			report(name)
		}
	}
	if !t.header.hasColumn(columnAsset) {
		if _, err := t.resolveAsset(""); err != nil {
			return fmt.Errorf(`file has no column "asset", and the default %w`, err)
		}
	}
	return t.header.conflict
}

func newRecordReader(input io.Reader, separator rune) *csv.Reader {
	records := csv.NewReader(input)
	records.Comma, records.FieldsPerRecord, records.ReuseRecord = separator, -1, true
	// The option also trims a separator that is white space, which would drop empty cells.
	records.TrimLeadingSpace = separator != '\t'
	return records
}

// readHeader skips title rows, but never one that may be a payment.
func readHeader(records *csv.Reader) (header, error) {
	// In a data row, a lazy quote could merge the following payments into one cell.
	records.LazyQuotes = true
	defer func() { records.LazyQuotes = false }()
	var misplacedRow error
	for {
		cells, err := records.Read()
		if err != nil {
			return header{}, errNoHeader
		}
		trimCells(cells)
		if h := parseHeader(cells); h.hasColumn(columnAddress) && h.hasColumn(columnAmount) {
			return h, misplacedRow
		}
		if slices.ContainsFunc(cells, isAddress) && slices.ContainsFunc(cells, isNumber) {
			line, _ := records.FieldPos(0)
			misplacedRow = fmt.Errorf("line %d has an address and an amount but is above the header row", line)
		}
	}
}

func isAddress(cell string) bool {
	_, err := protocol.ParseAddress(cell)
	return err == nil
}

// rowLimiter differs from io.LimitedReader in that the limit is not io.EOF,
// which would truncate the file silently.
type rowLimiter struct {
	source        io.Reader
	remainingSize int
}

func (l *rowLimiter) Read(destination []byte) (int, error) {
	if l.remainingSize <= 0 {
		return 0, errRowTooLong
	}
	size, err := l.source.Read(destination)
	l.remainingSize -= size
	return size, err
}
