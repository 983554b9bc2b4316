package state

import (
	"bytes"
	"slices"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/platform/prefetch"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// leafChanges turns cached leaves into their staged versions. Stage leaves the
// frames alone, because readers use them and the update may be dropped. Changing
// them after the commit touches a few CPU cache lines where a copy would touch fifty.
type leafChanges struct {
	changes []leafChange
	// data holds the delta and then the changed stripe hashes of each change.
	data []byte
}

type leafChange struct {
	previousKey, key cacheKey
	// The stripe hashes differ from hashesStart to hashesEnd, in bytes.
	deltaSize, hashesStart, hashesEnd uint16
}

func (c *leafChange) getDataSize() uint16 { return c.deltaSize + c.hashesEnd - c.hashesStart }

// applyTo changes leaf in place. data starts with the data of c.
func (c *leafChange) applyTo(leaf *node, data []byte) {
	leaf.applyOwnDelta(data[:c.deltaSize])
	leaf.hashes = leaf.hashes[:computeStripeHashesSize(len(leaf.contents))]
	copy(leaf.hashes[c.hashesStart:], data[c.deltaSize:c.getDataSize()])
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

// applyChanges skips the leaves that are no longer cached. It changes the others
// without the lock, while no reader can find them. leaves is zero before and after.
func (c *nodeCache) applyChanges(batch leafChanges, leaves *[maxWalkKeyCount]pinnedNode) {
	var taken [maxWalkKeyCount]*pinnedNode
	c.takeLeaves(batch.changes, leaves[:])
	for index, change := range batch.changes {
		if ahead := index + prefetchDistance; ahead < len(batch.changes) && leaves[ahead].frame != 0 {
			batch.changes[ahead].prefetchChangedBytes(&leaves[ahead].node)
		}
		leaf := &leaves[index]
		if leaf.frame != 0 {
			change.applyTo(&leaf.node, batch.data)
			leaf.key, leaf.shouldInsert, leaf.isCommitted = change.key, true, true
		}
		taken[index], batch.data = leaf, batch.data[change.getDataSize():]
	}
	c.unpinNodes(taken[:len(batch.changes)])
}

// takeLeaves removes the previous leaf of each change from the index, and pins it in a frame that no reader shares.
func (c *nodeCache) takeLeaves(changes []leafChange, leaves []pinnedNode) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.preloadChains(len(changes), func(index int) *cacheKey { return &changes[index].previousKey })
	for index := range changes {
		link, leaf := c.findLink(&changes[index].previousKey), &leaves[index]
		if *link == 0 {
			continue
		}
		leaf.frame = c.unlinkFrame(link)
		if leaf.node = c.getNode(leaf.frame); c.getHeader(leaf.frame).pinCount > 0 {
			shared := leaf.node
			if leaf.frame = c.takeFrame(); leaf.frame == 0 {
				continue
			}
			leaf.contents, leaf.hashes = c.getBuffers(leaf.frame)
			leaf.fillPage(&shared)
		}
		c.pinFrame(leaf.frame)
	}
}

func (c *leafChange) prefetchChangedBytes(leaf *node) {
	prefetch.Bytes(leaf.hashes[c.hashesStart:c.hashesEnd])
	prefetch.Bytes(leaf.contents[c.hashesStart/protocol.HashSize*trie.StripeSize : c.hashesEnd/protocol.HashSize*trie.StripeSize])
}

// updateLeafCache makes the cache hold the leaves of a committed update.
func (s *Store) updateLeafCache(update *Update) {
	const minBatchesPerWorker = 8
	if update.previous != nil {
		s.updateLeafCache(update.previous.staged)
	}
	s.pages.leaves.removeKeys(update.replacedLeaves)
	_ = parallel.ForEachRange(len(update.changedLeaves), minBatchesPerWorker, func(start, end int) error {
		leaves := new([maxWalkKeyCount]pinnedNode)
		for _, batch := range update.changedLeaves[start:end] {
			s.pages.leaves.applyChanges(batch, leaves)
		}
		return nil
	})
}
