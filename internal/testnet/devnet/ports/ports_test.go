package ports

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func reserveBlock(t *testing.T, preferredBase int) *Block {
	t.Helper()
	block, err := Reserve(preferredBase)
	require.NoError(t, err)
	t.Cleanup(block.Release)
	return block
}

func TestReserveAvoidsEphemeralPorts(t *testing.T) {
	first, last := readEphemeralRange()
	for range 50 {
		block := reserveBlock(t, first)
		require.True(t, block.Base+BlockSize <= first || block.Base > last, block.Base)
	}
}

func TestReserveReturnsThePreferredBlockOnlyIfFree(t *testing.T) {
	block := reserveBlock(t, 0)
	require.NotEqual(t, block.Base, reserveBlock(t, block.Base).Base)

	listener, err := listenOnLoopback(block.Base + 2)
	require.NoError(t, err)
	block.Release()
	require.NotEqual(t, block.Base, reserveBlock(t, block.Base).Base)

	require.NoError(t, listener.Close())
	require.Equal(t, block.Base, reserveBlock(t, block.Base).Base)
}
