package state

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// drawTransfers debits or credits up to count of the keys, as payments do.
func (g generator) drawTransfers(contents model, keys []protocol.Hash, count int) []trie.Entry {
	writes := model{}
	for range count {
		key, value, amount := keys[g.IntN(len(keys))], make([]byte, 32), g.Uint64N(1e8)
		if copy(value, contents[key]); g.IntN(2) == 0 {
			binary.BigEndian.PutUint64(value[24:], binary.BigEndian.Uint64(value[24:])+amount)
			amount = -amount
		}
		binary.BigEndian.PutUint64(value[8:], binary.BigEndian.Uint64(value[8:])+amount)
		writes[key] = value
	}
	return writes.listEntries()
}

// drawPayments adds to a few transfers, at times, writes that change the shape of the trie.
func (g generator) drawPayments(contents model, maxCount int) []trie.Entry {
	var keys []protocol.Hash
	for _, entry := range contents.listEntries() {
		keys = append(keys, entry.Key)
	}
	writes := g.drawTransfers(contents, keys, 1+g.IntN(maxCount))
	switch g.IntN(8) {
	case 0:
		writes[0].Value = nil
	case 1:
		writes = append(writes, trie.Entry{Key: g.drawKey(), Value: g.drawValue()})
	case 2:
		writes[0].Value[g.IntN(32)]++
	}
	return writes
}

// countLayouts counts the stored branches by their number of overlays.
func countLayouts(t *testing.T, store *Store) (counts [maxOverlayCount + 1]int) {
	t.Helper()
	var countSubtree func(r reference, depth int)
	countSubtree = func(r reference, depth int) {
		if r.isLeaf() {
			return
		}
		reader := nodeReader{pages: &store.pages}
		defer reader.releaseNodes()
		branch, err := reader.loadNode(child{reference: r}, depth)
		require.NoError(t, err)
		counts[branch.getLayout().overlayCount]++
		for index := range branch.countChildren() {
			countSubtree(branch.getReference(index).decode(), newSubtree(branch, depth).getChildDepth(index))
		}
	}
	countSubtree(store.durable.Load().root, 0)
	return counts
}

func TestOverlaysMatchModel(t *testing.T) {
	t.Parallel()
	for seed := range countSeeds(9) {
		random := newGenerator(seed)
		options := Options{CacheSize: 1, branchCacheSize: []int64{0, 1, 16 << 10}[seed%3], maxChildCount: []int{7, 3, 0}[seed/3]}
		contents, _ := newBalances(1500, seed)
		fs := importModel(t, contents)
		store := openTestStore(t, fs, options)
		store.UpgradeFormat()
		oldView, oldContents := store.AcquireView(), maps.Clone(contents)
		var hasLayout [maxOverlayCount + 1]bool
		for height := range 100 {
			writes := random.drawPayments(contents, 4)
			require.NoError(t, commitWrites(store, writes))
			require.NoError(t, store.WriteSavepoint())
			contents.applyWrites(writes)
			require.Equal(t, store.latest.Root(), requireIntact(t, fs.Clone()).Root)
			for index, count := range countLayouts(t, store) {
				hasLayout[index] = hasLayout[index] || count > 0
			}
			if height%20 < 19 {
				continue
			}
			requireContents(t, oldContents, oldView, writes)
			require.NoError(t, store.Close())
			store = openTestStore(t, fs, options)
			oldView, oldContents = store.AcquireView(), maps.Clone(contents)
			requireContents(t, contents, oldView, writes)
		}
		require.NotContains(t, hasLayout, false)
	}
}

// The history changes its format after two savepoints.
func newUpgradingHistory(t *testing.T, seed uint64) *history {
	t.Helper()
	h := buildHistory(t, seed, generator.drawPayments)
	h.upgradeHeight = 4
	h.options.maxBufferedSize = int64(seed % 2)
	return h
}

func TestPowerLossDuringAndAfterFormatUpgradeKeepsLastSavepoint(t *testing.T) {
	t.Parallel()
	for seed := range countSeeds(6) {
		h := newUpgradingHistory(t, seed)
		h.checkPowerLosses(t, seed)
		h.checkPowerLossesAfterKills(t)
	}
}

