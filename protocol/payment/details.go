package payment

import (
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/settlement"
)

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
