package rules

import (
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// StateReader reads the committed state after one height.
type StateReader interface {
	// GetMany returns the value of each key, or nil for an absent key.
	GetMany(keys []protocol.Hash) ([][]byte, error)
}

// OpenReaderFunc returns the reader of an execution whose transactions name keyCount distinct keys.
// It is called once, before any read, and may wait for memory or refuse the execution.
type OpenReaderFunc func(keyCount int) (StateReader, error)

// UseReader returns an OpenReaderFunc that always returns reader.
func UseReader(reader StateReader) OpenReaderFunc {
	return func(int) (StateReader, error) { return reader, nil }
}

// MemoryState is an immutable StateReader for small states, such as those of
// conformance vectors: entries sorted by key. The zero value is the empty state.
type MemoryState []trie.Entry

// GetMany implements StateReader.
func (s MemoryState) GetMany(keys []protocol.Hash) ([][]byte, error) {
	values := make([][]byte, len(keys))
	for keyIndex, key := range keys {
		if index, isFound := slices.BinarySearchFunc(s, trie.Entry{Key: key}, trie.CompareEntries); isFound {
			values[keyIndex] = s[index].Value
		}
	}
	return values, nil
}

// ApplyWrites returns the state after writes, in which a nil value deletes its key.
func (s MemoryState) ApplyWrites(writes []trie.Entry) MemoryState {
	entries := slices.Concat(writes, s)
	slices.SortStableFunc(entries, trie.CompareEntries)
	entries = slices.CompactFunc(entries, func(a, b trie.Entry) bool { return a.Key == b.Key })
	return slices.DeleteFunc(entries, func(entry trie.Entry) bool { return entry.Value == nil })
}

// ComputeRoot returns the state root.
func (s MemoryState) ComputeRoot() protocol.Hash {
	var list trie.List
	for _, entry := range s {
		list = list.Append(entry)
	}
	return trie.ComputeSubtreeHash(list, 0)
}
