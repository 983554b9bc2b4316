package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/operations/remotesigner"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/synchronization/history"
	"nerova.example/ledger/internal/synchronization/recovery"
	"nerova.example/ledger/internal/synchronization/snapshot"
)

// minRetryInterval separates two attempts to verify the state, and two to rebuild it.
const minRetryInterval = 5 * time.Second

// readStateHeight returns the height after which a start replays the log, or math.MaxUint64 if a
// snapshot will replace the state.
func readStateHeight(home string, request *recovery.Request) uint64 {
	if request != nil && (request.GetCondition() == recovery.Overwritten || request.GetCondition() == recovery.Detached) {
		return math.MaxUint64
	}
	store, err := state.Open(vfs.OS, config.StateDirectory(home), state.Options{ReadOnly: true})
	isMissing := errors.Is(err, state.ErrNotInitialized) && request != nil && request.GetCondition() == recovery.Suspect
	if isMissing || errors.Is(err, state.ErrCorrupt) || errors.Is(err, state.ErrImportIncomplete) {
		return math.MaxUint64
	} else if err != nil {
		return 0
	}
	defer store.Close()
	return store.GetStatistics().SavepointHeight
}

// runSteps skips each step that has nothing to do.
func (s *Synchronizer) runSteps(ctx context.Context) error {
	if err := s.openSignerWhenSpaceIsFree(ctx); err != nil {
		return err
	}
	s.reason.Store(new("waiting for the signer"))
	service := remotesigner.WaitingService{Context: ctx, Service: s.storage.signer}
	reply, err := service.Execute(signer.Request{})
	if err != nil {
		return err
	}
	s.reason.Store(new("repairing the block log"))
	log, committedHeight := s.storage.log, max(reply.State.GetLastBallot().Height, 1)-1
	repairer := history.NewRepairer(s.genesis, log, s.network.fetcher, s.options.Logger)
	if err := repairer.Recover(ctx, s.stateHeight, committedHeight, s.options.Config.Sync.AllowSnapshots); err != nil {
		return fmt.Errorf("repair the block log: %w", err)
	}
	if s.request == nil && (s.stateHeight <= log.Height() || s.stateHeight == math.MaxUint64) {
		return nil
	}
	client := s.openClient(service)
	if s.request == nil {
		if err := s.extendLog(ctx, client); err != nil || s.request == nil {
			return err
		}
	}
	return s.loadSnapshot(ctx, client)
}

func (s *Synchronizer) openClient(service signer.Service) *snapshot.Client {
	home, supported := s.options.Home, s.options.Registry.Supported()
	settings := snapshot.Config{
		Genesis: s.genesis, MaxVersion: supported[len(supported)-1].Version, Fetcher: s.network.fetcher,
		FS: vfs.OS, StateDirectory: config.StateDirectory(home), Log: s.storage.log, Signer: service, PublicKey: s.key.PublicKey(),
		SaveTarget: s.saveSnapshotTarget, ShouldResume: s.newPlanRunner(),
	}
	if s.request != nil {
		settings.ResumeHeight = s.request.Height
	}
	client := snapshot.NewClient(settings)
	s.client.Store(client)
	return client
}

// saveSnapshotTarget also ends a rebuild, whose result is no longer usable and whose space the download may need.
func (s *Synchronizer) saveSnapshotTarget(height uint64) error {
	if err := s.finishRebuild(false); err != nil {
		return err
	}
	s.request.Height = &height
	return datadir.SaveSnapshotRequest(s.options.Home, *s.request)
}

