package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestFalseLeaseDoesNotKeepAnOldStateCurrent(t *testing.T) {
	n := newProbedNode(t, 4, 5, 1)
	n.HandleLease(n.now, n.getPeer(1), wire.Lease{Nonce: n.sendProbe(), Height: 10, DurationMs: 5000})
	knownissue.ExpectFailure(t, "the head is 12 s old", func(t require.TestingT) {
		require.Zero(t, n.getRemainingTime(12*time.Second), "the head is 12 s old")
	})
}

func TestFollowerWithOnePeerIsCurrentAlthoughItsClockIsAhead(t *testing.T) {
	n := newProbedNode(t, 4, 5, 1)
	n.clockError = 30 * time.Second
	n.HandleLease(n.now, n.getPeer(1), wire.Lease{Nonce: n.sendProbe(), Height: 10, DurationMs: 5000})
	knownissue.ExpectFailure(t, "the head is new", func(t require.TestingT) {
		require.Positive(t, n.getRemainingTime(0), "the head is new")
	})
}
