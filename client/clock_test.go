package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
)

func TestOldHeaderDoesNotSetTheClockBack(t *testing.T) {
	t.Parallel()
	var clock blockClock
	now, blockTime := time.Now(), time.UnixMilli(1e12)
	clock.addSample(blockTime.Add(-time.Hour), now)
	clock.addSample(blockTime, now)
	clock.addSample(blockTime, now.Add(clockSampleLifetime))
	estimate, _ := clock.estimateTime(now.Add(clockSampleLifetime))
	require.Equal(t, blockTime.Add(clockSampleLifetime), estimate)

	afterDrift := estimate.Add(-time.Second)
	clock.addSample(afterDrift, now.Add(clockSampleLifetime))
	estimate, _ = clock.estimateTime(now.Add(clockSampleLifetime))
	require.Equal(t, afterDrift, estimate)
}

func TestEstimateFollowsAJumpOfBlockTime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.commitBlocks(1)
	ledger := c.newClient(Config{})
	laterTimeMs := ledger.EstimateBlockTime(t.Context()).Add(time.Hour).UnixMilli()
	c.CommitBlock(apitest.BlockOptions{TimeMs: uint64(laterTimeMs)})
	_, err := ledger.GetBalance(t.Context(), protocol.Address{}, 0)
	require.NoError(t, err)
	require.GreaterOrEqual(t, ledger.EstimateBlockTime(t.Context()).UnixMilli(), laterTimeMs)
}

func TestOfflineSigningWaitsOnlyOnce(t *testing.T) {
	t.Parallel()
	const transactionCount = 20
	c := newCluster(t, 1)
	c.servers[0].IsPaused.Store(true)
	ledger, key := c.newClient(Config{HedgeDelay: 500 * time.Millisecond}), protocol.GenerateKey()
	synchronizations := map[chan struct{}]bool{}
	for range transactionCount {
		transaction, err := ledger.Sign(protocol.Transfer{Amount: protocol.NewAmount(1)}, key)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(transactionValidity), time.UnixMilli(int64(transaction.ID().ExpiryMs())), time.Minute)
		synchronizations[ledger.verifier.clock.synchronized] = true
	}
	require.Less(t, len(synchronizations), transactionCount, "each call waited for the timeout of its own request")
}

// A node is current as soon as a halt ends, while its latest header is still the one before the halt.
func TestHeaderFromBeforeAHaltDoesNotSetTheClock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.CommitBlock(apitest.BlockOptions{TimeMs: uint64(time.Now().Add(-30 * time.Minute).UnixMilli())})
	ledger, estimates := c.newClient(Config{HedgeDelay: time.Minute}), make(chan time.Time, 1)
	go func() { estimates <- ledger.EstimateBlockTime(t.Context()) }()
	apitest.WaitUntil(t, func() bool { return ledger.GetVerifiedHeight() > 0 })
	resumedAtMs := time.Now().UnixMilli()
	c.CommitBlock(apitest.BlockOptions{TimeMs: uint64(resumedAtMs)})
	require.GreaterOrEqual(t, (<-estimates).UnixMilli(), resumedAtMs)
}
