package state

import (
	"sort"

	"nerova.example/ledger/protocol/trie"
)

// edit is a change to one subtree: either writes or replacements, in key order.
type edit struct {
	writes       []trie.Entry
	replacements []replacement
	// patched is nil or parallels writes. It holds the nodes that are already staged,
	// each at the first of its writes.
	patched []*patchedChild
}

// replacement substitutes entries for everything under prefix. The previous
// subtree is not read, so it may be corrupt.
type replacement struct {
	prefix  trie.Prefix
	entries trie.List
}

func (e *edit) isEmpty() bool { return len(e.writes) == 0 && len(e.replacements) == 0 }

func (e *edit) split(depth int) (halves [2]edit) {
	middle := countLeftEntries(e.writes, depth)
	halves[0].writes, halves[1].writes = e.writes[:middle], e.writes[middle:]
	if e.patched != nil {
		halves[0].patched, halves[1].patched = e.patched[:middle], e.patched[middle:]
	}
	middle = sort.Search(len(e.replacements), func(index int) bool { return trie.GetBit(&e.replacements[index].prefix.Bits, depth) == 1 })
	halves[0].replacements, halves[1].replacements = e.replacements[:middle], e.replacements[middle:]
	return halves
}

// editGroup is all of an edit under one prefix of depth bits.
type editGroup struct {
	edit
	depth int
}

// appendGroups divides the writes by prefix into groups that each fit one walk.
func (e *edit) appendGroups(groups []editGroup, depth int) []editGroup {
	if len(e.writes) > maxWalkKeyCount {
		halves := e.split(depth)
		return halves[1].appendGroups(halves[0].appendGroups(groups, depth+1), depth+1)
	} else if len(e.writes) > 0 {
		return append(groups, editGroup{*e, depth})
	}
	return groups
}

// appendResult appends to result the entries of leaf after the edit.
func (e *edit) appendResult(result, leaf trie.List) trie.List {
	for _, r := range e.replacements {
		before, _, after := leaf.Partition(r.prefix)
		result, leaf = append(append(result, before...), r.entries...), after
	}
	return result.AppendMerged(leaf, e.writes)
}
