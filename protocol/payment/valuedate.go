//go:build version4

package payment

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/valuedate"
)

func init() {
	readers[valuedate.Transfer{}.Format()] = func(r *codec.Reader, signer *protocol.Address) Payment {
		return newCredit("transfer", signer, valuedate.ReadTransfer(r).Transfer)
	}
}
