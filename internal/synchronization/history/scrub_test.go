package history

import (
	"context"
	"crypto/sha256"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol/trie"
)

func importState(t *testing.T, entryCount int) ([]trie.Entry, *memfs.FS) {
	entries, fs := make([]trie.Entry, entryCount), memfs.New()
	for index := range entries {
		entries[index] = trie.Entry{Key: sha256.Sum256([]byte{byte(index), byte(index >> 8), byte(index >> 16)}), Value: make([]byte, 40)}
	}
	slices.SortFunc(entries, func(a, b trie.Entry) int { return slices.Compare(a.Key[:], b.Key[:]) })
	_, err := state.Import(fs, "/state", 0, entryfile.IterateSlice(entries))
	require.NoError(t, err)
	return entries, fs
}

func TestPacedStateScrubFindsDamageWithinOneDay(t *testing.T) {
	_, initial := importState(t, 500_000)
	synctest.Test(t, func(t *testing.T) {
		fs := initial.Clone()
		store, err := state.Open(fs, "/state", state.Options{ReadOnly: true})
		require.NoError(t, err)
		defer store.Close()
		liveSize := store.GetStatistics().LiveSize
		require.Greater(t, liveSize, int64(maxUnpacedSize))
		require.NoError(t, fs.FlipBit("/state/pages", 8*(liveSize/4096/2*4096+100)))
		ctx, cancel := context.WithTimeout(t.Context(), minPassDuration+time.Minute)
		defer cancel()
		ScrubState(ctx, store, func(found error) { err = found; cancel() })
		require.ErrorIs(t, err, state.ErrCorrupt)
	})
}

func TestOnlyLargeScrubsArePaced(t *testing.T) {
	const readCount = 8
	for _, test := range []struct {
		totalSize                      int64
		readDuration, expectedDuration time.Duration
	}{
		{maxUnpacedSize, time.Second, readCount * time.Second},
		{512 << 20, time.Minute, minPassDuration},
		{400 << 30, 12 * time.Hour, readCount * 12 * time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			passStartedAt := time.Now()
			for range readCount {
				startedAt := time.Now()
				time.Sleep(test.readDuration)
				require.NoError(t, paceScrub(t.Context(), startedAt, test.totalSize/readCount, test.totalSize))
			}
			require.Equal(t, test.expectedDuration, time.Since(passStartedAt))
		})
	}
}

func TestStateScrubFindsDamageInEveryPart(t *testing.T) {
	entries, initial := importState(t, 100_000)
	pageCount := state.GetFileSize(initial, "/state") / 4096
	for part := range int64(5) {
		synctest.Test(t, func(t *testing.T) {
			fs := initial.Clone()
			store, err := state.Open(fs, "/state", state.Options{ReadOnly: true})
			require.NoError(t, err)
			defer store.Close()
			loadIntoCache(t, store, entries)
			if part > 0 {
				require.NoError(t, fs.FlipBit("/state/pages", 8*(pageCount*part/5*4096+100)))
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			ScrubState(ctx, store, func(found error) { err = found })
			if part > 0 {
				require.ErrorIs(t, err, state.ErrCorrupt)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func loadIntoCache(t *testing.T, store *state.Store, entries []trie.Entry) {
	view := store.AcquireView()
	defer view.Release()
	for group := range slices.Chunk(entries, 8) {
		_, err := view.Get(group[0].Key)
		require.NoError(t, err)
	}
}
