//go:build release1 || release2 || release3

package payment

import (
	"errors"

	"nerova.example/ledger/protocol"
)

var errNeedsVersion4 = errors.New("this payment needs protocol version 4, which this release lacks")

// AttachDetails supports only the reference of a transfer.
func AttachDetails(operation protocol.Operation, key protocol.IdempotencyKey, reference string) (protocol.Operation, error) {
	switch transfer, isTransfer := operation.(protocol.Transfer); {
	case key.IsZero() && isTransfer:
		return NewTransfer(transfer, reference)
	case key.IsZero() && reference == "":
		return operation, nil
	default:
		return nil, errNeedsVersion4
	}
}

// DeriveKey fails.
func DeriveKey(string, protocol.Operation, string) (protocol.IdempotencyKey, error) {
	return protocol.IdempotencyKey{}, errNeedsVersion4
}

// AttachAccount returns operation, because an account has only its original key before protocol version 4.
func AttachAccount(operation protocol.Operation, _ protocol.Address, _ []protocol.PublicKey) protocol.Operation {
	return operation
}

// AttachValidator returns operation, because only the voting key governs before protocol version 4.
func AttachValidator(operation protocol.Operation, _ protocol.PublicKey, _ []protocol.PublicKey) protocol.Operation {
	return operation
}
