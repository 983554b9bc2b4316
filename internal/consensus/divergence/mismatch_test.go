package divergence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func TestStateChangesWithShiftedValuesAreRejected(t *testing.T) {
	newStateChanges := func(before, after uint64) []rules.StateChange {
		return []rules.StateChange{{Before: codec.Encode(protocol.NewAmount(before)), After: codec.Encode(protocol.NewAmount(after))}}
	}
	local, remote, shifted := newStateChanges(100, 89), newStateChanges(100, 90), newStateChanges(5100, 5090)
	digest := rules.ComputeEffectsDigest(remote)
	require.Equal(t, digest, rules.ComputeEffectsDigest(shifted))

	require.True(t, verifyStateChanges(remote, digest, local))
	require.False(t, verifyStateChanges(shifted, digest, local))
	require.False(t, verifyStateChanges(local, digest, local))
}
