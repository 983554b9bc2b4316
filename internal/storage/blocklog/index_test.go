package blocklog

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

func TestTableMatchesMapAndStaysSorted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		root, expected := newTable(minTableCapacity, 0), map[uint64][]Location{}
		referenceHeight := rapid.Uint64Range(1, 1000).Draw(t, "wraparound count") << heightBits
		for _, hash := range rapid.SliceOfN(rapid.Uint64Range(1, 1<<hashBits-1), 20, 300).Draw(t, "hashes") {
			location := Location{
				Height: referenceHeight + uint64(rapid.IntRange(-protocol.MaxValidityMs, protocol.MaxValidityMs).Draw(t, "distance")),
				Index:  rapid.Uint32Max(protocol.MaxBlockTransactions-1).Draw(t, "index"),
			}
			root.insertEntry(newEntry(hash, location), 16)
			expected[hash] = append(expected[hash], location)
		}
		for hash, expectedLocations := range expected {
			var actual []Location
			for _, match := range root.findEntries(hash) {
				actual = append(actual, match.getLocation(referenceHeight))
			}
			require.ElementsMatch(t, expectedLocations, actual)
		}
		var entries []entry
		for _, leaf := range root.appendLeaves(nil) {
			entries = append(entries, leaf.collectEntries()...)
		}
		require.True(t, slices.IsSortedFunc(entries, func(a, b entry) int { return cmp.Compare(a.getHash(), b.getHash()) }))
	})
}

func TestIDsWithEqualHashesAreDistinguished(t *testing.T) {
	chain, log := newTestChain(t, 0), openLog(t, memfs.New(), singleBlockFile)
	record := chain.addBlock(1000, 2*pageEntryCount, 0)
	for index := range record.Results {
		copy(record.Results[index].ID[:24], record.Results[0].ID[:])
	}
	absentID := record.Results[0].ID
	absentID[protocol.TransactionIDSize-1]++
	require.NoError(t, chain.installSnapshot(log, 1, 1))
	for _, storage := range []string{"memory", "disk"} {
		for index := 0; index < len(record.Results); index += 17 {
			location, _, err := log.FindTransaction(record.Results[index].ID)
			require.NoError(t, err)
			require.Equal(t, Location{1, uint32(index)}, location, storage)
		}
		_, isFound, err := log.FindTransaction(absentID)
		require.NoError(t, err)
		require.False(t, isFound, storage)
		require.NoError(t, log.Append(chain.addBlock(1000, 0, 0)))
		require.Empty(t, log.index.buckets)
	}
}

func TestSimultaneousExpiryIsWrittenOverSeveralRecords(t *testing.T) {
	t.Parallel()
	fs, chain, options := memfs.New(), newTestChain(t, 0), Options{RunSize: 1024, BlockFileSize: 30_000, Seed: 1}
	chain.addBlock(1000, 5000, 0)
	chain.addBlock(24*3600*1000, 0, 0)
	chain.createLog(fs, options, 2)
	fs.Crash(0)
	options.Seed++
	log := openLog(t, fs, options)
	require.Len(t, log.index.buckets, 1)
	for range 5 {
		require.NoError(t, log.Append(chain.addBlock(1, 0, 0)))
		require.Less(t, int(log.view.Load().active.getLastSummary().sections[sectionRunPages].size), 2*options.RunSize*entrySize)
	}
	require.Empty(t, log.index.buckets)
	chain.requireMatches(log)
}

func TestAbsentUnexpiredIDNeedsNoFile(t *testing.T) {
	fs, chain := memfs.New(), newTestChain(t, 0)
	chain.addBlock(1000, 1000, 0)
	log := chain.createLog(fs, singleBlockFile, 1)
	require.NoError(t, fs.RemoveAll(logDirectory))
	executed, err := log.FindExecuted(chain.addBlock(1, 1000, 0).Transactions, 2)
	require.NoError(t, err)
	require.Empty(t, executed)
}

func TestNeverExecutedRequiresWholeValidityWindow(t *testing.T) {
	chain := newTestChain(t, 14)
	log := chain.createLog(memfs.New(), smallBlockFiles, 3)
	requireNeverExecuted := func(expected bool, expiryMs uint64) {
		t.Helper()
		actual, err := checkNeverExecuted(log, chain.newTransaction(expiryMs).ID())
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	requireNeverExecuted(true, genesisTimeMs)
	require.NoError(t, chain.installSnapshot(log, 9, 12))
	require.NoError(t, chain.appendThrough(log, 14))
	firstCoveredMs := chain.records[8].Header.TimeMs + protocol.MaxValidityMs
	requireNeverExecuted(false, firstCoveredMs-1)
	requireNeverExecuted(true, firstCoveredMs)
	requireNeverExecuted(true, chain.timeMs-1)
	requireNeverExecuted(false, chain.timeMs)
}

func TestFindExecutedCoversEveryProbeBatch(t *testing.T) {
	log, record := openLog(t, memfs.New(), Options{}), newTestChain(t, 0).addBlock(1, 3*probeBatchSize, 0)
	require.NoError(t, log.Append(record))
	for count := range len(record.Transactions) + 1 {
		executed, err := log.FindExecuted(record.Transactions[:count], 2)
		require.NoError(t, err)
		require.Len(t, executed, count)
	}
}
