package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPathCacheAcceptsEveryPathAndNoAlteredOne(t *testing.T) {
	var cache PathCache
	var leaves []Hash
	for leafCount := 1; leafCount <= 40; leafCount++ {
		leaves = append(leaves, Hash{byte(leafCount)})
		tree := NewMerkleTree(leaves)
		for index, leaf := range leaves {
			path := tree.BuildPath(index)
			require.True(t, cache.verifyPath(tree.Root(), leaf, index, leafCount, path))
			require.False(t, cache.verifyPath(tree.Root(), Hash{}, index, leafCount, path))
			for level := range path {
				path[level][31]++
				require.False(t, cache.verifyPath(tree.Root(), leaf, index, leafCount, path))
				path[level][31]--
				require.True(t, cache.verifyPath(tree.Root(), leaf, index, leafCount, path))
			}
		}
	}
	require.False(t, new(PathCache).verifyPath(Hash{}, Hash{}, 0, 2, []Hash{{}}), "an empty entry is no cached hash")
}
