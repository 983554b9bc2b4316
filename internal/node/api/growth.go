package api

import (
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/protocol"
)

// GrowthRate bounds the permanent state entries that one client's transactions create.
type GrowthRate struct{ EntriesPerSecond, BurstCount int }

func (r GrowthRate) newLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(r.EntriesPerSecond), r.BurstCount)
}

// chargeGrowth is a nodeinfo.SubmitOptions.ChargeGrowth.
func (q *quota) chargeGrowth(fundedCount, unfundedCount int) *protocol.Refusal {
	switch now := time.Now(); {
	case unfundedCount > 0 && !q.unfundedGrowth.AllowN(now, unfundedCount):
		return newOverloadRefusal(int(q.unfundedGrowth.Limit()), "new empty balances, or key entries without a payment, per second")
	case fundedCount > 0 && !q.fundedGrowth.AllowN(now, fundedCount):
		return newOverloadRefusal(int(q.fundedGrowth.Limit()), "new balances and key entries per second")
	default:
		return nil
	}
}
