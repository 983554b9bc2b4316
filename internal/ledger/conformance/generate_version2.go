package conformance

import (
	"strings"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/reference"
)

func generateReferenceTransfer(g *generator) *protocol.Transaction {
	transfer := reference.Transfer{Transfer: g.drawTransfer(), Reference: strings.Repeat("r", 1+g.drawIndex(reference.MaxSize))}
	return g.SignOperation(transfer, DeriveAccountKey(g.drawAccountIndex()))
}
