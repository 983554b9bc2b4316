package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/synchronization/recovery"
)

func TestSnapshotDownloadEndsARebuild(t *testing.T) {
	s := &Synchronizer{options: Options{Home: t.TempDir()}, request: &recovery.Request{}}
	var stagedDirectory string
	require.NoError(t, vfs.OS.MkdirAll(config.StateDirectory(s.options.Home)))
	require.NoError(t, datadir.StageState(s.options.Home, func(directory string) error {
		stagedDirectory = directory
		return vfs.OS.MkdirAll(directory)
	}))
	rebuildContext, cancel := context.WithCancel(t.Context())
	s.rebuild.cancel = cancel

	require.NoError(t, s.saveSnapshotTarget(7))
	require.ErrorIs(t, rebuildContext.Err(), context.Canceled)
	require.NoDirExists(t, stagedDirectory)
}
