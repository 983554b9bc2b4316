package datadir

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/synchronization/history"
	"nerova.example/ledger/protocol"
)

func runArchiveRetainer(t *testing.T, home string, validators *protocol.ValidatorSet) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{})
		require.NoError(t, err)
		defer log.Close()
		retainer, err := history.NewRetainer(history.Config{
			Log: log, Retention: nodeinfo.RetentionArchive, Logger: slog.New(slog.DiscardHandler),
			GetValidators: func() *protocol.ValidatorSet { return validators },
			ListVolumes:   func() ([]vfs.Volume, error) { return []vfs.Volume{{TotalSize: 1 << 40, AvailableSize: 1 << 40}}, nil },
		})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		retainer.Run(ctx)
	})
}

func TestVerifyFindsThatAnArchiveHasLostItsOldestFile(t *testing.T) {
	source := createPrunedNode(t)
	home, _ := source.writeBackup(t, Backup{})
	require.NoError(t, errors.Join(os.Remove(getManifestPath(home)), os.WriteFile(config.FilePath(home), []byte("[sync]\nallow_snapshots = false\n"), 0o600)))
	runAndVerify := func() error {
		runArchiveRetainer(t, home, source.document.Checkpoint().NextValidators)
		_, err := Verify(t.Context(), home)
		return err
	}
	require.NoError(t, runAndVerify())

	paths, _ := filepath.Glob(filepath.Join(config.BlocksDirectory(home), "*.blocks"))
	require.NoError(t, os.Remove(paths[0]))
	require.ErrorContains(t, runAndVerify(), "has lost blocks 2 to 2")

	require.NoError(t, os.WriteFile(config.FilePath(home), []byte("[sync]\nallow_snapshots = true\n"), 0o600))
	_, err := Verify(t.Context(), home)
	require.NoError(t, err, "a former archive may prune")
}
