package blocklog

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"nerova.example/ledger/protocol"
)

// ErrNotSealed means that a repair or a backfill can proceed only after the next Append.
var ErrNotSealed = errors.New("the block file is not sealed yet")

// Source supplies the records that a log lacks. It is called concurrently.
type Source struct {
	// FetchRecord returns a record whose certificate and contents are verified.
	FetchRecord func(height uint64, includesTransactions bool) (*Record, error)
	// VerifyRecord checks the certificate and contents of a record from a file whose marker is lost.
	VerifyRecord func(record *Record, includesTransactions bool) error
	// HoldsNewestBlocks lets a repair shorten the log if the end of the newest block file is unreadable.
	HoldsNewestBlocks bool
	// Throttle is called with the size of each record that is read or written. An error ends the work.
	Throttle func(size int64) error
}

// Rewritten describes a block file that Repair or Backfill wrote.
type Rewritten struct {
	FirstHeight, LastHeight uint64
	// FetchedCount is the number of its records that came from the Source.
	FetchedCount int
	// DamagedPath is the new path of the replaced file, if that may hold blocks after LastHeight.
	DamagedPath string
}

// Repair writes one block file to remove damage, an element of ListDamage. It fetches only the records
// that it cannot read. A long gap takes several calls.
func (l *Log) Repair(damage Damage, source Source) (Rewritten, error) {
	l.rewriteMutex.Lock()
	defer l.rewriteMutex.Unlock()
	v := l.view.Load()
	index := v.findBlockFileIndex(damage.FirstHeight)
	if index < 0 {
		return Rewritten{}, v.newPrunedError(damage.FirstHeight)
	}
	r := &rewrite{log: l, view: v, source: source}
	if index == len(v.names)-1 {
		if !l.isOpenForRepair() {
			l.RequestSeal()
			return Rewritten{}, ErrNotSealed
		}
	} else if stored, err := l.readMetadata(v, index); stored != nil && err != nil {
		r.planInsertion(index+1, stored.getLastSummary())
		return r.run()
	}
	if err := r.planReplacement(index); err != nil {
		return Rewritten{}, err
	}
	return r.run()
}

func (l *Log) isOpenForRepair() bool {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	return errors.Is(l.writeErr, errNotRecovered)
}

// Backfill writes one block file toward an EarliestHeight of 1, newest first. It starts with the
// existing block files whose index runs lack the IDs of the missing blocks. If source lacks the oldest
// blocks, it fails only once EarliestHeight is the first one that source holds.
func (l *Log) Backfill(source Source) (Rewritten, error) {
	l.rewriteMutex.Lock()
	defer l.rewriteMutex.Unlock()
	v := l.view.Load()
	r := &rewrite{log: l, view: v, source: source, isBackfill: true, floorHeight: v.backfillFloor}
	rewritten, err := r.runBackfill()
	if err == nil || r.failedHeight == 0 {
		return rewritten, err
	}
	floorHeight := source.findFirstHeight(r.failedHeight+1, v.getEarliestHeight())
	if floorHeight == v.getEarliestHeight() {
		return Rewritten{}, err
	}
	return (&rewrite{log: l, view: v, source: source, isBackfill: true, floorHeight: floorHeight}).runBackfill()
}

// findFirstHeight returns the lowest height from minHeight on from which s holds the blocks below endHeight.
func (s Source) findFirstHeight(minHeight, endHeight uint64) uint64 {
	isHeld := func(height uint64) bool {
		_, err := s.FetchRecord(height, true)
		return err == nil
	}
	if minHeight >= endHeight || !isHeld(endHeight-1) {
		return endHeight
	}
	return minHeight + uint64(sort.Search(int(endHeight-1-minHeight), func(offset int) bool { return isHeld(minHeight + uint64(offset)) }))
}

func (r *rewrite) runBackfill() (Rewritten, error) {
	if err := r.planBackfill(); err != nil {
		return Rewritten{}, err
	}
	rewritten, err := r.run()
	if err != nil {
		return Rewritten{}, err
	}
	if rewritten.FirstHeight <= max(r.floorHeight, 1) {
		r.log.RequestSeal() // The next block file's header stores the bounds.
	}
	return rewritten, nil
}

