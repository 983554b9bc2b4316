package lanes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/sendqueue"
)

func TestOnlyBusyProcessorsWithSpareBandwidthGetHintsAndLargeBatches(t *testing.T) {
	const plain, hinted = broadcast.FormatPacked, broadcast.FormatPackedWithHints
	for name, row := range map[string]struct {
		rate, executionRate float64
		uplinkRate          int
		needsHints          bool
		expectedUnits       int
		expectedFormat      broadcast.Format
	}{
		"low rate":        {minRate, 20_000, sendqueue.Unlimited, true, minBatchUnits, plain},
		"idle processors": {24_000, 160_000, sendqueue.Unlimited, true, minBatchUnits, plain},
		"100 Mbit/s":      {40_000, 80_000, 12_500_000, true, 100, plain},
		"1,000 Mbit/s":    {40_000, 80_000, 125_000_000, true, 320, hinted},
		"AVX-512":         {40_000, 80_000, sendqueue.Unlimited, false, 320, plain},
		"largest batch":   {200_000, 300_000, sendqueue.Unlimited, true, maxBatchUnits, hinted},
	} {
		chosen := batching{window: &window{rate: row.rate, minRate: minRate}, uplinkRate: row.uplinkRate, executionRate: row.executionRate, needsHints: row.needsHints}
		require.Equal(t, row.expectedUnits, chosen.getBatchUnits(), name)
		require.Equal(t, row.expectedFormat, chosen.getFormat(), name)
	}
}
