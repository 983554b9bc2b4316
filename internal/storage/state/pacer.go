package state

import (
	"sync/atomic"
	"time"
)

const (
	pauseInterval = 10 * time.Millisecond
	// maxPauseDuration lets a checkpoint progress even if batches always overlap.
	maxPauseDuration = 500 * time.Millisecond
)

// pacer pauses a background checkpoint while a vote waits for GetMany or Stage.
// Unlike a low thread priority, it never suspends the checkpoint inside a lock,
// and it gives way as soon as the checkpoint is late.
type pacer struct {
	runningBatchCount atomic.Int32
	// isCheckpointUrgent is set if a caller waits for the checkpoint, or soon would.
	isCheckpointUrgent atomic.Bool
}

func (p *pacer) beginBatch() { p.runningBatchCount.Add(1) }

func (p *pacer) endBatch() { p.runningBatchCount.Add(-1) }

func (p *pacer) waitForBatches() {
	for range maxPauseDuration / pauseInterval {
		if p.runningBatchCount.Load() == 0 || p.isCheckpointUrgent.Load() {
			return
		}
		time.Sleep(pauseInterval)
	}
}
