package datadir

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/synchronization/history"
	"nerova.example/ledger/protocol"
)

// A follower replaces its log without an override, and then prunes the kept chain into the same directory.
func TestFollowerServesNoAbandonedUnarchivedBlock(t *testing.T) {
	source := createPrunedNode(t)
	directory := config.UnarchivedDirectory(source.home)
	abandoned, err := blocklog.ReadPruned(source.chain.Log(), directory, 1, (*blocklog.Log).ReadRecord)
	require.NoError(t, err)
	log, err := blocklog.Open(vfs.OS, t.TempDir(), blocklog.Options{BlockFileSize: 1})
	require.NoError(t, err)
	defer log.Close()
	header := abandoned.Header
	for range 4 {
		header.TimeMs += 2 * protocol.MaxValidityMs
		require.NoError(t, log.Append(&blocklog.Record{CertifiedHeader: *apitest.NewCommittee(t, 1).CertifyHeader(source.document.Hash(), header)}))
		header.Height, header.ParentHash = header.Height+1, header.ComputeHash()
	}
	require.NoError(t, log.Prune(2, directory))
	require.EqualValues(t, 2, log.EarliestHeight())
	runRetainer(t, log, directory)
	served, err := blocklog.ReadPruned(log, directory, 1, (*blocklog.Log).ReadRecord)
	require.NoError(t, err)
	require.NotEqual(t, abandoned.Header, served.Header, "served the abandoned block")
}

func TestRestoreReinstatesNoAbandonedUnarchivedFile(t *testing.T) {
	source := createPrunedNode(t)
	backup, _ := source.writeBackup(t, Backup{})
	home := source.createEmptyHome(t)
	_, err := Restore(t.Context(), backup, home, RestoreOptions{})
	require.NoError(t, err)
	require.NoError(t, moveAbandonedFiles(home, 0))
	_, err = Restore(t.Context(), backup, home, RestoreOptions{})
	require.NoError(t, err)
	files, err := listUnarchivedFiles(home)
	require.NoError(t, err)
	require.Empty(t, files, "the abandoned file is back")
}

func TestOverrideKeepsTheCommonBlocksOfAnUnarchivedFile(t *testing.T) {
	home := t.TempDir()
	directory := config.UnarchivedDirectory(home)
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{})
	require.NoError(t, err)
	defer log.Close()
	for height := uint64(1); height <= 7; height++ {
		if height == 5 {
			log.RequestSeal()
		}
		header := protocol.Header{Height: height, TimeMs: height * 2 * protocol.MaxValidityMs}
		require.NoError(t, log.Append(&blocklog.Record{CertifiedHeader: *apitest.NewCommittee(t, 1).CertifyHeader(protocol.Hash{}, header)}))
	}
	require.NoError(t, log.Prune(5, directory))

	require.NoError(t, moveAbandonedFiles(home, 2))
	for height := uint64(1); height <= 4; height++ {
		_, err := blocklog.ReadPruned(log, directory, height, (*blocklog.Log).ReadRecord)
		require.Equal(t, height <= 2, err == nil, "height %d: %v", height, err)
		_, err = blocklog.ReadPruned(log, filepath.Join(directory, blocklog.AbandonedName), height, (*blocklog.Log).ReadRecord)
		require.NoError(t, err)
	}
}

// runRetainer runs the Retainer of a node without peers for ten seconds of virtual time.
func runRetainer(t *testing.T, log *blocklog.Log, unarchivedDirectory string) {
	validators, err := protocol.NewValidatorSet([]protocol.Validator{{PublicKey: protocol.GenerateKey().PublicKey(), Power: 1, Operator: "operator"}})
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		retainer, err := history.NewRetainer(history.Config{
			Log: log, Retention: nodeinfo.RetentionBudget, UnarchivedDirectory: unarchivedDirectory, Prune: log.Prune, Logger: slog.New(slog.DiscardHandler),
			ListVolumes:   func() ([]vfs.Volume, error) { return []vfs.Volume{{TotalSize: 1 << 40, AvailableSize: 1 << 40}}, nil },
			GetValidators: func() *protocol.ValidatorSet { return validators },
		})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		retainer.Run(ctx)
	})
}
