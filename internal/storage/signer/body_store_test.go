package signer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

func newBlock(t require.TestingT, height uint64, payloadSize int) *protocol.Block {
	body := protocol.Body{Signers: make([]protocol.PublicKey, 1), Payload: bytes.Repeat([]byte{byte(height)}, payloadSize)}
	transaction, err := body.AttachSignatures(protocol.Signature{})
	require.NoError(t, err)
	transactions := protocol.Transactions{transaction}
	return &protocol.Block{
		Header: protocol.Header{Height: height, TransactionCount: 1, PayloadHash: transactions.ComputeHash()}, Transactions: transactions,
	}
}

func loadBlocks(t require.TestingT, signer *Signer, height uint64) []*protocol.Block {
	blocks, err := signer.LoadBlocks(height)
	require.NoError(t, err)
	return blocks
}

func TestSaveBlockDiscardsLowerHeightsAndDuplicates(t *testing.T) {
	fs, signer := createSigner(t)
	for payloadSize := range 5 {
		require.NoError(t, signer.SaveBlock(newBlock(t, 1, payloadSize)))
	}
	require.Len(t, loadBlocks(t, signer, 1), 5)
	for _, height := range []uint64{2, 3, 4, 4, 3} {
		require.NoError(t, signer.SaveBlock(newBlock(t, height, 0)))
	}
	require.Empty(t, loadBlocks(t, signer, 1))
	require.Empty(t, loadBlocks(t, signer, 3))
	require.Equal(t, []*protocol.Block{newBlock(t, 4, 0)}, loadBlocks(t, signer, 4))
	names, err := fs.List(signerDirectory)
	require.NoError(t, err)
	require.Equal(t, []string{"body-0", "body-1", recordFileName, "step-0-0-0"}, names)
}

func TestCrashAtEveryOperationKeepsBodiesOfCurrentHeight(t *testing.T) {
	var blocks []*protocol.Block
	for index, height := range []uint64{1, 1, 1, 1, 2, 2, 2, 3} {
		blocks = append(blocks, newBlock(t, height, 3000-300*index))
	}
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		for seed := range uint64(20) {
			fs, signer := createSigner(t)
			fs.FailAfter(operationCount)
			saved, height := map[uint64][]*protocol.Block{}, uint64(0)
			for _, block := range blocks {
				height = block.Header.Height
				err := signer.SaveBlock(block)
				if isComplete = err == nil; !isComplete {
					require.ErrorIs(t, err, memfs.ErrInjected)
					break
				}
				saved[height] = append(saved[height], block)
			}
			fs.Crash(seed * uint64(operationCount+1))
			loaded := loadBlocks(t, openSigner(t, fs), height)
			require.Subset(t, loaded, saved[height])
			require.Subset(t, blocks, loaded)
		}
	}
}

func TestBodyVisibleAfterKillSurvivesPowerLoss(t *testing.T) {
	fs, signer := createSigner(t)
	block := newBlock(t, 1, 100)
	fs.FailAfter(2)
	require.ErrorContains(t, signer.SaveBlock(block), "sync")
	fs.Kill()
	require.NoError(t, openSigner(t, fs).SaveBlock(block))
	fs.Crash(0)
	require.Equal(t, []*protocol.Block{block}, loadBlocks(t, openSigner(t, fs), 1))
}

// hookFS runs beforeOpen inside every Open.
type hookFS struct {
	vfs.FS
	beforeOpen func()
}

func (fs *hookFS) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	fs.beforeOpen()
	return fs.FS.Open(path, mode)
}

func TestSignProceedsDuringSaveBlock(t *testing.T) {
	fs := &hookFS{memfs.New(), func() {}}
	signer := openSigner(t, fs)
	require.NoError(t, signer.SetFence(0))
	fs.beforeOpen = func() { require.NoError(t, signBallot(signer, newBallot(1, 0, protocol.VoteTimeout, 0))) }
	require.NoError(t, signer.SaveBlock(newBlock(t, 1, 100)))
	require.Len(t, signer.Record().Ballots, 1)
}

func FuzzBodyFile(f *testing.F) {
	f.Add(encodeBody(nil, newBlock(f, 1, 10)))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if block := decodeBody(contents); block != nil {
			require.True(t, bytes.HasPrefix(contents, encodeBody(nil, block)))
		}
	})
}
