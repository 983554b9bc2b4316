package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/testnet/knownissue"
)

// The follower has a valid lease, and its own clock agrees with the time of its head.
func TestFollowerIsCurrentAlthoughTheClockOfItsSeedIsAhead(t *testing.T) {
	measureRemainingTime := func(seedOffset time.Duration) time.Duration {
		n := newProbedNode(t, 4, 5, 1)
		n.clockError = -seedOffset
		n.HandleLease(n.now, n.getPeer(1), wire.Lease{Nonce: n.sendProbe(), Height: 10, DurationMs: 5000})
		return n.getRemainingTime(seedOffset)
	}
	require.Positive(t, measureRemainingTime(0))
	remainingTime := measureRemainingTime(30 * time.Second)
	knownissue.ExpectFailure(t, "the follower is not current", func(t require.TestingT) {
		require.Positive(t, remainingTime, "the follower is not current")
	})
}
