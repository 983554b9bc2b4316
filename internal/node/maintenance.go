package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/synchronization/catchup"
)

const (
	catchUpSampleInterval = 500 * time.Millisecond
	pruneInterval         = 5 * time.Second
	markSyncInterval      = time.Second
	progressLogInterval   = 10 * time.Second
)

// maintenance is the work beside the event loop: serving snapshots, supervising
// catch-up, pruning and backups.
type maintenance struct {
	options Options
	// progress is nil unless the node is catching up.
	progress atomic.Pointer[nodeinfo.Progress]
	// fileMutex keeps pruning and Close from running during a backup.
	fileMutex sync.Mutex
}

// startMaintenance starts goroutines that end with the event loop.
func (n *Node) startMaintenance() {
	var monitor catchup.Monitor
	progressLog := rate.Sometimes{Interval: progressLogInterval}
	n.loop.workers.Go(func() { n.snapshots.Run(n.loop.lifetime) })
	n.loop.workers.Go(n.expirePinnedState)
	n.repeatUntilStopped(markSyncInterval, func() {
		if err := n.storage.signer.SyncMark(); err != nil {
			n.logger.Error("cannot sync the high-water mark of the signing record", "error", err)
		}
	})
	n.repeatUntilStopped(catchUpSampleInterval, func() { n.superviseCatchUp(&monitor, &progressLog) })
	if n.maintenance.options.Config.History.RetainedBlocks > 0 {
		n.repeatUntilStopped(pruneInterval, func() {
			if err := n.pruneBlocks(); err != nil {
				n.logger.Error("cannot prune blocks", "error", err)
			}
		})
	}
}

func (n *Node) repeatUntilStopped(interval time.Duration, task func()) {
	n.loop.workers.Go(func() { periodic.RunTask(n.loop.lifetime, interval, task) })
}

func (n *Node) superviseCatchUp(monitor *catchup.Monitor, progressLog *rate.Sometimes) {
	var status nodeinfo.Status
	if n.availability.Load().Mode == nodeinfo.ModeCatchingUp {
		status = n.GetStatus()
	}
	if status.NetworkHeight <= status.Header.Height {
		*monitor = catchup.Monitor{}
		n.maintenance.progress.Store(nil)
		return
	}
	monitor.AddSample(catchup.Sample{Time: n.loop.Now(), Height: status.Header.Height, NetworkHeight: status.NetworkHeight})
	progress := monitor.GetProgress()
	n.maintenance.progress.Store(&progress)
	progressLog.Do(func() {
		n.logger.Info("catching up", "height", status.Header.Height, "network_height", status.NetworkHeight, "progress", progress.String())
	})
	settings, stateSize := n.maintenance.options.Config.Sync, n.storage.state.GetStatistics().LiveSize
	if reason := monitor.FindSnapshotReason(settings, status.Peers, stateSize); reason != "" {
		n.loop.stop(fmt.Errorf("%w: %s", errSnapshotNeeded, reason))
	}
}

// pruneBlocks keeps the retention, the blocks from the durable state checkpoint
// on, and what the receivers of a snapshot need.
func (n *Node) pruneBlocks() error {
	n.maintenance.fileMutex.Lock()
	defer n.maintenance.fileMutex.Unlock()
	log, settings := n.chain.Log(), n.maintenance.options.Config.History
	if log.Height() <= settings.RetainedBlocks {
		return nil
	}
	servedHeight, err := n.snapshots.FindFirstRequiredHeight()
	if err != nil {
		return err
	}
	previousHeight := log.EarliestHeight()
	err = log.Prune(min(log.Height()-settings.RetainedBlocks+1, n.storage.state.GetStatistics().CheckpointHeight, servedHeight),
		settings.ArchiveDirectory)
	if log.EarliestHeight() != previousHeight {
		n.logger.Info("pruned blocks", "earliest_height", log.EarliestHeight())
	}
	return err
}

var errStopping = errors.New("the node is stopping")

// SendBackup writes the state and the blocks to output while the node runs. It closes
// output when the node stops, so that a slow reader cannot delay that.
func (n *Node) SendBackup(ctx context.Context, output *io.PipeWriter) error {
	n.maintenance.fileMutex.Lock()
	defer n.maintenance.fileMutex.Unlock()
	if n.loop.lifetime.Err() != nil {
		return errStopping
	}
	defer context.AfterFunc(n.loop.lifetime, func() { output.CloseWithError(errStopping) })()
	return datadir.SendBackup(ctx, n.maintenance.options.Home, n.chain, n.storage.state.GetStatistics().LiveSize, output)
}
