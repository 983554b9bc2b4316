package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeadroomSettlesAtWhatSettlementLeaves(t *testing.T) {
	const stormUtilization = 0.5
	headroom := 1.0
	for _, step := range []struct{ settlementUtilization, expected float64 }{{0.8, minHeadroom}, {0.3, 0.4}, {0, 1}} {
		for range 10 {
			headroom = computeHeadroom(headroom, step.settlementUtilization+headroom*stormUtilization)
		}
		require.InDelta(t, step.expected, headroom, 0.01)
	}
}
