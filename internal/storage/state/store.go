package state

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol/trie"
)

var (
	// ErrNotInitialized means that the directory holds no state.
	ErrNotInitialized = errors.New("state is not initialized")
	// ErrImportIncomplete means that an Importer has started and not finished.
	ErrImportIncomplete = errors.New("snapshot import is incomplete")
	// ErrCorrupt means that stored bytes are missing or do not match their hash.
	// An Importer repairs the store.
	ErrCorrupt = errors.New("state is corrupt")

	errReadOnly = errors.New("state store is read-only")
	errClosed   = errors.New("state store is closed")
)

// largeStateSize is the live size above which the store uses direct I/O.
const largeStateSize = 2 << 30

// Options configures a Store. The zero value is the default.
type Options struct {
	// ReadOnly opens the store without writing to it; Commit then fails.
	ReadOnly bool
	// CacheSize bounds the bytes of cached leaves, each counted as one page. The
	// default depends on the size of the state.
	CacheSize int64
	// HasManualSavepoints leaves savepoints to WriteSavepoint and Close, so that the
	// store writes only on the caller's goroutine and in a deterministic order. It
	// is for simulation: nothing then bounds memory or the replay after a crash.
	HasManualSavepoints bool

	// These let tests build many levels and many chunks from few entries.
	maxChildCount, maxChunkPageCount int
	// maxBufferedSize lets tests use direct I/O on a small state.
	maxBufferedSize int64
	// branchCacheSize lets tests evict branches.
	branchCacheSize int64
	// maxUpdateSize lets tests spill small updates.
	maxUpdateSize int64
	isImporting   bool
}

// Store holds the latest committed state. It is safe for concurrent use.
type Store struct {
	fs        vfs.FS
	directory string
	options   Options
	lock      io.Closer
	pages     pageFile
	pacer     pacer

	// readAheadMutex lets one walk at a time poll the disk's queue.
	readAheadMutex sync.Mutex
	// spillMutex guards the name of the spill file.
	spillMutex sync.Mutex

	signersFilter signersFilter
	// hasOverlayFormat applies to what is staged, and to the savepoints that start, from now on.
	hasOverlayFormat atomic.Bool

	viewMutex sync.Mutex
	// views holds the unreleased views by ascending height.
	views []*View
	// latest is written under both mutexes.
	latest *View

	commitMutex sync.Mutex
	backlog     backlog
	// startPercent is the backlog at which the next savepoint starts.
	startPercent int
	// backlogBaseHeight is the height of the last started savepoint.
	backlogBaseHeight atomic.Uint64
	// savepointResult is set from the start of a background savepoint until its result is read.
	savepointResult chan error
	// writeErr is permanent, because a failed fsync may have dropped written pages.
	writeErr   error
	stallCount atomic.Uint64

	// The running savepoint writes these.
	durable  atomic.Pointer[manifest]
	liveSize atomic.Int64
	// durableMinHeight is the lowest height whose view may read the pages of durable.
	durableMinHeight uint64
	retained         []retainedPages
	branchCursor     uint32
}

// Open locks the directory and opens the store at its last durable savepoint.
// It reads no page.
func Open(fs vfs.FS, directory string, options Options) (*Store, error) {
	return openStore(fs, directory, options, func() (*manifest, error) {
		durable, err := readManifest(fs, directory)
		if err != nil {
			return nil, err
		} else if durable.status != statusComplete {
			return nil, ErrImportIncomplete
		}
		return durable, durable.loadUsage(fs, directory)
	})
}

