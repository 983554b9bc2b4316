package bodies

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

func stageBlock(store *Store, block *protocol.Block) {
	store.StagePayload(protocol.Header{Height: block.Header.Height - 1}, block.Transactions)
}

// meteredFS counts the bytes that are written to its files.
type meteredFS struct {
	vfs.FS
	writtenSize int
}

type meteredFile struct {
	vfs.File
	fs *meteredFS
}

func (fs *meteredFS) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	file, err := fs.FS.Open(path, mode)
	return meteredFile{file, fs}, err
}

func (f meteredFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.writtenSize += len(data)
	return f.File.WriteAt(data, offset)
}

func TestSaveOfStagedBlockWritesOnlyTheHeaderAndGivesTheSameFile(t *testing.T) {
	first, second := newBlock(t, 1, 10), newBlock(t, 2, 5000)
	expectedFS, unstaged := createStore(t)
	actualFS, _ := createStore(t)
	metered := &meteredFS{FS: actualFS}
	store := openStore(t, metered)
	require.NoError(t, unstaged.SaveBlock(first))
	require.NoError(t, unstaged.SaveBlock(second))
	require.NoError(t, store.SaveBlock(first))
	stageBlock(store, second)
	require.Empty(t, loadBlocks(t, store, 2))
	metered.writtenSize = 0
	require.NoError(t, store.SaveBlock(second))
	require.Equal(t, computePayloadOffset(second.Header), metered.writtenSize)

	expected, err := vfs.ReadFile(expectedFS, store.getPath(0))
	require.NoError(t, err)
	actual, err := vfs.ReadFile(actualFS.CloneDurable(), store.getPath(0))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestCrashOrErrorAtEveryOperationKeepsBodiesBesideStagedPayloads(t *testing.T) {
	blocks := []*protocol.Block{
		newBlock(t, 1, 3000), newBlock(t, 1, 100), newBlock(t, 1, 200), newBlock(t, 2, 2000), newBlock(t, 2, 2500),
		newBlock(t, 3, 4000), newBlock(t, 3, 1000), newBlock(t, 4, 1500), newBlock(t, 5, 1500), newBlock(t, 6, 900),
	}
	blocks[7].Header.Extension = []byte{1}
	// These payloads precede the block at the same index instead of its own: of another block, a lower height and a saved block.
	otherPayloads := map[int]*protocol.Block{5: blocks[6], 6: blocks[5], 8: blocks[7]}
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		for seed := range uint64(20) {
			fs, store := createStore(t)
			fs.FailAfter(operationCount)
			saved, height := map[uint64][]*protocol.Block{}, uint64(0)
			for index, block := range blocks {
				height = block.Header.Height
				if other := otherPayloads[index]; other != nil {
					stageBlock(store, other)
				} else {
					stageBlock(store, block)
				}
				if seed%2 == 1 && fs.OperationCount() < operationCount+4 && index == int(seed/2) {
					fs.FailAfter(memfs.Unlimited) // The error of the staging, if any, was transient.
				}
				if isComplete = store.SaveBlock(block) == nil; !isComplete {
					break
				}
				saved[height] = append(saved[height], block)
			}
			fs.Crash(seed * uint64(operationCount+1))
			loaded := loadBlocks(t, openStore(t, fs), height)
			require.Subset(t, loaded, saved[height])
			require.Subset(t, blocks, loaded)
		}
	}
}
