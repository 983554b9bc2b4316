package state

import (
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"nerova.example/ledger/internal/platform/memorybudget"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
)

// spillFileName is removed as soon as the file is open.
const spillFileName = "spill"

// spiller bounds the heap of one update, which the protocol's block limits do not. It moves
// the excess dirty nodes to a temporary file, whose page cache the kernel can reclaim.
type spiller struct {
	// remainingSize is the number of bytes that may still stay on the heap.
	remainingSize atomic.Int64
	getFile       func() (*spillFile, error)
}

// spillFile is closed, and so deleted, once its nodes are written or their update is dropped.
type spillFile struct {
	vfs.File
	size atomic.Int64
}

// spillRecord locates the contents of a node, which its hashes follow.
type spillRecord struct {
	file                         *spillFile
	offset                       int64
	contentsSize, size, checksum uint32
}

func (s *Store) newSpiller() *spiller {
	result := &spiller{getFile: sync.OnceValues(s.createSpillFile)}
	result.remainingSize.Store(s.computeMaxUpdateSize())
	return result
}

func (s *Store) createSpillFile() (*spillFile, error) {
	if s.options.ReadOnly {
		return nil, errReadOnly
	}
	s.spillMutex.Lock()
	defer s.spillMutex.Unlock()
	path := filepath.Join(s.directory, spillFileName)
	file, err := s.fs.Open(path, vfs.CreateOrTruncate)
	if err != nil {
		return nil, err
	}
	created := &spillFile{File: file}
	runtime.AddCleanup(created, func(file vfs.File) { _ = file.Close() }, file)
	return created, s.fs.Remove(path)
}

// addNodes takes nodes whose hashes are final. If the file cannot be written they stay
// on the heap, and the next savepoint reports a disk that has failed.
func (s *spiller) addNodes(nodes []*dirtyNode) {
	size := 0
	for _, dirty := range nodes {
		size += len(dirty.node.Load().contents) + len(dirty.node.Load().hashes)
	}
	if size == 0 || s.remainingSize.Add(int64(-size)) >= 0 && !memorybudget.IsExceeded() {
		return
	}
	if file, err := s.getFile(); err == nil {
		file.moveNodes(nodes, size)
	}
}

func (f *spillFile) moveNodes(nodes []*dirtyNode, size int) {
	buffer, stubs, offset := make([]byte, 0, size), make([]node, len(nodes)), f.size.Add(int64(size))-int64(size)
	for index, dirty := range nodes {
		moved, start := dirty.node.Load(), len(buffer)
		buffer = append(append(buffer, moved.contents...), moved.hashes...)
		stubs[index] = node{dirty: moved.dirty, patchHeader: moved.patchHeader, spilled: &spillRecord{
			file: f, offset: offset + int64(start),
			contentsSize: uint32(len(moved.contents)), size: uint32(len(buffer) - start), checksum: checksum.Compute(buffer[start:]),
		}}
	}
	if _, err := f.WriteAt(buffer, offset); err == nil {
		for index, dirty := range nodes {
			dirty.node.Store(&stubs[index])
		}
	}
}

// loadContents returns n, or a complete copy of it if it is spilled. n may be nil.
func (n *node) loadContents() (*node, error) {
	if n == nil || n.spilled == nil {
		return n, nil
	}
	record, loaded := n.spilled, *n
	buffer := make([]byte, record.size)
	_, err := record.file.ReadAt(buffer, record.offset)
	if err == nil && checksum.Compute(buffer) != record.checksum {
		err = errors.New("checksum does not match")
	}
	if err != nil { // It is not ErrCorrupt, because a restart stages the node again.
		return nil, fmt.Errorf("read offset %d of the state's spill file: %w", record.offset, err)
	}
	loaded.contents, loaded.hashes = buffer[:record.contentsSize:record.contentsSize], buffer[record.contentsSize:]
	return &loaded, nil
}
