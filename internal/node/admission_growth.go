package node

import (
	"cmp"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// growthCharger charges the new state entries of one batch to its client.
type growthCharger struct {
	options nodeinfo.SubmitOptions
	// firstRefusal also applies to later transactions with shared entries, which may be unpaid.
	firstRefusal *protocol.Refusal
}

func (g *growthCharger) chargeTransaction(growth rules.Growth) *protocol.Refusal {
	if g.options.IsFundedGrowthCharged {
		growth = rules.Growth{UnfundedCount: growth.UnfundedCount}
	}
	if g.options.ChargeGrowth == nil || growth == (rules.Growth{}) {
		return nil
	}
	if growth.SharedCount > 0 && g.firstRefusal != nil {
		return g.firstRefusal
	}
	refusal := g.options.ChargeGrowth(growth.FundedCount, growth.UnfundedCount)
	g.firstRefusal = cmp.Or(g.firstRefusal, refusal)
	return refusal
}
