package state

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

const slowReadLatency = 10 * time.Millisecond

// slowVolume delays each batch of reads by slowReadLatency.
type slowVolume struct {
	vfs.FS
	readSize atomic.Int64
}

type slowFile struct {
	vfs.File
	vfs.DirectFile
	volume *slowVolume
}

func (v *slowVolume) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	file, err := v.FS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return slowFile{file, file.(vfs.DirectFile), v}, nil
}

func (f slowFile) TransferAsynchronously(requests []vfs.Request, isWrite bool) bool {
	time.Sleep(slowReadLatency)
	f.volume.readSize.Add(int64(len(requests)) * pageSize)
	return f.DirectFile.TransferAsynchronously(requests, isWrite)
}

// The clock is simulated, so only waits for the volume count.
func TestScanOfASlowVolumeKeepsManyReadsInFlight(t *testing.T) {
	contents, _ := newBalances(150_000, 1)
	volume := &slowVolume{FS: importModel(t, contents)}
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		summary, err := Verify(volume, testDirectory)
		require.NoError(t, err)
		require.EqualValues(t, 150_000, summary.EntryCount)
		require.Greater(t, float64(volume.readSize.Load())/time.Since(startedAt).Seconds(), 200e6)
	})
}

func TestPartialChunkReadsNoKnownLeaf(t *testing.T) {
	contents, _ := newBalances(5000, 1)
	fs := importModel(t, contents)
	importer, err := OpenImporter(fs.Clone(), testDirectory, Options{})
	require.NoError(t, err)
	defer importer.Close()
	known, err := importer.ListLeaves(trie.Prefix{}, 1000)
	require.NoError(t, err)
	source := openTestStore(t, fs, Options{})
	chunk, omittedIndexes, err := source.latest.ReadPartialChunk(trie.Prefix{}, known[1:])
	require.NoError(t, err)
	require.Len(t, omittedIndexes, len(known)-1)
	_, err = chunk.VerifyPartial(source.latest.Root(), known[1:])
	require.NoError(t, err)
	require.Less(t, int(source.GetStatistics().ReadPageCount), len(known)/8)
}

func TestScanOfFullBranches(t *testing.T) {
	var entries []trie.Entry
	for branch := range byte(8) {
		for leaf := range maxChildCount {
			key := protocol.Hash{branch<<5 | byte(leaf*32/maxChildCount), byte(leaf * 32 * 256 / maxChildCount)}
			entries = append(entries, trie.Entry{Key: key, Value: bytes.Repeat([]byte{1}, 3000)})
		}
	}
	fs := memfs.New()
	_, err := Import(fs, testDirectory, 0, entryfile.IterateSlice(entries))
	require.NoError(t, err)
	view := openTestStore(t, fs, Options{}).latest
	_, err = view.Get(entries[0].Key) // An empty cache accepts a batch of any size.
	require.NoError(t, err)
	for entry, err := range view.Entries(trie.Prefix{}) {
		require.NoError(t, err)
		require.Equal(t, entries[0], entry)
		entries = entries[1:]
	}
	require.Empty(t, entries)
}

func TestImporterReportsItsScanAndEndsItOnRequest(t *testing.T) {
	contents, _ := newBalances(20_000, 1)
	fs := importModel(t, contents)
	_, err := OpenImporterWithProgress(fs, testDirectory, Options{}, func(fraction float64) error {
		if fraction >= 0.5 {
			return context.Canceled
		}
		return nil
	})
	require.ErrorIs(t, err, context.Canceled)
	importer, err := OpenImporter(fs, testDirectory, Options{})
	require.NoError(t, err)
	require.NoError(t, importer.Close())
}

func TestPrefixesDivideTheEntries(t *testing.T) {
	t.Parallel()
	for _, entryCount := range []int{0, 30, 200, 20_000} {
		contents, _ := newBalances(entryCount, 1)
		store, scanned := openTestStore(t, importModel(t, contents), Options{}), model{}
		for index := range 8 {
			prefix := trie.Prefix{Bits: [32]byte{byte(index << 5)}, Depth: 3}
			for entry, err := range store.latest.Entries(prefix) {
				require.NoError(t, err)
				require.True(t, prefix.Contains(&entry.Key))
				scanned[entry.Key] = entry.Value
			}
		}
		require.Equal(t, contents, scanned)
	}
}
