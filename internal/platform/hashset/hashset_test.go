package hashset

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/protocol"
)

func TestInsertMatchesLinearSearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		suffixes := rapid.SliceOf(rapid.Byte()).Draw(t, "suffixes")
		set, expected := New(len(suffixes)), []protocol.Hash{}
		for _, suffix := range suffixes {
			hash := protocol.Hash{protocol.HashSize - 1: suffix}
			index, isAdded := set.Insert(&hash)
			require.Equal(t, !slices.Contains(expected, hash), isAdded)
			if isAdded {
				expected = append(expected, hash)
			}
			require.Equal(t, hash, expected[index])
		}
		require.Equal(t, expected, set.Hashes())
	})
}

func TestInsertBeyondCapacityPanics(t *testing.T) {
	set := New(1)
	set.Insert(&protocol.Hash{1})
	require.Panics(t, func() { set.Insert(&protocol.Hash{2}) })
}
