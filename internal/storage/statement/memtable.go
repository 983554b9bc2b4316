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
	// blocks and layouts hold the sorted keys and the layout of each height, in the order of addBlock.
	blocks       [][]positionKey
	layouts      []layout
	isDescending bool
	keyCount     int
}

// addBlock reads height, which must be adjacent to the range unless m is empty.
func (m *memtable) addBlock(source Source, height uint64) error {
	block, blockLayout, err := readBlock(source, height)
	if err != nil {
		return err
	}
	keys, err := listKeys(height, block.Transactions)
	if err != nil {
		return err
	}
	if len(keys) > 0 {
		keys = append(keys, encodeLayoutKey(height))
	}
	m.layouts, m.isDescending = append(m.layouts, blockLayout), height < m.first
	if len(m.blocks) == 0 || height < m.first {
		m.first = height
	}
	if height > m.last {
		m.last, m.lastHash = height, block.Header.ComputeHash()
	}
	m.blocks, m.keyCount = append(m.blocks, keys), m.keyCount+len(keys)
	return nil
}

func (m *memtable) findLayout(height uint64) layout {
	switch {
	case len(m.layouts) == 0 || !m.contains(height):
		return nil
	case m.isDescending:
		return m.layouts[m.last-height]
	default:
		return m.layouts[height-m.first]
	}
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
