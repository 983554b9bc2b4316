package state

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// edit is a change to one subtree: either writes or replacements, in key order.
type edit struct {
	writes       []trie.Entry
	replacements []replacement
}

// replacement substitutes entries for everything under prefix. The previous
// subtree is not read, so it may be corrupt.
type replacement struct {
	prefix  trie.Prefix
	entries trie.List
}

func (e *edit) isEmpty() bool { return len(e.writes) == 0 && len(e.replacements) == 0 }

func (e *edit) split(depth int) (halves [2]edit) {
	if len(e.writes) > 0 {
		halves[0].writes, halves[1].writes = splitByBit(e.writes, depth,
			func(write *trie.Entry) *protocol.Hash { return &write.Key })
	} else {
		halves[0].replacements, halves[1].replacements = splitByBit(e.replacements, depth,
			func(r *replacement) *protocol.Hash { return &r.prefix.Bits })
	}
	return halves
}

// appendResult appends to result the entries of leaf after the edit.
func (e *edit) appendResult(result, leaf trie.List) trie.List {
	for _, r := range e.replacements {
		before, _, after := leaf.Partition(r.prefix)
		result, leaf = append(append(result, before...), r.entries...), after
	}
	return result.AppendMerged(leaf, e.writes)
}
