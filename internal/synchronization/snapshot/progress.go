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

type progressTracker struct {
	mutex     sync.Mutex
	stage     string
	startedAt time.Time
	fraction  float64
	size      int
}

func (p *progressTracker) beginStage(stage string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stage, p.startedAt, p.fraction, p.size = stage, time.Now(), 0, 0
}

func (p *progressTracker) recordProgress(fraction float64, addedSize int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.fraction, p.size = fraction, p.size+addedSize
}

// GetProgress describes the current stage.
func (c *Client) GetProgress() nodeinfo.Progress {
	p := &c.progress
	p.mutex.Lock()
	defer p.mutex.Unlock()
	progress := nodeinfo.Progress{Stage: p.stage, Fraction: p.fraction}
	if elapsed := time.Since(p.startedAt); p.fraction > 0 && elapsed > 0 {
		progress.BytesPerSecond = float64(p.size) / elapsed.Seconds()
		progress.Remaining = time.Duration(float64(elapsed) * (1 - p.fraction) / p.fraction)
	}
	return progress
}
