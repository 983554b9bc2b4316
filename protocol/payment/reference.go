package payment

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/reference"
)

func init() {
	readers[reference.Transfer{}.Format()] = func(d *Decoder, r *codec.Reader) Payment {
		transfer := reference.ReadTransfer(r)
		decoded := d.newCredit("transfer", &d.sender, transfer.Transfer)
		decoded.Reference = transfer.Reference
		return decoded
	}
}

func attachReference(transfer protocol.Transfer, text string) (protocol.Operation, error) {
	return reference.Transfer{Transfer: transfer, Reference: text}, reference.Validate(text)
}
