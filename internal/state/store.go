// Package state stores the state trie: leaves in Pebble, inner nodes in memory.
// The block log is the write-ahead log, so a commit does not wait for the disk.
package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"nerova.example/ledger/internal/vfs"
)

var (
	// ErrNotInitialized means that the directory holds no state.
	ErrNotInitialized = errors.New("state is not initialized")
	// ErrCorrupt means that stored bytes do not match their hash.
	ErrCorrupt = errors.New("state is corrupt")
)

const (
	defaultCacheSize = 512 << 20
	memoryTableSize  = 128 << 20
	// checkpointBlockCount bounds the replay after a crash when blocks are small.
	checkpointBlockCount = 256
)

// Options configures a Store. The zero value is the default.
type Options struct {
	// ReadOnly opens the store without writing to it.
	ReadOnly bool
	// CacheSize bounds the cached bytes.
	CacheSize int64
}

// Store holds the latest committed state. It is safe for concurrent use.
type Store struct {
	database *pebble.DB
	options  Options

	commitMutex sync.Mutex
	viewMutex   sync.Mutex
	latest      *View
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func newPebbleOptions(options Options) *pebble.Options {
	result := &pebble.Options{
		CacheSize:                   cmp.Or(options.CacheSize, defaultCacheSize) + 2*memoryTableSize,
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatNewest,
		L0StopWritesThreshold:       24,
		LBaseMaxBytes:               512 << 20,
		Logger:                      quietLogger{pebble.DefaultLogger},
		MemTableSize:                memoryTableSize,
		MemTableStopWritesThreshold: 4,
		ReadOnly:                    options.ReadOnly,
	}
	result.TargetFileSizes[0] = 32 << 20
	for index := range result.Levels {
		// Keys are hashes, so compression gains little. One leaf fills a block.
		result.Levels[index].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
		result.Levels[index].BlockSize = 2048
		result.Levels[index].IndexBlockSize = 256 << 10
		result.Levels[index].FilterPolicy = bloom.FilterPolicy(10)
	}
	result.EnsureDefaults()
	return result
}

// Open opens the store at its last durable checkpoint.
func Open(fs vfs.FS, directory string, options Options) (*Store, error) {
	if names, _ := fs.List(directory); len(names) == 0 {
		return nil, fmt.Errorf("open %s: %w", directory, ErrNotInitialized)
	}
	database, err := pebble.Open(directory, newPebbleOptions(options))
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", directory, err)
	}
	height, root, err := loadTrie(database)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", directory, err), database.Close())
	}
	return &Store{database: database, options: options, latest: newView(database, height, root)}, nil
}

// AcquireView returns the latest committed state. The caller must release it.
func (s *Store) AcquireView() *View {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	s.latest.referenceCount.Add(1)
	return s.latest
}

// Commit makes update, which must be staged on the latest view, the next height.
func (s *Store) Commit(update *Update) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	previous := s.latest
	if update.baseHeight != previous.height {
		return fmt.Errorf("update is staged on height %d, expected %d", update.baseHeight, previous.height)
	}
	height := previous.height + 1
	size := 0
	for _, change := range update.changes {
		size += len(change.leaf) + 128
	}
	batch := s.database.NewBatchWithSize(size + 128)
	for _, change := range update.changes {
		leafKey, hashKey := encodeKey(leafKeyspace, change.prefix), encodeKey(hashKeyspace, change.prefix)
		var err error
		if change.isDeleted {
			err = errors.Join(batch.Delete(leafKey, nil), batch.Delete(hashKey, nil))
		} else {
			err = errors.Join(batch.Set(leafKey, change.leaf, nil), batch.Set(hashKey, change.hash[:], nil))
		}
		if err != nil {
			return err
		}
	}
	if err := batch.Set([]byte{metadataKeyspace}, encodeMetadata(height, update.root), nil); err != nil {
		return err
	}
	if err := errors.Join(batch.Commit(pebble.NoSync), batch.Close()); err != nil {
		return fmt.Errorf("commit height %d: %w", height, err)
	}
	view := newView(s.database, height, update.root)
	s.viewMutex.Lock()
	s.latest = view
	s.viewMutex.Unlock()
	previous.Release()
	if height%checkpointBlockCount != 0 {
		return nil
	}
	_, err := s.database.AsyncFlush()
	return err
}

func encodeMetadata(height uint64, root *node) []byte {
	return append(binary.BigEndian.AppendUint64(nil, height), root.hash[:]...)
}

// Close checkpoints and closes the store. Every view must have been released.
func (s *Store) Close() (err error) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if s.database == nil {
		return nil
	}
	s.latest.Release()
	if !s.options.ReadOnly {
		err = s.database.Flush()
	}
	err = errors.Join(err, s.database.Close())
	s.database = nil
	return err
}
