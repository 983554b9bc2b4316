package divergence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func TestEffectsWithShiftedValuesAreRejected(t *testing.T) {
	newEffects := func(before, after uint64) []rules.Effect {
		return []rules.Effect{{Before: codec.Encode(protocol.NewAmount(before)), After: codec.Encode(protocol.NewAmount(after))}}
	}
	local, remote, shifted := newEffects(100, 89), newEffects(100, 90), newEffects(5100, 5090)
	digest := rules.ComputeEffectsDigest(remote)
	require.Equal(t, digest, rules.ComputeEffectsDigest(shifted))

	require.True(t, verifyEffects(remote, digest, local))
	require.False(t, verifyEffects(shifted, digest, local))
	require.False(t, verifyEffects(local, digest, local))
}
