package devnet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

func TestFillerIsSortedUniformAndComplete(t *testing.T) {
	accounts := []trie.Entry{{Key: protocol.Hash{0x01}, Value: []byte{1}}, {Key: protocol.Hash{0x80}, Value: []byte{2}}}
	for _, fillerCount := range []int{0, 1, 2, 160_000} {
		var previous trie.Entry
		var actualAccounts []trie.Entry
		var bucketSizes [16]int
		entryCount := 0
		for entry, err := range mergeFiller(uint64(fillerCount), entryfile.IterateSlice(accounts)) {
			require.NoError(t, err)
			require.Negative(t, trie.CompareEntries(previous, entry))
			if previous = entry; len(entry.Value) != protocol.AmountSize {
				actualAccounts = append(actualAccounts, entry)
			}
			bucketSizes[entry.Key[0]/16]++
			entryCount++
		}
		require.Equal(t, accounts, actualAccounts)
		require.Equal(t, fillerCount+len(accounts), entryCount)
		for _, size := range bucketSizes {
			require.InDelta(t, fillerCount/16, size, 500, "five standard deviations")
		}
	}
}
