package state

import (
	"fmt"

	"nerova.example/ledger/internal/platform/prefetch"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// maxWindowsSize holds the usual windows of a walk. Each worker keeps that memory, so whole leaves are hashed in several batches.
const maxWindowsSize = 40 * trie.MaxLeafSize

// leafPatches holds the changed leaves of one tier until they are hashed together.
type leafPatches struct {
	patches []leafPatch
	hasher  leafHasher
	// windows holds the changed part of each leaf that stays in the cache. Its first
	// MaxLeafSize bytes are padding, so that a part can have its offset in its leaf.
	windows      [trie.MaxLeafSize + maxWindowsSize]byte
	windowsSize  int
	stripeHashes [maxWalkKeyCount][trie.StripeHashesSize]byte
}

// leafPatch is a leaf whose parent holds its change, added.
type leafPatch struct {
	result   *child
	previous *pendingNode
	leaf     node
	added    leafDelta
}

// window is the whole stripes of a leaf that its writes may change, in bytes.
type window struct{ start, end int }

// findWindow does not read the leaf. A write that changes the size of an entry moves all later ones.
func (w *walker) findWindow(visited *visit) window {
	start := int(w.locations[visited.entryStart].start) / trie.StripeSize * trie.StripeSize
	for index := visited.entryStart; index < visited.entryEnd; index++ {
		if located := w.locations[index]; int(located.end-located.start) != w.entries[index].ComputeSize() {
			return window{start, trie.MaxLeafSize}
		}
	}
	return window{start, (int(w.locations[visited.entryEnd-1].end) + trie.StripeSize - 1) / trie.StripeSize * trie.StripeSize}
}

// isUntouched reports whether all keys of a visit are absent and stay so, as do most that a payment ID only reads.
func (w *walker) isUntouched(visited *visit) bool {
	for index := visited.entryStart; index < visited.entryEnd; index++ {
		if located := w.locations[index]; located.end > located.start || len(w.entries[index].Value) > 0 {
			return false
		}
	}
	return true
}

func (p *patcher) prefetchLeaf(leaf *pendingNode, visited *visit) {
	if p.isUntouched(visited) {
		return
	}
	if prefetch.Bytes(leaf.hashes); leaf.frame == 0 {
		prefetch.Bytes(leaf.contents)
		return
	}
	changed := p.findWindow(visited)
	prefetch.Bytes(leaf.contents[changed.start:min(changed.end, len(leaf.contents))])
}

// patchLeaf extends the leaf's delta if that suits the freeSize bytes left in its
// parent, and otherwise makes the leaf dirty, which empties the delta. The result
// lacks its hash until finishLeaves.
func (p *patcher) patchLeaf(current *patch, previous *pendingNode, visited *visit, freeSize int) {
	if p.isUntouched(visited) {
		current.result = previous.child
		return
	}
	firstOffset, result := int(p.locations[visited.entryStart].start), &current.result
	deltas, size, isEncoded := append(p.deltas, previous.child.delta...).
		appendWrites(previous.contents, firstOffset, p.getEntries(visited), p.view.store.hasOverlayFormat.Load())
	if current.isBlocked = !isEncoded; current.isBlocked {
		return
	}
	delta := deltas[len(p.deltas):]
	added := delta[len(previous.child.delta):]
	if *result, current.isChanged = previous.child, len(added) > 0; !current.isChanged {
		return
	}
	changed := p.findWindow(visited)
	var leaf *node
	if result.pageCount == 1 && shouldKeepDelta(len(delta), freeSize-len(added)) && !p.isInBacklog(result) {
		if p.leaves.windowsSize+trie.MaxLeafSize > maxWindowsSize {
			p.finishLeaves()
		}
		leaf = p.leaves.addPatch(leafPatch{result: result, previous: previous, added: added}, changed, size)
		p.deltas, result.delta = deltas, delta
	} else {
		p.recordReplacedNode(result)
		leaf = allocateNode(previous.contents, size, computeStripeHashesSize(size))
		p.deltas, *result = deltas[:len(p.deltas)], p.newDirtyChild(leaf, protocol.Hash{}, 0)
	}
	leaf.applyOwnDelta(added)
	copy(leaf.hashes, previous.hashes)
	p.leaves.hasher.addLeaf(leaf, previous.contents, changed, &result.hash)
}

// addPatch returns a copy of the previous leaf that can grow to size. If a frame holds
// that leaf, the copy is valid only inside changed.
func (l *leafPatches) addPatch(added leafPatch, changed window, size int) *node {
	previous := added.previous.contents
	if added.previous.frame == 0 {
		changed = window{0, trie.MaxLeafSize}
	}
	added.leaf = node{
		contents: l.windows[trie.MaxLeafSize+l.windowsSize-changed.start:][:len(previous):size],
		hashes:   l.stripeHashes[len(l.patches)][:computeStripeHashesSize(size)],
	}
	copy(added.leaf.contents[changed.start:], previous[changed.start:min(changed.end, len(previous))])
	l.patches, l.windowsSize = append(l.patches, added), l.windowsSize+min(changed.end, size)-changed.start
	return &l.patches[len(l.patches)-1].leaf
}

// finishLeaves hashes the patched leaves, and records how the cache follows them.
func (p *patcher) finishLeaves() {
	l := &p.leaves
	l.hasher.computeHashes()
	for index := range l.patches {
		patched := &l.patches[index]
		if patched.previous.frame != 0 {
			p.changes.addChange(&patched.previous.pinnedNode, patched.result.getCacheKey(), patched.added, patched.leaf.hashes)
		} else {
			p.recordReplacedContents(&patched.previous.child)
			p.pages.leaves.insertCopy(patched.result.getCacheKey(), &patched.leaf)
		}
	}
	l.patches, l.windowsSize = l.patches[:0], 0
}

// shouldKeepDelta lets a delta take at most half of the space that then remains
// beside one more child. As a branch fills, its longest deltas thus end first,
// which frees the most space per written page.
func shouldKeepDelta(deltaSize, remainingSize int) bool {
	return deltaSize <= min(maxDeltaSize, (remainingSize-childSize)/2)
}

func (n *node) applyOwnDelta(delta leafDelta) {
	var err error
	if n.contents, err = delta.applyTo(n.contents); err != nil {
		panic(fmt.Sprintf("state: staged delta %x: %v", []byte(delta), err))
	}
}
