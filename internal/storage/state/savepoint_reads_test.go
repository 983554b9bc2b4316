package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol/trie"
)

// A branch that changes its shape is written with everything dirty below it, one node at a time.
// Each patch needs its base, so on a network volume every miss would cost a whole round trip.
func TestSavepointOfAReshapedTrieReadsNoBranchThatWasCached(t *testing.T) {
	contents, keys := newBalances(600_000, 1)
	fs, random := importModel(t, model{}), newGenerator(1)
	store := openTestStore(t, fs, Options{maxChildCount: 8, HasManualSavepoints: true})
	require.NoError(t, commitWrites(store, contents.listEntries()))
	require.NoError(t, store.WriteSavepoint())
	var writes []trie.Entry
	for _, key := range keys[:12_000] {
		writes = append(writes, trie.Entry{Key: key, Value: random.drawBytes(40)})
	}
	// These keys share a prefix, as the flags of accounts do, and so deepen the trie.
	for range 5000 {
		key := random.drawKey()
		clear(key[:4])
		writes = append(writes, trie.Entry{Key: key, Value: []byte{1}})
	}
	contents.applyWrites(writes)
	require.NoError(t, commitWrites(store, writes))

	before := store.GetStatistics()
	require.NoError(t, store.WriteSavepoint())
	after := store.GetStatistics()
	require.Greater(t, after.WrittenPageCount-before.WrittenPageCount, uint64(maxUnsyncedSize/pageSize), "the savepoint must sync before its end")
	require.Zero(t, after.ReadPageCount-before.ReadPageCount)
	require.NoError(t, store.Close())
	require.Equal(t, contents.computeRoot(), requireIntact(t, fs).Root)
}
