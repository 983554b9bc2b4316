package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestRepeatedLinkFailureWithSlowDisksKeepsTheGapBound(t *testing.T) {
	if testing.Short() {
		t.Skip("a simulation runs on one goroutine, so the race detector adds nothing")
	}
	t.Parallel()
	result, err := Run(t.Context(), Options{Seed: 822001827})
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "block_gap", func(t require.TestingT) {
		require.Nil(t, result.Violation)
	})
}
