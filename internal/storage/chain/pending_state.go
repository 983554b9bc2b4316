package chain

import (
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/platform/hashset"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// pendingState is a committed state with the writes of later blocks.
type pendingState struct {
	committed rules.StateReader
	// values and isWritten parallel the keys that were loaded in advance.
	loadedKeys  *hashset.Set
	values      [][]byte
	isWritten   []bool
	otherWrites map[protocol.Hash][]byte
}

func loadPendingState(committed rules.StateReader, loadedKeys *hashset.Set) (*pendingState, error) {
	values, err := committed.GetMany(loadedKeys.Hashes())
	return &pendingState{
		committed: committed, loadedKeys: loadedKeys, values: slices.Clone(values),
		isWritten: make([]bool, len(values)), otherWrites: map[protocol.Hash][]byte{},
	}, err
}

func (s *pendingState) GetMany(keys []protocol.Hash) ([][]byte, error) {
	values := make([][]byte, len(keys))
	var missingKeys []protocol.Hash
	var missingPositions []int
	for position := range keys {
		if index, isLoaded := s.loadedKeys.FindIndex(&keys[position]); isLoaded {
			values[position] = s.values[index]
		} else if value, isWritten := s.otherWrites[keys[position]]; isWritten {
			values[position] = value
		} else {
			missingKeys, missingPositions = append(missingKeys, keys[position]), append(missingPositions, position)
		}
	}
	missingValues, err := s.committed.GetMany(missingKeys)
	for index, value := range missingValues {
		values[missingPositions[index]] = value
	}
	return values, err
}

func (s *pendingState) addWrites(writes []trie.Entry) {
	for _, write := range writes {
		if index, isLoaded := s.loadedKeys.FindIndex(&write.Key); isLoaded {
			s.values[index], s.isWritten[index] = write.Value, true
		} else {
			s.otherWrites[write.Key] = write.Value
		}
	}
}

// listWrites returns the loaded keys first and in order, which a state.Batch stages fastest.
func (s *pendingState) listWrites() []trie.Entry {
	writes := make([]trie.Entry, 0, len(s.values)+len(s.otherWrites))
	for index, key := range s.loadedKeys.Hashes() {
		if s.isWritten[index] {
			writes = append(writes, trie.Entry{Key: key, Value: s.values[index]})
		}
	}
	for key, value := range s.otherWrites {
		writes = append(writes, trie.Entry{Key: key, Value: value})
	}
	return writes
}
