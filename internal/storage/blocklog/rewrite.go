package blocklog

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

const (
	// loadBatchSize records are read or fetched concurrently.
	loadBatchSize = 8
	// rewriteSyncSize is synced at a time, so that the fsync of a vote never waits behind more.
	rewriteSyncSize = 4 << 20
)

// rewrite writes one block file from the intact records of the file that it replaces, if any, and from a
// Source. It computes the index runs again, because they differ between nodes.
type rewrite struct {
	log    *Log
	view   *view
	source Source
	// isBackfill also indexes the IDs of preceding blocks that the log does not hold.
	isBackfill bool
	// floorHeight, unless 0, is the oldest block that the Source of a backfill holds.
	floorHeight uint64

	name       blockFileName
	header     blockFileHeader
	lastHeight uint64
	// replaced is nil if the block file is inserted into a gap.
	replaced *salvagedBlockFile
	// closesGap means that an inserted block file directly follows an existing one.
	closesGap bool
	// next is nil if the block file is the active one.
	next *blockFileName

	index        *pendingIndex
	fetchedCount atomic.Int64
	damagedPath  string
	// failedHeight is that of the record that could not be loaded, or 0.
	failedHeight uint64
}

func (r *rewrite) run() (Rewritten, error) {
	l := r.log
	written := &blockFile{blockFileHeader: r.header, path: l.getBlockFilePath(r.name) + vfs.TemporarySuffix}
	r.index = &pendingIndex{seed: l.options.Seed, runSize: l.options.RunSize, buckets: map[uint64]*bucket{}}
	err := l.writeTemporaryBlockFile(written, func(file vfs.File) error { return r.writeRecords(file, written) })
	if err == nil {
		if err = r.publishBlockFile(written); err != nil {
			err = errors.Join(err, l.fs.RemoveAll(written.path))
		}
	}
	if err != nil {
		return Rewritten{}, fmt.Errorf("write blocks %d to %d: %w", r.name.firstHeight, r.lastHeight, err)
	}
	return Rewritten{r.name.firstHeight, r.lastHeight, int(r.fetchedCount.Load()), r.damagedPath}, nil
}

func (r *rewrite) writeRecords(file vfs.File, written *blockFile) error {
	var buffer []byte
	var parent *protocol.Header
	var syncedSize int64
	added := summary{height: r.name.firstHeight - 1}
	for record, err := range r.loadRecords(r.name.firstHeight, func(height uint64) uint64 { return (height + 1) % (r.lastHeight + 1) }) {
		if err != nil {
			return err
		}
		if parent == nil {
			r.raiseFirstBucket(record.Header.TimeMs)
			err = r.indexPrecedingBlocks(record.Header)
		} else {
			err = checkParent(*parent, record.Header)
		}
		if err = errors.Join(err, record.validate(added)); err != nil {
			return err
		}
		r.indexRecord(record)
		buffer, added = encodeRecord(buffer, written, record, r.takeFlush(record.Header))
		written.summaries, parent = append(written.summaries, added), &record.Header
		if _, err = file.WriteAt(buffer, added.offset); err == nil && added.offset-syncedSize >= rewriteSyncSize {
			syncedSize, err = added.offset, file.Sync()
			file.Advise(0, syncedSize, vfs.AdviseDontNeed)
		}
		if err = errors.Join(err, r.source.Throttle(int64(len(buffer)))); err != nil {
			return err
		}
	}
	if r.next == nil {
		return nil
	}
	_, err := file.WriteAt(written.encodeFooter(), written.computeEndOffset())
	return errors.Join(err, r.checkSuccessor(*parent))
}

// checkSuccessor ties the block file to the local chain. A certificate alone could be from a retired quorum.
func (r *rewrite) checkSuccessor(last protocol.Header) error {
	if r.next.firstHeight != last.Height+1 {
		return nil
	}
	child, err := r.log.ReadHeader(r.next.firstHeight)
	if err != nil {
		return err
	}
	return checkParent(last, child.Header)
}

// checkParent accepts any two headers with a gap between them.
func checkParent(parent, child protocol.Header) error {
	if hash := parent.ComputeHash(); child.Height == parent.Height+1 && child.ParentHash != hash {
		return fmt.Errorf("block %d has hash %s, but block %d has parent %s", parent.Height, hash, child.Height, child.ParentHash)
	}
	return nil
}

