package state

import (
	"sort"
	"sync/atomic"

	"nerova.example/ledger/internal/platform/parallel"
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
	// start is the index of the first write in the whole edit.
	start, depth int
	// walker is nil unless the paths to the writes are loaded.
	walker *walker
}

// listGroups divides the writes by prefix into groups that each fit one walk.
func (e *edit) listGroups() []editGroup { return e.appendGroups(nil, 0, 0) }

func (e *edit) appendGroups(groups []editGroup, start, depth int) []editGroup {
	if len(e.writes) > maxWalkKeyCount {
		halves := e.split(depth)
		return halves[1].appendGroups(halves[0].appendGroups(groups, start, depth+1), start+len(halves[0].writes), depth+1)
	} else if len(e.writes) > 0 {
		return append(groups, editGroup{edit: *e, start: start, depth: depth})
	}
	return groups
}

// walkGroup loads the paths to the group's keys and locates their entries, unless it has a walker.
func (v *View) walkGroup(group *editGroup) (err error) {
	if group.walker == nil {
		if group.walker, err = v.walkPaths(group.writes); err == nil {
			group.walker.locateEntries()
		}
	}
	return err
}

func (g *editGroup) releaseWalker() {
	if g.walker != nil {
		g.walker.release()
		g.walker = nil
	}
}

// forEachGroup lets each worker take one group at a time, so that they finish together.
func forEachGroup(groups []editGroup, work func(workerIndex int, group *editGroup) error) error {
	var startedCount atomic.Int64
	return parallel.ForEachRange(min(len(groups), parallel.WorkerCount()), 1, func(workerIndex, _ int) (err error) {
		for number := startedCount.Add(1); number <= int64(len(groups)) && err == nil; number = startedCount.Add(1) {
			err = work(workerIndex, &groups[number-1])
		}
		return err
	})
}

// appendResult appends to result the entries of leaf after the edit.
func (e *edit) appendResult(result, leaf trie.List) trie.List {
	for _, r := range e.replacements {
		before, _, after := leaf.Partition(r.prefix)
		result, leaf = append(append(result, before...), r.entries...), after
	}
	return result.AppendMerged(leaf, e.writes)
}
