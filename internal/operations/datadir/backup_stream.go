package datadir

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// backupBytesPerSecond leaves most of a disk's bandwidth to the running node.
const backupBytesPerSecond = 100 << 20

// backupHeader is the first value of a backup stream, which is encoded with gob.
// The stream passes between releases, so its fields keep their names and meanings.
type backupHeader struct {
	Genesis       []byte
	StateHeight   uint64
	StateRoot     [protocol.HashSize]byte
	EstimatedSize int64
}

// backupPart is every later value. The stream ends with the chunk that completes the state.
type backupPart struct {
	// BlockFileName names the file of the block log that holds Data at Offset.
	// If it is empty, Data is an encoded trie.Chunk.
	BlockFileName string
	Offset        int64
	Data          []byte
}

// SendBackup writes the committed blocks and state of the running node in home to
// output, for ReceiveBackup. stateSize is an estimate in bytes.
func SendBackup(ctx context.Context, home string, source *chain.Chain, stateSize int64, output io.Writer) error {
	document, err := os.ReadFile(config.GenesisPath(home))
	if err != nil {
		return err
	}
	// The view is acquired first, so the copied log reaches its height.
	_, view := source.AcquireView()
	defer view.Release()
	header := backupHeader{Genesis: document, StateHeight: view.Height(), StateRoot: view.Root(), EstimatedSize: stateSize}
	if err := source.Log().ForEachFile(func(_ string, size int64) error {
		header.EstimatedSize += size
		return nil
	}); err != nil {
		return fmt.Errorf("measure the block log: %w", err)
	}
	encoder, limiter := gob.NewEncoder(output), rate.NewLimiter(backupBytesPerSecond, copyStepSize)
	if err := encoder.Encode(header); err != nil {
		return err
	}
	sendPart := func(part backupPart) error {
		if err := limiter.WaitN(ctx, len(part.Data)); err != nil {
			return err
		}
		return encoder.Encode(part)
	}
	if err := source.Log().ForEachFile(func(path string, size int64) error { return sendBlockFile(path, size, sendPart) }); err != nil {
		return fmt.Errorf("copy the block log: %w", err)
	}
	if err := sendSubtree(view, trie.Prefix{}, sendPart); err != nil {
		return fmt.Errorf("copy the state: %w", err)
	}
	return nil
}

func sendBlockFile(path string, size int64, sendPart func(backupPart) error) error {
	file, err := vfs.OS.Open(path, vfs.ReadOnly)
	if err != nil {
		return err
	}
	defer file.Close()
	return readInSteps(file, size, func(data []byte, offset int64) error {
		return sendPart(backupPart{BlockFileName: filepath.Base(path), Offset: offset, Data: data})
	})
}

// sendSubtree sends the chunks under prefix in key order.
func sendSubtree(view *state.View, prefix trie.Prefix, sendPart func(backupPart) error) error {
	chunk, err := view.ReadChunk(prefix)
	if err != nil {
		return err
	}
	err = sendPart(backupPart{Data: codec.Encode(chunk)})
	// The chunk is the leftmost subtree, so its siblings below prefix hold the rest.
	for depth := chunk.Prefix.Depth - 1; depth >= prefix.Depth && err == nil; depth-- {
		if chunk.Siblings[depth] != trie.ComputeLeafHash(nil) {
			err = sendSubtree(view, trie.NewPrefix(chunk.Prefix.Bits, depth).AppendBit(1), sendPart)
		}
	}
	return err
}
