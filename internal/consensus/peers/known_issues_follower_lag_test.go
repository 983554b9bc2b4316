package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

// The seed leases height 10 for 5 s, and announces two more blocks within the next 2 s.
func TestFollowerThatTrailsByTwoBlocksAndTwoSecondsIsCurrent(t *testing.T) {
	n := newProbedNode(t, 4, 5, 0)
	leasedAt := n.now
	n.HandleLease(n.now, n.getPeer(0), wire.Lease{Nonce: n.sendProbe(), Height: 10, DurationMs: 5000})
	announceHeight := func(height uint64) (remainingTime time.Duration) {
		n.now += time.Second
		n.table.HandleStatus(n.now, n.getPeer(0), wire.Status{Height: height, Release: 5, Versions: []protocol.VersionDigest{{}}})
		n.table.Advance(n.now, true, 0)
		return n.getRemainingTime(n.now - leasedAt)
	}

	require.Positive(t, announceHeight(11))
	remainingTime := announceHeight(12)
	knownissue.ExpectFailure(t, "the follower refuses clients", func(t require.TestingT) {
		require.Positive(t, remainingTime, "the follower refuses clients")
	})
}
