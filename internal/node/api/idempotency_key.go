package api

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// formatIdempotencyKey returns the key of an encoded transaction, or "" if it has none.
func formatIdempotencyKey(encoded []byte) string {
	transaction, err := protocol.DecodeTransaction(encoded)
	if err != nil {
		return ""
	}
	decoded, err := payment.Decode(transaction.Body())
	if err != nil || decoded.Key.IsZero() {
		return ""
	}
	return decoded.Key.String()
}
