package datadir

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// backupBytesPerSecond leaves most of a disk's bandwidth to the running node.
const backupBytesPerSecond = 100 << 20

// backupRequest asks for a backup stream. Both are encoded with gob and pass between releases,
// so their fields keep their names and meanings. Release 4 neither sends nor reads a request.
type backupRequest struct {
	// KnownFiles are not sent.
	KnownFiles fileDigests
	// IsPreliminary asks for the block files alone, while pruning continues. A second request
	// gets those that changed meanwhile, so neither pruning nor the state waits for the bulk.
	IsPreliminary                bool
	OmitsState, OmitsOlderBlocks bool
}

// backupHeader is the first value of a backup stream.
type backupHeader struct {
	Genesis     []byte
	StateHeight uint64
	StateRoot   [protocol.HashSize]byte
	// EstimatedSize is BlocksSize and the size of the state, unless that is omitted.
	EstimatedSize int64
	// HasReadRequest is false in release 4, which sets none of the following fields.
	HasReadRequest bool
	BlockFiles     fileDigests
	// BlocksSize is that of the block files in this stream.
	BlocksSize int64
}

// backupPart is every later value. The stream ends with the chunk that completes the state, or without a state at IsEnd.
type backupPart struct {
	// BlockFileName names the file of the block log that holds Data at Offset.
	// If it is empty, Data is an encoded trie.Chunk.
	BlockFileName string
	Offset        int64
	Data          []byte
	IsEnd         bool
}

// SendBackup answers one request of Backup.Receive with the committed blocks and state of the
// running node in home. stateSize is an estimate in bytes.
func SendBackup(ctx context.Context, home string, source *chain.Chain, stateSize int64, input io.Reader, output io.Writer) error {
	var request backupRequest
	if err := gob.NewDecoder(input).Decode(&request); err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read the request: %w", err)
	}
	document, err := os.ReadFile(config.GenesisPath(home))
	if err != nil {
		return err
	}
	// The view is acquired first, so the copied log reaches its height.
	_, view := source.AcquireView()
	sendsState := !request.OmitsState && !request.IsPreliminary
	header := backupHeader{Genesis: document, StateHeight: view.Height(), StateRoot: view.Root(), HasReadRequest: true}
	if sendsState {
		defer view.Release()
	} else {
		view.Release()
	}
	if !request.OmitsState {
		header.EstimatedSize = stateSize
	}
	encoder, limiter := gob.NewEncoder(output), rate.NewLimiter(backupBytesPerSecond, copyStepSize)
	sendPart := func(part backupPart) error {
		if err := limiter.WaitN(ctx, len(part.Data)); err != nil {
			return err
		}
		return encoder.Encode(part)
	}
	if err := request.useFiles(source.Log(), header.StateHeight, func(files []blocklog.File) (err error) {
		if files, err = header.addFiles(files, request.KnownFiles); err == nil {
			err = encoder.Encode(header)
		}
		for index := 0; index < len(files) && err == nil; index++ {
			if err = sendBlockFile(files[index].Path, files[index].Size, sendPart); request.IsPreliminary && errors.Is(err, os.ErrNotExist) {
				err = nil
			}
		}
		return err
	}); err != nil {
		return fmt.Errorf("copy the block log: %w", err)
	}
	if !sendsState {
		return sendPart(backupPart{IsEnd: true})
	}
	if err := sendSubtree(view, trie.Prefix{}, sendPart); err != nil {
		return fmt.Errorf("copy the state: %w", err)
	}
	return nil
}

func (r backupRequest) useFiles(log *blocklog.Log, stateHeight uint64, use func([]blocklog.File) error) error {
	var fromHeight uint64
	if r.OmitsOlderBlocks {
		fromHeight = stateHeight
	}
	if !r.IsPreliminary {
		return log.UseFiles(fromHeight, use)
	}
	var listed []blocklog.File
	if err := log.UseFiles(fromHeight, func(files []blocklog.File) error {
		listed = files
		return nil
	}); err != nil {
		return err
	}
	return use(listed)
}

// addFiles returns those of files that are not known.
func (h *backupHeader) addFiles(files []blocklog.File, known fileDigests) (unknown []blocklog.File, err error) {
	h.BlockFiles = fileDigests{}
	for _, file := range files {
		name := filepath.Base(file.Path)
		// Sending the file decides whether its absence is an error.
		if h.BlockFiles[name], err = computeFileDigest(file.Path, file.Size); err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		if err != nil || h.BlockFiles[name] != known[name] {
			unknown, h.BlocksSize = append(unknown, file), h.BlocksSize+file.Size
		}
	}
	h.EstimatedSize += h.BlocksSize
	return unknown, nil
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
