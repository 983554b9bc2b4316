package payment

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/reference"
)

func init() {
	readers[reference.Transfer{}.Format()] = func(r *codec.Reader, signer *protocol.Address) Payment {
		transfer := reference.ReadTransfer(r)
		decoded := newCredit("transfer", signer, transfer.Transfer)
		decoded.Reference = transfer.Reference
		return decoded
	}
}

func attachReference(transfer protocol.Transfer, text string) (protocol.Operation, error) {
	return reference.Transfer{Transfer: transfer, Reference: text}, reference.Validate(text)
}
