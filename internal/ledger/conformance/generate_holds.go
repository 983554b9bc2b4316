package conformance

import (
	"crypto/sha256"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

// generateHoldOperation draws from few holds, whose IDs and deadlines change every third block, so that their outcomes race.
func generateHoldOperation(g *generator) *protocol.Transaction {
	const blocksPerHold = 3
	index, age := g.drawIndex(4), g.Header.Height%blocksPerHold
	payer, payee, intervalMs := DeriveAccountKey(index%2+2), DeriveAccountKey(4), g.System.Parameters.BlockIntervalMs
	reserve := hold.Reserve{
		Terms: hold.Terms{
			DeadlineMs: g.Header.TimeMs - age*intervalMs + uint64(1+index/2)*intervalMs, DurationMs: hold.MinDurationMs, Payee: DeriveAddress(4), Amount: protocol.NewAmount(2),
		},
		Details: record.Details{ID: "hold-" + protocol.NewAmount(g.Header.Height/blocksPerHold*4+uint64(index)).String(), IsAccountExplicit: true},
	}
	settle := hold.Settle{Amount: protocol.NewAmount(uint64(1 + g.drawIndex(2)))}
	if index == 0 {
		settle.Preimage = []byte{1}
		reserve.HashLock = sha256.Sum256(settle.Preimage)
	}
	settle.Hold = reserve.BuildHold(payer.PublicKey().Address())
	switch g.drawIndex(8) {
	case 0:
		return g.SignOperation(settle, payee)
	case 1:
		return g.SignOperation(hold.Reject{Hold: settle.Hold}, payee)
	case 2, 3:
		return g.SignOperation(hold.Expire{Hold: settle.Hold}, payer)
	case 4:
		details := g.drawRecordDetails()
		details.ID, details.Key = "return-"+details.ID+"0", protocol.IdempotencyKey{}
		return g.SignOperation(hold.Return{
			Transfer: protocol.Transfer{To: settle.Hold.Payer, Amount: protocol.NewAmount(1)}, Original: hold.Original{Amount: settle.Amount, Label: settle.Hold.Label}, Details: details,
		}, payee)
	default:
		return g.SignOperation(reserve, payer)
	}
}