// raiseFirstBucket leaves the buckets before timeMs to the block file that will precede this one.
func (r *rewrite) raiseFirstBucket(timeMs uint64) {
	if r.isBackfill {
		timeMs = min(timeMs, r.view.coverageStartMs)
	} else if r.replaced != nil || r.closesGap {
		return
	}
	r.name.firstPendingBucket = max(r.name.firstPendingBucket, min(computeBucketNumber(timeMs), r.next.firstPendingBucket))
}

// indexPrecedingBlocks adds the IDs that are pending at the block file's first block, child.
func (r *rewrite) indexPrecedingBlocks(child protocol.Header) error {
	startMs := computeWindowStart(r.name.firstPendingBucket * bucketDurationMs)
	for record, err := range r.loadRecords(r.findPrecedingHeight(child.Height), r.findPrecedingHeight) {
		if err == nil {
			err = checkParent(record.Header, child)
		}
		if err != nil || record.Header.TimeMs < startMs {
			return err
		}
		r.indexRecord(record)
		child = record.Header
	}
	return nil
}

// findPrecedingHeight skips, unless this is a backfill, the heights that the log is not meant to hold.
func (r *rewrite) findPrecedingHeight(height uint64) uint64 {
	index := r.view.findBlockFileIndex(height - 1)
	switch {
	case height <= min(r.floorHeight, max(r.view.getFirstStoredHeight(), r.view.firstContiguousHeight)):
		return 0
	case r.isBackfill:
	case index < 0:
		return 0
	case r.view.names[index+1].firstHeight != height || !r.view.allowsGapBefore(index+1):
	case height == r.view.firstContiguousHeight:
		stored, err := r.log.loadBlockFile(r.view, index)
		if err != nil {
			return 0 // No answer relies on IDs that cross the latest gap, and a backfill indexes them again.
		}
		return stored.getLastSummary().height
	default:
		// An earlier gap counts only if a snapshot left it, because DetachNewestBlockFile can remove the later ones.
		if next, err := readBlockFile(r.log.fs, r.log.getBlockFilePath(r.view.names[index+1]), blockFileReader.readHeader); err == nil {
			return next.previousHeight
		}
	}
	return height - 1
}

func (r *rewrite) indexRecord(record *Record) {
	for index := range record.Results {
		if id := &record.Results[index].ID; computeBucketNumber(id.ExpiryMs()) >= r.name.firstPendingBucket {
			r.index.insertID(id, Location{record.Header.Height, uint32(index)})
		}
	}
}

// takeFlush removes the runs of header's record from the index. The block file must complete exactly the
// buckets below the first one of the next block file, which may hold only a part of that bucket.
func (r *rewrite) takeFlush(header protocol.Header) indexFlush {
	endBucket, maxPendingBucket := computeBucketNumber(header.TimeMs), uint64(math.MaxUint64)
	if r.next != nil {
		maxPendingBucket = r.next.firstPendingBucket
		if endBucket = min(endBucket, maxPendingBucket+1); header.Height+1 == r.next.firstHeight {
			endBucket = max(endBucket, maxPendingBucket)
		}
	}
	flush := r.index.selectFlush(endBucket*bucketDurationMs, math.MaxInt32)
	flush.firstPendingBucket = min(endBucket, maxPendingBucket)
	r.index.removeBucketsBelow(endBucket)
	return flush
}

// loadRecords yields the record of height and of each height that findNext returns, until that is 0.
func (r *rewrite) loadRecords(height uint64, findNext func(uint64) uint64) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		for height != 0 {
			var records [loadBatchSize]*Record
			var errs [loadBatchSize]error
			var heights [loadBatchSize]uint64
			var workers sync.WaitGroup
			count := 0
			for ; count < loadBatchSize && height != 0; count, height = count+1, findNext(height) {
				index, loadedHeight := count, height
				heights[index] = height
				workers.Go(func() { records[index], errs[index] = r.loadRecord(loadedHeight) })
			}
			workers.Wait()
			for index := range count {
				if errs[index] != nil {
					r.failedHeight = heights[index]
				}
				if !yield(records[index], errs[index]) {
					return
				}
			}
		}
	}
}

