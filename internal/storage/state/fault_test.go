package state

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

var faultOptions = Options{CacheSize: 1, HasManualSavepoints: true, maxChildCount: 6, maxChunkPageCount: 4}

// history plays the block log: the writes and the certified root of each height.
type history struct {
	options Options
	genesis *memfs.FS
	blocks  [][]trie.Entry
	roots   []protocol.Hash
	// upgradeHeight, unless it is zero, is the height after which the format is upgraded.
	upgradeHeight uint64
}

func newHistory(t *testing.T, seed uint64) *history {
	t.Helper()
	return buildHistory(t, seed, generator.drawWrites)
}

func buildHistory(t *testing.T, seed uint64, drawWrites func(generator, model, int) []trie.Entry) *history {
	t.Helper()
	random := newGenerator(seed)
	contents, _ := newBalances(600, seed)
	h := &history{options: faultOptions, genesis: importModel(t, contents), roots: []protocol.Hash{contents.computeRoot()}}
	for range 12 {
		writes := drawWrites(random, contents, 20)
		contents.applyWrites(writes)
		h.blocks, h.roots = append(h.blocks, writes), append(h.roots, contents.computeRoot())
	}
	return h
}

// replayBlocks commits the blocks that the store lacks until the first error. It
// returns the height of the last successful savepoint.
func (h *history) replayBlocks(fs vfs.FS) (durableHeight uint64, err error) {
	store, err := Open(fs, testDirectory, h.options)
	if err != nil {
		return 0, err
	}
	for height := store.latest.height; err == nil && height < uint64(len(h.blocks)); height++ {
		if h.upgradeHeight > 0 && height >= h.upgradeHeight {
			store.UpgradeFormat()
		}
		if err = commitWrites(store, h.blocks[height]); err == nil && height%2 == 1 {
			err = store.WriteSavepoint()
		}
	}
	return store.GetStatistics().SavepointHeight, errors.Join(err, store.Close())
}

func (h *history) requireRecovery(t *testing.T, fs vfs.FS, durableHeight uint64) {
	t.Helper()
	summary := requireIntact(t, fs)
	require.GreaterOrEqual(t, summary.Height, durableHeight)
	require.Equal(t, h.roots[summary.Height], summary.Root)
	_, err := h.replayBlocks(fs)
	require.NoError(t, err)
	require.Equal(t, h.roots[len(h.blocks)], requireIntact(t, fs).Root)
}

// failAtEveryOperation calls run on a copy of initial whose disk fails at the first
// mutating operation, then at the second, and so on, and check after each failure.
func failAtEveryOperation(t *testing.T, initial *memfs.FS, run func(*memfs.FS) error, check func(fs *memfs.FS, index uint64)) {
	t.Helper()
	for index := 0; ; index++ {
		fs := initial.Clone()
		fs.FailAfter(index)
		err := run(fs)
		if err == nil {
			require.Greater(t, index, 10)
			return
		}
		require.ErrorIs(t, err, memfs.ErrInjected)
		check(fs, uint64(index))
	}
}

func TestPowerLossAtEveryOperationKeepsLastSavepoint(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		newHistory(t, seed).checkPowerLosses(t, seed)
	}
}

func TestPowerLossWithDirectIOAndDeltasKeepsLastSavepoint(t *testing.T) {
	t.Parallel()
	for seed := range countSeeds(3) {
		for _, h := range []*history{newHistory(t, seed), buildHistory(t, seed, generator.drawBalanceWrites)} {
			h.options.maxBufferedSize, h.options.CacheSize = 1, 4*pageSize
			h.checkPowerLosses(t, seed)
		}
	}
}

func (h *history) checkPowerLosses(t *testing.T, seed uint64) {
	t.Helper()
	var durableHeight uint64
	failAtEveryOperation(t, h.genesis, func(fs *memfs.FS) (err error) {
		durableHeight, err = h.replayBlocks(fs)
		return err
	}, func(fs *memfs.FS, index uint64) {
		fs.Crash(seed * (index + 1))
		h.requireRecovery(t, fs, durableHeight)
	})
}

// A killed process leaves unsynced changes that the next one sees and that a power
// loss can still undo.
func TestPowerLossSoonAfterKillKeepsLastSavepoint(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		newHistory(t, seed).checkPowerLossesAfterKills(t)
	}
}

