package entryfile

import (
	"bytes"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

func collectEntries(stream iter.Seq2[trie.Entry, error]) ([]trie.Entry, error) {
	entries := []trie.Entry{}
	for entry, err := range stream {
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func newEntry(index uint16) trie.Entry {
	return trie.Entry{Key: protocol.Hash{0: byte(index >> 8), 31: byte(index)}, Value: bytes.Repeat([]byte{7}, 1+int(index%300))}
}

func TestSortedFileMergesWithSlice(t *testing.T) {
	path := filepath.Join(t.TempDir(), "entries")
	rapid.Check(t, func(t *rapid.T) {
		sorter := NewSorter(path)
		sorter.runSize = rapid.IntRange(1, 5000).Draw(t, "runSize")
		expected, inMemory := []trie.Entry{}, []trie.Entry{}
		for _, index := range rapid.SliceOfDistinct(rapid.Uint16(), rapid.ID).Draw(t, "indexes") {
			if expected = append(expected, newEntry(index)); index%4 == 1 {
				inMemory = append(inMemory, newEntry(index))
			} else {
				require.NoError(t, sorter.Add(newEntry(index)))
			}
		}
		require.NoError(t, sorter.Finish())
		slices.SortFunc(expected, trie.CompareEntries)
		slices.SortFunc(inMemory, trie.CompareEntries)
		actual, err := collectEntries(Merge(inMemory, Read(path)))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestDuplicateKeyLeavesNoFile(t *testing.T) {
	for _, runSize := range []int{1, defaultRunSize} {
		directory := t.TempDir()
		sorter := NewSorter(filepath.Join(directory, "entries"))
		sorter.runSize = runSize
		for _, index := range []uint16{5, 9, 5} {
			require.NoError(t, sorter.Add(newEntry(index)))
		}
		var duplicate *DuplicateKeyError
		require.ErrorAs(t, sorter.Finish(), &duplicate)
		require.Equal(t, newEntry(5).Key, duplicate.Key)
		files, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, files)
	}
}

func TestEveryTruncationIsReported(t *testing.T) {
	path := filepath.Join(t.TempDir(), "entries")
	var encoded bytes.Buffer
	require.NoError(t, encodeEntries(&encoded, IterateSlice([]trie.Entry{newEntry(0), newEntry(200)})))
	for size := range encoded.Len() {
		require.NoError(t, os.WriteFile(path, encoded.Bytes()[:size], 0o600))
		_, err := collectEntries(Read(path))
		require.ErrorContains(t, err, path)
	}
}

func FuzzDecoder(f *testing.F) {
	var encoded bytes.Buffer
	require.NoError(f, encodeEntries(&encoded, IterateSlice([]trie.Entry{newEntry(0), newEntry(200)})))
	f.Add(encoded.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded trie.List
		for input := newDecoder(bytes.NewReader(data)); ; decoded = decoded.Append(input.entry) {
			if hasEntry, _ := input.decodeNext(); !hasEntry {
				break
			}
		}
		require.NoError(t, decoded.Validate())
	})
}
