package state

import (
	"fmt"
	"slices"
	"sync"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// patchedChild is the staged version of the node at depth on the path to a key.
type patchedChild struct {
	child
	depth int
}

// patcher stages the usual writes, which leave the shape of the trie as it is. It
// works upward from the leaves of a walk, and copies each branch in bulk where the
// packer would move every child twice. It stops below any node that splits, may
// merge or has writes outside the walk, and the stager continues from there.
type patcher struct {
	*stager
	*walker
	// patches parallels the tier in progress, parentPatches the one above and
	// childPatches the one below.
	parentPatches, patches, childPatches []patch
	// deltas holds the deltas of all patches.
	deltas  leafDelta
	changes leafChanges

	leafBuffer   [trie.MaxLeafSize]byte
	hashesBuffer [trie.SegmentHashesSize]byte
}

// patch is the progress of staging one visited node.
type patch struct {
	result child
	// isBlocked is set if the node, or a node below it, cannot be patched.
	isBlocked bool
	// childStart and childCount delimit the patches of a branch's children.
	childStart, childCount int
	// growth is the change in the size of a branch's deltas.
	growth int
}

var idlePatchers = sync.Pool{New: func() any { return new(patcher) }}

// patchWalk patches the walked nodes from minDepth downward. It stores the highest
// patched nodes in results, each at the index of its first entry.
func (s *stager) patchWalk(w *walker, minDepth int, results []*patchedChild) {
	p, _ := idlePatchers.Get().(*patcher)
	defer idlePatchers.Put(p)
	p.stager, p.walker, p.deltas = s, w, p.deltas[:0]
	for index := range w.entries {
		w.preloadBytes(w.entries[index].Value)
	}

	// The last tier is empty, and the stager builds the root, which can have no delta.
	for tierIndex := len(w.tiers) - 1; tierIndex > 0; tierIndex-- {
		p.childPatches, p.patches, p.parentPatches = p.patches, p.parentPatches, p.childPatches[:0]
		p.parentPatches = append(p.parentPatches, make([]patch, len(w.tiers[tierIndex-1].nodes))...)
		p.patchTier(tierIndex, minDepth)
		for index, visited := range w.tiers[tierIndex].visits {
			parentDepth := w.tiers[tierIndex-1].visits[visited.parentIndex].depth
			if current := &p.patches[index]; !current.isBlocked && (p.parentPatches[visited.parentIndex].isBlocked || parentDepth < max(minDepth, 1)) {
				current.result.delta = slices.Clone(current.result.delta)
				results[visited.entryStart] = &patchedChild{current.result, visited.depth}
			}
		}
	}
	s.changedLeaves = append(s.changedLeaves, p.changes.takeChanges())
}

func (p *patcher) patchTier(tierIndex, minDepth int) {
	nodes, visits := p.tiers[tierIndex].nodes, p.tiers[tierIndex].visits
	for index := range nodes {
		if index%preloadGroupSize == 0 {
			p.preloadNodes(nodes[index:min(index+preloadGroupSize, len(nodes))])
		}
		previous, visited, current := &nodes[index], &visits[index], &p.patches[index]
		parent := &p.parentPatches[visited.parentIndex]
		switch {
		case current.isBlocked || visited.depth < minDepth:
			current.isBlocked = true
		case previous.child.isLeaf():
			freeSize := maxBranchSize - len(p.tiers[tierIndex-1].nodes[visited.parentIndex].contents) - parent.growth
			current.isBlocked = !p.patchLeaf(&current.result, previous, p.getEntries(visited), freeSize)
		default:
			children := p.childPatches[current.childStart:][:current.childCount]
			current.result = p.patchBranch(previous, current.growth, children, p.tiers[tierIndex+1].visits[current.childStart:])
		}
		parent.isBlocked = parent.isBlocked || current.isBlocked
		parent.growth += len(current.result.delta) - len(previous.child.delta)
		parent.childStart, parent.childCount = index-parent.childCount, parent.childCount+1
	}
}

func (p *patcher) preloadNodes(nodes []pendingNode) {
	for index := range nodes {
		p.preloadBytes(nodes[index].hashes)
		p.preloadBytes(nodes[index].contents)
	}
}

// patchLeaf extends the leaf's delta if that suits the freeSize bytes left in its
// parent, and otherwise makes the leaf dirty, which empties the delta.
func (p *patcher) patchLeaf(result *child, previous *pendingNode, writes []trie.Entry, freeSize int) (isPatched bool) {
	deltas, size, isEncoded := append(p.deltas, previous.child.delta...).appendWrites(previous.contents, writes)
	if !isEncoded {
		return false
	}
	delta := deltas[len(p.deltas):]
	added := delta[len(previous.child.delta):]
	if *result = previous.child; len(added) == 0 {
		return true
	}
	leaf := node{contents: append(p.leafBuffer[:0], previous.contents...), hashes: p.hashesBuffer[:]}
	leaf.applyOwnDelta(added)
	hash := leaf.hashLeaf(&previous.node)
	if !p.shouldKeepDelta(result, len(delta), freeSize-len(added)) {
		p.recordReplacedNode(result)
		dirty := allocateNode(leaf.contents, size, len(leaf.hashes))
		copy(dirty.hashes, leaf.hashes)
		p.deltas, *result = deltas[:len(p.deltas)], p.newDirtyChild(dirty, hash, 0)
		return true
	}
	p.deltas, result.hash, result.delta = deltas, hash, delta
	if previous.frame != 0 {
		p.changes.addChange(&previous.pinnedNode, result.getCacheKey(), added, leaf.hashes)
	} else {
		p.recordReplacedContents(&previous.child)
		p.pages.leaves.insertCopy(result.getCacheKey(), &leaf)
	}
	return true
}

// shouldKeepDelta lets a delta take at most half of the space that then remains
// beside one more child. As a branch fills, its longest deltas thus end first,
// which frees the most space per written page.
func (p *patcher) shouldKeepDelta(leaf *child, deltaSize, remainingSize int) bool {
	return leaf.pageCount == 1 && deltaSize <= min(maxDeltaSize, (remainingSize-childSize)/2) && !p.isInBacklog(leaf)
}

func (n *node) applyOwnDelta(delta leafDelta) {
	var err error
	if n.contents, err = delta.applyTo(n.contents); err != nil {
		panic(fmt.Sprintf("state: staged delta %x: %v", []byte(delta), err))
	}
}

// patchBranch replaces the children that visits name by the results of patches.
func (p *patcher) patchBranch(previous *pendingNode, growth int, patches []patch, visits []visit) child {
	copiedSize := previous.locateDelta(0)
	branch := allocateNode(previous.contents[:copiedSize], len(previous.contents)+growth, topHashesSize)
	p.inheritDirtyChildren(branch, previous)
	deltaSizes, childIndex := previous.getDeltaSizes(), 0
	for index := range patches {
		offset, result := copiedSize, &patches[index].result
		for ; childIndex < visits[index].childIndex; childIndex++ {
			offset += int(deltaSizes[childIndex])
		}
		branch.setChild(childIndex, result)
		branch.contents = append(append(branch.contents, previous.contents[copiedSize:offset]...), result.delta...)
		copiedSize, childIndex = offset+int(deltaSizes[childIndex]), childIndex+1
	}
	branch.contents = append(branch.contents, previous.contents[copiedSize:]...)
	p.recordReplacedNode(&previous.child)
	copy(branch.hashes, previous.hashes)
	return p.newDirtyChild(branch, newSubtree(branch, previous.depth).rehashPaths(visits[:len(patches)]), previous.child.level)
}

// rehashPaths updates the top hashes above the visited children.
func (s subtree) rehashPaths(visits []visit) protocol.Hash {
	if len(visits) == 0 || s.isSingleChild() || s.heapIndex == topHashCount {
		return s.computeHash()
	}
	left, right := s.split()
	leftCount := 0
	for leftCount < len(visits) && visits[leftCount].childIndex < left.end {
		leftCount++
	}
	hash := s.branch.getTopHash(s.heapIndex)
	*hash = trie.ComputeNodeHash(left.rehashPaths(visits[:leftCount]), right.rehashPaths(visits[leftCount:]))
	return *hash
}

// inheritDirtyChildren copies previous.dirty. Once after each checkpoint it drops
// the written children, so that a branch that is always dirty does not retain them.
func (p *patcher) inheritDirtyChildren(branch *node, previous *pendingNode) {
	if branch.dirty = slices.Clone(previous.dirty); branch.dirty == nil || previous.child.dirty.checkpointHeight == p.checkpointHeight {
		return
	}
	for index, dirty := range branch.dirty {
		if dirty != nil && dirty.node.Load() == nil {
			branch.getReference(index).setPage(dirty.page)
			branch.dirty[index] = nil
		}
	}
}