func (h *history) checkPowerLossesAfterKills(t *testing.T) {
	t.Helper()
	var durableHeight uint64
	failAtEveryOperation(t, h.genesis, func(fs *memfs.FS) (err error) {
		durableHeight, err = h.replayBlocks(fs)
		return err
	}, func(fs *memfs.FS, _ uint64) {
		fs.Kill()
		fs.FailAfter(4)
		reopenedHeight, _ := h.replayBlocks(fs)
		fs.Crash(0)
		h.requireRecovery(t, fs, max(durableHeight, reopenedHeight))
	})
}

func TestImportIsAtomic(t *testing.T) {
	contents, _ := newBalances(500, 1)
	runImport := func(fs *memfs.FS) error {
		_, err := Import(fs, testDirectory, 7, contents.streamEntries())
		return err
	}
	for seed := range uint64(10) {
		failAtEveryOperation(t, memfs.New(), runImport, func(fs *memfs.FS, _ uint64) {
			fs.Crash(seed)
			if _, err := Verify(fs, testDirectory); errors.Is(err, ErrNotInitialized) {
				require.NoError(t, runImport(fs))
			}
			summary := requireIntact(t, fs)
			require.Equal(t, uint64(7), summary.Height)
			require.Equal(t, contents.computeRoot(), summary.Root)
		})
	}
}

func TestFullDiskStopsCommitsAndLosesNoSavepoint(t *testing.T) {
	original, _ := newBalances(1000, 1)
	changed, _ := newBalances(1000, math.MaxUint64) // Too different for deltas, so every leaf needs a page.
	initial := importModel(t, original)
	for freeSize := int64(0); freeSize < initial.UsedSize()-pageSize; freeSize += 7001 {
		fs := initial.Clone()
		fs.SetCapacity(initial.UsedSize() + freeSize)
		store := openTestStore(t, fs, Options{CacheSize: 1})
		require.NoError(t, commitWrites(store, changed.listEntries()))
		// The savepoint starts at a random height, and any later commit may report its failure.
		for store.savepointResult == nil {
			require.Less(t, store.latest.height, uint64(savepointBlockCount))
			require.NoError(t, commitWrites(store, nil))
		}
		require.ErrorIs(t, store.WriteSavepoint(), syscall.ENOSPC)
		fs.SetCapacity(memfs.Unlimited)
		require.ErrorIs(t, commitWrites(store, nil), syscall.ENOSPC)
		requireContents(t, changed, store.latest, nil)
		require.ErrorIs(t, store.Close(), syscall.ENOSPC)
		require.Equal(t, original.computeRoot(), requireIntact(t, fs).Root)

		store = openTestStore(t, fs, Options{})
		require.NoError(t, commitWrites(store, changed.listEntries()))
		require.NoError(t, store.Close())
		require.Equal(t, changed.computeRoot(), requireIntact(t, fs).Root)
	}
}

func TestManualSavepointsAreDeterministic(t *testing.T) {
	h := newHistory(t, 1)
	first, second := h.genesis.Clone(), h.genesis.Clone()
	h.requireRecovery(t, first, 0)
	h.requireRecovery(t, second, 0)
	require.Equal(t, first.OperationCount(), second.OperationCount())
	require.Equal(t, readTestFile(t, first, testPagePath), readTestFile(t, second, testPagePath))
}

func readTestFile(t require.TestingT, fs vfs.FS, path string) []byte {
	data, err := vfs.ReadFile(fs, path)
	require.NoError(t, err)
	return data
}

// corruptFiles flips bits, misdirects a write, truncates or deletes the page file.
func corruptFiles(t *testing.T, fs *memfs.FS, random generator) {
	t.Helper()
	pages := readTestFile(t, fs, testPagePath)
	drawPage := func() []byte { return pages[random.IntN(len(pages)/pageSize)*pageSize:][:pageSize] }
	switch random.IntN(12) {
	case 0:
		require.NoError(t, fs.FlipBit(testManifestPath, random.Int64N(8*int64(len(readTestFile(t, fs, testManifestPath))))))
	case 1:
		require.NoError(t, fs.Remove(testPagePath))
		return
	case 2:
		pages = pages[:random.IntN(len(pages))]
	case 3, 4, 5:
		copy(drawPage(), drawPage())
	default:
		for range 1 + random.IntN(6) {
			drawPage()[random.IntN(pageSize>>random.IntN(11))] ^= 1 << random.IntN(8)
		}
	}
	require.NoError(t, vfs.WriteFileAtomically(fs, testPagePath, pages))
}

