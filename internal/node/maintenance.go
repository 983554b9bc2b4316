package node

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/synchronization/history"
	"nerova.example/ledger/internal/synchronization/recovery"
	"nerova.example/ledger/internal/synchronization/snapshot"
	"nerova.example/ledger/protocol"
)

const (
	catchUpSampleInterval = 500 * time.Millisecond
	progressLogInterval   = 10 * time.Second
)

// maintenance is the work beside the event loop: serving snapshots, supervising
// catch-up, pruning, scrubbing, repairs and backups.
type maintenance struct {
	// stateDamage is the first error of a read that found damage in the state, or nil.
	stateDamage atomic.Pointer[error]
	options     Options
	pruner      recordPruner
	// progress is nil unless the node is catching up.
	progress atomic.Pointer[nodeinfo.Progress]
	// fileMutex keeps Close from running during a backup.
	fileMutex sync.Mutex
}

// openMaintenance creates the components that exchange messages beside the replica.
func (n *Node) openMaintenance(signer votingkey.Key) (err error) {
	options, key := n.maintenance.options, signer.PublicKey()
	n.maintenance.pruner = recordPruner{node: n, signer: signer}
	n.snapshots = snapshot.NewServer(n.chain, n.network, n.reportServingError)
	n.snapshots.UnarchivedDirectory = config.UnarchivedDirectory(options.Home)
	n.network.snapshots = n.snapshots
	n.network.fetcher = snapshot.NewFetcher(snapshot.FetcherConfig{
		History: snapshot.NewGenesisChain(n.chain.Genesis()), Settings: options.Config.Sync, HandleTransition: func() {}, Sender: n.network, Logger: n.logger,
	})
	n.network.retainer, err = newRetainer(options, key, history.Config{
		Log: n.chain.Log(), Prune: n.pruneBlocks, Sender: n.network, GetValidators: func() *protocol.ValidatorSet { return n.GetSystem().Validators },
		FindCommittedPause: func() (isPaused, isKnown bool) { return n.GetSystem().FindSpacePause() },
	})
	return err
}

// startMaintenance starts goroutines that end with the event loop.
func (n *Node) startMaintenance() {
	var monitor recovery.Monitor
	progressLog := rate.Sometimes{Interval: progressLogInterval}
	n.loop.workers.Go(func() { n.snapshots.Run(n.loop.lifetime) })
	n.loop.workers.Go(n.expirePinnedState)
	n.repeatUntilStopped(signer.MaintenanceInterval, func() {
		// A read error on a third of the power would otherwise outlast its cause, because no quorum could fence them.
		if err := n.storage.maintainSigner(); errors.Is(err, signer.ErrReadableAgain) || n.storage.bodies.IsReadableAgain() {
			n.loop.stop(errRecordReadable)
		} else if err != nil {
			n.logger.Error("cannot maintain the signing record", "error", err)
		}
	})
	n.repeatUntilStopped(time.Second, n.stopForStateDamage)
	n.repeatUntilStopped(recordSweepInterval, n.maintenance.pruner.pruneRecords)
	n.loop.workers.Go(func() { n.expireHolds(n.loop.lifetime, n.maintenance.pruner.signer.PublicKey()) })
	n.repeatUntilStopped(catchUpSampleInterval, func() { n.superviseCatchUp(&monitor, &progressLog) })
	ctx, log := n.loop.lifetime, n.chain.Log()
	n.loop.workers.Go(func() {
		repairer := history.NewRepairer(n.chain.Genesis(), log, n.network.fetcher, n.logger)
		repairer.UnarchivedDirectory = n.snapshots.UnarchivedDirectory
		repairer.ShouldFetchHistory = n.mayHaveMissedTransition
		repairer.Run(ctx, n.network.retainer.ShouldBackfill)
	})
	n.loop.workers.Go(func() { history.ScrubLog(ctx, log, n.logger) })
	n.loop.workers.Go(func() {
		history.ScrubState(ctx, n.storage.state, func(err error) {
			n.logger.Error("cannot read the state", "error", err)
			n.stopIfCorrupt(err)
		})
	})
}

func (n *Node) repeatUntilStopped(interval time.Duration, task func()) {
	n.loop.workers.Go(func() { periodic.RunTask(n.loop.lifetime, interval, task) })
}

