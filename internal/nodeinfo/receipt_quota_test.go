package nodeinfo

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneClientCannotExhaustTheReceiptBudget(t *testing.T) {
	const resultCount, durationSeconds = 10_000, 100
	budget, heavy, light := NewReceiptBudget(), NewReceiptQuota(), NewReceiptQuota()
	loadedCount := 0
	for second := range int64(durationSeconds) {
		now := time.Unix(second, 0)
		for budget.AllowLoad(now, heavy, resultCount) {
			loadedCount += resultCount
		}
		for _, other := range []*ReceiptQuota{light, nil} {
			require.True(t, budget.AllowLoad(now, other, resultCount), "second %d", second)
			loadedCount += resultCount
		}
	}
	require.GreaterOrEqual(t, loadedCount, durationSeconds*loadedResultsPerSecond)
	require.LessOrEqual(t, loadedCount, durationSeconds*loadedResultsPerSecond+loadedResultsBurst)
}

func TestReceiptBudgetBoundsAllClientsTogether(t *testing.T) {
	const resultCount = 10_000
	budget, now := NewReceiptBudget(), time.Now()
	for range loadedResultsBurst / resultCount {
		require.True(t, budget.AllowLoad(now, NewReceiptQuota(), resultCount))
	}
	require.False(t, budget.AllowLoad(now, NewReceiptQuota(), resultCount))
}
