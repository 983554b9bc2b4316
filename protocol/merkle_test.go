package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMerkleTreeInRangesEqualsSerialTree(t *testing.T) {
	var leaves []Hash
	for index := range 70 {
		require.Equal(t, NewMerkleTree(leaves), NewMerkleTreeInRanges(leaves, func(count int, hashRange func(start, end int)) {
			for end := count; end > 0; end -= 3 {
				hashRange(max(0, end-3), end)
			}
		}))
		leaves = append(leaves, Hash{byte(index)})
	}
}
