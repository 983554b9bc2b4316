//go:build version4

package conformance

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/valuedate"
)

func init() { transactionGenerators[4] = generateDatedTransfer }

// generateDatedTransfer draws a value date within 1 ms of the next block's time.
func generateDatedTransfer(g *generator) *protocol.Transaction {
	transfer := valuedate.Transfer{Transfer: g.drawTransfer(), NotBeforeMs: g.NewInput().TimeMs - 1 + uint64(g.drawIndex(3))}
	return g.SignOperation(transfer, DeriveAccountKey(g.drawAccountIndex()))
}
