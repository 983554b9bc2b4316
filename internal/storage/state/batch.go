package state

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/platform/prefetch"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

const (
	// maxPinnedShare is the inverse of the share of the leaf cache that one Batch may pin.
	maxPinnedShare = 2
	// Copying minGatheredCount keys outweighs starting a goroutine. A prefetch precedes the copy by gatherDistance keys.
	minGatheredCount = 8192
	gatherDistance   = 16
)

// Batch reads keys and then stages writes to them, and locates each key only once.
// It is not safe for concurrent use, and must be released before its view.
type Batch struct {
	// IsCatchingUp means that no vote waits for this node, so GetMany may use more goroutines than cores.
	IsCatchingUp bool

	view *View
	// keys is the argument of the first GetMany. ranks holds the index in entries of each, or -1.
	keys  []protocol.Hash
	ranks []int32
	// entries holds the keys that were looked up, in order, with their values.
	entries []trie.Entry
	groups  []editGroup
}

// NewBatch returns an empty batch.
func (v *View) NewBatch() *Batch { return &Batch{view: v} }

// Release unpins the nodes that GetMany has loaded.
func (b *Batch) Release() {
	for index := range b.groups {
		b.groups[index].releaseWalker()
	}
	*b = Batch{view: b.view}
}

// GetMany is View.GetMany. Its first call keeps the paths to keys loaded for Stage,
// until which the caller must modify neither keys nor the values.
func (b *Batch) GetMany(keys []protocol.Hash) ([][]byte, error) {
	v := b.view
	if b.keys != nil {
		return v.GetMany(keys)
	}
	v.store.pacer.beginBatch()
	defer v.store.pacer.endBatch()
	sorted := v.store.sortPresentKeys(keys)
	ranks, entries := slices.Repeat([]int32{-1}, len(keys)), make([]trie.Entry, len(sorted))
	var hasDuplicate atomic.Bool
	_ = parallel.ForEachRange(len(sorted), minGatheredCount, func(start, end int) error {
		for rank := start; rank < end; rank++ {
			prefetch.Value(&keys[sorted[min(rank+gatherDistance, end-1)]])
			index := sorted[rank]
			if ranks[index], entries[rank].Key = int32(rank), keys[index]; rank > 0 && keys[index] == keys[sorted[rank-1]] {
				hasDuplicate.Store(true)
			}
		}
		return nil
	})
	if hasDuplicate.Load() {
		return v.GetMany(keys)
	}
	b.keys, b.ranks, b.entries, b.groups = keys, ranks, entries, (&edit{writes: entries}).listGroups()
	values, maxPinnedCount := make([][]byte, len(keys)), int(v.store.pages.leaves.getMaxCount()/maxPinnedShare)
	err := runConcurrently(len(b.groups), b.countLoadWorkers(), func(groupIndex int) error {
		group := &b.groups[groupIndex]
		if err := v.walkGroup(group); err != nil {
			return err
		}
		group.walker.copyValues()
		for index, entry := range group.writes {
			values[sorted[group.start+index]] = entry.Value
		}
		if group.start+len(group.writes) > maxPinnedCount || group.walker.holdsSpilledNodes {
			group.releaseWalker()
		}
		return nil
	})
	if err != nil {
		b.Release()
		return nil, err
	}
	return values, nil
}

// Stage is View.Stage, and then Release. It is fastest for writes in the order of the keys that were read.
func (b *Batch) Stage(writes []trie.Entry) (*Update, error) {
	defer b.Release()
	update, err := b.stageWrites(writes)
	if err != nil {
		return nil, err
	}
	update.writeCount, update.committed = len(writes), new(atomic.Pointer[View])
	if previous := b.view.staged; previous != nil {
		update.base, update.previous = previous.base, b.view
		update.pageCount, update.writeCount = update.pageCount+previous.pageCount, update.writeCount+previous.writeCount
	}
	return update, nil
}

func (b *Batch) stageWrites(writes []trie.Entry) (*Update, error) {
	v := b.view
	if len(writes) == 0 {
		return v.stageEdit(edit{}, nil)
	}
	v.store.pacer.beginBatch()
	defer v.store.pacer.endBatch()
	for index := range writes {
		if len(writes[index].Value) > trie.MaxValueSize {
			return nil, writes[index].Validate()
		}
		v.store.signersFilter.addKey(&writes[index].Key)
	}
	entries, err := b.mergeWrites(writes)
	if err != nil {
		return nil, err
	}
	e := edit{writes: entries, patched: make([]*patchedChild, len(entries))}
	b.adoptGroups(e.listGroups())
	return v.stageEdit(e, b.groups)
}

// mergeWrites returns the union of writes and the entries that were read, in key order.
// An entry that was only read keeps its value, so staging it changes nothing.
func (b *Batch) mergeWrites(writes []trie.Entry) ([]trie.Entry, error) {
	var unlocated []trie.Entry
	isWritten := make([]bool, len(b.entries))
	for index := 0; index < len(b.keys) && len(writes) > 0; index++ {
		if ahead := b.ranks[min(index+gatherDistance, len(b.ranks)-1)]; ahead >= 0 {
			prefetch.Value(&b.entries[ahead].Value)
		}
		if b.keys[index] != writes[0].Key {
			continue
		}
		if rank := b.ranks[index]; rank >= 0 {
			b.entries[rank].Value, isWritten[rank] = writes[0].Value, true
		} else {
			unlocated = append(unlocated, writes[0])
		}
		writes = writes[1:]
	}
	if unlocated = append(unlocated, writes...); len(unlocated) == 0 {
		return b.entries, nil
	}
	merged, rank := make([]trie.Entry, 0, len(b.entries)+len(unlocated)), 0
	for _, index := range sortIndexes(len(unlocated), func(index int32) *protocol.Hash { return &unlocated[index].Key }) {
		write := unlocated[index]
		lowerCount, wasRead := slices.BinarySearchFunc(b.entries[rank:], write, trie.CompareEntries)
		merged, rank = append(merged, b.entries[rank:][:lowerCount]...), rank+lowerCount
		if wasRead && isWritten[rank] || len(merged) > 0 && merged[len(merged)-1].Key == write.Key {
			return nil, fmt.Errorf("key %s is written twice", write.Key)
		} else if wasRead {
			rank++
		}
		merged = append(merged, write)
	}
	return append(merged, b.entries[rank:]...), nil
}

// adoptGroups replaces the groups by those of a superset of the keys. A group that has gained no key keeps its walker.
func (b *Batch) adoptGroups(groups []editGroup) {
	for index := range b.groups {
		previous := &b.groups[index]
		match, isFound := slices.BinarySearchFunc(groups, &previous.writes[0].Key, func(group editGroup, key *protocol.Hash) int {
			return bytes.Compare(group.writes[0].Key[:], key[:])
		})
		if isFound && previous.walker != nil && groups[match].depth == previous.depth && len(groups[match].writes) == len(previous.writes) {
			groups[match].walker, previous.walker.entries = previous.walker, groups[match].writes
		} else {
			previous.releaseWalker()
		}
	}
	b.groups = groups
}
