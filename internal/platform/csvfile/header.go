package csvfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"nerova.example/ledger/protocol"
)

const (
	// maxPreambleSize bounds the header together with the title rows above it.
	maxPreambleSize = 64 << 10
	separators      = ",;\t|"
)

var errNoHeader = errors.New(`no header row: expected CSV text with the columns "to" (or "address") and "amount", ` +
	"separated by commas, semicolons, tabs or vertical bars")

var errNoAmountColumn = errors.New(`no column "amount": give that name to the column with the sum that each row pays, which is never a balance`)

type column int

const (
	columnAddress column = iota
	columnAmount
	columnAsset
	columnFrom
	columnReference
	columnID
	columnCreationTime
)

var columnsByName = map[string]column{
	"to": columnAddress, "address": columnAddress, "account": columnAddress, "recipient": columnAddress,
	"toaddress": columnAddress, "recipientaddress": columnAddress,
	"amount": columnAmount,
	"asset":  columnAsset, "assetcode": columnAsset, "currency": columnAsset, "currencycode": columnAsset, "ccy": columnAsset,
	"from": columnFrom, "fromaddress": columnFrom, "sender": columnFrom,
	"reference": columnReference, "ref": columnReference, "paymentreference": columnReference,
	"createdat": columnCreationTime, "creationtime": columnCreationTime,
}

var (
	wordSeparatorRemover = strings.NewReplacer(" ", "", "\u00a0", "", "\n", "", "_", "", "-", "")
	// Each pattern captures the unit in the name of an amount column.
	bracketedUnitPattern = regexp.MustCompile(`(?i)^amount[\s\x{a0}_-]*[(\[] *(?:in )?(.+?) *[)\]]$`)
	bareUnitPattern      = regexp.MustCompile(`(?i)^(?:amount[\s\x{a0}_-]*(?:in[ _-])?(.+)|(.+?)[ _-]*amount)$`)
	balancePattern       = regexp.MustCompile(`(?i)balance`)
	// payableNamePattern matches the normalized name of a column that claims to hold the sum to pay, such as "Net pay".
	payableNamePattern = regexp.MustCompile(`^(amount|debit|due|net|paid|pay|payable|payment|payout|to|total|transfer|withdrawal)+(\(.*\))?$`)
)

func normalizeName(name string) string { return wordSeparatorRemover.Replace(strings.ToLower(name)) }

// parseColumnName also returns the unit of a name such as "Amount (EUR)". Without
// brackets only a currency is a unit, so "Tax amount" is an unknown column.
func parseColumnName(name string, assets assetIndex) (kind column, unit string, isKnown bool) {
	if match := bracketedUnitPattern.FindStringSubmatch(name); match != nil {
		return columnAmount, match[1], true
	}
	if match := bareUnitPattern.FindStringSubmatch(name); match != nil && assets.isCurrency(match[1]+match[2]) {
		return columnAmount, match[1] + match[2], true
	}
	kind, isKnown = columnsByName[normalizeName(name)]
	return kind, "", isKnown
}

type header struct {
	names   []string
	indexes map[column]int
	// unknownIndexes excludes the columns of Options.IgnoredColumns.
	unknownIndexes []int
	// amountUnit is the unit in the name of the amount column, or "".
	amountUnit string
	// titleCells are the cells above the header.
	titleCells []string
	// conflict reports two columns with the same meaning.
	conflict error
}

// headerParser finds the header of a file.
type headerParser struct {
	assets       assetIndex
	ignoredNames []string
	idName       string
	// holdsPayments makes a column of balances unknown. In a bank's export it is a running balance, and never the sum to pay.
	holdsPayments bool
}

func (p headerParser) parseHeader(cells []string) header {
	h := header{names: slices.Clone(cells), indexes: map[column]int{}}
	for index, name := range cells {
		canonicalName := name
		if !p.holdsPayments {
			canonicalName = balancePattern.ReplaceAllString(name, "amount")
		}
		kind, unit, isKnown := parseColumnName(canonicalName, p.assets)
		hasName := func(other string) bool { return normalizeName(other) == normalizeName(name) }
		// Of the known columns, only the reference can also be the ID.
		isID := p.idName != "" && hasName(p.idName) && (!isKnown || kind == columnReference)
		if isID {
			h.addColumn(columnID, index)
		}
		switch {
		case slices.ContainsFunc(p.ignoredNames, hasName):
		case isKnown:
			h.addColumn(kind, index)
			h.amountUnit += unit
		case !isID:
			h.unknownIndexes = append(h.unknownIndexes, index)
		}
	}
	return h
}

func (h *header) addColumn(kind column, index int) {
	if h.hasColumn(kind) {
		h.conflict = fmt.Errorf("columns %q and %q have the same meaning: remove one, or name it in --ignore-column", h.getName(kind), h.names[index])
	}
	h.indexes[kind] = index
}

