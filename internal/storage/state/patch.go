package state

import (
	"slices"
	"sync"

	"nerova.example/ledger/protocol"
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

	leaves   leafPatches
	branches branchHasher
}

// patch is the progress of staging one visited node.
type patch struct {
	result child
	// isBlocked is set if the node, or a node below it, cannot be patched.
	isBlocked bool
	isChanged bool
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
	p.stager, p.walker = nil, nil // An idle patcher must not retain an uncommitted view.
}

func (p *patcher) patchTier(tierIndex, minDepth int) {
	nodes, visits := p.tiers[tierIndex].nodes, p.tiers[tierIndex].visits
	for index := range min(prefetchDistance, len(nodes)) {
		p.prefetchNode(&nodes[index], &visits[index])
	}
	for index := range nodes {
		if ahead := index + prefetchDistance; ahead < len(nodes) {
			p.prefetchNode(&nodes[ahead], &visits[ahead])
		}
		previous, visited, current := &nodes[index], &visits[index], &p.patches[index]
		parent := &p.parentPatches[visited.parentIndex]
		switch {
		case current.isBlocked || visited.depth < minDepth:
			current.isBlocked = true
		case previous.child.isLeaf():
			freeSize := maxBranchSize - len(p.tiers[tierIndex-1].nodes[visited.parentIndex].contents) - parent.growth
			p.patchLeaf(current, previous, visited, freeSize)
		case current.isChanged:
			children := p.childPatches[current.childStart:][:current.childCount]
			current.result = p.patchBranch(previous, current.growth, children, p.tiers[tierIndex+1].visits[current.childStart:])
		default:
			current.result = previous.child
		}
		parent.isBlocked, parent.isChanged = parent.isBlocked || current.isBlocked, parent.isChanged || current.isChanged
		parent.growth += len(current.result.delta) - len(previous.child.delta)
		parent.childStart, parent.childCount = index-parent.childCount, parent.childCount+1
	}
	p.finishLeaves()
	p.branches.computeHashes()
	for index := range nodes {
		if current := &p.patches[index]; current.isChanged && !current.isBlocked && !current.result.isLeaf() {
			current.result.hash = *current.result.dirty.node.Load().getTopHash(1)
		}
	}
}

func (p *patcher) prefetchNode(previous *pendingNode, visited *visit) {
	if previous.child.isLeaf() {
		p.prefetchLeaf(previous, visited)
		return
	}
	p.preloadBytes(previous.hashes)
	p.preloadBytes(previous.contents)
}

// patchBranch replaces the children that visits name by the results of patches.
// The result lacks its hash.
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
	p.branches.addBranch(branch, previous.depth, visits[:len(patches)])
	return p.newDirtyChild(branch, protocol.Hash{}, previous.child.level)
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
