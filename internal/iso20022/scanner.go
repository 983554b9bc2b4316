package iso20022

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// Limits of a message.
const (
	MaxMessageSize      = 2 << 30
	MaxTransactionCount = 2_000_000
	// maxElementSize bounds what is in memory at once: a header, a transaction, or a token of the envelope.
	maxElementSize = 1 << 20
	maxDepth       = 64
	// transactionMemorySize and elementMemorySize estimate what a parsed one takes. Its text can be a hundredth of that.
	transactionMemorySize = 1 << 10
	elementMemorySize     = 256
	reservationStep       = 64 << 10
)

// ErrTooLarge means that a message exceeds a limit.
var ErrTooLarge = errors.New("the message is too large")

// element is a subtree without its namespaces, comments and insignificant white space.
type element struct {
	name, text string
	// currency is the attribute Ccy, which is the only one in the schemas.
	currency string
	children []*element
	// digest caches computeDigest.
	digest *[32]byte
}

// limitedSource fails with ErrTooLarge instead of the io.EOF of an io.LimitedReader.
type limitedSource struct {
	input io.Reader
	size  int64
	// elementStart is size at the start of the current element.
	elementStart int64
	// refusal is a reason not to read the message. Reading continues to the end of its header, so that the report can name it.
	refusal error
}

var errMessageTooLarge = fmt.Errorf("%w: it exceeds %d bytes", ErrTooLarge, MaxMessageSize)

func (s *limitedSource) Read(destination []byte) (int, error) {
	switch {
	case s.refusal != nil && s.size > maxElementSize:
		return 0, s.refusal
	case s.size > MaxMessageSize:
		return 0, errMessageTooLarge
	case s.size-s.elementStart > maxElementSize:
		return 0, fmt.Errorf("%w: a header or a transaction exceeds %d bytes", ErrTooLarge, maxElementSize)
	}
	size, err := s.input.Read(destination)
	s.size += int64(size)
	return size, err
}

// scanner reads a document one subtree at a time.
type scanner struct {
	source  *limitedSource
	decoder *xml.Decoder
	depth   int
	// text has the character data of the open elements of readElement.
	text []byte

	// reserveMemory is that of Options, and has granted reservedSize. elementCount counts from the last transaction.
	reserveMemory                                func(size int64) error
	reservedSize, transactionCount, elementCount int64
}

func newScanner(input io.Reader) *scanner {
	source := &limitedSource{input: input}
	buffered := bufio.NewReaderSize(source, 32<<10)
	start, _ := buffered.Peek(2) // The decoder gets the error.
	hasByteOrderMark := len(start) == 2 && start[0] >= 0xef
	decoder := xml.NewDecoder(transform.NewReader(buffered, unicode.BOMOverride(transform.Nop)))
	decoder.CharsetReader = func(label string, text io.Reader) (io.Reader, error) {
		// A declaration that is legible at this point is not in UTF-16, whatever it states.
		if hasByteOrderMark || strings.HasPrefix(strings.ToLower(label), "utf-16") {
			return text, nil
		}
		return charset.NewReaderLabel(label, text)
	}
	return &scanner{source: source, decoder: decoder}
}

func (s *scanner) getLine() int {
	line, _ := s.decoder.InputPos()
	return line
}

func (s *scanner) readToken() (xml.Token, error) {
	estimate := max(s.source.size, s.transactionCount*transactionMemorySize) + s.elementCount*elementMemorySize
	if s.reserveMemory != nil && estimate > s.reservedSize {
		if err := s.reserveMemory(estimate + reservationStep - s.reservedSize); err != nil {
			return nil, err
		}
		s.reservedSize = estimate + reservationStep
	}
	token, err := s.decoder.Token()
	switch token := token.(type) {
	case xml.StartElement:
		s.elementCount += int64(1 + len(token.Attr))
		if s.depth++; s.depth > maxDepth {
			return nil, fmt.Errorf("%w: its elements are nested more than %d deep", ErrTooLarge, maxDepth)
		}
	case xml.EndElement:
		s.depth--
	case xml.Directive: // The decoder never interprets it.
		s.source.refusal = errors.New("the message has a DTD, which ISO 20022 does not allow")
	}
	return token, err
}

// visitChildren reads to the end of the open element, or of the input. visit must read to the end of the child.
func (s *scanner) visitChildren(visit func(xml.StartElement) error) error {
	for {
		s.source.elementStart = s.source.size
		token, err := s.readToken()
		if errors.Is(err, io.EOF) && s.depth == 0 {
			return nil
		} else if err != nil {
			return err
		}
		switch token := token.(type) {
		case xml.StartElement:
			if err := visit(token); err != nil {
				return err
			}
		case xml.EndElement:
			return nil
		}
	}
}

// readElement reads the subtree that begins with start.
func (s *scanner) readElement(start xml.StartElement) (*element, error) {
	result, textStart := &element{name: start.Name.Local}, len(s.text)
	for _, attribute := range start.Attr {
		if attribute.Name.Local != "Ccy" || attribute.Name.Space == "xmlns" {
			continue
		} else if result.currency != "" {
			return nil, fmt.Errorf("%.40s has two attributes Ccy", result.name)
		}
		result.currency = strings.ToUpper(strings.TrimSpace(attribute.Value))
	}
	for {
		token, err := s.readToken()
		if err != nil {
			return nil, err
		}
		switch token := token.(type) {
		case xml.StartElement:
			child, err := s.readElement(token)
			if err != nil {
				return nil, err
			}
			result.children = append(result.children, child)
		case xml.CharData:
			s.text = append(s.text, token...)
		case xml.EndElement:
			result.text, s.text = normalizeText(s.text[textStart:]), s.text[:textStart]
			return result, nil
		}
	}
}

// normalizeText removes the differences that indenting or transcoding a message causes.
func normalizeText(text []byte) string {
	if text = bytes.TrimSpace(text); bytes.ContainsAny(text, " \t\r\n") {
		text = bytes.Join(bytes.Fields(text), []byte(" "))
	}
	return norm.NFC.String(string(text))
}
