package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

// A needed validator receives at 0.25 Mbit/s.
func TestSettlementContinuesWhenALinkBecomesVerySlow(t *testing.T) {
	load := offerLoadOverSlowLink(t, 4, 32*time.Microsecond)
	s := load.simulation
	var longestPause time.Duration
	for settledAt := s.now; s.now < 50*time.Second; {
		earlierCount := len(load.settled)
		s.runTicksUntil(s.now + time.Second)
		if len(load.settled) > earlierCount {
			settledAt = s.now
		}
		longestPause = max(longestPause, s.now-settledAt)
	}

	require.Nil(t, s.result.Violation)
	knownissue.ExpectFailure(t, "no payment settles", func(t require.TestingT) {
		require.LessOrEqual(t, longestPause, 2*maxBlockGap, "no payment settles")
	})
}
