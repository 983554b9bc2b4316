package bodies

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

const (
	directory    = "/data/signer"
	signedHeight = 5
)

func createStore(t require.TestingT) (*memfs.FS, *Store) {
	fs := memfs.New()
	require.NoError(t, fs.MkdirAll(directory))
	return fs, openStore(t, fs)
}

func openStore(t require.TestingT, fs vfs.FS) *Store {
	store, err := Open(fs, directory, signedHeight)
	require.NoError(t, err)
	return store
}

func newBlock(t require.TestingT, height uint64, payloadSize int) *protocol.Block {
	body := protocol.Body{Signers: make([]protocol.PublicKey, 1), Payload: bytes.Repeat([]byte{byte(height)}, payloadSize)}
	transaction, err := body.AttachSignatures(protocol.Signature{})
	require.NoError(t, err)
	transactions := protocol.Transactions{transaction}
	return &protocol.Block{
		Header: protocol.Header{Height: height, TransactionCount: 1, PayloadHash: transactions.ComputeHash()}, Transactions: transactions,
	}
}

func loadBlocks(t require.TestingT, store *Store, height uint64) []*protocol.Block {
	blocks, err := store.LoadBlocks(height)
	require.NoError(t, err)
	return blocks
}

func TestSaveBlockDiscardsLowerHeightsAndDuplicates(t *testing.T) {
	fs, store := createStore(t)
	for payloadSize := range 5 {
		require.NoError(t, store.SaveBlock(newBlock(t, 1, payloadSize)))
	}
	require.Len(t, loadBlocks(t, store, 1), 5)
	for _, height := range []uint64{2, 3, 4, 4, 3} {
		require.NoError(t, store.SaveBlock(newBlock(t, height, 0)))
	}
	require.Empty(t, loadBlocks(t, store, 1))
	require.Empty(t, loadBlocks(t, store, 3))
	require.Equal(t, []*protocol.Block{newBlock(t, 4, 0)}, loadBlocks(t, store, 4))
	names, err := fs.List(directory)
	require.NoError(t, err)
	require.Equal(t, []string{"body-0", "body-1"}, names)
}

func TestCrashAtEveryOperationKeepsBodiesOfCurrentHeight(t *testing.T) {
	var blocks []*protocol.Block
	for index, height := range []uint64{1, 1, 1, 1, 2, 2, 2, 3} {
		blocks = append(blocks, newBlock(t, height, 3000-300*index))
	}
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		for seed := range uint64(20) {
			fs, store := createStore(t)
			fs.FailAfter(operationCount)
			saved, height := map[uint64][]*protocol.Block{}, uint64(0)
			for _, block := range blocks {
				height = block.Header.Height
				err := store.SaveBlock(block)
				if isComplete = err == nil; !isComplete {
					require.ErrorIs(t, err, memfs.ErrInjected)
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

func TestBodyVisibleAfterKillSurvivesPowerLoss(t *testing.T) {
	fs, store := createStore(t)
	block := newBlock(t, 1, 100)
	fs.FailAfter(2)
	require.ErrorContains(t, store.SaveBlock(block), "sync")
	fs.Kill()
	require.NoError(t, openStore(t, fs).SaveBlock(block))
	fs.Crash(0)
	require.Equal(t, []*protocol.Block{block}, loadBlocks(t, openStore(t, fs), 1))
}

func TestSaveBlockReportsAFullDisk(t *testing.T) {
	fs, store := createStore(t)
	fs.SetCapacity(0)
	require.ErrorIs(t, store.SaveBlock(newBlock(t, 1, 1)), syscall.ENOSPC)
}

func TestLowerHeightIsSavedAfterDiscardBlocks(t *testing.T) {
	fs, store := createStore(t)
	require.NoError(t, errors.Join(store.SaveBlock(newBlock(t, 9, 1)), store.DiscardBlocks()))
	fs.Crash(0)
	store = openStore(t, fs)
	require.NoError(t, store.SaveBlock(newBlock(t, 4, 1)))
	require.Equal(t, []*protocol.Block{newBlock(t, 4, 1)}, loadBlocks(t, store, 4))
}

const firstBodyPath = directory + "/body-0"

// createUnreadableBody saves a block at signedHeight, in the file at firstBodyPath.
func createUnreadableBody(t *testing.T) *memfs.BadSectorFS {
	t.Helper()
	fs, store := createStore(t)
	require.NoError(t, errors.Join(store.SaveBlock(newBlock(t, signedHeight, 1)), store.Close()))
	return &memfs.BadSectorFS{FS: fs, Path: firstBodyPath}
}

func TestUnreadableBodyIsReplacedAtTheNextHeight(t *testing.T) {
	store := openStore(t, createUnreadableBody(t))
	require.Empty(t, loadBlocks(t, store, signedHeight))
	require.NoError(t, store.SaveBlock(newBlock(t, signedHeight+1, 1)))
	require.False(t, store.IsReadableAgain())
}

func TestOmittedBodyIsReportedOnceItIsReadable(t *testing.T) {
	for _, failsInOpen := range []bool{true, false} {
		fs := createUnreadableBody(t)
		if !failsInOpen {
			fs.Path = ""
		}
		store := openStore(t, fs)
		fs.Path = firstBodyPath
		require.Empty(t, loadBlocks(t, store, signedHeight))
		require.False(t, store.IsReadableAgain())
		fs.Path = ""
		require.True(t, store.IsReadableAgain())
		require.False(t, openStore(t, fs).IsReadableAgain())
	}
}

func TestBodySurvivesATransientReadError(t *testing.T) {
	fs := createUnreadableBody(t)
	store := openStore(t, fs)
	require.NoError(t, store.SaveBlock(newBlock(t, signedHeight, 2)))
	fs.Path = ""
	require.Len(t, loadBlocks(t, store, signedHeight), 2)
}

func FuzzBodyFile(f *testing.F) {
	f.Add(encodeBody(nil, newBlock(f, 1, 10)))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if block := decodeBody(contents); block != nil {
			require.True(t, bytes.HasPrefix(contents, encodeBody(nil, block)))
		}
	})
}
