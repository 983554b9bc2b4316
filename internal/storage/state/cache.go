package state

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"

	"nerova.example/ledger/internal/platform/offheap"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// cacheKey identifies a node. A leaf's hash determines its contents, so its page
// is zero. A branch's hash does not cover where its children are stored.
type cacheKey struct {
	hash protocol.Hash
	page uint32
}

func (r *reference) getCacheKey() cacheKey {
	if r.isLeaf() {
		return cacheKey{hash: r.hash}
	}
	return cacheKey{r.hash, r.page}
}

// pinnedNode is a node whose memory stays valid until it is unpinned.
type pinnedNode struct {
	node
	key cacheKey
	// frame is zero if the node is on the heap.
	frame frameID
	// shouldInsert is set once a new frame holds the verified node of key.
	shouldInsert bool
	// isCommitted marks a leaf that a committed block has changed.
	isCommitted bool
}

// pendingSweepCount keeps a leaf from the admission or the prefetch of a transaction until its block executes.
// After the commit, most leaves of a large state are not used again, so only those that changed before keep it.
const pendingSweepCount = 3

// nodeCache holds verified nodes of one page in frames outside the Go heap, and
// evicts by the CLOCK algorithm. Every cached node can be rebuilt from the disk and
// its parent, so nothing depends on a hit. Methods take up to maxWalkKeyCount nodes,
// which share one lock acquisition and overlap their CPU cache misses.
type nodeCache struct {
	mutex sync.Mutex
	frameTable
	maxCount int
	// buckets holds the heads of the hash chains. Its length is a power of two.
	buckets []frameID
	// multiplier is random, so that chosen hashes do not share a chain.
	multiplier uint64
	// usedCount counts the frames that were ever used, and pinnedCount those with a pin.
	usedCount, pinnedCount, indexedCount int
	freeFrames                           []frameID
	clockHand                            frameID
	// populatedCount is zero except during populateFrames, when it limits usedCount.
	populatedCount int
	evictedCount   int
	isClosed       bool
	preloader
}

func newNodeCache(maxHashesSize int) *nodeCache {
	return &nodeCache{frameTable: frameTable{maxHashesSize: maxHashesSize}, buckets: make([]frameID, 1), multiplier: rand.Uint64() | 1}
}

// setMaxCount limits the growth of the cache. It frees no frame.
func (c *nodeCache) setMaxCount(maxCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxCount = int(maxCount)
}

func (c *nodeCache) getMaxCount() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int64(c.maxCount)
}

func (c *nodeCache) getSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int64(c.indexedCount) * int64(pageSize+c.maxHashesSize)
}

func (c *nodeCache) hasFilledFrames(count int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int64(c.usedCount) >= count
}

func (c *nodeCache) getBucket(key *cacheKey) *frameID {
	index, _ := bits.Mul64(binary.LittleEndian.Uint64(key.hash[:])*c.multiplier, uint64(len(c.buckets)))
	return &c.buckets[index]
}

// findLink returns the link to the frame of key, or the zero link that ends its chain.
func (c *nodeCache) findLink(key *cacheKey) *frameID {
	link := c.getBucket(key)
	for *link != 0 && c.getHeader(*link).key != *key {
		link = &c.getHeader(*link).next
	}
	return link
}

func (c *nodeCache) preloadChains(count int, getKey func(index int) *cacheKey) {
	if c.indexedCount == 0 {
		return
	}
	var heads [maxWalkKeyCount]frameID
	for index := range count {
		heads[index] = *c.getBucket(getKey(index))
	}
	for _, id := range heads[:count] {
		header := c.getHeader(max(id, 1)) // A mispredicted branch would cancel the later loads.
		c.preloadValue(header.key.hash[0] + byte(header.hashesSize))
	}
}

// pinCached sets the frame and the contents of the nodes whose keys are cached.
func (c *nodeCache) pinCached(nodes []*pinnedNode) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.preloadChains(len(nodes), func(index int) *cacheKey { return &nodes[index].key })
	for _, pinned := range nodes {
		if id := *c.findLink(&pinned.key); id != 0 {
			c.pinFrame(id)
			pinned.frame, pinned.node = id, c.getNode(id)
		}
	}
}

// pinEmpty sets the contents of each node to a whole page of arbitrary bytes, on
// the heap if every frame is pinned. A node to insert must start at pageHeaderSize.
func (c *nodeCache) pinEmpty(nodes []*pinnedNode) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, pinned := range nodes {
		if pinned.frame = c.takeFrame(); pinned.frame == 0 {
			pinned.contents, pinned.hashes = vfs.NewAlignedBuffer(pageSize), make([]byte, 0, c.maxHashesSize)
			continue
		}
		c.pinFrame(pinned.frame)
		c.getHeader(pinned.frame).isChanged = false
		pinned.contents, pinned.hashes = c.getBuffers(pinned.frame)
	}
}

// fillPage copies source into the page that pinEmpty has provided.
func (p *pinnedNode) fillPage(source *node) {
	p.contents = append(p.contents[pageHeaderSize:pageHeaderSize], source.contents...)
	p.hashes = append(p.hashes, source.hashes...)
}

func (c *nodeCache) insertCopy(key cacheKey, source *node) {
	copies := []*pinnedNode{{key: key, shouldInsert: true}}
	c.pinEmpty(copies)
	copies[0].fillPage(source)
	c.unpinNodes(copies)
}

func (c *nodeCache) pinFrame(id frameID) {
	header := c.getHeader(id)
	if header.pinCount++; header.pinCount == 1 {
		c.pinnedCount++
	}
	header.remainingSweepCount = pendingSweepCount
}

