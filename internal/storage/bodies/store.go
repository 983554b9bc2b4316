// Package bodies keeps the blocks that a validator votes on until their height commits, so that a
// restart of any number of validators cannot lose a block that one of them has locked.
//
// The package accesses files only on its caller's goroutine, and reads no clock. docs/specification/disk-formats.md describes its files.
package bodies

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/internal/storage/payload"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// maxBodyFileCount bounds the distinct blocks saved at one height. A further one is refused.
	maxBodyFileCount = 4096
	// retainedBodyFileCount is the number of files kept for reuse after a height with many rounds. Overlapping heights alternate between them.
	retainedBodyFileCount = 2
	// bodyPrefixSize covers the length and the checksum of a body file.
	bodyPrefixSize = 4 + checksum.Size
)

// bodyID identifies the block in a body file. It is zero if the file is torn or corrupt.
type bodyID struct {
	height uint64
	// hash is zero if the file could not be read. Its height is then the one at which it may still be needed.
	hash protocol.Hash
}

// Store keeps one block in each of the files body-0, body-1 and so on. It overwrites the
// files of committed heights, so a save usually allocates no disk space and syncs no directory.
// It is safe for concurrent use.
type Store struct {
	fs        vfs.FS
	directory string

	mutex sync.Mutex
	files []bodyID
	// minHeight is the lowest height whose bodies are kept.
	minHeight uint64
	buffer    []byte
	// staged is nil unless buffer and one obsolete file hold its transactions.
	staged   *stagedPayload
	isClosed bool
}

func computeBodyID(block *protocol.Block) bodyID {
	return bodyID{block.Header.Height, block.Header.ComputeHash()}
}

// computeMinHeight returns the lowest height that may be uncommitted while a block of height and version is saved.
// With overlapping heights, the parent may still need its locked body for any number of rounds.
func computeMinHeight(height uint64, version protocol.Version) uint64 {
	if version >= protocol.FirstOverlapVersion {
		return max(height, 1) - 1
	}
	return height
}

func encodeBody(buffer []byte, block *protocol.Block) []byte {
	body := encodePayload(buffer, computePayloadOffset(block.Header), block.Transactions)
	completeBody(body, block.Header)
	return body
}

// encodePayload returns a body whose first offset bytes are left to completeBody.
func encodePayload(buffer []byte, offset int, transactions protocol.Transactions) []byte {
	w := codec.Writer(slices.Grow(buffer[:0], offset)[:offset])
	payload.WriteTransactions(&w, transactions)
	return w
}

func computePayloadOffset(header protocol.Header) int {
	return bodyPrefixSize + len(codec.Encode(header))
}

// completeBody fills in the prefix and the header of a result of encodePayload.
func completeBody(body []byte, header protocol.Header) {
	copy(body[bodyPrefixSize:], codec.Encode(header))
	binary.BigEndian.PutUint32(body, checksum.Compute(body[bodyPrefixSize:]))
	binary.BigEndian.PutUint32(body[checksum.Size:], uint32(len(body)-bodyPrefixSize))
}

// decodeBody returns nil if contents is torn or corrupt. It ignores trailing bytes, which remain
// from a longer body.
func decodeBody(contents []byte) *protocol.Block {
	r := codec.NewReader(contents)
	expectedChecksum, encoded := r.Uint32(), r.Bytes(len(contents))
	if checksum.Compute(encoded) != expectedChecksum {
		return nil
	}
	block, _ := codec.Decode(encoded, protocol.ReadBlock)
	return block
}

func (s *Store) getPath(index int) string {
	return filepath.Join(s.directory, "body-"+strconv.Itoa(index))
}

// Open loads the bodies in directory, which the caller has locked. signedHeight is the
// highest of any signed ballot, at which a file that returns EIO may still be needed.
func Open(fs vfs.FS, directory string, signedHeight uint64) (*Store, error) {
	s := &Store{fs: fs, directory: directory}
	if err := s.recoverFiles(signedHeight); err != nil {
		return nil, fmt.Errorf("recover block bodies: %w", err)
	}
	return s, nil
}

// recoverFiles writes each readable body again, because a killed process may not have synced it.
func (s *Store) recoverFiles(signedHeight uint64) error {
	for index := range maxBodyFileCount {
		contents, err := vfs.ReadFile(s.fs, s.getPath(index))
		if errors.Is(err, os.ErrNotExist) {
			break
		}
		if errors.Is(err, syscall.EIO) {
			s.files = append(s.files, bodyID{height: signedHeight})
			continue
		} else if err != nil {
			return err
		}
		var id bodyID
		if block := decodeBody(contents); block != nil {
			if err := s.writeFile(index, contents, 0, vfs.OpenOrCreate); err != nil {
				return err
			}
			id, s.minHeight = computeBodyID(block), max(s.minHeight, computeMinHeight(block.Header.Height, block.Header.Version))
		}
		s.files = append(s.files, id)
	}
	return s.fs.SyncDirectory(s.directory)
}

