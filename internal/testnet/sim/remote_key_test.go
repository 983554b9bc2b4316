package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFixedSeedsWithRemoteKeys(t *testing.T) {
	runRandomSchedules(t, 4, func(t *testing.T, seed uint64) {
		result, err := Run(t.Context(), Options{Seed: seed, HasRemoteKeys: true, ForcesCollectors: seed%2 == 1})
		requireNoViolation(t, result, err)
		require.Positive(t, result.Counters["branch/statement_signed_remotely"])
	})
}
