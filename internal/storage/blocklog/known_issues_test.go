package blocklog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestAbandonedBlockBelowASnapshotIsNotServed(t *testing.T) {
	fs := memfs.New()
	kept, abandoned := createFork(t, 5)
	require.NoError(t, abandoned.replaceLog(fs, 20).Close())
	require.NoError(t, fs.RemoveAll(logDirectory))
	log := kept.createLog(fs, smallBlockFiles, 5)
	require.NoError(t, kept.installSnapshot(log, 35, 40))
	separateBlocks(t, log)
	kept.requirePrunedBlocks(log, 5)

	_, err := ReadPruned(log, archiveDirectory, 6, (*Log).ReadRecord)
	knownissue.ExpectFailure(t, "served the abandoned block", func(t require.TestingT) {
		require.ErrorIs(t, err, ErrPruned, "served the abandoned block")
	})
}

// The index runs of the newest file lack the IDs of the pruned blocks, and only the next Append seals that file.
func TestBackfillNeedsNoNewBlock(t *testing.T) {
	fs, chain := memfs.New(), newTestChain(t, 30)
	log := chain.createLog(fs, singleBlockFile, 20)
	log.RequestSeal()
	require.NoError(t, chain.appendThrough(log, 30))
	require.NoError(t, log.Prune(21, archiveDirectory))

	_, err := log.Backfill(Source{
		Throttle: func(int64) error { return nil },
		FetchRecord: func(height uint64, _ bool) (*Record, error) {
			return ReadPruned(log, archiveDirectory, height, (*Log).ReadRecord)
		},
	})
	knownissue.ExpectFailure(t, ErrNotSealed.Error(), func(t require.TestingT) { require.NoError(t, err) })
}
