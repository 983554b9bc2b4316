package conformance

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
)

// generateRecordOperation draws from few IDs, accounts and contents, so that IDs repeat with and without a conflict.
func generateRecordOperation(g *generator) *protocol.Transaction {
	const payerCount = 6
	drawPayer := func() *protocol.PrivateKey { return DeriveAccountKey(g.drawIndex(payerCount)) }
	payer, details := drawPayer(), g.drawRecordDetails()
	transfer := protocol.Transfer{To: DeriveAddress(g.drawIndex(2)), Amount: protocol.NewAmount(1)}
	if g.drawIndex(4) == 0 {
		transfer = g.drawTransfer()
	}
	switch g.drawIndex(20) {
	case 0:
		return g.SignOperation(record.Payment{Operation: protocol.Mint(transfer), Details: details}, payer)
	case 1:
		return g.SignOperation(record.Payment{Operation: protocol.Burn{Asset: transfer.Asset, Amount: transfer.Amount}, Details: details}, payer)
	case 2:
		settlement, keys := g.drawSettlement()
		details.IsAccountExplicit = false
		return g.SignOperation(record.Payment{Operation: settlement, Details: details}, keys...)
	case 3:
		details.Reference = ""
		return g.SignOperation(record.Cancel{Details: details}, payer)
	case 4:
		return g.SignOperation(record.Migrate{IsPartial: g.drawIndex(2) == 0, PaidSeries: []protocol.Series{record.DeriveKey("inv-0").Series}}, payer)
	case 5:
		return g.SignOperation(keyed.Transfer{Transfer: transfer, Details: keyed.Details{Key: details.SelectKey()}}, payer)
	case 6:
		return g.SignOperation(account.NewDelegated(payer.PublicKey().Address(), record.Payment{Operation: transfer, Details: details}), payer, drawPayer())
	case 7:
		key := record.ComputeStateKey(payer.PublicKey().Address(), details.SelectKey().Series)
		return g.SignOperation(record.Prune{Records: []record.Locator{record.Locator(key[:])}}, DeriveValidatorKey(g.drawIndex(5)))
	case 8, 9, 10, 11:
		return generateHoldOperation(g)
	default:
		return g.SignOperation(record.Payment{Operation: transfer, Details: details}, payer)
	}
}

// drawRecordDetails draws creation times around both limits, so that some records can be pruned within a few blocks.
func (g *generator) drawRecordDetails() record.Details {
	details := record.Details{Reference: "R"[:g.drawIndex(2)], IsAccountExplicit: g.drawIndex(2) == 0}
	if g.drawIndex(8) == 0 {
		details.Key = protocol.IdempotencyKey{Series: protocol.Series{1}, Index: uint64(keyed.RangeSize - 3 + g.drawIndex(6))}
		return details
	}
	details.ID = []string{"inv-", "inv-", "INV-"}[g.drawIndex(3)] + string(rune('0'+g.drawIndex(8)))
	offsetMs := uint64(g.drawIndex(4)) * g.System.Parameters.BlockIntervalMs
	details.CreatedMs = []uint64{
		0, g.Header.TimeMs + offsetMs - g.System.PaymentPolicy.GetRetentionMs(), g.Header.TimeMs + offsetMs + protocol.MaxCreationLeadMs,
	}[g.drawIndex(3)]
	return details
}
