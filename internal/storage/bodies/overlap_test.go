package bodies

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

func newOverlapBlock(t require.TestingT, height uint64, payloadSize int) *protocol.Block {
	block := newBlock(t, height, payloadSize)
	block.Header.Version, block.Header.NextVersion = protocol.FirstOverlapVersion, protocol.FirstOverlapVersion
	return block
}

func TestCrashAtEveryOperationKeepsBodiesOfBothOverlappingHeights(t *testing.T) {
	var blocks []*protocol.Block
	for index, height := range []uint64{1, 2, 1, 1, 2, 3, 2, 4, 5, 4} {
		blocks = append(blocks, newOverlapBlock(t, height, 3000-200*index))
	}
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		for seed := range uint64(20) {
			fs, store := createStore(t)
			fs.FailAfter(operationCount)
			saved, maxHeight := map[uint64][]*protocol.Block{}, uint64(0)
			for _, block := range blocks {
				height := block.Header.Height
				if maxHeight = max(maxHeight, height); seed%2 == 0 {
					store.StagePayload(newOverlapBlock(t, height-1, 0).Header, block.Transactions)
				}
				err := store.SaveBlock(block)
				if isComplete = err == nil; !isComplete {
					require.ErrorIs(t, err, memfs.ErrInjected)
					break
				}
				saved[height] = append(saved[height], block)
			}
			fs.Crash(seed * uint64(operationCount+1))
			store = openStore(t, fs)
			for _, height := range []uint64{maxHeight - 1, maxHeight} {
				require.Subset(t, loadBlocks(t, store, height), saved[height])
				require.Subset(t, blocks, loadBlocks(t, store, height))
			}
		}
	}
}

func TestOverlappingHeightsAlternateBetweenTwoFiles(t *testing.T) {
	fs, store := createStore(t)
	for height := range uint64(6) {
		require.NoError(t, store.SaveBlock(newOverlapBlock(t, height+1, 0)))
	}
	require.Empty(t, loadBlocks(t, store, 4))
	names, err := fs.List(directory)
	require.NoError(t, err)
	require.Equal(t, []string{"body-0", "body-1"}, names)
}