// shouldGrow touches unpopulated frames only if all others are pinned, or once misses have cost
// about as much as touching every frame. See journal/memory-first-touch.md.
func (c *nodeCache) shouldGrow() bool {
	const missesPerTouch = 3
	return c.populatedCount == 0 || c.usedCount < c.populatedCount || c.usedCount == c.pinnedCount || c.evictedCount > missesPerTouch*c.maxCount
}

// takeFrame returns a frame that is neither indexed nor pinned, or zero.
func (c *nodeCache) takeFrame() frameID {
	switch last := len(c.freeFrames) - 1; {
	case c.isClosed:
		return 0
	case last >= 0:
		id := c.freeFrames[last]
		c.freeFrames = c.freeFrames[:last]
		return id
	case c.usedCount < c.maxCount && c.shouldGrow() && (c.usedCount < c.capacity || c.addChunk(c.maxCount)):
		c.usedCount++
		return frameID(c.usedCount)
	case c.pinnedCount == c.usedCount:
		return 0
	}
	for {
		c.clockHand = c.clockHand%frameID(c.usedCount) + 1
		header := c.getHeader(c.clockHand)
		if header.pinCount == 0 && header.remainingSweepCount == 0 {
			c.evictedCount++
			return c.unlinkFrame(c.findLink(&header.key))
		}
		header.remainingSweepCount = max(header.remainingSweepCount, 1) - 1
	}
}

// unpinNodes ends the use of nodes, and inserts those that are marked.
func (c *nodeCache) unpinNodes(nodes []*pinnedNode) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.ContainsFunc(nodes, func(pinned *pinnedNode) bool { return pinned.shouldInsert }) {
		c.preloadChains(len(nodes), func(index int) *cacheKey { return &nodes[index].key })
	}
	for _, pinned := range nodes {
		if pinned.shouldInsert && !c.isClosed {
			c.insertNode(pinned)
		}
		if pinned.frame != 0 {
			header := c.getHeader(pinned.frame)
			if pinned.isCommitted && !header.isChanged {
				header.isChanged, header.remainingSweepCount = true, 0
			}
			if header.pinCount--; header.pinCount == 0 {
				c.pinnedCount--
				c.freeIfUnused(pinned.frame)
			}
		}
		*pinned = pinnedNode{}
	}
	c.freeIfClosed()
}

// insertPinned inserts marked nodes at once, so that other readers find them. They stay pinned.
func (c *nodeCache) insertPinned(nodes []*pinnedNode) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.preloadChains(len(nodes), func(index int) *cacheKey { return &nodes[index].key })
	for _, pinned := range nodes {
		if pinned.shouldInsert = false; !c.isClosed {
			c.insertNode(pinned)
		}
	}
}

// insertNode removes the previous node of the key even if the new one has no frame,
// because a reused page may hold a branch with the same hash and other children.
func (c *nodeCache) insertNode(pinned *pinnedNode) {
	if c.removeKey(&pinned.key); pinned.frame == 0 {
		return
	}
	if c.indexedCount++; 4*c.indexedCount > len(c.buckets) {
		c.buckets = make([]frameID, 2*len(c.buckets))
		for id := frameID(1); int(id) <= c.usedCount; id++ {
			if c.getHeader(id).isIndexed {
				c.linkFrame(id)
			}
		}
	}
	header := c.getHeader(pinned.frame)
	header.key, header.contentsSize, header.hashesSize = pinned.key, uint16(len(pinned.contents)), uint16(len(pinned.hashes))
	c.linkFrame(pinned.frame)
}

func (c *nodeCache) linkFrame(id frameID) {
	header := c.getHeader(id)
	bucket := c.getBucket(&header.key)
	header.next, header.isIndexed, *bucket = *bucket, true, id
}

func (c *nodeCache) unlinkFrame(link *frameID) frameID {
	id, header := *link, c.getHeader(*link)
	*link, header.isIndexed = header.next, false
	c.indexedCount--
	return id
}

func (c *nodeCache) removeKeys(keys []cacheKey) {
	for batch := range slices.Chunk(keys, maxWalkKeyCount) {
		c.mutex.Lock()
		c.preloadChains(len(batch), func(index int) *cacheKey { return &batch[index] })
		for index := range batch {
			c.removeKey(&batch[index])
		}
		c.mutex.Unlock()
	}
}

func (c *nodeCache) removeKey(key *cacheKey) {
	if link := c.findLink(key); *link != 0 {
		c.freeIfUnused(c.unlinkFrame(link))
	}
}

func (c *nodeCache) freeIfUnused(id frameID) {
	if header := c.getHeader(id); header.pinCount == 0 && !header.isIndexed {
		c.freeFrames = append(c.freeFrames, id)
	}
}

// populateFrames backs about count frames with physical memory. Meanwhile the cache avoids
// other frames, except to reach minCount. Calls must not overlap.
func (c *nodeCache) populateFrames(count int64, minCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.populatedCount = minCount
	for index := 0; int64(index+1)*chunkSize <= count*pageSize && !c.isClosed && (index < len(c.chunks) || c.addChunk(c.maxCount)); index++ {
		memory := c.chunks[index].memory
		c.mutex.Unlock()
		offheap.PopulatePages(memory)
		c.mutex.Lock()
		c.populatedCount = max(minCount, (index+1)*int(c.framesPerChunk))
	}
	c.populatedCount = 0
	c.freeIfClosed()
}

// close empties the cache for good. Its memory is freed when the last pin ends.
func (c *nodeCache) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed, c.buckets, c.indexedCount = true, make([]frameID, 1), 0
	c.freeIfClosed()
}

func (c *nodeCache) freeIfClosed() {
	if c.isClosed && c.pinnedCount == 0 && c.populatedCount == 0 {
		c.freeChunks()
	}
}
