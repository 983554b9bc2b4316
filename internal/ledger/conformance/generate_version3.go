package conformance

import (
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/settlement"
)

func generateSettlement(g *generator) *protocol.Transaction {
	operation, keys := g.drawSettlement()
	return g.SignOperation(operation, keys...)
}

func (g *generator) drawSettlement() (operation settlement.Settlement, keys []*protocol.PrivateKey) {
	for range settlement.MinLegs + g.drawIndex(settlement.MaxLegs-settlement.MinLegs+1) {
		key, transfer := DeriveAccountKey(g.drawAccountIndex()), g.drawTransfer()
		leg := settlement.Leg{From: key.PublicKey().Address(), To: transfer.To, Asset: transfer.Asset, Amount: transfer.Amount}
		if !slices.Contains(operation.ListSigners(), leg.From) {
			keys = append(keys, key)
		}
		operation.Legs = append(operation.Legs, leg)
	}
	return operation, keys
}
