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
	deltas   leafDelta
	changes  leafChanges
	replaced [maxChildCount]replacedChild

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
		p.prefetchNode(tierIndex, index)
	}
	for index := range nodes {
		if ahead := index + prefetchDistance; ahead < len(nodes) {
			p.prefetchNode(tierIndex, ahead)
		}
		previous, visited, current := &nodes[index], &visits[index], &p.patches[index]
		parent := &p.parentPatches[visited.parentIndex]
		switch {
		case current.isBlocked || visited.depth < minDepth:
			current.isBlocked = true
		case previous.child.isLeaf():
			freeSize := maxBranchSize - p.tiers[tierIndex-1].nodes[visited.parentIndex].getBranchSize() - parent.growth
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
			current.result.dirty.hash = current.result.hash
		}
	}
}

func (p *patcher) prefetchNode(tierIndex, index int) {
	// hashGroupSize children are below one top hash, and are hashed again together.
	const hashGroupSize = maxChildCount / (topHashCount / 2)
	previous, current := &p.tiers[tierIndex].nodes[index], &p.patches[index]
	if previous.child.isLeaf() {
		p.prefetchLeaf(previous, &p.tiers[tierIndex].visits[index])
		return
	}
	if p.preloadBytes(previous.getTopHashes()); previous.unwritten != nil || current.childCount > maxPatchChildCount {
		p.preloadBytes(previous.contents)
		return
	}
	if p.preloadBytes(previous.contents[:min(len(previous.contents), 1+2*maxChildCount)]); previous.patch != nil {
		p.preloadBytes(previous.patch.contents)
	}
	for _, visited := range p.tiers[tierIndex+1].visits[current.childStart:][:current.childCount] {
		offset := 2*maxChildCount + visited.childIndex*referenceSize // Reading the child count would wait for memory.
		end := min(len(previous.contents), offset+hashGroupSize*referenceSize)
		p.preloadBytes(previous.contents[min(end, max(0, offset-hashGroupSize*referenceSize)):end])
	}
}

// patchBranch replaces the children that visits name by the results of patches.
// The result lacks its hash.
func (p *patcher) patchBranch(previous *pendingNode, growth int, patches []patch, visits []visit) child {
	replaced, size := p.listReplacedChildren(previous, patches, visits), previous.getBranchSize()+growth
	var branch, base *node
	if previous.unwritten == nil && len(replaced) <= maxPatchChildCount && previous.ancestorCount < maxPatchAncestorCount {
		branch, base = newPatch(previous, p.height, replaced, size), &previous.node
	} else {
		branch = allocateNode(nil, size, topHashesSize)
		branch.dirty, base = slices.Clone(previous.dirty), branch
		branch.replaceChildren(&previous.node, replaced)
		p.dropWrittenChildren(branch, previous)
	}
	clear(replaced)
	p.recordReplacedNode(&previous.child)
	copy(branch.hashes, previous.getTopHashes())
	p.branches.addBranch(branch, base, previous.depth, visits[:len(patches)])
	return p.newDirtyChild(branch, protocol.Hash{}, previous.child.level)
}

// listReplacedChildren merges the results of patches with the children of previous.patch that its base lacks.
func (p *patcher) listReplacedChildren(previous *pendingNode, patches []patch, visits []visit) []replacedChild {
	replaced := p.replaced[:len(patches)]
	for index := range patches {
		replaced[index] = patches[index].result
		replaced[index].forkDepth = uint8(visits[index].childIndex)
	}
	for position := 0; previous.patch != nil && position < previous.patch.countChildren(); position++ {
		earlier := previous.patch.getChild(position)
		index, isReplaced := slices.BinarySearchFunc(replaced, earlier.forkDepth, func(c replacedChild, index uint8) int { return int(c.forkDepth) - int(index) })
		if !isReplaced && (previous.key == previous.patch.patchHeader.base.getCacheKey() || !previous.hasStoredChild(earlier)) {
			replaced = slices.Insert(replaced, index, earlier)
		}
	}
	return replaced
}

// dropWrittenChildren acts once after each savepoint, so that a branch that is always dirty does not retain them.
func (p *patcher) dropWrittenChildren(branch *node, previous *pendingNode) {
	if previous.dirty == nil || previous.child.dirty.savepointHeight == p.savepointHeight {
		return
	}
	for index, dirty := range branch.dirty {
		if dirty != nil && dirty.node.Load() == nil {
			branch.getReference(index).setPage(dirty.page)
			branch.dirty[index] = nil
		}
	}
}
