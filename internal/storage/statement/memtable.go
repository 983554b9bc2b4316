package statement

import (
	"iter"
	"slices"

	"nerova.example/ledger/protocol"
)

// memtable holds every position of consecutive heights until they form a table.
// A copy remains valid while the original grows.
type memtable struct {
	heightRange
	lastHash protocol.Hash
	// blocks holds the sorted keys of each height, in the order of addBlock.
	blocks   [][]positionKey
	keyCount int
}

// addBlock reads height, which must be adjacent to the range unless m is empty.
func (m *memtable) addBlock(source Source, height uint64) error {
	block, transactions, err := readBlock(source, height)
	if err != nil {
		return err
	}
	keys, err := listKeys(height, transactions)
	if err != nil {
		return err
	}
	if len(m.blocks) == 0 || height < m.first {
		m.first = height
	}
	if height > m.last {
		m.last, m.lastHash = height, block.Header.ComputeHash()
	}
	m.blocks, m.keyCount = append(m.blocks, keys), m.keyCount+len(keys)
	return nil
}

// scanKeys yields one account's keys from lowerBound through upperBound. It
// requires that the blocks were added in increasing order of height.
func (m *memtable) scanKeys(lowerBound, upperBound positionKey) iter.Seq2[positionKey, error] {
	return func(yield func(positionKey, error) bool) {
		for _, keys := range m.blocks {
			index, _ := slices.BinarySearchFunc(keys, lowerBound, compareKeys)
			for ; index < len(keys) && compareKeys(keys[index], upperBound) <= 0; index++ {
				if !yield(keys[index], nil) {
					return
				}
			}
		}
	}
}

// yieldSortedKeys iterates over the keys of all accounts.
func (m *memtable) yieldSortedKeys(yield func(positionKey, error) bool) {
	keys := slices.Concat(m.blocks...)
	slices.SortFunc(keys, compareKeys)
	for _, key := range keys {
		if !yield(key, nil) {
			return
		}
	}
}
