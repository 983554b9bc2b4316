//go:build release1

package payment

import (
	"errors"

	"nerova.example/ledger/protocol"
)

func attachReference(protocol.Transfer, string) (protocol.Operation, error) {
	return nil, errors.New("a reference needs protocol version 2, which release 1 lacks")
}