func (n *Node) superviseCatchUp(monitor *recovery.Monitor, progressLog *rate.Sometimes) {
	var status nodeinfo.Status
	var requiresAdvancingNetwork, canVoteAfterReplay bool
	if mode := n.availability.Load().Mode; mode == nodeinfo.ModeCatchingUp {
		status = n.GetStatus()
		_, isValidator := n.chain.Head().System.Validators.FindIndex(status.PublicKey)
		// A snapshot includes the certificates of the replay-protection window, so it fences no validator with a more recent head.
		canVoteAfterReplay = isValidator && !n.mayHaveLostBlocks() && n.loop.WallTimeMs() > status.Header.TimeMs+protocol.MaxValidityMs
	} else if mode == nodeinfo.ModeStarting && n.mayHaveLostBlocks() {
		// Most validators may have lost the same blocks, so the claim of any peer counts.
		status = n.GetStatus()
		for _, peer := range status.Peers {
			if peer.IsConnected {
				status.NetworkHeight = max(status.NetworkHeight, peer.Height)
			}
		}
	} else if transitions, _ := n.network.fetcher.GetHistory(); awaitsValidators(mode) && transitions.GetLatest().Header.Height > n.chain.Log().Height() {
		// Validators that missed a transition together confirm each other's head. Its certificate refutes them.
		latest := transitions.GetLatest()
		status = n.GetStatus()
		status.NetworkHeight = latest.Header.Height
		// A snapshot fences a remaining member, so a quorum must be advancing without it.
		if _, requiresAdvancingNetwork = latest.NextValidators.FindIndex(status.PublicKey); requiresAdvancingNetwork {
			status.NetworkHeight = recovery.FindQuorumHeight(latest.NextValidators, status.Peers)
		}
	}
	if status.NetworkHeight <= status.Header.Height {
		monitor.Reset()
		n.maintenance.progress.Store(nil)
		return
	}
	monitor.AddSample(recovery.Sample{
		Time: n.loop.Now(), Height: status.Header.Height, NetworkHeight: status.NetworkHeight,
		CanVoteAfterReplay: canVoteAfterReplay, RequiresAdvancingNetwork: requiresAdvancingNetwork,
	})
	progress := monitor.GetProgress()
	n.maintenance.progress.Store(&progress)
	progressLog.Do(func() {
		n.logger.Info("catching up", "height", status.Header.Height, "network_height", status.NetworkHeight, "progress", progress.String())
	})
	settings, stateSize := n.maintenance.options.Config.Sync, n.storage.state.GetStatistics().LiveSize
	if need := monitor.Plan(settings, status.Peers, stateSize); need != nil {
		n.loop.stop(need)
	}
}

// awaitsValidators reports whether a node in mode expects its next block from the validators of its head.
func awaitsValidators(mode nodeinfo.Mode) bool {
	return mode == nodeinfo.ModeStarting || mode == nodeinfo.ModeFenced || mode == nodeinfo.ModeVoting
}

// mayHaveMissedTransition reports whether the node is not current, and a peer claims to have pruned its next block.
// That claim alone must not cause a snapshot, because the node cannot resume until a peer offers one.
func (n *Node) mayHaveMissedTransition() bool {
	if availability := n.availability.Load(); !awaitsValidators(availability.Mode) || n.loop.Now() < availability.CurrentUntil {
		return false
	}
	status := n.GetStatus()
	return slices.ContainsFunc(status.Peers, func(peer nodeinfo.Peer) bool {
		return peer.IsConnected && peer.EarliestHeight > status.Header.Height+1
	})
}

// mayHaveLostBlocks reports whether the signing record is missing or stale, or shows a block above the log.
func (n *Node) mayHaveLostBlocks() bool {
	record := n.storage.signer.GetState()
	return !record.HasRecord || record.IsStale || record.GetLastBallot().Height > n.chain.Log().Height()+1
}

// pruneBlocks keeps the blocks from the durable state savepoint on, and what the receivers of a snapshot need.
func (n *Node) pruneBlocks(belowHeight uint64, directory string) error {
	servedHeight, err := n.snapshots.FindFirstRequiredHeight()
	if err != nil {
		return err
	}
	return n.chain.Log().Prune(min(belowHeight, n.storage.state.GetStatistics().SavepointHeight, servedHeight), directory)
}

var errStopping = errors.New("the node is stopping")

// SendBackup answers a request of datadir.Backup while the node runs. It closes
// output when the node stops, so that a slow reader cannot delay that.
func (n *Node) SendBackup(ctx context.Context, request io.Reader, output *io.PipeWriter) error {
	n.maintenance.fileMutex.Lock()
	defer n.maintenance.fileMutex.Unlock()
	if n.loop.lifetime.Err() != nil {
		return errStopping
	}
	defer context.AfterFunc(n.loop.lifetime, func() { output.CloseWithError(errStopping) })()
	return datadir.SendBackup(ctx, n.maintenance.options.Home, n.chain, n.storage.state.GetStatistics().LiveSize, request, output)
}
