package state

import (
	"slices"
	"sync"

	"nerova.example/ledger/protocol/trie"
)

const (
	// maxWalkKeyCount bounds the keys of one walk, and so its disk reads in flight.
	maxWalkKeyCount = 256
	// preloadGroupSize nodes are preloaded together. Their pages fit the L1 cache.
	preloadGroupSize = 8
)

// walker loads the paths to sorted keys breadth-first. Each step is a loop over all
// nodes of one tier, so that their disk reads and their CPU cache misses overlap.
type walker struct {
	nodeReader
	preloader
	entries []trie.Entry
	// tiers[0] holds the root, and tiers[i+1] the visited children of tiers[i].
	tiers []tier
}

// tier holds nodes in key order, and one visit for each.
type tier struct {
	nodes  []pendingNode
	visits []visit
}

type visit struct {
	// parentIndex is an index in the previous tier, and childIndex one in that branch.
	parentIndex, childIndex int
	depth                   int
	// entryStart and entryEnd delimit the entries whose keys lead to the node.
	entryStart, entryEnd int
}

var idleWalkers = sync.Pool{New: func() any { return new(walker) }}

// walkPaths loads every node on the paths to the keys of entries, which are sorted,
// and calls use while the nodes are valid.
func (v *View) walkPaths(entries []trie.Entry, use func(*walker)) error {
	v.cacheUpdate.Wait()
	w, _ := idleWalkers.Get().(*walker)
	defer idleWalkers.Put(w)
	defer w.releaseNodes()
	w.pages, w.entries, w.tiers = &v.store.pages, entries, w.tiers[:0]
	parents := tier{
		nodes:  []pendingNode{{child: child{reference: reference{level: 1}}, pinnedNode: pinnedNode{node: *v.root.branch}}},
		visits: []visit{{entryEnd: len(entries)}},
	}
	for len(parents.nodes) > 0 {
		w.tiers = slices.Grow(w.tiers, 1)[:len(w.tiers)+1]
		next := &w.tiers[len(w.tiers)-1]
		w.findChildren(parents, next)
		if err := w.loadNodes(next.nodes); err != nil {
			return err
		}
		parents = *next
	}
	use(w)
	return nil
}

// findChildren sets next to the children of parents that the keys lead to.
func (w *walker) findChildren(parents tier, next *tier) {
	for index := range parents.nodes {
		if parent := &parents.nodes[index]; !parent.child.isLeaf() {
			w.preloadBytes(parent.contents[:min(len(parent.contents), 1+2*maxChildCount)])
		}
	}
	next.visits = next.visits[:0]
	for index, visited := range parents.visits {
		if parent := &parents.nodes[index]; !parent.child.isLeaf() {
			next.visits = w.appendVisits(next.visits, index, newSubtree(&parent.node, visited.depth), visited.entryStart, visited.entryEnd)
		}
	}
	w.preloadChildren(parents.nodes, next.visits)
	next.nodes = slices.Grow(next.nodes[:0], len(next.visits))[:len(next.visits)] // releaseNodes has cleared them.
	for index, visited := range next.visits {
		next.nodes[index].child, next.nodes[index].depth = parents.nodes[visited.parentIndex].getChild(visited.childIndex), visited.depth
	}
}

func (w *walker) appendVisits(visits []visit, parentIndex int, s subtree, start, end int) []visit {
	for !s.isSingleChild() {
		left, right := s.split()
		middle := start + countLeftEntries(w.entries[start:end], s.depth)
		if s = left; middle == end {
			continue
		}
		if middle > start {
			visits = w.appendVisits(visits, parentIndex, left, start, middle)
		}
		s, start = right, middle
	}
	return append(visits, visit{parentIndex, s.start, s.depth, start, end})
}

func (w *walker) preloadChildren(parents []pendingNode, visits []visit) {
	for _, visited := range visits {
		encoded := parents[visited.parentIndex].getReference(visited.childIndex)
		w.preloadValue(encoded[0] + encoded[referenceSize-1])
	}
	var dirtyNodes [maxWalkKeyCount]*dirtyNode
	for index, visited := range visits {
		dirtyNodes[index] = parents[visited.parentIndex].getDirty(visited.childIndex)
	}
	var unwrittenNodes [maxWalkKeyCount]*node
	for index, dirty := range dirtyNodes[:len(visits)] {
		if dirty != nil {
			unwrittenNodes[index] = dirty.node.Load()
		}
	}
	for _, unwritten := range unwrittenNodes[:len(visits)] {
		if unwritten != nil {
			w.preloadValue(byte(len(unwritten.contents) + len(unwritten.dirty)))
		}
	}
}

func (w *walker) getEntries(visited *visit) []trie.Entry {
	return w.entries[visited.entryStart:visited.entryEnd]
}
