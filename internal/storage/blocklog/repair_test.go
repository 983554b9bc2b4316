package blocklog

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
)

func (c *testChain) newSource() Source {
	return Source{Throttle: func(int64) error { return nil }, FetchRecord: func(height uint64, includesTransactions bool) (*Record, error) {
		record := *c.records[height-1]
		if !includesTransactions {
			record.Transactions = nil
		}
		return &record, nil
	}, VerifyRecord: func(record *Record, _ bool) error {
		if !assert.ObjectsAreEqual(c.records[record.Header.Height-1].CertifiedHeader, record.CertifiedHeader) {
			return errors.New("invalid certificate")
		}
		return nil
	}}
}

// openAndRepair repairs fs as a node does, and returns the number of fetched records.
func (c *testChain) openAndRepair(fs vfs.FS) (log *Log, fetchedCount int, err error) {
	options := smallBlockFiles
	options.ForRepair = true
	if log, err = Open(fs, logDirectory, options); err != nil {
		return nil, 0, err
	}
	if err = log.RepairTail(log.Height(), c.newSource(), func(_ Damage, r Rewritten) { fetchedCount += r.FetchedCount }); err == nil {
		err = log.Recover()
	}
	for err == nil && log.VerifyChecksums() != nil {
		var rewritten Rewritten
		rewritten, err = log.Repair(log.ListDamage()[0], c.newSource())
		fetchedCount += rewritten.FetchedCount
	}
	return log, fetchedCount, err
}

// backfillBlockFile appends a block whenever Backfill waits for one.
func (c *testChain) backfillBlockFile(log *Log) error {
	_, err := log.Backfill(c.newSource())
	if !errors.Is(err, ErrNotSealed) {
		return err
	}
	if log.Height() == uint64(len(c.records)) {
		c.addBlock(1000, 0, 0)
	}
	return c.appendThrough(log, int(log.Height())+1)
}

func TestRepairOfEveryFieldFetchesAtMostOneRecord(t *testing.T) {
	t.Parallel()
	const blockCount = 9
	initial, chain := memfs.New(), newTestChain(t, blockCount)
	original := chain.createLog(initial, smallBlockFiles, blockCount)
	active := original.view.Load().active
	for _, path := range listBlockFilePaths(original) {
		size := int64(len(readFile(t, initial, path)))
		if path == active.path {
			size = active.getLastSummary().offset
		}
		// No field that has a checksum of its own is shorter than the stride.
		for offset := int64(0); offset < size; offset += 4 {
			fs := initial.Clone()
			require.NoError(t, fs.FlipBit(path, offset*8+offset%7))
			log, fetchedCount, err := chain.openAndRepair(fs)
			require.NoError(t, err, "offset %d of %s", offset, path)
			require.LessOrEqual(t, fetchedCount, 1)
			require.Equal(t, [2]uint64{1, blockCount}, [2]uint64{log.EarliestHeight(), log.Height()})
			chain.requireMatches(log)
		}
	}
}

// damageFile clears a sector of one block file, truncates it or deletes it.
func damageFile(rt *rapid.T, fs vfs.FS, log *Log) {
	path := rapid.SampledFrom(listBlockFilePaths(log)).Draw(rt, "path")
	contents, err := vfs.ReadFile(fs, path)
	if err != nil || len(contents) == 0 {
		return
	}
	switch offset := rapid.IntRange(0, len(contents)-1).Draw(rt, "offset"); rapid.IntRange(0, 2).Draw(rt, "kind") {
	case 0:
		clear(contents[offset:min(offset+512, len(contents))])
	case 1:
		contents = contents[:offset]
	default:
		if v := log.view.Load(); path != v.active.path && slices.Index(listBlockFilePaths(log), path) > max(v.findBlockFileIndex(v.firstContiguousHeight), 0) {
			require.NoError(rt, fs.Remove(path))
			return
		}
	}
	require.NoError(rt, vfs.WriteFileAtomically(fs, path, contents))
}

func TestRandomDamageAndBackfillMatchModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		fs, chain := memfs.New(), newTestChain(rt, 1)
		log := chain.createLog(fs, smallBlockFiles, 1)
		rt.Repeat(map[string]func(*rapid.T){
			"append": func(rt *rapid.T) {
				for range 3 {
					require.NoError(rt, log.Append(addRandomBlock(rt, chain)))
				}
			},
			"prune": func(rt *rapid.T) {
				require.NoError(rt, log.Prune(rapid.Uint64Max(log.Height()).Draw(rt, "height"), ""))
			},
			"snapshot": func(rt *rapid.T) {
				for range rapid.IntRange(4, 8).Draw(rt, "skippedCount") {
					chain.addBlock(longIntervalMs, 3, 3*longIntervalMs)
				}
				height := uint64(len(chain.records))
				require.NoError(rt, chain.installSnapshot(log, height-3, height))
			},
			"backfill": func(rt *rapid.T) {
				for count := rapid.IntRange(1, 20).Draw(rt, "count"); count > 0 && log.EarliestHeight() > 1; count-- {
					require.NoError(rt, chain.backfillBlockFile(log))
				}
			},
			"damage": func(rt *rapid.T) {
				for range rapid.IntRange(0, 3).Draw(rt, "fileCount") {
					damageFile(rt, fs, log)
				}
				fs.Kill()
				var err error
				for log, _, err = chain.openAndRepair(fs); err != nil; log, _, err = chain.openAndRepair(fs) {
					require.ErrorIs(rt, err, ErrCorrupt)
					_, err = log.DetachNewestBlockFile()
					require.NoError(rt, err)
					fs.Kill()
				}
				require.NoError(rt, chain.appendThrough(log, len(chain.records)))
			},
			"": func(*rapid.T) { chain.requireNoWrongAnswer(log) },
		})
		for log.EarliestHeight() > 1 {
			require.NoError(rt, chain.backfillBlockFile(log))
		}
		chain.requireMatches(log)
		require.NoError(rt, log.Append(addRandomBlock(rt, chain)))
		reopened := openLog(rt, fs.Clone(), smallBlockFiles)
		require.EqualValues(rt, 1, reopened.EarliestHeight())
		chain.requireMatches(reopened)
		requireLinkedHeaders(rt, reopened)
	})
}

// requireNoWrongAnswer requires every answer from the earliest height on, and no false "never executed" below it.
func (c *testChain) requireNoWrongAnswer(log *Log) {
	for _, record := range c.records[:log.Height()] {
		if record.Header.Height >= log.EarliestHeight() {
			c.requireBodyMatches(log, record)
		}
		for _, result := range record.Results {
			if _, isFound, err := log.FindTransaction(result.ID); !isFound {
				require.Less(c.t, record.Header.Height, log.EarliestHeight(), "%v", err)
				require.False(c.t, err == nil && log.CoversValidityWindow(result.ID))
			}
		}
	}
}

// requireLinkedHeaders checks the field by which releases 1 to 3 detect a missing file.
func requireLinkedHeaders(t require.TestingT, log *Log) {
	v := log.view.Load()
	for index, name := range v.names {
		stored, err := log.loadBlockFile(v, index)
		require.NoError(t, err)
		require.Equal(t, name.firstHeight-1, stored.previousHeight)
	}
}

func TestCrashDuringBackfillGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	initial, chain := memfs.New(), newTestChain(t, 30)
	log := chain.createLog(initial, smallBlockFiles, 3)
	require.NoError(t, errors.Join(chain.installSnapshot(log, 10, 13), chain.appendThrough(log, 16)))
	backfill := func(log *Log) (err error) {
		for err == nil && log.EarliestHeight() > 1 {
			err = chain.backfillBlockFile(log)
		}
		return err
	}
	crashAtEveryOperation(t, initial, func(fs *memfs.FS) error {
		log, err := Open(fs, logDirectory, smallBlockFiles)
		if err != nil {
			return err
		}
		return backfill(log)
	}, func(fs *memfs.FS) {
		log := openLog(t, fs, smallBlockFiles)
		chain.requireNoWrongAnswer(log)
		require.NoError(t, backfill(log))
		chain.requireMatches(log)
	})
}

