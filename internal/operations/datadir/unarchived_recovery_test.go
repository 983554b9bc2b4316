package datadir

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/synchronization/history"
	"nerova.example/ledger/internal/synchronization/snapshot"
)

func TestAbandonedBlocksLeaveTheUnarchivedFiles(t *testing.T) {
	source := createPrunedNode(t)
	require.NoError(t, moveAbandonedFiles(source.home, 1))
	files, err := listUnarchivedFiles(source.home)
	require.NoError(t, err)
	require.Len(t, files, 1, "block 1 is on the kept chain")

	home := source.createEmptyHome(t)
	opened, _, err := openNodeRecord(home)
	require.NoError(t, err)
	_, err = opened.Execute(signer.Request{Fence: new(uint64(4))})
	require.NoError(t, errors.Join(err, opened.Close(), vfs.OS.RemoveAll(config.SignerDirectory(home)),
		files[0].MoveTo(config.UnarchivedDirectory(home))))
	_, err = AbandonBlocks(home, 0)
	require.NoError(t, err)
	files, err = listUnarchivedFiles(home)
	require.NoError(t, err)
	require.Empty(t, files)
	require.FileExists(t, filepath.Join(config.UnarchivedDirectory(home), "abandoned", source.name))
}

func TestArchiveBackfillsFromTheUnarchivedFilesOfItsBackup(t *testing.T) {
	source := createPrunedNode(t)
	backup, _ := source.writeBackup(t, Backup{})
	home := source.createEmptyHome(t)
	_, err := Restore(t.Context(), backup, home, RestoreOptions{})
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{})
		require.NoError(t, err)
		defer log.Close()
		genesis, logger := source.document.Checkpoint(), slog.New(slog.DiscardHandler)
		fetcher := snapshot.NewFetcher(snapshot.FetcherConfig{Logger: logger, History: snapshot.NewGenesisChain(genesis)})
		repairer := history.NewRepairer(genesis, log, fetcher, logger)
		repairer.UnarchivedDirectory = config.UnarchivedDirectory(home)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		repairer.Run(ctx, func() bool { return true })
		require.EqualValues(t, 1, log.EarliestHeight())
	})
}
