package state

import (
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol/trie"
)

// transferChunks adds up to maxCount chunks out of order, with frequent savepoints.
func transferChunks(importer *Importer, source *View, maxCount int) (chunkCount int, err error) {
	importer.SetTarget(source.Height(), source.Root())
	for ; err == nil && chunkCount < maxCount && !importer.IsComplete(); chunkCount++ {
		missing := importer.ListMissing(3)
		err = transferChunk(importer, source, missing[chunkCount%len(missing)])
		if err == nil && chunkCount%3 == 2 {
			err = importer.store.WriteSavepoint()
		}
	}
	return chunkCount, err
}

func transferChunk(importer *Importer, source *View, prefix trie.Prefix) error {
	known, listErr := importer.ListLeaves(prefix, 20)
	chunk, omittedIndexes, readErr := source.ReadPartialChunk(prefix, known)
	if err := errors.Join(listErr, readErr); err != nil {
		return err
	}
	var omitted []trie.KnownLeaf
	for _, index := range omittedIndexes {
		omitted = append(omitted, known[index])
	}
	subtrees, err := chunk.VerifyPartial(source.Root(), omitted)
	if err != nil {
		return err
	}
	return importer.AddVerifiedChunk(chunk, subtrees)
}

func synchronize(fs vfs.FS, source *View, options Options) (chunkCount int, err error) {
	importer, err := OpenImporter(fs, testDirectory, options)
	if err != nil {
		return 0, err
	}
	if chunkCount, err = transferChunks(importer, source, math.MaxInt); err == nil {
		err = importer.Finish()
	}
	return chunkCount, errors.Join(err, importer.Close())
}

func TestImporterFollowsChangingTarget(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		random, contents, options := newGenerator(rapid.Uint64().Draw(t, "seed")), model{}, drawOptions(t)
		source, fs := openTestStore(t, importModel(t, contents), options), memfs.New()
		for range 4 {
			writes := random.drawWrites(contents, 50)
			contents.applyWrites(writes)
			require.NoError(t, commitWrites(source, writes))
			importer, err := OpenImporter(fs, testDirectory, options)
			require.NoError(t, err)
			_, err = transferChunks(importer, source.latest, random.IntN(30))
			require.NoError(t, err)
			require.NoError(t, importer.Close())
			_, err = Open(fs, testDirectory, options)
			require.ErrorIs(t, err, ErrImportIncomplete)
		}
		_, err := synchronize(fs, source.latest, options)
		require.NoError(t, err)
		require.Equal(t, uint64(4), requireIntact(t, fs).Height)
		requireContents(t, contents, openTestStore(t, fs, options).latest, contents.listEntries())
	})
}

func TestImporterKeepsMatchingSubtrees(t *testing.T) {
	contents, keys := newBalances(16_000, 1)
	source, fs := openTestStore(t, importModel(t, contents), faultOptions), memfs.New()
	fullCount, err := synchronize(fs, source.latest, Options{})
	require.NoError(t, err)
	require.GreaterOrEqual(t, fullCount, 64)

	require.NoError(t, commitWrites(source, []trie.Entry{{Key: keys[0], Value: []byte{9}}}))
	repairCount, err := synchronize(fs, source.latest, Options{})
	require.NoError(t, err)
	require.LessOrEqual(t, repairCount, 8, "one chunk per level of the differing path")
	require.Equal(t, source.latest.Root(), requireIntact(t, fs).Root)
}

func TestImporterResumesAfterPowerLossAtEveryOperation(t *testing.T) {
	t.Parallel()
	diverged, _ := newBalances(700, 1)
	contents, _ := newBalances(2000, 2)
	source := openTestStore(t, importModel(t, contents), faultOptions)
	require.NoError(t, commitWrites(source, nil))
	var chunkCount int
	runImport := func(fs *memfs.FS) (err error) {
		chunkCount, err = synchronize(fs, source.latest, faultOptions)
		return err
	}
	for _, initial := range []*memfs.FS{memfs.New(), importModel(t, diverged)} {
		resumedChunkCounts := map[int]bool{}
		failAtEveryOperation(t, initial, runImport, func(fs *memfs.FS, index uint64) {
			fs.Crash(index)
			if summary, err := Verify(fs, testDirectory); !errors.Is(err, ErrImportIncomplete) && !errors.Is(err, ErrNotInitialized) {
				require.NoError(t, err)
				require.Equal(t, []model{diverged, contents}[summary.Height].computeRoot(), summary.Root)
			}
			require.NoError(t, runImport(fs))
			resumedChunkCounts[chunkCount] = true
			require.Equal(t, source.latest.Root(), requireIntact(t, fs).Root)
		})
		require.Greater(t, len(resumedChunkCounts), 2, "a later crash must leave fewer chunks to request")
	}
}

func TestImporterRefusesInvalidChunkAndIgnoresDuplicate(t *testing.T) {
	contents, keys := newBalances(1000, 1)
	source := openTestStore(t, importModel(t, contents), faultOptions).latest
	_, err := source.ReadChunk(trie.NewPrefix(keys[0], 100))
	require.ErrorContains(t, err, "no subtree at prefix")
	chunk, err := source.ReadChunk(trie.Prefix{})
	require.NoError(t, err)

	importer, err := OpenImporter(memfs.New(), testDirectory, Options{})
	require.NoError(t, err)
	require.False(t, importer.IsComplete())
	importer.SetTarget(0, source.Root())
	chunk.Entries[len(chunk.Entries)-1]++
	require.ErrorIs(t, importer.AddChunk(chunk), trie.ErrInvalidProof)
	require.Zero(t, importer.GetProgress())
	chunk.Entries[len(chunk.Entries)-1]--
	for range 2 {
		require.NoError(t, importer.AddChunk(chunk))
		require.InDelta(t, math.Ldexp(1, -chunk.Prefix.Depth), importer.GetProgress(), 1e-9)
	}
	require.ErrorIs(t, importer.Finish(), ErrImportIncomplete)
}
