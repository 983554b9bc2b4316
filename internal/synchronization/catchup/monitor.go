package catchup

import (
	"fmt"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
)

const (
	// rateWindow is the period over which rates are measured, and the least
	// observation on which a snapshot is chosen.
	rateWindow = 5 * time.Second
	// A snapshot is assumed to take snapshotOverhead plus the size of the local
	// state at snapshotBytesPerSecond. Replay must take minSnapshotSpeedup times as long.
	snapshotOverhead       = 10 * time.Second
	snapshotBytesPerSecond = 50e6
	minSnapshotSpeedup     = 2
)

// Sample is one observation of a node that is behind.
type Sample struct {
	Time                  time.Duration
	Height, NetworkHeight uint64
}

// Monitor measures one period of block catch-up, and decides whether a snapshot
// should replace it. The zero value is ready. It reads no clock.
type Monitor struct {
	startHeight uint64
	// samples spans rateWindow once that much time has passed.
	samples []Sample
}

// AddSample must precede the first call of any other method.
func (m *Monitor) AddSample(sample Sample) {
	if len(m.samples) == 0 {
		m.startHeight = sample.Height
	}
	m.samples = append(m.samples, sample)
	for len(m.samples) > 2 && sample.Time-m.samples[1].Time >= rateWindow {
		m.samples = m.samples[1:]
	}
}

// GetProgress estimates the remaining time from the rate at which the gap closes.
func (m *Monitor) GetProgress() nodeinfo.Progress {
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	progress := nodeinfo.Progress{Stage: nodeinfo.StageReplay}
	if last.Time == first.Time || last.NetworkHeight <= last.Height {
		return progress
	}
	progress.Fraction = float64(last.Height-m.startHeight) / float64(last.NetworkHeight-m.startHeight)
	progress.BlocksPerSecond = float64(last.Height-first.Height) / (last.Time - first.Time).Seconds()
	if firstGap, gap := first.NetworkHeight-first.Height, last.NetworkHeight-last.Height; gap < firstGap {
		progress.Remaining = time.Duration(float64(last.Time-first.Time) * float64(gap) / float64(firstGap-gap))
	}
	return progress
}

// FindSnapshotReason returns why the node should load a snapshot, or "".
func (m *Monitor) FindSnapshotReason(settings config.Sync, peers []nodeinfo.Peer, stateSize int64) string {
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	if !settings.CanSkipBlocksAfter(last.Height) || last.Time-first.Time < rateWindow {
		return ""
	}
	if last.Height == first.Height && isPrunedByMostPeers(peers, last.Height+1) {
		return fmt.Sprintf("peers have pruned block %d", last.Height+1)
	}
	// A validator is fenced after skipping blocks, so it replays if the network is waiting for it.
	if !settings.AllowSnapshots || last.NetworkHeight-last.Height < settings.MinSnapshotGap || last.NetworkHeight <= first.NetworkHeight {
		return ""
	}
	progress := m.GetProgress()
	snapshotDuration := snapshotOverhead + time.Duration(float64(stateSize)/snapshotBytesPerSecond*float64(time.Second))
	if progress.Remaining != 0 && progress.Remaining < minSnapshotSpeedup*snapshotDuration {
		return ""
	}
	return fmt.Sprintf("a snapshot is faster than replaying %d blocks at %.1f blocks/s", last.NetworkHeight-last.Height, progress.BlocksPerSecond)
}

// isPrunedByMostPeers does not require all peers, because one may claim the block and never send it.
func isPrunedByMostPeers(peers []nodeinfo.Peer, height uint64) bool {
	aheadCount, prunedCount := 0, 0
	for _, peer := range peers {
		if peer.IsConnected && peer.Height >= height {
			aheadCount++
			if peer.EarliestHeight > height {
				prunedCount++
			}
		}
	}
	return 2*prunedCount > aheadCount
}