func TestDamageInActiveBlockFileIsRepairedAfterNextAppend(t *testing.T) {
	fs, chain := memfs.New(), newTestChain(t, 7)
	log := chain.createLog(fs, singleBlockFile, 6)
	active := log.view.Load().active
	require.NoError(t, fs.FlipBit(active.path, 8*active.summaries[2].computeSectionOffset(sectionTransactions)))
	_, err := log.ReadRecord(3)
	require.ErrorIs(t, err, ErrCorrupt)
	_, err = log.Repair(log.ListDamage()[0], chain.newSource())
	require.ErrorIs(t, err, ErrNotSealed)
	require.NoError(t, chain.appendThrough(log, 7))
	rewritten, err := log.Repair(log.ListDamage()[0], chain.newSource())
	require.NoError(t, err)
	require.Equal(t, Rewritten{FirstHeight: 1, LastHeight: 6, FetchedCount: 1}, rewritten)
	require.Empty(t, log.ListDamage())
	chain.requireMatches(log)
}

func TestBackfillRejectsBlocksOfAnotherChain(t *testing.T) {
	fs, chain, other := memfs.New(), newTestChain(t, 30), newTestChain(t, 0)
	for range 30 {
		other.addBlock(longIntervalMs, 1, 0)
	}
	log := chain.createLog(fs, smallBlockFiles, 30)
	require.NoError(t, log.Prune(15, ""))
	earliestHeight, usedSize := log.EarliestHeight(), fs.UsedSize()
	var err error
	for err == nil {
		usedSize = fs.UsedSize()
		_, err = log.Backfill(other.newSource())
	}
	require.ErrorContains(t, err, "has parent")
	require.Equal(t, earliestHeight, log.EarliestHeight())
	require.Equal(t, usedSize, fs.UsedSize())
	chain.requireMatches(log)
}

func TestLookupsStayCorrectWhileBlockFilesAreReplaced(t *testing.T) {
	t.Parallel()
	fs, chain := memfs.New(), newTestChain(t, 20)
	require.NoError(t, chain.createLog(fs, smallBlockFiles, 20).Close())
	log := openLog(t, fs, Options{})
	var readers sync.WaitGroup
	var isDone atomic.Bool
	readers.Go(func() {
		for index := 0; !isDone.Load(); index++ {
			for _, result := range chain.records[index%20].Results {
				_, isFound, err := log.FindTransaction(result.ID)
				assert.True(t, isFound, "%v", err)
			}
		}
	})
	extents := log.ListExtents()
	for index := range 500 {
		log.options.RunSize, log.options.Seed = 4<<(index%3), uint64(index+1)
		_, err := log.Repair(Damage{FirstHeight: extents[index%(len(extents)-1)].FirstHeight}, chain.newSource())
		assert.NoError(t, err)
	}
	isDone.Store(true)
	readers.Wait()
	require.Empty(t, log.ListDamage())
}

func TestRepairBeforeGapKeepsIndexCompleteForDetachedSnapshot(t *testing.T) {
	fs, chain := memfs.New(), newTestChain(t, 30)
	log := chain.createLog(fs, smallBlockFiles, 20)
	require.NoError(t, chain.installSnapshot(log, 27, 30))
	paths := listBlockFilePaths(log)
	fs.Kill()
	for _, path := range paths[:len(paths)-1] {
		require.NoError(t, vfs.WriteFileAtomically(fs, path, readFile(t, fs, path)[:300]))
	}
	_, _, err := chain.openAndRepair(fs)
	require.NoError(t, err)
	fs.Kill()
	log = openLog(t, fs, Options{ForRepair: true})
	_, err = log.DetachNewestBlockFile()
	require.NoError(t, errors.Join(err, log.Recover()))
	chain.requireMatches(log)
}
