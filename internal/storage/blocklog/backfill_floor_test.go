package blocklog

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
)

func (c *testChain) newSourceFrom(firstHeight uint64) Source {
	source := c.newSource()
	source.FetchRecord = func(height uint64, includesTransactions bool) (*Record, error) {
		if height < firstHeight {
			return nil, ErrPruned
		}
		return c.newSource().FetchRecord(height, includesTransactions)
	}
	return source
}

func TestBackfillReachesTheOldestSurvivingBlock(t *testing.T) {
	chain := newTestChain(t, 30)
	log := chain.createLog(memfs.New(), smallBlockFiles, 30)
	require.NoError(t, log.Prune(7, ""))
	survivingHeight := log.EarliestHeight()
	require.NoError(t, log.Prune(15, ""))
	require.Greater(t, log.EarliestHeight(), survivingHeight)
	source := chain.newSourceFrom(survivingHeight)
	var err error
	for err == nil {
		_, err = log.Backfill(source)
	}
	require.ErrorIs(t, err, ErrPruned)
	require.Equal(t, survivingHeight, log.EarliestHeight(), "surviving blocks are missing")
}

// The floor is before, in and after the gap and the window of a snapshot.
func TestBackfillIndexesOlderBlocksThatReturn(t *testing.T) {
	for floorHeight := uint64(2); floorHeight <= 14; floorHeight++ {
		for _, maxCallCount := range []int{2, 4, 100} {
			fs, chain := memfs.New(), newTestChain(t, 30)
			log := chain.createLog(fs, smallBlockFiles, 3)
			require.NoError(t, errors.Join(chain.installSnapshot(log, 10, 13), chain.appendThrough(log, 30)))
			var err error
			for callCount := 0; callCount < maxCallCount && err == nil && log.EarliestHeight() > 1; callCount++ {
				_, err = log.Backfill(chain.newSourceFrom(floorHeight))
				chain.requireNoWrongAnswer(log)
				chain.requireNoWrongAnswer(openLog(t, fs.Clone(), smallBlockFiles))
			}
			if maxCallCount == 100 {
				require.LessOrEqual(t, log.EarliestHeight(), floorHeight)
			}
			for log.EarliestHeight() > 1 {
				require.NoError(t, chain.backfillBlockFile(log))
				chain.requireNoWrongAnswer(log)
			}
			chain.requireMatches(log)
		}
	}
}
