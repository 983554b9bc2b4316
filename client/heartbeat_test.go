package client

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func TestNodeIsBehindOnlyInBothHeightsAndBlockTime(t *testing.T) {
	t.Parallel()
	verified := protocol.Header{Height: 100, TimeMs: 50_000}
	for name, test := range map[string]struct {
		height, blockTimeMs uint64
		expected            bool
	}{
		"five short blocks":      {95, 49_500, false},
		"thirty short blocks":    {70, 47_000, true},
		"two long blocks":        {98, 40_000, false},
		"three blocks of 1 s":    {97, 47_000, true},
		"no block time, current": {98, 0, false},
		"no block time, behind":  {97, 0, true},
		"ahead":                  {math.MaxUint64, math.MaxUint64, false},
	} {
		heartbeat := &nerovav1.Heartbeat{Height: test.height, BlockTimeMs: test.blockTimeMs}
		require.Equal(t, test.expected, isBehind(heartbeat, verified), name)
	}
}
