package iso20022

import (
	"bufio"
	"crypto/rand"
	"encoding/xml"
	"io"
	"strings"
	"time"
)

// documentWriter streams an indented document. bufio.Writer keeps the first error for finishDocument.
type documentWriter struct {
	output *bufio.Writer
	open   []string
}

// beginDocument writes everything up to the end of the group header.
func beginDocument(output io.Writer, definition, root string, now time.Time) *documentWriter {
	w := &documentWriter{output: bufio.NewWriterSize(output, 32<<10), open: []string{"Document"}}
	w.writeLine(xml.Header, `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:`, definition, `">`)
	w.beginElement(root)
	w.writeElement("GrpHdr", func() {
		w.writeText("MsgId", rand.Text(), maxIdentifierLength)
		w.writeTime("CreDtTm", now)
	})
	return w
}

func (w *documentWriter) finishDocument() error {
	for len(w.open) > 0 {
		w.endElement()
	}
	return w.output.Flush()
}

func (w *documentWriter) writeMarkup(parts ...string) {
	for _, part := range parts {
		_, _ = w.output.WriteString(part)
	}
}

func (w *documentWriter) writeLine(parts ...string) {
	w.writeMarkup(parts...)
	w.writeMarkup("\n")
}

func (w *documentWriter) getIndentation() string { return "                "[:len(w.open)] }

func (w *documentWriter) beginElement(name string) {
	w.writeLine(w.getIndentation(), "<", name, ">")
	w.open = append(w.open, name)
}

func (w *documentWriter) endElement() {
	name := w.open[len(w.open)-1]
	w.open = w.open[:len(w.open)-1]
	w.writeLine(w.getIndentation(), "</", name, ">")
}

// writeElement writes the nested elements of path, such as "Acct/Id", around the output of writeChildren.
func (w *documentWriter) writeElement(path string, writeChildren func()) {
	depth := len(w.open)
	for name := range strings.SplitSeq(path, "/") {
		w.beginElement(name)
	}
	writeChildren()
	for len(w.open) > depth {
		w.endElement()
	}
}

// cutText splits text after maxLength characters.
func cutText(text string, maxLength int) (head, rest string) {
	for offset := range text {
		if maxLength--; maxLength < 0 {
			return text[:offset], text[offset:]
		}
	}
	return text, ""
}

// writeText writes the first maxLength characters of text at path, and nothing if text is "".
func (w *documentWriter) writeText(path, text string, maxLength int) {
	if text == "" {
		return
	} else if outer, inner, isNested := strings.Cut(path, "/"); isNested {
		w.writeElement(outer, func() { w.writeText(inner, text, maxLength) })
		return
	}
	text, _ = cutText(text, maxLength)
	w.writeMarkup(w.getIndentation(), "<", path, ">")
	_ = xml.EscapeText(w.output, []byte(text))
	w.writeLine("</", path, ">")
}

// writeValue is writeText for an identifier, a code or a number.
func (w *documentWriter) writeValue(path, text string) { w.writeText(path, text, maxIdentifierLength) }

// writeNarrative repeats the element name until it has all of text. It breaks at a space where it can.
func (w *documentWriter) writeNarrative(name, text string, maxLength int) {
	for text != "" {
		head, rest := cutText(text, maxLength)
		if index := strings.LastIndexByte(head, ' '); rest != "" && index > 0 {
			head, rest = text[:index], text[index+1:]
		}
		w.writeText(name, head, maxLength)
		text = rest
	}
}

func (w *documentWriter) writeTime(path string, instant time.Time) {
	w.writeValue(path, instant.UTC().Format("2006-01-02T15:04:05.000Z"))
}

// writeMoney requires money.fitsSchema.
func (w *documentWriter) writeMoney(name string, money Money) {
	w.writeLine(w.getIndentation(), "<", name, ` Ccy="`, money.Currency, `">`, money.Amount, "</", name, ">")
}

// fitsSchema reports whether m is an ActiveOrHistoricCurrencyAndAmount.
func (m Money) fitsSchema() bool {
	const maxFractionDigits = 5
	normalized, isValid := normalizeDecimal(m.Amount)
	_, fraction, _ := strings.Cut(normalized, ".")
	return isValid && len(fraction) <= maxFractionDigits && currencyPattern.MatchString(m.Currency)
}

// writeAgent writes nothing unless identifier is a BIC or could be a clearing member ID.
func (w *documentWriter) writeAgent(name, identifier string) {
	if bicPattern.MatchString(identifier) {
		w.writeValue(name+"/FinInstnId/BICFI", identifier)
	} else if !ibanPattern.MatchString(identifier) && !strings.Contains(identifier, "/") {
		w.writeValue(name+"/FinInstnId/ClrSysMmbId/MmbId", identifier)
	}
}