func (s *Store) writeFile(index int, contents []byte, offset int, mode vfs.OpenMode) error {
	file, err := s.fs.Open(s.getPath(index), mode)
	if err != nil {
		return err
	}
	return errors.Join(vfs.WriteDurably(file, contents, int64(offset)), file.Close())
}

// DiscardBlocks removes all bodies, so that lower heights can be saved again. It removes the last file first, because recovery stops at a missing one.
func (s *Store) DiscardBlocks() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.staged = nil
	for ; len(s.files) > 0; s.files = s.files[:len(s.files)-1] {
		if err := errors.Join(s.fs.Remove(s.getPath(len(s.files)-1)), s.fs.SyncDirectory(s.directory)); err != nil {
			return err
		}
	}
	s.minHeight = 0
	return nil
}

// SaveBlock makes block durable before it is voted on. It discards the bodies of lower heights, which must already be durable
// in the block log, but from protocol.FirstOverlapVersion keeps those of the parent's height. Saving a block again, or one of a discarded height, does nothing.
func (s *Store) SaveBlock(block *protocol.Block) error {
	if err := s.saveBlock(block); err != nil {
		return fmt.Errorf("save block body of height %d: %w", block.Header.Height, err)
	}
	return nil
}

func (s *Store) saveBlock(block *protocol.Block) error {
	id := computeBodyID(block)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return os.ErrClosed
	}
	if s.isObsolete(id) || slices.Contains(s.files, id) {
		return nil
	}
	staged := s.staged
	s.minHeight, s.staged = max(s.minHeight, computeMinHeight(id.height, block.Header.Version)), nil
	if staged.matchesBlock(block) {
		return s.completeStagedFile(staged, block.Header, id)
	}
	if err := s.removeExcessFile(); err != nil {
		return err
	}
	s.buffer = encodeBody(s.buffer, block)
	index := slices.IndexFunc(s.files, s.isObsolete)
	if index < 0 {
		return s.addFile(id, s.buffer)
	}
	mode := vfs.OpenOrCreate
	if s.files[index].hash == (protocol.Hash{}) {
		mode = vfs.CreateOrTruncate // A write into an unreadable block would fail too.
	}
	if err := s.writeFile(index, s.buffer, 0, mode); err != nil {
		return err
	}
	s.files[index] = id
	return nil
}

func (s *Store) isObsolete(id bodyID) bool { return id.height < max(s.minHeight, 1) }

func (s *Store) addFile(id bodyID, contents []byte) error {
	if len(s.files) == maxBodyFileCount {
		return fmt.Errorf("%s already holds the maximum of %d bodies", s.directory, maxBodyFileCount)
	}
	if err := s.writeFile(len(s.files), contents, 0, vfs.OpenOrCreate); err != nil {
		return err
	}
	if err := s.fs.SyncDirectory(s.directory); err != nil {
		return err
	}
	s.files = append(s.files, id)
	return nil
}

// removeExcessFile removes at most one file, which bounds the delay of a save. It syncs the
// directory so that the file numbers have no gap after a crash.
func (s *Store) removeExcessFile() error {
	lastIndex := len(s.files) - 1
	if lastIndex < retainedBodyFileCount || !s.isObsolete(s.files[lastIndex]) {
		return nil
	}
	if err := s.fs.Remove(s.getPath(lastIndex)); err != nil {
		return err
	}
	s.files = s.files[:lastIndex]
	return s.fs.SyncDirectory(s.directory)
}

// LoadBlocks returns the saved blocks of height. It omits a torn or corrupt body, which the caller must obtain from a peer.
func (s *Store) LoadBlocks(height uint64) ([]*protocol.Block, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var blocks []*protocol.Block
	for index, id := range s.files {
		if id.height != height || s.isObsolete(id) {
			continue
		}
		contents, err := vfs.ReadFile(s.fs, s.getPath(index))
		if errors.Is(err, syscall.EIO) {
			s.files[index].hash = protocol.Hash{}
		} else if err != nil {
			return nil, err
		}
		if block := decodeBody(contents); block != nil && block.Header.Height == height {
			blocks = append(blocks, block)
		}
	}
	return blocks, nil
}

// ListUnreadablePaths returns the files that returned EIO and may still be needed.
func (s *Store) ListUnreadablePaths() (paths []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, id := range s.files {
		if id.height > 0 && id.hash == (protocol.Hash{}) && !s.isObsolete(id) {
			paths = append(paths, s.getPath(index))
		}
	}
	return paths
}

// IsReadableAgain reports whether Open would now find a body that returned EIO and has not been replaced since.
func (s *Store) IsReadableAgain() bool {
	return slices.ContainsFunc(s.ListUnreadablePaths(), func(path string) bool {
		_, err := vfs.ReadFile(s.fs, path)
		return err == nil || errors.Is(err, os.ErrNotExist)
	})
}

// Close waits for a save in progress, and refuses later ones.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	return nil
}