func TestFullDiskWithOverlaysKeepsLastSavepoint(t *testing.T) {
	h := newUpgradingHistory(t, 0)
	failureCount := 0
	for freeSize := int64(0); ; freeSize += 211 {
		fs := h.genesis.Clone()
		fs.SetCapacity(fs.UsedSize() + freeSize)
		durableHeight, err := h.replayBlocks(fs)
		if err == nil {
			break
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		fs.SetCapacity(memfs.Unlimited)
		if durableHeight >= h.upgradeHeight {
			h.requireRecovery(t, fs, durableHeight)
			failureCount++
		}
	}
	require.Positive(t, failureCount)
}

// openStoreWithOverlays returns a store in which most pages of the file are in use.
func openStoreWithOverlays(t *testing.T) (*Store, *memfs.FS, model) {
	t.Helper()
	random := newGenerator(1)
	contents, keys := newBalances(700, 1)
	fs := importModel(t, contents)
	store := openTestStore(t, fs, Options{})
	store.UpgradeFormat()
	for range maxOverlayCount {
		writes := random.drawTransfers(contents, keys, 5)
		require.NoError(t, commitWrites(store, writes))
		require.NoError(t, store.WriteSavepoint())
		contents.applyWrites(writes)
	}
	require.Equal(t, 1, countLayouts(t, store)[maxOverlayCount])
	return store, fs, contents
}

func TestCorruptionOfOverlaysIsDetectedAndRepaired(t *testing.T) {
	t.Parallel()
	source, intact, contents := openStoreWithOverlays(t)
	checkCorruptions(t, source, intact, contents, newGenerator(2))
}

func TestDamagedUsageFileIsRepairedWithoutChunks(t *testing.T) {
	source, intact, _ := openStoreWithOverlays(t)
	path := source.durable.Load().usageFile.getPath(testDirectory)
	encoded := readTestFile(t, intact, path)
	damages := []func(*memfs.FS) error{
		func(fs *memfs.FS) error { return fs.Remove(path) },
		func(fs *memfs.FS) error { return vfs.WriteFileAtomically(fs, path, encoded[:len(encoded)-1]) },
	}
	for bitIndex := range 8 * int64(len(encoded)) {
		damages = append(damages, func(fs *memfs.FS) error { return fs.FlipBit(path, bitIndex) })
	}
	for _, applyDamage := range damages {
		fs := intact.Clone()
		require.NoError(t, applyDamage(fs))
		_, err := Open(fs, testDirectory, Options{})
		require.ErrorIs(t, err, ErrCorrupt)
		chunkCount, err := synchronize(fs, source.latest, Options{})
		require.NoError(t, err)
		require.Zero(t, chunkCount)
		require.Equal(t, source.latest.Root(), requireIntact(t, fs).Root)
	}
}

func TestUsageFileSurvivesPowerLossAtEveryOperation(t *testing.T) {
	initial := memfs.New()
	require.NoError(t, initial.MkdirAll(testDirectory))
	var durable usageFile
	var expected []byte
	appendCount := 0
	failAtEveryOperation(t, initial, func(fs *memfs.FS) error {
		usage := pageUsage{livePages: make(pageSet, 8)}
		durable, expected = usageFile{}, nil
		for page := range uint32(12) {
			var changes usageChanges
			changes.addChange(page+1, 3)
			changes.addChange(page, -min(int(page), 2))
			usage.applyChanges(changes)
			next, err := durable.storeChanges(fs, testDirectory, &usage, changes)
			if err != nil {
				return err
			} else if next.size > next.imageSize {
				appendCount++
			}
			durable, expected = next, usage.encodeImage()
		}
		return nil
	}, func(fs *memfs.FS, index uint64) {
		if fs.Crash(index); expected != nil {
			actual, err := durable.readUsage(fs, testDirectory)
			require.NoError(t, err)
			require.Equal(t, expected, actual.encodeImage())
		}
	})
	require.Positive(t, appendCount)
}

func TestOverlaysWithEqualIDsUseDifferentPages(t *testing.T) {
	store := openTestStore(t, importModel(t, model{}), Options{})
	writer := savepointWriter{pageWriter: pageWriter{pages: &store.pages}, allocator: &allocator{}}
	var pages []uint32
	for _, id := range []byte{1, 2, 1} {
		page, err := writer.writeOverlay([]byte{0, 0, 0, id, 0, 1, 0}, uint32(id))
		require.NoError(t, err)
		pages = append(pages, page)
	}
	require.Equal(t, []uint32{0, 0, 1}, pages)
}

// In a large state, a savepoint finds one changed balance in a branch.
func TestIsolatedBalanceChangeWritesAThirdOfAPage(t *testing.T) {
	t.Parallel()
	const changesPerSavepoint, warmUpCount, measuredCount = 16, 600, 600
	random := newGenerator(1)
	contents, keys := newBalances(changesPerSavepoint*64*45, 1)
	for key, value := range contents {
		contents[key] = append(value, make([]byte, 16)...)
	}
	store := openTestStore(t, importModel(t, contents), Options{})
	store.UpgradeFormat()
	var startCount uint64
	for index := range warmUpCount + measuredCount {
		if index == warmUpCount {
			startCount = store.GetStatistics().WrittenPageCount
		}
		writes := random.drawTransfers(contents, keys, changesPerSavepoint)
		require.NoError(t, errors.Join(commitWrites(store, writes), store.WriteSavepoint()))
		contents.applyWrites(writes)
	}
	require.Less(t, store.GetStatistics().WrittenPageCount-startCount, uint64(measuredCount*changesPerSavepoint/3))
}

func FuzzApplyOverlay(f *testing.F) {
	base := encodeBranch([]child{{delta: leafDelta{1, 2}}, {}, {delta: leafDelta{3}}})
	changed := encodeBranch([]child{{delta: leafDelta{1, 2, 4}}, {}, emptyChild})
	f.Add(append([]byte{overlayPageMarker}, new(branchLayout).addOverlay(nil, changed, 0, compareChildren(base, changed))...))
	f.Fuzz(func(t *testing.T, page []byte) {
		branch := node{contents: slices.Clone(base.contents)}
		if branch.applyOverlay(findOverlay(page, 0), new(keptSizes)) == nil {
			require.NoError(t, branch.validateBranch())
			require.LessOrEqual(t, len(branch.contents), maxBranchSize)
		}
	})
}

// Few distinct hashes, pages and delta bytes make children that differ in only one of them.
func TestOverlaysReproduceEveryByteOfTheBranch(t *testing.T) {
	random, children := newGenerator(1), make([]child, 20)
	previous := encodeBranch(children)
	base, layout := previous, branchLayout{}
	var overlays [maxOverlayCount][]byte
	for range 5000 {
		switch changed := &children[random.IntN(len(children))]; random.IntN(5) {
		case 0:
			changed.hash[0] ^= 1
		case 1:
			changed.page ^= 1
		case 2:
			changed.delta = nil
		default:
			changed.delta = append(changed.delta, byte(random.IntN(2)))
		}
		next := encodeBranch(children)
		if overlay := layout.addOverlay(nil, next, 0, compareChildren(previous, next)); overlay != nil {
			overlays[layout.overlayCount-1] = overlay[overlayHeaderSize:]
		} else {
			base, layout = next, branchLayout{}
		}
		actual := node{contents: slices.Clone(base.contents)}
		for index := range layout.overlayCount {
			require.NoError(t, actual.applyOverlay(overlays[index], &layout.overlays[index].kept))
		}
		require.Equal(t, next.contents, actual.contents)
		previous = next
	}
}

// Large values make the savepoint publish branches before its end.
func TestOverlaysOfAFailedSavepointStayReadable(t *testing.T) {
	t.Parallel()
	random := newGenerator(1)
	contents, keys := newBalances(12_000, 1)
	largeValues := model{}
	for index := range 2 * maxUnsyncedSize / trie.MaxValueSize {
		key := protocol.Hash{0xff, 0xff, byte(index)}
		contents[key], largeValues[key] = random.drawBytes(trie.MaxLeafSize), make([]byte, trie.MaxValueSize)
	}
	fs := importModel(t, contents)
	store := openTestStore(t, fs, Options{branchCacheSize: 1, HasManualSavepoints: true})
	store.UpgradeFormat()
	writes := append(random.drawTransfers(contents, keys, 10), largeValues.listEntries()...)
	require.NoError(t, commitWrites(store, writes))
	contents.applyWrites(writes)
	fs.SetCapacity(fs.UsedSize() + maxUnsyncedSize*3/2)
	require.ErrorIs(t, store.WriteSavepoint(), syscall.ENOSPC)
	requireContents(t, contents, store.latest, nil)
}

func TestRepairOfABranchThatBecomesReadableAgainKeepsSharedOverlayPages(t *testing.T) {
	random := newGenerator(1)
	contents, keys := newBalances(3000, 1)
	fs := importModel(t, model{})
	source := openTestStore(t, fs, Options{maxChildCount: 20, maxChunkPageCount: 1})
	source.UpgradeFormat()
	require.NoError(t, errors.Join(commitWrites(source, contents.listEntries()), source.WriteSavepoint(),
		commitWrites(source, random.drawTransfers(contents, keys, 10)), source.WriteSavepoint()))
	for page := range int64(len(readTestFile(t, fs, testPagePath)) / pageSize) {
		damaged := fs.Clone()
		require.NoError(t, damaged.FlipBit(testPagePath, 8*(page*pageSize+100)))
		importer, err := OpenImporter(damaged, testDirectory, Options{maxChildCount: 20})
		require.NoError(t, err)
		require.NoError(t, damaged.FlipBit(testPagePath, 8*(page*pageSize+100)))
		_, err = transferChunks(importer, source.latest, math.MaxInt)
		require.NoError(t, errors.Join(err, importer.Finish()))
		require.Equal(t, source.latest.Root(), requireIntact(t, damaged).Root)
	}
}

func TestInitialFormatHasNothingThatRelease4Refuses(t *testing.T) {
	contents, keys := newBalances(700, 1)
	store := openTestStore(t, importModel(t, contents), Options{})
	require.NoError(t, commitWrites(store, newGenerator(1).drawTransfers(contents, keys, 1)))
	root := store.latest.root.getFirstChild()
	branch, err := (&nodeReader{pages: &store.pages}).loadNode(root, 0)
	require.NoError(t, err)
	require.NotEqualValues(t, transferMarker, branch.contents[branch.locateDelta(0)])
	require.NoError(t, store.WriteSavepoint())
	require.EqualValues(t, initialFormat, store.durable.Load().format)
	require.Equal(t, [maxOverlayCount + 1]int{1}, countLayouts(t, store))
}
