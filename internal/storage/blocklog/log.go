// Package blocklog stores committed blocks, their results and an index of transaction IDs in
// append-only block files. It is also the write-ahead log of the state.
//
// The index has no files of its own. IDs that can still be replayed are in memory, grouped by
// expiry, and an expired group is written inside the next record, under that record's one fsync.
// The package reads no clock, and only Repair and Backfill access files from several goroutines.
// docs/specification/disk-formats.md describes its files.
package blocklog

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"nerova.example/ledger/internal/platform/vfs"
)

const (
	defaultBlockFileSize = 1 << 30
	defaultRunSize       = 1 << 16
	// maxBlockFileRecords bounds the scan at Open and the footer when blocks are small.
	maxBlockFileRecords = 4096
	// defaultInsertedRecordCount is the length of a block file that replaces no file, whose size is
	// not known in advance. It gives 0.8 GB at 3,000 transactions a block.
	defaultInsertedRecordCount = 1024
	// maxCachedBlockFiles bounds the footers in memory. The one loaded first is evicted.
	maxCachedBlockFiles = 16
	// minConcurrentCount is the number of transactions whose encoding or indexing outweighs starting a goroutine.
	minConcurrentCount = 2048
)

// Options configures a Log. The zero value is right for a node.
type Options struct {
	// ReadOnly takes no lock and modifies nothing, so it works beside a running node. The log
	// holds the blocks that were complete at Open.
	ReadOnly bool
	// ForRepair opens a log whose newest blocks may be damaged or whose volume may be full. Until
	// Recover succeeds, it can be read by height, repaired and pruned, but not extended or searched.
	ForRepair bool
	// BlockFileSize is the size in bytes at which a block file is sealed. Default: 1 GiB.
	BlockFileSize int64
	// RunSize is the slot count at which an index table splits instead of growing. It bounds the
	// pause of one rehash and the size of one index run. Default: 65,536.
	RunSize int
	// Seed keys the index hash and the record marker. Default: random. Only a test that needs
	// reproducible file contents sets it: whoever knows it can choose IDs that slow the index.
	Seed uint64

	// insertedRecordCount lets tests insert many block files into a short log.
	insertedRecordCount uint64
}

func (o Options) withDefaults() Options {
	o.BlockFileSize = cmp.Or(o.BlockFileSize, defaultBlockFileSize)
	o.RunSize = cmp.Or(o.RunSize, defaultRunSize)
	o.insertedRecordCount = cmp.Or(o.insertedRecordCount, defaultInsertedRecordCount)
	if o.Seed == 0 {
		var seed [8]byte
		_, _ = rand.Read(seed[:]) // It never returns an error.
		o.Seed = binary.BigEndian.Uint64(seed[:])
	}
	return o
}

// Log holds the blocks from height 1; genesis is not stored. It is safe for concurrent use.
type Log struct {
	fs                vfs.FS
	directory         string
	options           Options
	discardedTailSize int64

	// The lock order is rewriteMutex, pruneMutex, writeMutex, replaceMutex, indexMutex.
	rewriteMutex sync.Mutex
	pruneMutex   sync.Mutex
	// directoryLock is nil if the log is read-only or closed.
	directoryLock io.Closer
	// storedMarker is zero unless UpdateRangeMarker has made it durable.
	storedMarker rangeMarker
	// markedArchiveHeight is the first stored height at the last UpdateArchiveMarker.
	markedArchiveHeight uint64

	writeMutex sync.Mutex
	activeFile vfs.File
	buffer     []byte
	// writeErr is the permanent reason for which the log accepts no more records.
	writeErr error
	// isSealRequested makes the next record start a block file.
	isSealRequested atomic.Bool

	// replaceMutex makes the replacement of a file and the publication of its view one step.
	replaceMutex sync.RWMutex

	// indexMutex guards index and its consistency with view. It is never held during I/O.
	indexMutex sync.RWMutex
	index      *pendingIndex
	view       atomic.Pointer[view]

	damage damageSet
	// prunedDamage maps the path of a pruned file to its PrunedDamage.
	prunedDamage sync.Map
	// prunedFileMutex keeps a repair from replacing a pruned file during SeparateAbandonedBlocks. It follows pruneMutex.
	prunedFileMutex sync.Mutex
}

// Open opens or creates the log and locks directory until Close. It discards a torn final record.
// Other damage is reported as ErrCorrupt: by Open if recovery reads it, otherwise by the first read.
func Open(fs vfs.FS, directory string, options Options) (*Log, error) {
	return OpenAndRead(fs, directory, options, nil)
}

// OpenAndRead is Open that calls read while it rebuilds the transaction index, which takes a second
// at 10,000 transactions a block. read may use the log only to read by height.
func OpenAndRead(fs vfs.FS, directory string, options Options, read func(*Log)) (*Log, error) {
	l := &Log{fs: fs, directory: directory, options: options.withDefaults()}
	l.view.Store(newView())
	var err error
	if options.ReadOnly {
		l.writeErr = ErrReadOnly
	} else if err = fs.MkdirAll(directory); err == nil {
		l.directoryLock, err = fs.LockDirectory(directory)
	}
	if err == nil && options.ForRepair {
		l.writeErr, err = errNotRecovered, l.loadForRepair()
	} else if err == nil {
		l.discardedTailSize, err = l.loadDirectory(read)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open block log: %w", err), l.Close())
	}
	return l, nil
}

// Height returns the height of the last record, or 0 if the log is empty.
func (l *Log) Height() uint64 { return l.view.Load().getHeight() }

// EarliestHeight returns the height from which every block through Height is held with its
// transactions. It is Height()+1 in an empty log and directly after InstallSnapshot.
func (l *Log) EarliestHeight() uint64 { return l.view.Load().getEarliestHeight() }

// DiscardedTailSize returns the number of bytes that Open removed after the last complete record.
func (l *Log) DiscardedTailSize() int64 { return l.discardedTailSize }

// Close waits for modifications in progress and releases the directory. It writes nothing.
func (l *Log) Close() error {
	l.pruneMutex.Lock()
	defer l.pruneMutex.Unlock()
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	var err error
	for _, resource := range [...]io.Closer{l.activeFile, l.directoryLock} {
		if resource != nil {
			err = errors.Join(err, resource.Close())
		}
	}
	l.activeFile, l.directoryLock = nil, nil
	l.writeErr = fmt.Errorf("block log %s: %w", l.directory, os.ErrClosed)
	return err
}