// newPlanRunner returns a function that performs the next action of recovery.Plan, and reports whether that is to resume.
func (s *Synchronizer) newPlanRunner() func(context.Context, recovery.Offers) bool {
	local := recovery.Local{HasManifest: s.stateHeight != math.MaxUint64, HasFailedToStart: s.hasFailedToOpenState, Jitter: rand.Float64()}
	var verifyAt time.Time
	return func(ctx context.Context, offers recovery.Offers) bool {
		local.Condition, local.Rebuild = s.request.GetCondition(), s.getRebuildProgress()
		if local.Condition == recovery.Overwritten {
			local.DownloadedSize = sumFileSizes(config.StateDirectory(s.options.Home))
		}
		if local.Verification == recovery.Unavailable && !time.Now().Before(verifyAt) {
			local.Verification = recovery.Due
		}
		action := recovery.Plan(local, offers)
		switch startedAt := time.Now(); action {
		case recovery.VerifyState:
			local.Verification = s.verifyState(ctx)
			// The pause is as long as the verification, so that a peer's offer is noticed.
			verifyAt = time.Now().Add(max(time.Since(startedAt), minRetryInterval))
		case recovery.StartRebuild:
			s.startRebuild(ctx)
		case recovery.AwaitSnapshot, recovery.Resume:
		}
		return action == recovery.Resume
	}
}

// sumFileSizes counts an unreadable directory or file as empty.
func sumFileSizes(directory string) (size int64) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			size += info.Size()
		}
	}
	return size
}

func (s *Synchronizer) verifyState(ctx context.Context) recovery.Progress {
	_, err := state.VerifyWithProgress(vfs.OS, config.StateDirectory(s.options.Home), func(float64) error { return ctx.Err() })
	if err == nil {
		return recovery.Succeeded
	} else if ctx.Err() == nil {
		s.options.Logger.Warn("no peer offers a state, and the local one does not verify", "error", err)
	}
	return recovery.Unavailable
}

// extendLog fetches the blocks between the log and the state, or else sets s.request.
func (s *Synchronizer) extendLog(ctx context.Context, client *snapshot.Client) error {
	settings, logHeight := s.options.Config.Sync, s.storage.log.Height()
	damage := fmt.Sprintf("the block log ends at height %d, before the state at height %d", logHeight, s.stateHeight)
	err := snapshot.ErrNoSource
	if !settings.AllowSnapshots || s.stateHeight-logHeight < settings.MinSnapshotGap {
		err = client.ExtendLog(ctx, s.stateHeight)
	}
	if errors.Is(err, snapshot.ErrNoSource) {
		s.request = &recovery.Request{Cause: recovery.CauseLogGap, Reason: damage}
		return datadir.SaveSnapshotRequest(s.options.Home, *s.request)
	} else if err == nil {
		s.options.Logger.Warn("repaired the block log", "damage", damage,
			"first_height", logHeight+1, "last_height", s.stateHeight, "fetched_block_count", s.stateHeight-logHeight)
	}
	return err
}

func (s *Synchronizer) loadSnapshot(ctx context.Context, client *snapshot.Client) error {
	logger := s.options.Logger
	logger.Warn("loading a snapshot", "reason", s.request.Reason)
	s.reason.Store(new(fmt.Sprintf("loading a snapshot (%s)", s.request.Reason)))
	logContext, stopLogging := context.WithCancel(ctx)
	defer stopLogging()
	go periodic.RunTask(logContext, progressLogInterval, func() {
		logger.Info("loading a snapshot", "progress", client.GetProgress().String(), "peer_count", len(client.ListConnected()))
	})
	err := client.Run(ctx)
	if err := s.finishRebuild(errors.Is(err, snapshot.ErrLocalStateKept)); err != nil {
		return err
	}
	switch {
	case errors.Is(err, snapshot.ErrLocalStateKept):
		// Open compares the state with the certified headers, and a corrupt one causes a new request.
		logger.Warn("ended the repair and kept the local state", "cause", err)
	case err != nil:
		return fmt.Errorf("load a snapshot: %w", err)
	default:
		logger.Info("loaded a snapshot", "height", s.storage.log.Height(), "earliest_height", s.storage.log.EarliestHeight())
	}
	return datadir.RemoveSnapshotRequest(s.options.Home)
}