// readAllValues requires that each read returns the expected value or ErrCorrupt.
func readAllValues(t *testing.T, fs vfs.FS, expected model) (firstErr error) {
	t.Helper()
	store, err := Open(fs, testDirectory, Options{})
	if err != nil {
		return err
	}
	for key, expectedValue := range expected {
		if values, err := store.latest.GetMany([]protocol.Hash{key}); errors.Is(err, ErrCorrupt) {
			firstErr = cmp.Or(firstErr, err)
		} else {
			require.Equal(t, [][]byte{expectedValue}, values)
		}
	}
	_, err = store.latest.Stage(expected.listEntries())
	require.Equal(t, firstErr != nil, errors.Is(err, ErrCorrupt))
	requireNoPins(t, store)
	require.NoError(t, store.Close())
	return firstErr
}

func TestCorruptionIsDetectedAndRepaired(t *testing.T) {
	t.Parallel()
	random, contents, intact := newGenerator(1), model{}, importModel(t, model{})
	for range 100 {
		contents[random.drawKey()] = random.drawValue()
	}
	source := openTestStore(t, intact, faultOptions)
	require.NoError(t, commitWrites(source, contents.listEntries()))
	require.NoError(t, source.WriteSavepoint())
	checkCorruptions(t, source, intact, contents, random)
}

func TestCorruptionBelowDeltasIsDetectedAndRepaired(t *testing.T) {
	t.Parallel()
	random := newGenerator(1)
	contents, _ := newBalances(700, 1)
	intact := importModel(t, contents)
	source, writes := openTestStore(t, intact, Options{}), random.drawBalanceWrites(contents, 60)
	require.NoError(t, commitWrites(source, writes))
	require.NoError(t, source.WriteSavepoint())
	contents.applyWrites(writes)
	checkCorruptions(t, source, intact, contents, random)
}

func checkCorruptions(t *testing.T, source *Store, intact *memfs.FS, contents model, random generator) {
	t.Helper()
	detectedCount := 0
	for range 200 {
		fs := intact.Clone()
		corruptFiles(t, fs, random)
		readErr := readAllValues(t, fs, contents)
		if _, err := Verify(fs, testDirectory); err != nil || readErr != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			require.ErrorIs(t, readErr, ErrCorrupt)
			detectedCount++
		}
		_, err := synchronize(fs, source.latest, faultOptions)
		require.NoError(t, err)
		require.Equal(t, source.latest.Root(), requireIntact(t, fs).Root)
	}
	require.Greater(t, detectedCount, 150, "only damage to padding is harmless")
}

func FuzzDecodePages(f *testing.F) {
	contents, _ := newBalances(200, 1)
	for page := range slices.Chunk(readTestFile(f, importModel(f, contents), testPagePath), pageSize) {
		f.Add(page[:pageSize-checksum.Size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for level := range uint16(2) {
			contents, err := unwrapPages(checksum.Append(slices.Clone(data)), level == 0)
			var v verifier
			decoded := pendingNode{child: child{reference: reference{level: level}}}
			decoded.node = node{contents: contents, hashes: make([]byte, topHashesSize)}
			if err = cmp.Or(err, v.addNode(&decoded)); err == nil {
				v.computeHashes()
				err = decoded.checkHash()
			}
			require.Error(t, err, "no node has the zero hash")
		}
	})
}

func FuzzDecodeManifest(f *testing.F) {
	for _, format := range []uint32{initialFormat, overlayFormat} {
		seed, _ := checksum.Strip((&manifest{format: format, height: 3, pageUsage: pageUsage{livePages: pageSet{5}}}).encode())
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		encoded := checksum.Append(slices.Clone(data))
		if decoded, err := decodeManifest(encoded); err == nil {
			require.Equal(t, encoded, decoded.encode())
		}
	})
}
