package blocklog

import (
	"fmt"
	"path/filepath"
	"sort"
	"sync"
	"sync/atomic"
)

// view is the log's metadata at one moment. A published view is immutable, so readers hold no
// lock during I/O and never delay Append.
type view struct {
	// endReadErr is set only by loadForRepair.
	endReadErr error
	// names lists every block file, oldest first. The last one is active.
	names             []blockFileName
	active            *blockFile
	transitionHeights []uint64
	// coverageStartMs is the block time from which the results of all blocks are held.
	coverageStartMs uint64
	// bounds are those of the active block file's header, or lower after Backfill.
	bounds
	// backfilledHeight is the first height of the block file that Backfill wrote last, or 0.
	backfilledHeight uint64
	// backfillFloor is the rewrite.floorHeight of that block file.
	backfillFloor uint64
	// cache is replaced whenever a file is.
	cache *blockFileCache
}

// blockFileCache holds what was read from sealed block files.
type blockFileCache struct {
	blockFiles [maxCachedBlockFiles]atomic.Pointer[blockFile]
	loadCount  atomic.Uint64
	// sizes maps a blockFileName to the size of its file.
	sizes sync.Map
}

func newView() *view {
	return &view{active: &blockFile{}, bounds: bounds{1, 1}, cache: &blockFileCache{}}
}

// position identifies a record within a view.
type position struct {
	blockFileIndex int
	blockFile      *blockFile
	recordIndex    int
}

func (p position) getSummary() *summary { return &p.blockFile.summaries[p.recordIndex] }

func (v *view) getHeight() uint64 { return v.active.getLastSummary().height }

func (v *view) getFirstStoredHeight() uint64 {
	if len(v.names) == 0 {
		return 1
	}
	return v.names[0].firstHeight
}

func (v *view) getEarliestHeight() uint64 {
	return max(v.getFirstStoredHeight(), v.firstBodyHeight)
}

// findBlockFileIndex returns the last block file that starts at or below height, or -1.
func (v *view) findBlockFileIndex(height uint64) int {
	return sort.Search(len(v.names), func(index int) bool { return v.names[index].firstHeight > height }) - 1
}

func (v *view) getLastPosition() position {
	return position{len(v.names) - 1, v.active, len(v.active.summaries) - 1}
}

func (v *view) newPrunedError(height uint64) error {
	return &PrunedError{Height: height, EarliestHeight: v.getEarliestHeight()}
}

// updateView publishes a modified copy of the view. modify may also change the pending index.
func (l *Log) updateView(modify func(*view)) {
	l.indexMutex.Lock()
	defer l.indexMutex.Unlock()
	updated := *l.view.Load()
	modify(&updated)
	l.view.Store(&updated)
}

// readConsistently repeats read, which loads its own view, if a file of that view was replaced or
// pruned meanwhile. It records the damage that read finds.
func readConsistently[T any](l *Log, read func() (T, error)) (T, error) {
	for {
		before := l.view.Load()
		value, err := read()
		l.replaceMutex.RLock()
		after := l.view.Load()
		isConsistent := after.cache == before.cache && (err == nil || after.getFirstStoredHeight() == before.getFirstStoredHeight())
		if isConsistent {
			l.damage.recordError(err)
		}
		l.replaceMutex.RUnlock()
		if isConsistent {
			return value, err
		}
	}
}

func (l *Log) getBlockFilePath(name blockFileName) string {
	return filepath.Join(l.directory, name.String())
}

func (l *Log) loadBlockFile(v *view, blockFileIndex int) (*blockFile, error) {
	if blockFileIndex == len(v.names)-1 {
		return v.active, nil
	}
	name := v.names[blockFileIndex]
	for index := range v.cache.blockFiles {
		if cached := v.cache.blockFiles[index].Load(); cached != nil && cached.summaries[0].height == name.firstHeight {
			return cached, nil
		}
	}
	sealed, err := readBlockFile(l.fs, l.getBlockFilePath(name), func(file blockFileReader) (*blockFile, error) {
		return file.readSealedBlockFile(name.firstHeight)
	})
	if err == nil {
		v.cache.blockFiles[v.cache.loadCount.Add(1)%maxCachedBlockFiles].Store(sealed)
	}
	return sealed, err
}

