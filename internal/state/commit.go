package state

import "fmt"

// A checkpoint starts when the commits since the start of the previous one reach
// any of these counts. They bound memory and the replay after a crash.
const (
	checkpointPageCount  = 256 << 20 / pageSize
	checkpointWriteCount = 250_000
	checkpointBlockCount = 32
)

// coldReplayLiveSize is the live size above which updates rarely share a branch.
// Replay then reads a page for each page written, and a longer interval saves no write.
const coldReplayLiveSize = 32 << 30

func computeCheckpointPageCount(liveSize int64) int {
	if liveSize > coldReplayLiveSize {
		return checkpointPageCount / 2
	}
	return checkpointPageCount
}

// backlog measures the commits since the start of the last checkpoint.
type backlog struct{ pageCount, writeCount, blockCount int }

func (b backlog) isCheckpointDue(liveSize int64) bool {
	return b.pageCount >= computeCheckpointPageCount(liveSize) ||
		b.writeCount >= checkpointWriteCount || b.blockCount >= checkpointBlockCount
}

// isFull reports whether commits must wait for the running checkpoint.
func (b backlog) isFull(liveSize int64) bool {
	return b.pageCount >= computeCheckpointPageCount(liveSize)*3/2 || b.writeCount >= checkpointWriteCount*3/2
}

// Commit makes update, which must be staged on the latest view, the state of the
// next height. It waits for the disk only if checkpoints cannot keep up. After a
// failed checkpoint every Commit fails, and views stay readable.
func (s *Store) Commit(update *Update) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if update.base != s.latest {
		return fmt.Errorf("update is staged on height %d, not on the latest view at height %d", update.base.height, s.latest.height)
	}
	s.backlog.pageCount += update.pageCount
	s.backlog.writeCount += update.writeCount
	s.backlog.blockCount++
	if len(s.checkpointResult) > 0 {
		s.waitForCheckpoint()
	} else if s.checkpointResult != nil && s.backlog.isFull(s.liveSize.Load()) {
		s.stallCount.Add(1)
		s.waitForCheckpoint()
	}
	if s.writeErr != nil {
		return s.writeErr
	}
	s.publishView(s.latest.height+1, update.root)
	for _, key := range update.replacedLeaves {
		s.pages.leaves.removeLeaf(key)
	}
	if s.checkpointResult == nil && s.backlog.isCheckpointDue(s.liveSize.Load()) && !s.options.HasManualCheckpoints {
		view, result := s.beginCheckpoint(), make(chan error, 1)
		s.checkpointResult = result
		go func() { result <- s.writeCheckpoint(view) }()
	}
	return nil
}

// Checkpoint makes the latest committed state durable, on the caller's goroutine.
// Commits wait meanwhile.
func (s *Store) Checkpoint() error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return s.checkpointLatest()
}

func (s *Store) checkpointLatest() error {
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
	s.backlog = backlog{}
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
