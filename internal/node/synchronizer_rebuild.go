package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/synchronization/recovery"
)

// stateRebuild is an execution of the whole block log into a second state. It runs in the
// background, because a peer's offer or the end of a read error is usually faster.
type stateRebuild struct {
	// cancel is nil until the rebuild starts.
	cancel                context.CancelFunc
	worker                sync.WaitGroup
	isRunning, isComplete atomic.Bool
	// retryAt belongs to the worker while isRunning is true.
	retryAt time.Time
}

func (s *Synchronizer) getRebuildProgress() recovery.Progress {
	switch r := &s.rebuild; {
	case r.isRunning.Load():
		return recovery.Running
	case r.isComplete.Load():
		return recovery.Succeeded
	case time.Now().Before(r.retryAt) || s.storage.log.EarliestHeight() > 1:
		return recovery.Unavailable
	}
	return recovery.Due
}

// startRebuild requires that the rebuild is due.
func (s *Synchronizer) startRebuild(ctx context.Context) {
	r, home, logger := &s.rebuild, s.options.Home, s.options.Logger
	logger.Warn("rebuilding the state from genesis", "height", s.storage.log.Height())
	ctx, cancel := context.WithCancel(ctx)
	r.cancel = cancel
	r.isRunning.Store(true)
	r.worker.Go(func() {
		defer r.isRunning.Store(false)
		defer cancel()
		startedAt := time.Now()
		err := datadir.StageState(home, func(directory string) error { return s.executeLog(ctx, directory) })
		r.retryAt = time.Now().Add(max(time.Since(startedAt), minRetryInterval))
		if r.isComplete.Store(err == nil); err != nil && ctx.Err() == nil {
			logger.Error("cannot rebuild the state from genesis", "error", errors.Join(err, datadir.DiscardStagedState(home)))
		}
	})
}

func (s *Synchronizer) executeLog(ctx context.Context, directory string) error {
	if err := importGenesisState(directory, s.document, s.options.Config.GenesisBalances); err != nil {
		return err
	}
	store, err := state.Open(vfs.OS, directory, state.Options{})
	if err != nil {
		return err
	}
	_, err = chain.OpenUnlessCanceled(s.genesis, s.options.Registry, store, s.storage.log, ctx.Err)
	return errors.Join(err, store.Close())
}

// finishRebuild stops the rebuild. It uses a complete one if isNeeded, and deletes any other.
func (s *Synchronizer) finishRebuild(isNeeded bool) error {
	if s.rebuild.cancel == nil {
		return nil
	}
	s.rebuild.cancel()
	s.rebuild.worker.Wait()
	if isComplete := s.rebuild.isComplete.Swap(false); !isNeeded || !isComplete {
		return datadir.DiscardStagedState(s.options.Home)
	}
	s.options.Logger.Info("rebuilt the state from genesis", "height", s.storage.log.Height())
	return datadir.ActivateStagedState(s.options.Home)
}
