package recovery

import (
	"cmp"
	"slices"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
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
	// maxArchiveDelay is how long a minority of peers may take for one block while the network is stalled.
	maxArchiveDelay = 5 * time.Minute
)

// Sample is one observation of a node that is behind.
type Sample struct {
	Time                  time.Duration
	Height, NetworkHeight uint64
	// CanVoteAfterReplay means that the node is a validator that only a snapshot would fence.
	CanVoteAfterReplay bool
	// RequiresAdvancingNetwork means that the node has missed a change of the set and remains a member, whom a snapshot would fence.
	RequiresAdvancingNetwork bool
}

// Monitor measures one period of block catch-up, and decides whether a snapshot
// should replace it. The zero value is ready. It reads no clock.
type Monitor struct {
	startHeight uint64
	// progressAt is the time of the first sample at the latest height.
	progressAt time.Duration
	// maxEarlierNetworkHeight is the highest NetworkHeight before samples.
	maxEarlierNetworkHeight uint64
	// samples spans rateWindow once that much time has passed.
	samples []Sample
}

// Reset ends the period. The next one keeps its highest NetworkHeight if it starts at the
// same Height, because a peer that connects interrupts a period until its status arrives.
func (m *Monitor) Reset() {
	for _, sample := range m.samples {
		m.startHeight, m.maxEarlierNetworkHeight = sample.Height, max(m.maxEarlierNetworkHeight, sample.NetworkHeight)
	}
	m.samples = nil
}

// AddSample must precede the first call of any other method in a period.
func (m *Monitor) AddSample(sample Sample) {
	if len(m.samples) == 0 {
		if sample.Height != m.startHeight {
			m.maxEarlierNetworkHeight = 0
		}
		m.startHeight = sample.Height
	}
	if len(m.samples) == 0 || sample.Height != m.samples[len(m.samples)-1].Height {
		m.progressAt = sample.Time
	}
	m.samples = append(m.samples, sample)
	for len(m.samples) > 2 && sample.Time-m.samples[1].Time >= rateWindow {
		m.maxEarlierNetworkHeight = max(m.maxEarlierNetworkHeight, m.samples[0].NetworkHeight)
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

// IsNetworkStalled reports whether the network's height has reached no new maximum during the last rateWindow.
// A peer that connects and replays lowers and raises that height without a commit.
func (m *Monitor) IsNetworkStalled() bool {
	return m.samples[len(m.samples)-1].NetworkHeight <= max(m.samples[0].NetworkHeight, m.maxEarlierNetworkHeight)
}

// Plan returns why the node should load a snapshot, or nil if it should replay.
func (m *Monitor) Plan(settings config.Sync, peers []nodeinfo.Peer, stateSize int64) *Need {
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	if !settings.CanSkipBlocksAfter(last.Height) || last.Time-first.Time < rateWindow {
		return nil
	}
	// A validator is fenced after skipping blocks, so it replays if the network may be waiting for it.
	isNetworkStalled := m.IsNetworkStalled()
	if isNetworkStalled && last.RequiresAdvancingNetwork {
		return nil
	}
	// One peer may claim the block and never send it, so the peers that hold it do not always prevent a snapshot.
	holderCount, prunedCount := countHolders(peers, last.Height+1)
	// A validator that could end the stall also waits for a holder that is not connected yet.
	awaitsArchive := isNetworkStalled && (holderCount > 0 || last.CanVoteAfterReplay) && last.Time-m.progressAt < maxArchiveDelay
	if last.Height == first.Height && prunedCount > holderCount && !awaitsArchive {
		return NewNeed(CauseBlocksPruned, "peers have pruned block %d", last.Height+1)
	}
	if !settings.AllowSnapshots || last.NetworkHeight-last.Height < settings.MinSnapshotGap || isNetworkStalled {
		return nil
	}
	progress := m.GetProgress()
	snapshotDuration := snapshotOverhead + time.Duration(float64(stateSize)/snapshotBytesPerSecond*float64(time.Second))
	if progress.Remaining != 0 && progress.Remaining < minSnapshotSpeedup*snapshotDuration {
		return nil
	}
	return NewNeed(CauseLongReplay, "a snapshot is faster than replaying %d blocks at %.1f blocks/s", last.NetworkHeight-last.Height, progress.BlocksPerSecond)
}

// countHolders returns how many peers claim to hold the block at height, and how many have pruned it.
func countHolders(peers []nodeinfo.Peer, height uint64) (holderCount, prunedCount int) {
	for _, peer := range peers {
		switch {
		case !peer.IsConnected || peer.Height < height:
		case peer.EarliestHeight > height:
			prunedCount++
		default:
			holderCount++
		}
	}
	return holderCount, prunedCount
}

// FindQuorumHeight returns the highest height that connected peers with a quorum of validators claim, or 0.
func FindQuorumHeight(validators *protocol.ValidatorSet, peers []nodeinfo.Peer) uint64 {
	var power uint64
	for _, peer := range slices.SortedFunc(slices.Values(peers), func(a, b nodeinfo.Peer) int { return cmp.Compare(b.Height, a.Height) }) {
		if index, isMember := validators.FindIndex(peer.PublicKey); isMember && peer.IsConnected {
			if power += validators.At(index).Power; validators.IsQuorum(power) {
				return peer.Height
			}
		}
	}
	return 0
}
