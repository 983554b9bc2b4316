package conformance

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/keyed"
)

// generateKeyedPayment draws from few keys around the end of a range, so that keys repeat.
func generateKeyedPayment(g *generator) *protocol.Transaction {
	key := protocol.IdempotencyKey{Series: protocol.Series{byte(1 + g.drawIndex(2))}, Index: uint64(keyed.RangeSize - 3 + g.drawIndex(6))}
	details, transfer := keyed.Details{Key: key, Reference: "INV-1"[:g.drawIndex(6)]}, g.drawTransfer()
	switch g.drawIndex(10) {
	case 0:
		return g.SignOperation(keyed.Mint{Mint: protocol.Mint(transfer), Details: details}, DeriveAccountKey(g.drawIndex(AssetCount)))
	case 1:
		burn := protocol.Burn{Asset: transfer.Asset, Amount: transfer.Amount}
		return g.SignOperation(keyed.Burn{Burn: burn, Details: details}, DeriveAccountKey(g.drawIndex(AssetCount)))
	case 2:
		settlement, keys := g.drawSettlement()
		return g.SignOperation(keyed.Settlement{Settlement: settlement, Details: details}, keys...)
	case 3, 4:
		return g.SignOperation(keyed.Cancel{Key: key, Asset: transfer.Asset}, DeriveAccountKey(g.drawAccountIndex()))
	case 5:
		return generateAccountOperation(g, keyed.Transfer{Transfer: transfer, Details: details})
	case 6:
		restrictions := []protocol.Operation{
			account.Freeze{Holder: transfer.To, Asset: transfer.Asset, IsFrozen: g.drawIndex(2) == 0},
			account.Pause{Asset: transfer.Asset, IsPaused: g.drawIndex(4) == 0},
		}
		return g.SignOperation(restrictions[g.drawIndex(len(restrictions))], DeriveAccountKey(g.drawIndex(AssetCount)))
	default:
		return g.SignOperation(keyed.Transfer{Transfer: transfer, Details: details}, DeriveAccountKey(g.drawAccountIndex()))
	}
}

// generateAccountOperation lets two accounts sign for each other, with or without authority.
func generateAccountOperation(g *generator, transfer keyed.Transfer) *protocol.Transaction {
	drawKey := func() *protocol.PrivateKey { return DeriveAccountKey(AssetCount + g.drawIndex(2)) }
	operations := []protocol.Operation{
		transfer, account.SetSigners{Signers: protocol.SignerSet{Threshold: 1, Keys: []protocol.PublicKey{drawKey().PublicKey()}}},
	}
	return g.SignOperation(account.NewDelegated(drawKey().PublicKey().Address(), operations[g.drawIndex(len(operations))]), drawKey())
}
