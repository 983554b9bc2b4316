package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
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

func TestValidBatchPassesMinutesAfterOneBurstOfOverdrafts(t *testing.T) {
	const validCount = 50_000
	admittedCount := 0
	synctest.Test(t, func(t *testing.T) {
		meter := newUsageMeter(credentials.ClientLimit{})
		commitBatch(t, meter, protocol.Transfer{}, 3000, protocol.ResultSucceeded, protocol.ResultInsufficientFunds)
		time.Sleep(30 * time.Minute)
		admittedCount = commitBatch(t, meter, protocol.Transfer{}, validCount, protocol.ResultSucceeded, protocol.ResultSucceeded)
	})
	knownissue.ExpectFailure(t, "valid payments were refused", func(t require.TestingT) {
		require.Equal(t, validCount, admittedCount, "valid payments were refused")
	})
}
