package node

import (
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/synchronization/recovery"
)

func TestRebuildDoesNotPreemptAMutualRepair(t *testing.T) {
	// A peer resumes on its damaged state within 20 s, and then needs time to open it.
	const offerTimeout = 30 * time.Second
	synctest.Test(t, func(t *testing.T) {
		log, err := blocklog.Open(memfs.New(), "/blocks", blocklog.Options{})
		require.NoError(t, err)
		s := &Synchronizer{options: Options{Home: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, storage: &storage{log: log}}
		s.options.Config = &config.Config{GenesisBalances: filepath.Join(s.options.Home, "balances")}
		s.request = &recovery.Request{Cause: recovery.CauseStateDamaged}
		runPlan, startedAt := s.newPlanRunner(), time.Now()
		hasStartedRebuildWithin := func(duration time.Duration) bool {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(time.Second) {
				require.False(t, runPlan(t.Context(), recovery.Offers{Elapsed: time.Since(startedAt)}))
			}
			s.rebuild.worker.Wait()
			return s.rebuild.cancel != nil
		}

		require.False(t, hasStartedRebuildWithin(offerTimeout))
		require.True(t, hasStartedRebuildWithin(2*minRetryInterval))
	})
}
