// Package valuedate defines the format and the result codes of the test-only
// protocol version 4. No release accepts them.
package valuedate

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// These codes are far above those of package protocol, which stay free for released versions.
const (
	// ResultTooEarly means that the block time is before Transfer.NotBeforeMs.
	ResultTooEarly protocol.ResultCode = 200
	// ResultSelfTransfer means that the recipient of a transfer is its sender.
	ResultSelfTransfer protocol.ResultCode = 201
)

// Transfer is a transfer with a value date.
type Transfer struct {
	protocol.Transfer
	// NotBeforeMs is the first block time at which the transfer can succeed.
	NotBeforeMs uint64 `json:"not_before_ms"`
}

// Format implements protocol.Operation.
func (Transfer) Format() protocol.Format {
	return protocol.Format{Version: 4, Kind: protocol.KindTransfer}
}

// EncodeTo implements codec.Encoder.
func (t Transfer) EncodeTo(w *codec.Writer) {
	t.Transfer.EncodeTo(w)
	w.Uint64(t.NotBeforeMs)
}

// ReadTransfer decodes a Transfer.
func ReadTransfer(r *codec.Reader) Transfer {
	return Transfer{Transfer: protocol.ReadTransfer(r), NotBeforeMs: r.Uint64()}
}
