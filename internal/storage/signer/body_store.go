package signer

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
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// maxBodyFileCount bounds the distinct blocks saved at one height. A further one is refused.
	maxBodyFileCount = 4096
	// retainedBodyFileCount is the number of files kept for reuse after a height with many rounds.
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

// bodyStore keeps one block in each of the files body-0, body-1 and so on. It overwrites the
// files of committed heights, so a save usually allocates no disk space and syncs no directory.
type bodyStore struct {
	fs        vfs.FS
	directory string

	mutex     sync.Mutex
	files     []bodyID
	maxHeight uint64
	buffer    []byte
	isClosed  bool
}

func computeBodyID(block *protocol.Block) bodyID {
	return bodyID{block.Header.Height, block.Header.ComputeHash()}
}

func encodeBody(buffer []byte, block *protocol.Block) []byte {
	w := codec.Writer(buffer[:0])
	w.Fixed(make([]byte, bodyPrefixSize))
	block.EncodeTo(&w)
	binary.BigEndian.PutUint32(w, checksum.Compute(w[bodyPrefixSize:]))
	binary.BigEndian.PutUint32(w[checksum.Size:], uint32(len(w)-bodyPrefixSize))
	return w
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

func (s *bodyStore) getPath(index int) string {
	return filepath.Join(s.directory, "body-"+strconv.Itoa(index))
}

// recoverFiles writes each readable body again, because a killed process may not have synced it.
func (s *bodyStore) recoverFiles(signedHeight uint64) error {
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
			if err := s.writeFile(index, contents, vfs.OpenOrCreate); err != nil {
				return err
			}
			id = computeBodyID(block)
		}
		s.files = append(s.files, id)
		s.maxHeight = max(s.maxHeight, id.height)
	}
	return s.fs.SyncDirectory(s.directory)
}

func (s *bodyStore) writeFile(index int, contents []byte, mode vfs.OpenMode) error {
	file, err := s.fs.Open(s.getPath(index), mode)
	if err != nil {
		return err
	}
	return errors.Join(vfs.WriteDurably(file, contents, 0), file.Close())
}

// discardBlocks removes the last file first, because recovery stops at a missing one.
func (s *bodyStore) discardBlocks() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; len(s.files) > 0; s.files = s.files[:len(s.files)-1] {
		if err := errors.Join(s.fs.Remove(s.getPath(len(s.files)-1)), s.fs.SyncDirectory(s.directory)); err != nil {
			return err
		}
	}
	s.maxHeight = 0
	return nil
}

func (s *bodyStore) saveBlock(block *protocol.Block) error {
	id := computeBodyID(block)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return os.ErrClosed
	}
	if id.height < s.maxHeight || slices.Contains(s.files, id) {
		return nil
	}
	s.maxHeight = id.height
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
	if err := s.writeFile(index, s.buffer, mode); err != nil {
		return err
	}
	s.files[index] = id
	return nil
}

func (s *bodyStore) isObsolete(id bodyID) bool { return id.height < s.maxHeight }

func (s *bodyStore) addFile(id bodyID, contents []byte) error {
	if len(s.files) == maxBodyFileCount {
		return fmt.Errorf("%s already holds the maximum of %d bodies", s.directory, maxBodyFileCount)
	}
	if err := s.writeFile(len(s.files), contents, vfs.OpenOrCreate); err != nil {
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
func (s *bodyStore) removeExcessFile() error {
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

func (s *bodyStore) loadBlocks(height uint64) ([]*protocol.Block, error) {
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

func (s *bodyStore) listUnreadablePaths() (paths []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, id := range s.files {
		if id.height > 0 && id.hash == (protocol.Hash{}) && !s.isObsolete(id) {
			paths = append(paths, s.getPath(index))
		}
	}
	return paths
}

func (s *bodyStore) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
}
