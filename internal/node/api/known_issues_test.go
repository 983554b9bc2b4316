package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestOneClientAddsLittlePermanentStateInADay(t *testing.T) {
	// The limit is 1% of the reference state of 400 GB, in balances of 49 bytes.
	const maxEntryCount, entriesPerMinute = 4_000_000_000 / 49, 60 * 10_000
	entryCount := 0
	synctest.Test(t, func(*testing.T) {
		client := newQuota(NewDefaultLimits(), nil, nil, new(cpuLimiters))
		for range 24 * 60 {
			if client.chargeGrowth(entriesPerMinute, 0) == nil {
				entryCount += entriesPerMinute
			}
			time.Sleep(time.Minute)
		}
	})
	knownissue.ExpectFailure(t, "one client added too many entries", func(t require.TestingT) {
		require.Less(t, entryCount, maxEntryCount, "one client added too many entries")
	})
}
