package blocklog

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
)

func TestSnapshotInstallationIsAtomic(t *testing.T) {
	for name, initialHeight := range map[string]int{"empty log": 0, "gap": 3, "overlap": 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			initial, chain := memfs.New(), newTestChain(t, 14)
			chain.createLog(initial, smallBlockFiles, initialHeight)
			crashAtEveryOperation(t, initial, func(fs *memfs.FS) error {
				log, err := Open(fs, logDirectory, smallBlockFiles)
				if err != nil {
					return err
				}
				return chain.installSnapshot(log, 9, 12)
			}, func(fs *memfs.FS) {
				log := openLog(t, fs, smallBlockFiles)
				require.Contains(t, []int{initialHeight, 12}, int(log.Height()))
				chain.requireMatches(log)
				require.NoError(t, chain.installSnapshot(log, 9, 12))
				require.EqualValues(t, 13, log.EarliestHeight())
				require.NoError(t, chain.appendThrough(log, 14))
				chain.requireMatches(log)
				for _, older := range chain.records[:initialHeight] {
					_, err := log.ReadRecord(older.Header.Height)
					require.NoError(t, err)
				}
			})
		})
	}
}

func TestRejectedSnapshotLeavesLogWritable(t *testing.T) {
	chain := newTestChain(t, 12)
	log := chain.createLog(memfs.New(), smallBlockFiles, 3)
	require.ErrorContains(t, chain.installSnapshot(log, 10, 12), "replay protection")
	require.ErrorIs(t, log.InstallSnapshot(nil, func(yield func(*Record, error) bool) {
		_ = yield(chain.records[5], nil) && yield(nil, io.ErrUnexpectedEOF)
	}), io.ErrUnexpectedEOF)
	require.ErrorContains(t, log.InstallSnapshot(nil, func(yield func(*Record, error) bool) {
		_ = yield(chain.records[5], nil) && yield(chain.records[11], nil)
	}), "height 12, expected 7")
	require.EqualValues(t, 3, log.Height())
	require.NoError(t, chain.appendThrough(log, 12))
	chain.requireMatches(log)
}

func TestFindWindowStart(t *testing.T) {
	log := newTestChain(t, 20).createLog(memfs.New(), smallBlockFiles, 20)
	for height, expected := range map[uint64]uint64{1: 1, 3: 1, 12: 9} {
		actual, err := log.FindWindowStart(height)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.NoError(t, log.Prune(12, ""))
	_, err := log.FindWindowStart(log.EarliestHeight() + 2)
	require.ErrorIs(t, err, ErrPruned)
}
