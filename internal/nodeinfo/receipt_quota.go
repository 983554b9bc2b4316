package nodeinfo

import (
	"cmp"
	"time"

	"golang.org/x/time/rate"
)

const (
	// One receipt can need the tree of a whole block. These bound the results that a node loads to a tenth of a core.
	loadedResultsPerSecond, loadedResultsBurst = 200_000, 4_000_000
	// receiptQuotaDivisor is the number of clients that can together exhaust a ReceiptBudget.
	receiptQuotaDivisor = 16
)

// ReceiptQuota is one client's share of a ReceiptBudget.
type ReceiptQuota struct{ limiter *rate.Limiter }

// NewReceiptQuota returns a full quota.
func NewReceiptQuota() *ReceiptQuota {
	return &ReceiptQuota{rate.NewLimiter(loadedResultsPerSecond/receiptQuotaDivisor, loadedResultsBurst/2/receiptQuotaDivisor)}
}

// ReceiptBudget limits the results of old blocks that a node loads. The last half of its burst is reserved
// for clients within their quotas, so one client can use the whole rate and still cause no refusal of another.
type ReceiptBudget struct {
	limiter     *rate.Limiter
	sharedQuota *ReceiptQuota
}

// NewReceiptBudget returns a full budget.
func NewReceiptBudget() *ReceiptBudget {
	return &ReceiptBudget{rate.NewLimiter(loadedResultsPerSecond, loadedResultsBurst), NewReceiptQuota()}
}

// AllowLoad charges resultCount results, or returns false. quota may be nil. Calls must not be concurrent.
func (b *ReceiptBudget) AllowLoad(now time.Time, quota *ReceiptQuota, resultCount int) bool {
	remainingCount, client := b.limiter.TokensAt(now)-float64(resultCount), cmp.Or(quota, b.sharedQuota).limiter
	if remainingCount < 0 || (remainingCount < loadedResultsBurst/2 && !client.AllowN(now, min(resultCount, client.Burst()))) {
		return false
	}
	return b.limiter.AllowN(now, resultCount)
}
