package state

import (
	"fmt"
	"math/rand/v2"

	"nerova.example/ledger/internal/platform/memorybudget"
)

// A checkpoint starts before the commits since the start of the previous one exceed
// any of these counts. They bound memory and the replay after a crash.
const (
	checkpointPageCount  = 256 << 20 / pageSize
	checkpointWriteCount = 250_000
	checkpointBlockCount = 32
)

// At these percentages of the counts above, a checkpoint may start, the running
// one stops pausing, and commits wait for it.
const (
	minStartPercent = 75
	urgentPercent   = 50
	stallPercent    = 150
)

// A small state has so few branches that a checkpoint is cheap, and replaying a block into cold memory is not.
// It therefore starts one once the backlog has reached both of these counts. See journal/restart-time.md.
const (
	earlyCheckpointWriteCount = 40_000
	earlyCheckpointBlockCount = 5
)

// computeCheckpointWriteCount is lower where replaying a write reads the disk.
func computeCheckpointWriteCount(liveSize int64) int {
	if liveSize > largeStateSize {
		return checkpointWriteCount / 2
	}
	return checkpointWriteCount
}

// backlog measures the commits since the start of the last checkpoint.
type backlog struct{ pageCount, writeCount, blockCount int }

// computePercent returns the highest of the counts, as a percentage of its limit.
func (b backlog) computePercent(liveSize int64) int {
	return max(100*b.pageCount/checkpointPageCount,
		100*b.writeCount/computeCheckpointWriteCount(liveSize),
		min(100, 100*b.blockCount/checkpointBlockCount)) // Empty blocks never wait.
}

// computeEarlyPercent is computePercent for an early checkpoint, for which no commit waits.
func (b backlog) computeEarlyPercent(liveSize int64) int {
	if liveSize > largeStateSize {
		return 0
	}
	return min(100*b.writeCount/earlyCheckpointWriteCount, 100*b.blockCount/earlyCheckpointBlockCount)
}

// drawStartPercent differs between nodes, so that they do not all checkpoint at
// the same height and delay the same quorum.
func drawStartPercent() int { return minStartPercent + rand.IntN(100-minStartPercent+1) }

// Commit makes update, which must be staged on the latest view, the state of the
// next height. It waits for the disk only if checkpoints cannot keep up. After a
// failed checkpoint every Commit fails, and views stay readable.
func (s *Store) Commit(update *Update) error { return s.CommitBlocks(update, 1) }

// CommitBlocks is Commit for an update that holds the writes of blockCount heights.
func (s *Store) CommitBlocks(update *Update, blockCount int) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if update.base.height != s.latest.height || update.base.root != s.latest.root {
		return fmt.Errorf("update is staged on height %d, not on the latest view at height %d", update.base.height, s.latest.height)
	}
	s.backlog.pageCount += update.pageCount
	s.backlog.writeCount += update.writeCount
	s.backlog.blockCount += blockCount
	backlogPercent := s.backlog.computePercent(s.liveSize.Load())
	if backlogPercent >= urgentPercent {
		s.pacer.isCheckpointUrgent.Store(true)
		if memorybudget.IsExceeded() { // Only a checkpoint frees the backlog's nodes.
			backlogPercent = stallPercent
		}
	}
	if len(s.checkpointResult) > 0 {
		s.waitForCheckpoint()
	} else if s.checkpointResult != nil && backlogPercent >= stallPercent {
		s.stallCount.Add(1)
		s.waitForCheckpoint()
	}
	if s.writeErr != nil {
		return s.writeErr
	}
	s.publishUpdate(s.latest.height+uint64(blockCount), update)
	// A node that commits several blocks at once is catching up, and has no CPU time for an early checkpoint.
	isDue := backlogPercent >= s.startPercent || blockCount == 1 && s.backlog.computeEarlyPercent(s.liveSize.Load()) >= s.startPercent
	if isDue && s.checkpointResult == nil && !s.options.HasManualCheckpoints {
		view, result := s.beginCheckpoint(), make(chan error, 1)
		s.checkpointResult = result
		s.pacer.isCheckpointUrgent.Store(backlogPercent >= stallPercent)
		go func() { result <- s.writeCheckpoint(view) }()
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

// Checkpoint makes the latest committed state durable, on the caller's goroutine.
// Commits wait meanwhile.
func (s *Store) Checkpoint() error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return s.checkpointLatest()
}

func (s *Store) checkpointLatest() error {
	s.pacer.isCheckpointUrgent.Store(true)
	if s.checkpointResult != nil {
		s.waitForCheckpoint()
	}
	if s.writeErr == nil {
		s.recordCheckpointResult(s.writeCheckpoint(s.beginCheckpoint()))
	}
	return s.writeErr
}

// beginCheckpoint returns the view to write. It needs no reference, because only
// a later checkpoint can reuse its pages.
func (s *Store) beginCheckpoint() *View {
	s.backlog, s.startPercent = backlog{}, drawStartPercent()
	s.backlogBaseHeight.Store(s.latest.height)
	return s.latest
}

func (s *Store) waitForCheckpoint() {
	s.recordCheckpointResult(<-s.checkpointResult)
	s.checkpointResult = nil
}

func (s *Store) recordCheckpointResult(err error) {
	if err != nil {
		s.writeErr = fmt.Errorf("checkpoint state at height %d: %w", s.backlogBaseHeight.Load(), err)
	}
}
