package state

import (
	"slices"
	"sync/atomic"

	"nerova.example/ledger/internal/platform/hashset"
	"nerova.example/ledger/internal/platform/prefetch"
)

// changeIndex finds the change of an uncommitted update that produces a leaf. The cache
// still holds the committed leaf, so a view of the update would otherwise read the disk.
type changeIndex struct {
	// previous indexes the update below this one, and may be nil.
	previous *changeIndex
	// changes is indexed by hashes.
	hashes  *hashset.Set
	changes []indexedChange
	// committed is nil unless the changes end a height. Once it holds a view, the cache follows them.
	committed *atomic.Pointer[View]
}

type indexedChange struct {
	*leafChange
	data []byte
}

func newChangeIndex(previous *changeIndex, batches []leafChanges) *changeIndex {
	count := 0
	for _, batch := range batches {
		count += len(batch.changes)
	}
	x := &changeIndex{previous: previous, hashes: hashset.New(count), changes: make([]indexedChange, 0, count)}
	for _, batch := range batches {
		for index := range batch.changes {
			change := &batch.changes[index]
			if _, isAdded := x.hashes.Insert(&change.key.hash); isAdded {
				x.changes = append(x.changes, indexedChange{change, batch.data})
			}
			batch.data = batch.data[change.getDataSize():]
		}
	}
	return x
}

func (x *changeIndex) isCommitted() bool { return x.committed != nil && x.committed.Load() != nil }

// waitForCache returns once the cache reflects the indexed changes that are committed. x may be nil.
func (x *changeIndex) waitForCache() {
	for ; x != nil; x = x.previous {
		if x.isCommitted() {
			x.committed.Load().cacheUpdate.Wait()
		}
	}
}

// findCommittedKey returns the key that a leaf had before the uncommitted changes.
func (x *changeIndex) findCommittedKey(key cacheKey) cacheKey {
	for ; x != nil && !x.isCommitted(); x = x.previous {
		if index, isChanged := x.hashes.FindIndex(&key.hash); isChanged {
			key = x.changes[index].previousKey
		}
	}
	return key
}

// applyChanges turns the leaf of committedKey, a result of findCommittedKey(key), into that of key.
func (x *changeIndex) applyChanges(leaf *node, committedKey, key *cacheKey) {
	if *key == *committedKey {
		return
	}
	index, isChanged := x.hashes.FindIndex(&key.hash)
	if !isChanged {
		x.previous.applyChanges(leaf, committedKey, key)
		return
	}
	change := x.changes[index]
	x.previous.applyChanges(leaf, committedKey, &change.previousKey)
	change.applyTo(leaf, change.data)
}

// restoreStagedLeaves loads the missing leaves whose committed version is cached, without caching them.
func (r *nodeReader) restoreStagedLeaves(nodes []pendingNode) {
	r.committed = slices.Grow(r.committed[:0], len(nodes))[:len(nodes)] // unpinNodes has cleared all but their keys.
	var sources, targets [maxWalkKeyCount]*pinnedNode
	count, cache := 0, r.pages.leaves
	for index := range nodes {
		if pending := &nodes[index]; pending.isMissing() && pending.child.isLeaf() {
			if r.committed[count].key = r.staged.findCommittedKey(pending.key); r.committed[count].key != pending.key {
				sources[count], targets[count] = &r.committed[count], &pending.pinnedNode
				count++
			}
		}
	}
	if count == 0 {
		return
	}
	cache.pinCached(sources[:count])
	cachedCount := 0
	for index, source := range sources[:count] {
		if source.frame != 0 {
			sources[cachedCount], targets[cachedCount] = source, targets[index]
			cachedCount++
		}
	}
	cache.pinEmpty(targets[:cachedCount])
	for index, target := range targets[:cachedCount] {
		prefetch.Bytes(sources[min(index+1, cachedCount-1)].contents)
		target.fillPage(&sources[index].node)
		r.staged.applyChanges(&target.node, &sources[index].key, &target.key)
	}
	cache.unpinNodes(sources[:cachedCount])
}