func (l *Log) findHeight(v *view, height uint64) (position, error) {
	if height > v.getHeight() {
		return position{}, fmt.Errorf("%w: requested %d, latest is %d", ErrNotCommitted, height, v.getHeight())
	}
	blockFileIndex := v.findBlockFileIndex(height)
	if blockFileIndex < 0 {
		return position{}, v.newPrunedError(height)
	}
	found, err := l.loadBlockFile(v, blockFileIndex)
	if err != nil {
		return position{}, err
	}
	if height <= found.getLastSummary().height {
		return position{blockFileIndex, found, int(height - found.summaries[0].height)}, nil
	}
	if err := v.checkAdjacent(found, blockFileIndex+1); err != nil {
		return position{}, err
	}
	return position{}, v.newPrunedError(height)
}

// allowsGapBefore distinguishes the gap that a snapshot leaves from a lost file.
func (v *view) allowsGapBefore(blockFileIndex int) bool {
	return v.names[blockFileIndex].firstHeight <= v.firstContiguousHeight
}

func (v *view) checkAdjacent(previous *blockFile, nextIndex int) error {
	if height, expected := previous.getLastSummary().height, v.names[nextIndex].firstHeight-1; height != expected && !v.allowsGapBefore(nextIndex) {
		return newCorruptionError(previous.path, "block file ends at height %d, expected %d: the file after it is missing", height, expected)
	}
	return nil
}

// walkBackward visits the record at current and all before it, until visit returns false.
func (l *Log) walkBackward(v *view, current position, visit func(position) (bool, error)) error {
	for current.recordIndex >= 0 {
		if shouldContinue, err := visit(current); err != nil || !shouldContinue {
			return err
		}
		if current.recordIndex--; current.recordIndex >= 0 || current.blockFileIndex == 0 {
			continue
		}
		previous, err := l.loadBlockFile(v, current.blockFileIndex-1)
		if err != nil {
			return err
		}
		if err := v.checkAdjacent(previous, current.blockFileIndex); err != nil {
			return err
		}
		current = position{current.blockFileIndex - 1, previous, len(previous.summaries) - 1}
	}
	return nil
}

// readCoverageStart returns the coverageStartMs of v without the block files before blockFileIndex. It
// skips an unreadable block file, which must prevent neither a start nor pruning, and returns the error of the last one.
func (l *Log) readCoverageStart(v *view, blockFileIndex int) (startMs uint64, skipErr error) {
	for _, name := range v.names[blockFileIndex:] {
		height := max(name.firstHeight, v.firstContiguousHeight)
		if height == 1 {
			return 0, nil
		}
		found, err := l.findHeight(v, height)
		if err == nil {
			return found.getSummary().timeMs, skipErr
		}
		skipErr = err
		l.damage.recordError(err)
	}
	return v.active.getLastSummary().timeMs, skipErr
}

func (l *Log) readSections(at position, first, last section) ([]byte, error) {
	return readBlockFile(l.fs, at.blockFile.path, func(file blockFileReader) ([]byte, error) {
		return file.readSections(at.getSummary(), first, last)
	})
}

// readUnverifiedRange reads a part of a section, which its checksum cannot verify.
func (l *Log) readUnverifiedRange(at position, source section, offset, size int) ([]byte, error) {
	record := at.getSummary()
	if offset+size > int(record.sections[source].size) {
		return nil, newCorruptionError(at.blockFile.path, "offset %d is outside the %s of block %d", offset, sectionNames[source], record.height)
	}
	return readBlockFile(l.fs, at.blockFile.path, func(file blockFileReader) ([]byte, error) {
		return file.readRange(record.computeSectionOffset(source)+int64(offset), int64(size))
	})
}
