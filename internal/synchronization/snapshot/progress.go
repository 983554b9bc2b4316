package snapshot

import (
	"sync"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
)

// The stages of a Client, in order.
const (
	StageHistory    = "comparing_peers"
	StageLocalState = "checking_local_state"
	StageState      = "downloading_state"
	StageBlocks     = "downloading_blocks"
)

// rateWindow separates the samples for the remaining time. A resumed download skips its first part at once.
const rateWindow = 10 * time.Second

type progressSample struct {
	takenAt  time.Time
	fraction float64
}

type progressTracker struct {
	mutex     sync.Mutex
	stage     string
	startedAt time.Time
	fraction  float64
	size      int

	olderSample, newerSample progressSample
}

func (p *progressTracker) beginStage(stage string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stage, p.startedAt, p.fraction, p.size = stage, time.Now(), 0, 0
	p.olderSample, p.newerSample = progressSample{takenAt: p.startedAt}, progressSample{takenAt: p.startedAt}
}

func (p *progressTracker) recordProgress(fraction float64, addedSize int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.fraction, p.size = fraction, p.size+addedSize
	if time.Since(p.newerSample.takenAt) >= rateWindow {
		p.olderSample, p.newerSample = p.newerSample, progressSample{time.Now(), fraction}
	}
}

// GetProgress describes the current stage.
func (c *Client) GetProgress() nodeinfo.Progress {
	p := &c.progress
	p.mutex.Lock()
	defer p.mutex.Unlock()
	progress := nodeinfo.Progress{Stage: p.stage, Fraction: p.fraction}
	if elapsed := time.Since(p.startedAt); p.fraction > p.olderSample.fraction && elapsed > 0 {
		progress.BytesPerSecond = float64(p.size) / elapsed.Seconds()
		progress.Remaining = time.Duration(float64(time.Since(p.olderSample.takenAt)) * (1 - p.fraction) / (p.fraction - p.olderSample.fraction))
	}
	return progress
}
