package state

import (
	"slices"
	"sync"
)

const (
	leafCacheShardCount = 128
	// leafCacheWayCount is high enough that one block's leaves rarely overflow a set.
	leafCacheWayCount = 16
)

// leafCache is a set-associative cache of verified leaves, which evicts the least
// recently used leaf of a set. Sets are in key order, so a sorted batch reads the
// table sequentially and its workers share no lock. Shards are allocated on first use.
type leafCache struct {
	setsPerShard uint64
	shards       [leafCacheShardCount]leafShard
}

type leafShard struct {
	mutex sync.Mutex
	sets  []leafSet
}

// leafSet is ordered from the most to the least recently used.
type leafSet [leafCacheWayCount]cachedLeaf

type cachedLeaf struct {
	key  cacheKey
	leaf *node
}

// cacheKey identifies a stored node.
type cacheKey struct {
	// keyHead is the first 32 bits of the lowest key that the node covers.
	keyHead uint32
	page    uint32
}

func (c *leafCache) setMaxSize(size int64) {
	c.setsPerShard = uint64(size) / pageSize / leafCacheShardCount / leafCacheWayCount
}

// updateSet calls update on the locked set of key, unless the cache has no capacity.
func (c *leafCache) updateSet(key cacheKey, update func(set *leafSet)) {
	if c.setsPerShard == 0 {
		return
	}
	scaled := uint64(key.keyHead) * leafCacheShardCount
	shard := &c.shards[scaled>>32]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.sets == nil {
		shard.sets = make([]leafSet, c.setsPerShard)
	}
	update(&shard.sets[scaled%(1<<32)*c.setsPerShard>>32])
}

func (c *leafCache) findLeaf(key cacheKey) (leaf *node) {
	c.updateSet(key, func(set *leafSet) {
		if index := set.findWay(key); set[index].key == key && set[index].leaf != nil {
			leaf = set[index].leaf
			set.replaceWay(index, set[index])
		}
	})
	return leaf
}

// insertLeaf replaces any other version of the same leaf.
func (c *leafCache) insertLeaf(key cacheKey, leaf *node) {
	c.updateSet(key, func(set *leafSet) { set.replaceWay(set.findWay(key), cachedLeaf{key, leaf}) })
}

func (c *leafCache) removeLeaf(key cacheKey) {
	c.updateSet(key, func(set *leafSet) {
		if index := set.findWay(key); set[index].key == key {
			_ = slices.Delete(set[:], index, index+1) // Shifts in place and clears the last way.
		}
	})
}

// findWay returns the index of the entry with key's keyHead, or else the last index.
func (s *leafSet) findWay(key cacheKey) int {
	index := 0
	for index < len(s)-1 && s[index].key.keyHead != key.keyHead {
		index++
	}
	return index
}

// replaceWay removes the entry at index and makes inserted the most recently used.
func (s *leafSet) replaceWay(index int, inserted cachedLeaf) {
	copy(s[1:], s[:index])
	s[0] = inserted
}

// branchCache holds verified branches by page. Above maxCount it evicts arbitrary ones.
type branchCache struct {
	maxCount int
	mutex    sync.RWMutex
	branches map[uint32]*node
	size     int64
}

func (c *branchCache) findBranch(page uint32) *node {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.branches[page]
}

func (c *branchCache) insertBranch(page uint32, branch *node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.branches == nil {
		c.branches = map[uint32]*node{}
	}
	if c.removeLocked(page); len(c.branches) >= c.maxCount {
		for evictedPage := range c.branches {
			c.removeLocked(evictedPage)
			break
		}
	}
	c.branches[page] = branch
	c.size += branch.estimateBranchSize()
}

func (c *branchCache) removeBranch(page uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(page)
}

func (c *branchCache) removeLocked(page uint32) {
	if branch := c.branches[page]; branch != nil {
		c.size -= branch.estimateBranchSize()
		delete(c.branches, page)
	}
}

func (c *branchCache) getSize() int64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.size
}
