// Package reference defines the format that protocol version 2 adds: a
// transfer with a payment reference.
package reference

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// MaxSize bounds Transfer.Reference in bytes.
const MaxSize = 140

// Transfer is a transfer with a reference, such as an invoice number.
type Transfer struct {
	protocol.Transfer
	// Reference is never empty, so a transfer without one has a single
	// encoding: that of protocol.Transfer.
	Reference string `json:"reference"`
}

// Validate checks that reference is 1 to MaxSize bytes of UTF-8.
func Validate(reference string) error {
	if reference == "" || len(reference) > MaxSize {
		return fmt.Errorf("reference has %d bytes, expected 1 to %d", len(reference), MaxSize)
	}
	if !utf8.ValidString(reference) {
		return errors.New("reference is not valid UTF-8")
	}
	return nil
}

// Format implements protocol.Operation.
func (Transfer) Format() protocol.Format {
	return protocol.Format{Version: 2, Kind: protocol.KindTransfer}
}

// EncodeTo implements codec.Encoder.
func (t Transfer) EncodeTo(w *codec.Writer) {
	t.Transfer.EncodeTo(w)
	w.Bytes([]byte(t.Reference))
}

// ReadTransfer decodes a Transfer.
func ReadTransfer(r *codec.Reader) Transfer {
	return Transfer{Transfer: protocol.ReadTransfer(r), Reference: Read(r)}
}

// Read decodes a reference that passes Validate.
func Read(r *codec.Reader) string {
	reference := string(r.Bytes(protocol.MaxTransactionSize))
	if err := Validate(reference); err != nil {
		r.Failf("%v", err)
	}
	return reference
}
