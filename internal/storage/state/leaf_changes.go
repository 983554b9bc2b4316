package state

import (
	"bytes"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// leafChanges turns cached leaves into their staged versions. Stage leaves the
// frames alone, because readers use them and the update may be dropped. Changing
// them after the commit touches a few CPU cache lines where a copy would touch fifty.
type leafChanges struct {
	changes []leafChange
	// data holds the delta and then the changed segment hashes of each change.
	data []byte
}

type leafChange struct {
	previousKey, key cacheKey
	// The segment hashes differ from hashesStart to hashesEnd, in bytes.
	deltaSize, hashesStart, hashesEnd uint16
}

func (l *leafChanges) addChange(previous *pinnedNode, key cacheKey, delta leafDelta, hashes []byte) {
	isEqualAt := func(offset int) bool {
		return offset < len(previous.hashes) && bytes.Equal(hashes[offset:][:protocol.HashSize], previous.hashes[offset:][:protocol.HashSize])
	}
	start, end := 0, len(hashes)
	for start < end && isEqualAt(start) {
		start += protocol.HashSize
	}
	for start < end && isEqualAt(end-protocol.HashSize) {
		end -= protocol.HashSize
	}
	l.changes = append(l.changes, leafChange{previous.key, key, uint16(len(delta)), uint16(start), uint16(end)})
	l.data = append(append(l.data, delta...), hashes[start:end]...)
}

// takeChanges returns a copy and empties l.
func (l *leafChanges) takeChanges() leafChanges {
	taken := leafChanges{slices.Clone(l.changes), slices.Clone(l.data)}
	l.changes, l.data = l.changes[:0], l.data[:0]
	return taken
}

// applyChanges skips the leaves that are no longer cached.
func (c *nodeCache) applyChanges(batch leafChanges) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.preloadChains(len(batch.changes), func(index int) *cacheKey { return &batch.changes[index].previousKey })
	c.preloadChains(len(batch.changes), func(index int) *cacheKey { return &batch.changes[index].key })
	for group := range slices.Chunk(batch.changes, preloadGroupSize) {
		for index := range group {
			c.preloadChange(&group[index])
		}
		for index := range group {
			change := &group[index]
			size := change.deltaSize + change.hashesEnd - change.hashesStart
			c.applyChange(change, batch.data[:change.deltaSize], batch.data[change.deltaSize:size])
			batch.data = batch.data[size:]
		}
	}
}

func (c *nodeCache) preloadChange(change *leafChange) {
	if id := *c.findLink(&change.previousKey); id != 0 {
		page, hashes := c.getBuffers(id)
		c.preloadBytes(hashes[change.hashesStart:change.hashesEnd])
		c.preloadBytes(page[change.hashesStart/protocol.HashSize*trie.SegmentSize : change.hashesEnd/protocol.HashSize*trie.SegmentSize])
	}
}

func (c *nodeCache) applyChange(change *leafChange, delta leafDelta, hashes []byte) {
	link := c.findLink(&change.previousKey)
	if *link == 0 {
		return
	}
	leaf := pinnedNode{key: change.key, frame: c.unlinkFrame(link)}
	if leaf.node = c.getNode(leaf.frame); c.getHeader(leaf.frame).pinCount > 0 {
		shared := leaf.node
		if leaf.frame = c.takeFrame(); leaf.frame == 0 {
			return
		}
		leaf.contents, leaf.hashes = c.getBuffers(leaf.frame)
		leaf.fillPage(&shared)
	}
	leaf.applyOwnDelta(delta)
	leaf.hashes = leaf.hashes[:computeSegmentHashesSize(len(leaf.contents))]
	copy(leaf.hashes[change.hashesStart:], hashes)
	c.insertNode(&leaf)
}

// updateLeafCache makes the cache hold the leaves of a committed update.
func (s *Store) updateLeafCache(update *Update) {
	s.pages.leaves.removeKeys(update.replacedLeaves)
	for _, batch := range update.changedLeaves {
		s.pages.leaves.applyChanges(batch)
	}
}
