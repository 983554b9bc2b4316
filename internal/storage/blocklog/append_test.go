package blocklog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

func TestLargeRecordIsFoundOnlyOnceItIsDurable(t *testing.T) {
	chain := newTestChain(t, 1)
	record := chain.addBlock(1000, 3*minConcurrentCount+1, 2000)
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		fs := memfs.New()
		log := chain.createLog(fs, singleBlockFile, 1)
		fs.FailAfter(operationCount)
		expectedCount := 0
		if isComplete = log.Append(record) == nil; isComplete {
			expectedCount = len(record.Transactions)
			chain.requireBodyMatches(log, record)
		}
		indexes, err := log.FindExecuted(record.Transactions, record.Header.Height+1)
		require.NoError(t, err)
		require.Len(t, indexes, expectedCount)
		for _, index := range []int{0, minConcurrentCount, len(record.Results) - 1} {
			location, isFound, err := log.FindCachedTransaction(record.Results[index].ID, func(Location) bool { return true })
			require.NoError(t, err)
			if require.Equal(t, isComplete, isFound); isFound {
				require.Equal(t, Location{record.Header.Height, uint32(index)}, location)
			}
		}
	}
}

func TestSearchDuringAppendFindsAllOrNoneOfARecord(t *testing.T) {
	chain := newTestChain(t, 0)
	for range 8 {
		chain.addBlock(700, minConcurrentCount, 1000)
	}
	log := chain.createLog(memfs.New(), singleBlockFile, 0)
	appendErr := make(chan error, 1)
	go func() { appendErr <- chain.appendThrough(log, len(chain.records)) }()
	for height := log.Height(); height < uint64(len(chain.records)) && len(appendErr) == 0; height = log.Height() {
		indexes, err := log.FindExecuted(chain.records[height].Transactions, height+2)
		require.NoError(t, err)
		require.Contains(t, []int{0, minConcurrentCount}, len(indexes))
		require.True(t, len(indexes) == 0 || log.Height() > height)
	}
	require.NoError(t, <-appendErr)
}

func TestLargeRecordWithAnotherIDIsRefused(t *testing.T) {
	chain := newTestChain(t, 0)
	record := chain.addBlock(1000, 3*minConcurrentCount, protocol.MaxValidityMs)
	record.Results[len(record.Results)-1].ID = record.Results[0].ID
	require.ErrorContains(t, chain.createLog(memfs.New(), singleBlockFile, 0).Append(record), "do not have the IDs")
}
