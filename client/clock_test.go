package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