func (r *rewrite) planBackfill() error {
	v := r.view
	if v.getEarliestHeight() == 1 {
		return errors.New("the block log is complete")
	}
	nextIndex, lastIncompleteBucket := v.findBlockFileIndex(v.backfilledHeight), computeBucketNumber(v.coverageStartMs+protocol.MaxValidityMs)
	if nextIndex < 0 {
		nextIndex = slices.IndexFunc(v.names, func(name blockFileName) bool {
			return name.firstPendingBucket > lastIncompleteBucket && name.firstHeight >= v.firstBodyHeight
		})
	}
	if nextIndex < 0 {
		// A seal helps only once the last record has written those buckets.
		if v.active.getLastSummary().firstPendingBucket > lastIncompleteBucket {
			r.log.RequestSeal()
		}
		return ErrNotSealed
	}
	var previous summary
	if nextIndex > 0 {
		stored, err := r.log.loadBlockFile(v, nextIndex-1)
		if r.log.damage.recordError(err); err != nil {
			return err
		}
		previous = stored.getLastSummary()
	}
	if previous.height+1 < v.names[nextIndex].firstHeight {
		r.planInsertion(nextIndex, previous)
	} else if err := r.planReplacement(nextIndex - 1); err != nil {
		return err
	}
	r.header.previousHeight = r.name.firstHeight - 1
	r.header.bounds = bounds{min(v.firstContiguousHeight, r.name.firstHeight), min(v.firstBodyHeight, max(r.name.firstHeight, r.floorHeight))}
	return nil
}

// planInsertion selects the last heights of the gap between previous and the block file at nextIndex.
func (r *rewrite) planInsertion(nextIndex int, previous summary) {
	r.next = &r.view.names[nextIndex]
	r.lastHeight = r.next.firstHeight - 1
	r.name.firstHeight = max(r.next.firstHeight-min(r.lastHeight-previous.height, r.log.options.insertedRecordCount), r.floorHeight)
	r.name.firstPendingBucket, r.closesGap = previous.firstPendingBucket, r.name.firstHeight == previous.height+1
	r.header = r.newHeader()
}

// planReplacement selects the heights of the block file at index.
func (r *rewrite) planReplacement(index int) (err error) {
	v := r.view
	r.name = v.names[index]
	if r.replaced, err = r.log.salvageBlockFile(r.name); err != nil {
		return fmt.Errorf("read the intact records: %w", err)
	}
	r.lastHeight = r.replaced.getLastSummary().height
	if index < len(v.names)-1 {
		// The file may have lost its end. Any heights beyond the length of a block file remain as a gap.
		r.next = &v.names[index+1]
		next, err := readBlockFile(r.log.fs, r.log.getBlockFilePath(*r.next), blockFileReader.readHeader)
		if maxHeight := max(r.lastHeight, r.name.firstHeight+maxBlockFileRecords-1); !v.allowsGapBefore(index + 1) {
			r.lastHeight = min(r.next.firstHeight-1, maxHeight)
		} else if err == nil {
			r.lastHeight = min(next.previousHeight, maxHeight)
		} else {
			r.log.damage.recordError(err)
			return fmt.Errorf("find the last height of %s: %w", r.replaced.path, err)
		}
	} else if r.replaced.endReadErr != nil && !r.source.HoldsNewestBlocks {
		return fmt.Errorf("find the last height of the block log: %w", r.replaced.endReadErr)
	}
	if r.header = r.replaced.blockFileHeader; r.header.bounds == (bounds{}) {
		if r.header = r.newHeader(); r.next == nil {
			r.header.bounds = r.log.inferBounds(v, r.replaced.summaries) // Those of v may come from failed reads.
		}
	}
	return nil
}

// newHeader uses the bounds of the log, or for a block file before the last snapshot the block file's own start.
func (r *rewrite) newHeader() blockFileHeader {
	height := r.name.firstHeight
	header := blockFileHeader{marker: mixWords(r.log.options.Seed, height-1, 0), previousHeight: height - 1, bounds: r.view.bounds}
	if height < header.firstContiguousHeight || (r.next != nil && r.next.firstHeight < header.firstBodyHeight) {
		header.bounds = bounds{height, height}
	}
	return header
}