// checkColumns requires the column idName, and that no named column is unknown.
func (h header) checkColumns(idName string) (err error) {
	if idName != "" && !h.hasColumn(columnID) {
		err = fmt.Errorf("file has no column %.80q of payment IDs: add one that gives each payment a permanent name, "+
			"or pass --id-column with a column that does, such as the invoice number", idName)
	}
	var flags string
	for _, index := range h.unknownIndexes {
		if name := h.names[index]; isPayableName(name) {
			// Advice to ignore this column could select the wrong one of the two.
			err = errors.Join(err, fmt.Errorf(`columns %.80q and %.80q may each hold the amounts: name the right one "amount", and remove or ignore the other`,
				h.getName(columnAmount), name))
		} else if name != "" {
			flags += " --ignore-column " + quoteArgument(name)
		}
	}
	if flags != "" {
		err = errors.Join(err, fmt.Errorf("file has unknown columns; if every row applies with the amount in column %.80q, whatever they contain, pass%s",
			h.getName(columnAmount), flags))
	}
	return err
}

// isPayableName excludes "Payment" and "Transfer", which more often label a row than hold its amount.
func isPayableName(name string) bool {
	name = normalizeName(name)
	return payableNamePattern.MatchString(name) && !slices.Contains([]string{"payment", "transfer", "due", "paid", "payto", "paidto"}, name)
}

// quoteArgument returns name as one word of a POSIX shell, without control characters.
func quoteArgument(name string) string {
	name = strings.ReplaceAll(name, "\n", " ")
	if strings.ContainsFunc(name, func(character rune) bool { return !strconv.IsGraphic(character) }) || !utf8.ValidString(name) {
		escaped := strconv.Quote(name)
		return "$'" + strings.ReplaceAll(escaped[1:len(escaped)-1], "'", `\x27`) + "'"
	}
	return "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
}

func (h header) hasColumn(kind column) bool {
	_, isPresent := h.indexes[kind]
	return isPresent
}

func (h header) getName(kind column) string { return h.getCell(h.names, kind) }

// getCell returns "" if the file lacks the column or the row ends before it.
func (h header) getCell(cells []string, kind column) string {
	if index, isPresent := h.indexes[kind]; isPresent && index < len(cells) {
		return cells[index]
	}
	return ""
}

// decodeText returns input as UTF-8, and its start, which is valid until text is read.
func decodeText(input io.Reader) (text io.Reader, preamble []byte, usesCarriageReturns bool, err error) {
	buffered := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxPreambleSize)
	if preamble, err = buffered.Peek(maxPreambleSize); errors.Is(err, io.EOF) {
		err = nil
	}
	return buffered, preamble, bytes.ContainsRune(preamble, '\r') && !bytes.ContainsRune(preamble, '\n'), err
}

// openRecords selects the separator with which a row names the required columns,
// and returns the records below that row.
func (p headerParser) openRecords(input io.Reader) (recordReader, header, error) {
	text, preamble, usesCarriageReturns, err := decodeText(input)
	if err != nil {
		return recordReader{}, header{}, err
	}
	missingHeader := errNoHeader
	for _, separator := range separators {
		if _, err := p.readHeader(newRecordReader(bytes.NewReader(preamble), separator, usesCarriageReturns)); !errors.Is(err, errNoHeader) {
			records := newRecordReader(text, separator, usesCarriageReturns)
			h, err := p.readHeader(records)
			return records, h, err
		} else if errors.Is(err, errNoAmountColumn) {
			missingHeader = err
		}
	}
	return recordReader{}, header{}, missingHeader
}

// readHeader skips title rows, but never one that may be a payment.
func (p headerParser) readHeader(records recordReader) (header, error) {
	// In a data row, a lazy quote could merge the following payments into one cell.
	records.parser.LazyQuotes = true
	defer func() { records.parser.LazyQuotes = false }()
	var misplacedRow error
	var titleCells []string
	missingHeader := errNoHeader
	for {
		current, err := records.readRecord()
		if err != nil {
			return header{}, missingHeader
		}
		if h := p.parseHeader(current.cells); h.hasColumn(columnAddress) && h.hasColumn(columnAmount) {
			h.titleCells = titleCells
			return h, errors.Join(misplacedRow, h.conflict)
		} else if h.hasColumn(columnAddress) && p.holdsPayments {
			missingHeader = fmt.Errorf("%w; line %d has %w", errNoHeader, current.line, errNoAmountColumn)
		}
		if slices.ContainsFunc(current.cells, isAddress) && slices.ContainsFunc(current.cells, p.assets.isAmount) {
			misplacedRow = fmt.Errorf("line %d has an address and an amount but is above the header row", current.line)
		} else if err := current.checkSingleLine(); err != nil && misplacedRow == nil {
			misplacedRow = &RowError{Line: current.line, Cause: err}
		}
		titleCells = append(titleCells, current.cells...)
	}
}

func isAddress(cell string) bool {
	_, err := protocol.ParseAddress(cell)
	return err == nil
}
