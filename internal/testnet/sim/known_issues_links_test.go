package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A needed validator receives at 0.25 Mbit/s.
func TestSettlementContinuesWhenALinkBecomesVerySlow(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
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

		t.requireNoViolation(s.result)
		require.LessOrEqual(t, longestPause, 2*maxBlockGap, "no payment settles")
	})
}
