package blocklog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sort"
)

// view is the log's metadata at one moment. A published view is immutable, so readers hold no
// lock during I/O and never delay Append.
type view struct {
	// names lists every segment, oldest first. The last one is active.
	names             []segmentName
	active            *segment
	transitionHeights []uint64
	// coverageStartMs is the block time from which the results of all blocks are held.
	coverageStartMs uint64
}

// position identifies a record within a view.
type position struct {
	segmentIndex int
	segment      *segment
	recordIndex  int
}

func (p position) getSummary() *summary { return &p.segment.summaries[p.recordIndex] }

func (v *view) getHeight() uint64 { return v.active.getLastSummary().height }

func (v *view) getFirstStoredHeight() uint64 {
	if len(v.names) == 0 {
		return 1
	}
	return v.names[0].firstHeight
}

func (v *view) getEarliestHeight() uint64 {
	return max(v.getFirstStoredHeight(), v.active.firstBodyHeight)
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

// retryAfterPrune repeats read, which loads its own view, if Prune removed a file of that view.
func retryAfterPrune[T any](l *Log, read func() (T, error)) (T, error) {
	for {
		firstHeight := l.view.Load().getFirstStoredHeight()
		value, err := read()
		if !errors.Is(err, os.ErrNotExist) || l.view.Load().getFirstStoredHeight() == firstHeight {
			return value, err
		}
	}
}

func (l *Log) getSegmentPath(name segmentName) string {
	return filepath.Join(l.directory, name.String())
}

func (l *Log) loadSegment(v *view, segmentIndex int) (*segment, error) {
	if segmentIndex == len(v.names)-1 {
		return v.active, nil
	}
	name := v.names[segmentIndex]
	for index := range l.segmentCache {
		if cached := l.segmentCache[index].Load(); cached != nil && cached.summaries[0].height == name.firstHeight {
			return cached, nil
		}
	}
	sealed, err := readSegmentFile(l.fs, l.getSegmentPath(name), func(file segmentFile) (*segment, error) {
		return file.readSealedSegment(name.firstHeight)
	})
	if err == nil {
		l.segmentCache[l.segmentLoadCount.Add(1)%maxCachedSegments].Store(sealed)
	}
	return sealed, err
}

func (l *Log) findHeight(v *view, height uint64) (position, error) {
	if height > v.getHeight() {
		return position{}, fmt.Errorf("%w: requested %d, latest is %d", ErrNotCommitted, height, v.getHeight())
	}
	segmentIndex := sort.Search(len(v.names), func(index int) bool { return v.names[index].firstHeight > height }) - 1
	if segmentIndex < 0 {
		return position{}, v.newPrunedError(height)
	}
	found, err := l.loadSegment(v, segmentIndex)
	if err != nil {
		return position{}, err
	}
	if height <= found.getLastSummary().height {
		return position{segmentIndex, found, int(height - found.summaries[0].height)}, nil
	}
	next, err := l.loadSegment(v, segmentIndex+1)
	if err != nil {
		return position{}, err
	}
	if err := checkAdjacent(found, next); err != nil {
		return position{}, err
	}
	return position{}, v.newPrunedError(height)
}

// checkAdjacent distinguishes the gap that a snapshot leaves from a lost file.
func checkAdjacent(previous, next *segment) error {
	if height := previous.getLastSummary().height; height != next.previousHeight {
		return newCorruptionError(next.path, "previous segment ends at height %d, expected %d: a file is missing",
			height, next.previousHeight)
	}
	return nil
}

// walkBackward visits the record at current and all before it, until visit returns false.
func (l *Log) walkBackward(v *view, current position, visit func(position) (bool, error)) error {
	for current.recordIndex >= 0 {
		if shouldContinue, err := visit(current); err != nil || !shouldContinue {
			return err
		}
		if current.recordIndex--; current.recordIndex >= 0 || current.segmentIndex == 0 {
			continue
		}
		previous, err := l.loadSegment(v, current.segmentIndex-1)
		if err != nil {
			return err
		}
		if err := checkAdjacent(previous, current.segment); err != nil {
			return err
		}
		current = position{current.segmentIndex - 1, previous, len(previous.summaries) - 1}
	}
	return nil
}

// readCoverageStart returns the coverageStartMs of v without the segments before segmentIndex.
func (l *Log) readCoverageStart(v *view, segmentIndex int) (uint64, error) {
	height := max(v.names[segmentIndex].firstHeight, v.active.firstContiguousHeight)
	if height == 1 {
		return 0, nil
	}
	found, err := l.findHeight(v, height)
	if err != nil {
		return 0, err
	}
	return found.getSummary().timeMs, nil
}

func (l *Log) readSections(at position, first, last section) ([]byte, error) {
	return readSegmentFile(l.fs, at.segment.path, func(file segmentFile) ([]byte, error) {
		return file.readSections(at.getSummary(), first, last)
	})
}

// readUnverifiedRange reads a part of a section, which its checksum cannot verify.
func (l *Log) readUnverifiedRange(at position, source section, offset, size int) ([]byte, error) {
	record := at.getSummary()
	if offset+size > int(record.sections[source].size) {
		return nil, newCorruptionError(at.segment.path, "offset %d is outside the %s of block %d", offset, sectionNames[source], record.height)
	}
	return readSegmentFile(l.fs, at.segment.path, func(file segmentFile) ([]byte, error) {
		return file.readRange(record.computeSectionOffset(source)+int64(offset), int64(size))
	})
}
