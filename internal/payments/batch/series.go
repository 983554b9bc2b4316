//go:build !release1 && !release2 && !release3

package batch

import (
	"crypto/sha256"
	"regexp"
	"strings"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// numberPattern captures the significant digits of the integer and of the fraction.
var numberPattern = regexp.MustCompile(`^\+?0*([0-9]+)(?:[.,]([0-9]*?)0*)?$`)

// deriveSeries returns the series of the idempotency keys of identical rows. It is
// frozen: after any change, every paid file could be paid again.
func (i instruction) deriveSeries(label string) protocol.Series {
	w := append(make(codec.Writer, 0, 128), "nerova/payment-row"...)
	w.ShortBytes([]byte(label))
	instruction{i.transfer, normalizeReference(i.reference)}.EncodeTo(&w)
	digest := sha256.Sum256(w)
	return protocol.Series(digest[:])
}

// normalizeReference removes the differences that saving a copy introduces: the
// apostrophe that marks text, the kind of white space, and the spelling of a number.
func normalizeReference(reference string) string {
	reference = strings.Join(strings.Fields(strings.TrimPrefix(reference, "'")), " ")
	if match := numberPattern.FindStringSubmatch(reference); match != nil {
		return strings.TrimSuffix(match[1]+"."+match[2], ".")
	}
	return reference
}
