package statement

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
)

func TestIndexFollowsBackfillAndPruning(t *testing.T) {
	f := newFixture(t)
	expected := f.commitBlocks(12)
	f.prunedHeight.Store(8)
	f.restartIndex()
	require.Equal(t, expected[8:], f.readIDs(9))
	f.prunedHeight.Store(4)
	require.Equal(t, expected[4:], f.readIDs(5))

	// A restore replaces the block log while the node is stopped.
	f.index.Close()
	f.prunedHeight.Store(0)
	f.restartIndex()
	require.Equal(t, expected, f.readIDs(1))
	require.Len(t, f.listFiles(), 6)

	f.prunedHeight.Store(9)
	apitest.WaitUntil(t, func() bool { return len(f.listFiles()) == 2 })
	require.Equal(t, expected[9:], f.readIDs(10))
}

func TestTablesOfAnotherChainAreRebuilt(t *testing.T) {
	other, f := newFixture(t), newFixture(t)
	other.restartIndex()
	require.Equal(t, other.commitBlocks(6), other.readIDs(1))
	other.index.Close()
	expected := f.commitBlocks(3)
	f.directory = other.directory
	f.restartIndex()
	require.Equal(t, append(expected, f.commitBlocks(3)...), f.readIDs(1))
}

func TestDatabaseOfAnEarlierReleaseIsReplaced(t *testing.T) {
	f := newFixture(t)
	expected := f.commitBlocks(2)
	database, err := pebble.Open(f.directory, &pebble.Options{})
	require.NoError(t, err)
	require.NoError(t, database.Set([]byte("progress"), binary.BigEndian.AppendUint64(bytes.Clone(f.network.Genesis[:]), 2), nil))
	require.NoError(t, database.Flush())
	require.NoError(t, database.Close())
	unrelatedPath := filepath.Join(f.directory, "notes.txt")
	require.NoError(t, os.WriteFile(unrelatedPath, nil, 0o600))
	f.restartIndex()
	require.Equal(t, expected, f.readIDs(1))
	require.Equal(t, []string{f.index.catalog.listTables()[0].path, unrelatedPath}, f.listFiles())
}

func TestOnlyTheDamagedTableIsRebuilt(t *testing.T) {
	for name, damage := range map[string]func(path string, neighbor []byte) error{
		"deleted":   func(path string, _ []byte) error { return os.Remove(path) },
		"truncated": func(path string, _ []byte) error { return os.Truncate(path, 100) },
		"replaced":  func(path string, neighbor []byte) error { return os.WriteFile(path, neighbor, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			expected := f.commitBlocks(6)
			f.restartIndex()
			require.Equal(t, expected, f.readIDs(1))
			paths := f.listFiles()
			neighbor, err := os.ReadFile(paths[0])
			require.NoError(t, err)
			before, err := os.Stat(paths[0])
			require.NoError(t, err)

			require.NoError(t, damage(paths[1], neighbor))
			require.Equal(t, expected, f.readIDs(1))
			require.NoError(t, damage(paths[1], neighbor))
			f.restartIndex()
			require.Equal(t, expected, f.readIDs(1))

			after, err := os.Stat(paths[0])
			require.NoError(t, err)
			require.Equal(t, before.ModTime(), after.ModTime())
			require.Equal(t, paths, f.listFiles())
		})
	}
}

func TestFlippedBitNeverChangesTheKeysOfATable(t *testing.T) {
	f := newFixture(t)
	f.restartIndex()
	require.Equal(t, f.commitBlocks(2), f.readIDs(1))
	f.index.Close()
	tables := f.index.catalog.listTables()
	readKeys := func() (keys []positionKey, err error) {
		for key, err := range mergeKeys(tables) {
			if err != nil {
				return nil, err
			}
			keys = append(keys, key)
		}
		return keys, nil
	}
	expected, err := readKeys()
	require.NoError(t, err)
	require.Len(t, expected, 7)
	contents, err := os.ReadFile(tables[0].path)
	require.NoError(t, err)
	file, err := os.OpenFile(tables[0].path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	for bitIndex := range 8 * len(contents) {
		damaged := bytes.Clone(contents)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		_, err := file.WriteAt(damaged, 0)
		require.NoError(t, err)
		if actual, err := readKeys(); err == nil {
			require.Equal(t, expected, actual, "bit %d", bitIndex)
		} else {
			require.ErrorAs(t, err, new(*damageError), "bit %d", bitIndex)
		}
	}
}

func TestMergeSurvivesACrashBeforeItsInputsAreDeleted(t *testing.T) {
	f, inputDirectory := newFixture(t), t.TempDir()
	expected := f.commitBlocks(2 * (mergeInputCount - 1))
	f.restartIndex()
	require.Equal(t, expected, f.readIDs(1))
	require.NoError(t, os.CopyFS(inputDirectory, os.DirFS(f.directory)))
	expected = append(expected, f.commitBlocks(2)...)
	apitest.WaitUntil(t, func() bool { return len(f.listFiles()) == 1 })
	require.Equal(t, expected, f.readIDs(1))
	require.NoError(t, os.CopyFS(f.directory, os.DirFS(inputDirectory)))
	f.restartIndex()
	apitest.WaitUntil(t, func() bool { return len(f.listFiles()) == 1 })
	require.Equal(t, expected, f.readIDs(1))
}

func TestIndexWritesNothingToANearlyFullDisk(t *testing.T) {
	f := newFixture(t)
	f.spareSize = 0
	f.restartIndex()
	require.Equal(t, f.commitBlocks(5)[4:], f.readIDs(5))
	require.Empty(t, f.listFiles())
}

func TestStatementIsCompleteAfterRandomFaults(t *testing.T) {
	t.Parallel()
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	expected := f.commitBlocks(1)
	f.restartIndex()
	for range 60 {
		expected = append(expected, f.commitBlocks(random.IntN(8))...)
		switch paths := f.listFiles(); random.IntN(4) {
		case 0:
			f.restartIndex()
		case 1:
			f.prunedHeight.Store(random.Uint64N(uint64(len(expected))))
		case 2:
			if len(paths) > 0 {
				_ = os.Truncate(paths[random.IntN(len(paths))], 100) // The file may have been merged since.
			}
		}
		require.Equal(t, expected[f.prunedHeight.Load():], f.readIDs(f.GetEarliestHeight()))
	}
}
