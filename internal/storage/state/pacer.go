package state

import (
	"sync/atomic"
	"time"
)

const (
	pauseInterval = 10 * time.Millisecond
	// maxPauseDuration lets a savepoint progress even if batches always overlap.
	maxPauseDuration = 500 * time.Millisecond
)

// pacer pauses a background savepoint while a vote waits for GetMany or Stage.
// Unlike a low thread priority, it never suspends the savepoint inside a lock,
// and it gives way as soon as the savepoint is late.
type pacer struct {
	runningBatchCount atomic.Int32
	// isSavepointUrgent is set if a caller waits for the savepoint, or soon would.
	isSavepointUrgent atomic.Bool
	// isCatchingUp is set if the last commit held several blocks. No vote then waits for the disk.
	isCatchingUp atomic.Bool
}

func (p *pacer) beginBatch() { p.runningBatchCount.Add(1) }

func (p *pacer) endBatch() { p.runningBatchCount.Add(-1) }

func (p *pacer) isUrgent() bool { return p.isSavepointUrgent.Load() || p.isCatchingUp.Load() }

func (p *pacer) waitForBatches() {
	for range maxPauseDuration / pauseInterval {
		if p.runningBatchCount.Load() == 0 || p.isUrgent() {
			return
		}
		time.Sleep(pauseInterval)
	}
}