func (r *rewrite) loadRecord(height uint64) (*Record, error) {
	if height < r.name.firstHeight {
		if record, err := r.log.ReadRecordWithoutTransactions(height); err == nil {
			return record, nil
		}
		return r.source.FetchRecord(height, false)
	}
	needsBody := height >= r.header.firstBodyHeight
	if index := height - r.name.firstHeight; r.replaced != nil && index < uint64(len(r.replaced.summaries)) {
		stored := &r.replaced.summaries[index]
		record, err := readBlockFile(r.log.fs, r.replaced.path, func(file blockFileReader) (*Record, error) { return file.readRecord(stored) })
		if err == nil && r.replaced.isMarkerLost {
			err = r.source.VerifyRecord(record, stored.hasBody())
		}
		if err == nil && (stored.hasBody() || !needsBody) {
			return record, nil
		}
	}
	r.fetchedCount.Add(1)
	return r.source.FetchRecord(height, needsBody)
}

// publishBlockFile renames the temporary file of written into the log.
func (r *rewrite) publishBlockFile(written *blockFile) error {
	l := r.log
	l.pruneMutex.Lock()
	defer l.pruneMutex.Unlock()
	if l.directoryLock == nil {
		return l.writeErr
	}
	if v := l.view.Load(); v.getFirstStoredHeight() > max(r.name.firstHeight, r.view.getFirstStoredHeight()) {
		return v.newPrunedError(r.name.firstHeight)
	}
	if r.replaced != nil {
		// An open descriptor defers the slow release of the old file's space until readers no longer wait.
		if file, err := l.fs.Open(r.replaced.path, vfs.ReadOnly); err == nil {
			defer file.Close()
		}
		if r.next == nil && r.replaced.mayHoldLaterRecords {
			var err error
			if r.damagedPath, err = l.linkDamagedFile(r.replaced.path); err != nil {
				return err
			}
		}
		// Two files must never hold one height. The old contents are valid under the raised bucket.
		if r.replaced.path != l.getBlockFilePath(r.name) {
			if err := r.renameBlockFile(r.replaced.path, func(*view) {}); err != nil {
				return err
			}
		}
	}
	if err := r.renameBlockFile(written.path, func(v *view) {
		if r.next == nil {
			v.active = &blockFile{written.blockFileHeader, l.getBlockFilePath(r.name), written.summaries}
			v.bounds = written.bounds // They were inferred if the header was unreadable at Open.
		}
		v.backfilledHeight, v.backfillFloor = r.getBackfillProgress()
		l.damage.causes.Delete(r.name.firstHeight)
		if index := v.findBlockFileIndex(r.name.firstHeight - 1); r.closesGap && index >= 0 {
			l.damage.causes.Delete(v.names[index].firstHeight)
		}
	}); err != nil {
		return err
	}
	// The bounds follow the directory's fsync, because the next Append may store them.
	extended := *l.view.Load()
	if r.isBackfill {
		extended.bounds = r.header.bounds
	}
	coverageStartMs, _ := l.readCoverageStart(&extended, 0)
	l.updateView(func(v *view) { v.bounds, v.coverageStartMs = extended.bounds, coverageStartMs })
	return nil
}

// getBackfillProgress returns zeros if the next Backfill cannot rely on its earlier work. A repair omits
// the IDs of blocks that are not held, and a backfill that has reached floorHeight those below it.
func (r *rewrite) getBackfillProgress() (backfilledHeight, floorHeight uint64) {
	if r.isBackfill && r.name.firstHeight > r.floorHeight {
		return r.name.firstHeight, r.floorHeight
	}
	return 0, 0
}

// renameBlockFile durably gives the file at path the block file's name, and applies modify to the view that lists it.
func (r *rewrite) renameBlockFile(path string, modify func(*view)) error {
	l := r.log
	l.replaceMutex.Lock()
	err := l.fs.Rename(path, l.getBlockFilePath(r.name))
	if err == nil {
		l.updateView(func(v *view) {
			v.names = slices.Concat(v.names[:v.findBlockFileIndex(r.name.firstHeight-1)+1], []blockFileName{r.name},
				v.names[v.findBlockFileIndex(r.name.firstHeight)+1:])
			v.cache = &blockFileCache{}
			modify(v)
		})
	}
	l.replaceMutex.Unlock()
	if err != nil {
		return err
	}
	return l.fs.SyncDirectory(l.directory)
}
