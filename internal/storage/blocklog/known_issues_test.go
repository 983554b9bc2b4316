package blocklog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestBackfillReachesTheOldestSurvivingBlock(t *testing.T) {
	chain := newTestChain(t, 30)
	log := chain.createLog(memfs.New(), smallBlockFiles, 30)
	require.NoError(t, log.Prune(7, ""))
	survivingHeight := log.EarliestHeight()
	require.NoError(t, log.Prune(15, ""))
	require.Greater(t, log.EarliestHeight(), survivingHeight)
	source := chain.newSource()
	source.FetchRecord = func(height uint64, includesTransactions bool) (*Record, error) {
		if height < survivingHeight {
			return nil, ErrPruned
		}
		return chain.newSource().FetchRecord(height, includesTransactions)
	}
	var err error
	for err == nil {
		_, err = log.Backfill(source)
	}
	require.ErrorIs(t, err, ErrPruned)
	knownissue.ExpectFailure(t, "surviving blocks are missing", func(t require.TestingT) {
		require.Equal(t, survivingHeight, log.EarliestHeight(), "surviving blocks are missing")
	})
}