// openStore opens the savepoint that prepareManifest returns under the directory lock.
func openStore(fs vfs.FS, directory string, options Options, prepareManifest func() (*manifest, error)) (*Store, error) {
	if options.CacheSize < 0 {
		return nil, fmt.Errorf("state cache size is %d, expected at least 0", options.CacheSize)
	}
	lock, err := fs.LockDirectory(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("open %s: %w", directory, ErrNotInitialized)
	} else if err != nil {
		return nil, err
	}
	options.maxChildCount = cmp.Or(options.maxChildCount, maxChildCount)
	options.maxChunkPageCount = cmp.Or(options.maxChunkPageCount, trie.MaxChunkSize/pageSize)
	options.maxBufferedSize = cmp.Or(options.maxBufferedSize, largeStateSize)
	s := &Store{fs: fs, directory: directory, options: options, lock: lock, startPercent: drawStartPercent()}
	durable, err := prepareManifest()
	if err == nil {
		err = s.openPageFile()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", directory, err), lock.Close())
	}
	s.pages.leaves, s.pages.branches = newNodeCache(maxLeafHashesSize), newNodeCache(topHashesSize+branchLayoutSize)
	s.hasOverlayFormat.Store(durable.format == overlayFormat)
	s.setDurable(durable)
	s.publishView(&View{store: s, height: durable.height, root: newRootSubtree(child{reference: durable.root})})
	return s, nil
}

func (s *Store) openPageFile() (err error) {
	s.pages.path = filepath.Join(s.directory, pageFileName)
	mode := vfs.ReadWrite
	if s.options.ReadOnly {
		mode, s.writeErr = vfs.ReadOnly, errReadOnly
	} else if err := s.fs.SyncDirectory(s.directory); err != nil {
		// A killed process may have renamed the manifest without syncing. A power loss
		// would restore the previous one, whose pages this process will overwrite.
		return err
	}
	if s.pages.file, err = s.fs.Open(s.pages.path, mode); errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return err
	}
	s.pages.file.Advise(0, 0, vfs.AdviseRandom)
	return nil
}

// UpgradeFormat switches to a format that writes far less, and that release 4 does not open.
// It rewrites nothing, and becomes durable with the next savepoint.
func (s *Store) UpgradeFormat() { s.hasOverlayFormat.Store(true) }

// UsesDirectIO reports whether the state is too large for the page cache.
func (s *Store) UsesDirectIO() bool { return s.pages.isDirect.Load() }

// Close writes a savepoint and closes the store. Reads through its views may then fail.
func (s *Store) Close() (err error) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if errors.Is(s.writeErr, errClosed) {
		return nil
	}
	if !s.options.ReadOnly {
		err = s.writeLatestSavepoint()
	}
	s.writeErr = errClosed
	s.pages.leaves.close()
	s.pages.branches.close()
	return errors.Join(err, s.pages.file.Close(), s.lock.Close())
}

// Statistics describes a store. Counts start at Open.
type Statistics struct {
	// SavepointHeight is the height at which the store would open after a crash.
	// Recovery needs every later block.
	SavepointHeight uint64
	// LiveSize is the size in bytes of that savepoint's pages.
	LiveSize int64
	// BranchCacheSize is the size in bytes of the branches in memory.
	BranchCacheSize int64
	// ReadPageCount and WrittenPageCount count 4 KiB pages, and WriteCallCount the
	// writes of consecutive pages.
	ReadPageCount, WrittenPageCount, WriteCallCount uint64
	// StallCount counts the commits that waited because the disk was too slow.
	StallCount uint64
}

// GetStatistics returns the store's statistics without waiting for the disk.
func (s *Store) GetStatistics() Statistics {
	return Statistics{
		SavepointHeight:  s.durable.Load().height,
		LiveSize:         s.liveSize.Load(),
		BranchCacheSize:  s.pages.branches.getSize(),
		ReadPageCount:    s.pages.readPageCount.Load(),
		WrittenPageCount: s.pages.writtenPageCount.Load(),
		WriteCallCount:   s.pages.writeCallCount.Load(),
		StallCount:       s.stallCount.Load(),
	}
}

// GetFileSize returns the size in bytes of the store in directory, which may be
// open or importing, or zero if there is none.
func GetFileSize(fs vfs.FS, directory string) int64 {
	file, err := fs.Open(filepath.Join(directory, pageFileName), vfs.ReadOnly)
	if err != nil {
		return 0
	}
	defer file.Close()
	size, _ := file.Size()
	return size
}
