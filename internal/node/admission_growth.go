package node

import (
	"cmp"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

// growthCharger charges the new state entries of one batch to its client.
type growthCharger struct {
	// charge is nodeinfo.SubmitOptions.ChargeGrowth.
	charge    func(fundedCount, unfundedCount int) *protocol.Refusal
	isPending func(protocol.TransactionID) bool
	// firstRefusal also applies to later transactions with shared entries, which may be unpaid.
	firstRefusal *protocol.Refusal
}

// chargeTransaction charges nothing for a copy of a pending transaction.
func (g *growthCharger) chargeTransaction(id protocol.TransactionID, growth rules.Growth) *protocol.Refusal {
	if g.charge == nil || growth == (rules.Growth{}) || g.isPending(id) {
		return nil
	}
	if growth.SharedCount > 0 && g.firstRefusal != nil {
		return g.firstRefusal
	}
	refusal := g.charge(growth.FundedCount, growth.UnfundedCount)
	g.firstRefusal = cmp.Or(g.firstRefusal, refusal)
	return refusal
}
