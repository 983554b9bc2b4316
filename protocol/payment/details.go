package payment

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/settlement"
)

// paymentIDDomain must never change, or a payment ID would be paid again.
const paymentIDDomain = "nerova-payment-id-1"

// AttachDetails returns the oldest operation that carries a transfer, mint, burn or
// settlement with key and reference. Either may be zero.
func AttachDetails(operation protocol.Operation, key protocol.IdempotencyKey, reference string) (protocol.Operation, error) {
	details := keyed.Details{Key: key, Reference: reference}
	if details == (keyed.Details{}) {
		return operation, nil
	} else if err := details.Validate(); err != nil {
		return nil, err
	}
	switch operation := operation.(type) {
	case protocol.Transfer:
		if key.IsZero() {
			return NewTransfer(operation, reference)
		}
		return keyed.Transfer{Transfer: operation, Details: details}, nil
	case protocol.Mint:
		return keyed.Mint{Mint: operation, Details: details}, nil
	case protocol.Burn:
		return keyed.Burn{Burn: operation, Details: details}, nil
	case settlement.Settlement:
		return keyed.Settlement{Settlement: operation, Details: details}, nil
	default:
		return nil, fmt.Errorf("operation is a %T, expected a transfer, mint, burn or settlement without details", operation)
	}
}

// DeriveKey returns the idempotency key of operation and reference under a name that
// the payer chooses. Because the key depends on the contents, its being consumed
// proves that exactly this payment succeeded. operation is as in AttachDetails.
func DeriveKey(paymentID string, operation protocol.Operation, reference string) (key protocol.IdempotencyKey, err error) {
	if paymentID == "" {
		return key, errors.New("payment ID is empty")
	} else if paymentID != strings.TrimSpace(paymentID) {
		// An ID that differs invisibly, as by the end of a Windows line, would be paid again.
		return key, fmt.Errorf("payment ID %.80q starts or ends with white space", paymentID)
	}
	w := codec.Writer(paymentIDDomain)
	w.Bytes([]byte(paymentID))
	w.Uint8(uint8(operation.Format().Kind))
	w.Bytes(codec.Encode(operation))
	w.Bytes([]byte(reference))
	digest := sha256.Sum256(w)
	copy(key.Series[:], digest[:])
	return key, nil
}
