package state

// branchReader loads at once the sibling branches that a savepoint replaces, so
// that their disk reads and their CPU cache misses overlap.
type branchReader struct {
	nodeReader
	preloader
	// branches[:takenCount] have been replaced. successors parallels branches.
	branches   []pendingNode
	successors []*node
	takenCount int
	// replaced holds the changed children of the parent, leaves included.
	replaced []replacedChild
}

// addChild ignores previous unless it is a branch whose successor is dirty.
func (r *branchReader) addChild(previous child, successor *dirtyNode, depth int) {
	if !previous.isLeaf() && successor != nil && successor.node.Load() != nil {
		r.branches, r.successors = append(r.branches, pendingNode{child: previous, depth: depth}), append(r.successors, successor.node.Load())
	}
}

func (r *branchReader) loadBranches() {
	if len(r.branches) > 0 {
		_ = r.loadNodes(r.branches) // takeBranch omits a branch that has failed.
	}
	for _, successor := range r.successors {
		r.preloadValue(byte(len(successor.contents)))
	}
}

// takeBranch returns the node of previous, or nil if that is not loaded. Calls follow the order of addChild.
func (r *branchReader) takeBranch(previous reference) *node {
	if r.takenCount == len(r.branches) || r.branches[r.takenCount].child.reference != previous {
		return nil
	}
	taken := &r.branches[r.takenCount]
	if r.takenCount++; r.takenCount < len(r.branches) {
		next, successor := &r.branches[r.takenCount], r.successors[r.takenCount]
		for _, data := range [...][]byte{successor.contents, successor.hashes, next.contents, next.hashes[len(next.hashes):cap(next.hashes)]} {
			r.preloadBytes(data)
		}
	}
	if taken.err != nil {
		return nil
	}
	return &taken.node
}

func (r *branchReader) releaseBranches() {
	r.releaseNodes()
	clear(r.successors)
	r.branches, r.successors, r.takenCount, r.replaced = r.branches[:0], r.successors[:0], 0, r.replaced[:0]
}
