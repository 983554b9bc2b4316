package state

import (
	"fmt"
	"math/rand/v2"

	"nerova.example/ledger/internal/platform/memorybudget"
)

// A savepoint starts before the commits since the start of the previous one exceed
// any of these counts. They bound memory and the replay after a crash.
const (
	savepointPageCount  = 256 << 20 / pageSize
	savepointWriteCount = 250_000
	savepointBlockCount = 32
	// A savepoint of a large state rewrites many branches, so short blocks must not make it more frequent. Its writes bound the replay.
	largeSavepointBlockCount = 10 * savepointBlockCount
)

// At these percentages of the counts above, a savepoint may start, the running
// one stops pausing, and commits wait for it.
const (
	minStartPercent = 75
	urgentPercent   = 50
	stallPercent    = 150
)

// A small state has so few branches that a savepoint is cheap, and replaying a block into cold memory is not.
// It therefore starts one once the backlog has reached both of these counts. See journal/restart-time.md.
const (
	earlySavepointWriteCount = 40_000
	earlySavepointBlockCount = 5
)

// computeSavepointWriteCount is lower where replaying a write reads the disk.
func computeSavepointWriteCount(liveSize int64) int {
	if liveSize > largeStateSize {
		return savepointWriteCount / 2
	}
	return savepointWriteCount
}

// backlog measures the commits since the start of the last savepoint.
type backlog struct{ pageCount, writeCount, blockCount int }

// computePercent returns the highest of the counts, as a percentage of its limit.
func (b backlog) computePercent(liveSize int64) int {
	maxBlockCount := savepointBlockCount
	if liveSize > largeStateSize {
		maxBlockCount = largeSavepointBlockCount
	}
	return max(100*b.pageCount/savepointPageCount,
		100*b.writeCount/computeSavepointWriteCount(liveSize),
		min(100, 100*b.blockCount/maxBlockCount)) // Empty blocks never wait.
}

// computeEarlyPercent is computePercent for an early savepoint, for which no commit waits.
func (b backlog) computeEarlyPercent(liveSize int64) int {
	if liveSize > largeStateSize {
		return 0
	}
	return min(100*b.writeCount/earlySavepointWriteCount, 100*b.blockCount/earlySavepointBlockCount)
}

// drawStartPercent differs between nodes, so that they do not all write a savepoint at
// the same height and delay the same quorum.
func drawStartPercent() int { return minStartPercent + rand.IntN(100-minStartPercent+1) }

// Commit makes update, which must be staged on the latest view, the state of the
// next height. It waits for the disk only if savepoints cannot keep up. After a
// failed savepoint every Commit fails, and views stay readable.
func (s *Store) Commit(update *Update) error { return s.CommitBlocks(update, 1) }

// CommitBlocks is Commit for an update that holds the writes of blockCount heights.
func (s *Store) CommitBlocks(update *Update, blockCount int) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if !update.IsStagedOn(s.latest) {
		return fmt.Errorf("update is staged on height %d, not on the latest view at height %d", update.base.height, s.latest.height)
	}
	s.backlog.pageCount += update.pageCount
	s.backlog.writeCount += update.writeCount
	s.backlog.blockCount += blockCount
	s.pacer.isCatchingUp.Store(blockCount > 1 && s.pages.isDirect.Load())
	backlogPercent := s.backlog.computePercent(s.liveSize.Load())
	if backlogPercent >= urgentPercent {
		s.pacer.isSavepointUrgent.Store(true)
		if memorybudget.IsExceeded() { // Only a savepoint frees the backlog's nodes.
			backlogPercent = stallPercent
		}
	}
	if len(s.savepointResult) > 0 {
		s.waitForSavepoint()
	} else if s.savepointResult != nil && backlogPercent >= stallPercent {
		s.stallCount.Add(1)
		s.waitForSavepoint()
	}
	if s.writeErr != nil {
		return s.writeErr
	}
	s.publishUpdate(s.latest.height+uint64(blockCount), update)
	// A node that commits several blocks at once is catching up, and has no CPU time for an early savepoint.
	isDue := backlogPercent >= s.startPercent || blockCount == 1 && s.backlog.computeEarlyPercent(s.liveSize.Load()) >= s.startPercent
	if isDue && s.savepointResult == nil && !s.options.HasManualSavepoints {
		view, result := s.beginSavepoint(), make(chan error, 1)
		s.savepointResult = result
		s.pacer.isSavepointUrgent.Store(backlogPercent >= stallPercent)
		go func() { result <- s.writeSavepoint(view) }()
	}
	return nil
}

// publishUpdate changes the leaf cache in the background, unless that is brief.
func (s *Store) publishUpdate(height uint64, update *Update) {
	view := &View{store: s, height: height, root: update.root}
	if len(update.changedLeaves) > 1 || update.previous != nil {
		view.cacheUpdate.Go(func() { s.updateLeafCache(update) })
	} else {
		s.updateLeafCache(update)
	}
	if update.committed != nil {
		update.committed.Store(view)
	}
	s.publishView(view)
}

// WriteSavepoint makes the latest committed state durable, on the caller's goroutine.
// Commits wait meanwhile.
func (s *Store) WriteSavepoint() error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return s.writeLatestSavepoint()
}

func (s *Store) writeLatestSavepoint() error {
	s.pacer.isSavepointUrgent.Store(true)
	if s.savepointResult != nil {
		s.waitForSavepoint()
	}
	if s.writeErr == nil {
		s.recordSavepointResult(s.writeSavepoint(s.beginSavepoint()))
	}
	return s.writeErr
}

// beginSavepoint returns the view to write. It needs no reference, because only
// a later savepoint can reuse its pages.
func (s *Store) beginSavepoint() *View {
	s.backlog, s.startPercent = backlog{}, drawStartPercent()
	s.backlogBaseHeight.Store(s.latest.height)
	return s.latest
}

func (s *Store) waitForSavepoint() {
	s.recordSavepointResult(<-s.savepointResult)
	s.savepointResult = nil
}

func (s *Store) recordSavepointResult(err error) {
	if err != nil {
		s.writeErr = fmt.Errorf("write the state's savepoint at height %d: %w", s.backlogBaseHeight.Load(), err)
	}
}
