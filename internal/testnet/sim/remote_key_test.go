package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFixedSeedsWithRemoteKeys(t *testing.T) {
	t.Parallel()
	for index := range 4 * *seedCountFlag {
		seed := 4**firstSeedFlag + index
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if testing.Short() && index > 0 {
				t.Skip("one schedule suffices for the race detector")
			}
			t.Parallel()
			result, err := Run(t.Context(), Options{Seed: seed, HasRemoteKeys: true, ForcesCollectors: seed%2 == 1})
			requireNoViolation(t, result, err)
			require.Positive(t, result.Counters["branch/statement_signed_remotely"])
		})
	}
}
