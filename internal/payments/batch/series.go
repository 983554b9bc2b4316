package batch

import (
	"crypto/sha256"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// deriveSeries returns the series of the idempotency keys of identical rows. It is
// frozen: after any change, every paid file could be paid again.
func (i instruction) deriveSeries(label string) protocol.Series {
	w := append(make(codec.Writer, 0, 128), "nerova/payment-row"...)
	w.ShortBytes([]byte(label))
	instruction{i.transfer, normalizeReference(i.reference)}.EncodeTo(&w)
	digest := sha256.Sum256(w)
	return protocol.Series(digest[:])
}
