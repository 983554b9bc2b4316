package state

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

const (
	// maxWalkKeyCount bounds the keys of one walk, and so its disk reads in flight.
	maxWalkKeyCount = 256
	// prefetchDistance is the number of nodes by which a prefetch precedes the use.
	prefetchDistance = 4
)

// walker loads the paths to sorted keys breadth-first. Each step is a loop over all
// nodes of one tier, so that their disk reads and their CPU cache misses overlap.
type walker struct {
	nodeReader
	preloader
	entries []trie.Entry
	// tiers[0] holds the root, and tiers[i+1] the visited children of tiers[i].
	tiers []tier
	// locations parallels entries after locateEntries.
	locations [maxWalkKeyCount]location
}

// location delimits an entry in its leaf. For an absent key it is empty, where the entry would be.
type location struct{ start, end int32 }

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

var idleWalkers = sync.Pool{New: func() any { return &walker{nodeReader: nodeReader{keepsPatches: true}} }}

// walkPaths loads every node on the paths to the keys of entries, which are sorted.
// The caller releases the walker.
func (v *View) walkPaths(entries []trie.Entry) (*walker, error) {
	v.cacheUpdate.Wait()
	v.stagedChanges.waitForCache()
	w, _ := idleWalkers.Get().(*walker)
	w.pages, w.staged, w.entries, w.tiers = &v.store.pages, v.stagedChanges, entries, w.tiers[:0]
	parents := tier{
		nodes:  []pendingNode{{child: child{reference: reference{level: 1}}, pinnedNode: pinnedNode{node: *v.root.branch}}},
		visits: []visit{{entryEnd: len(entries)}},
	}
	for len(parents.nodes) > 0 {
		w.tiers = slices.Grow(w.tiers, 1)[:len(w.tiers)+1]
		next := &w.tiers[len(w.tiers)-1]
		w.findChildren(parents, next)
		if err := w.loadNodes(next.nodes); err != nil {
			w.release()
			return nil, err
		}
		parents = *next
	}
	return w, nil
}

func (w *walker) release() {
	w.releaseNodes()
	w.staged, w.entries = nil, nil
	idleWalkers.Put(w)
}

// findChildren sets next to the children of parents that the keys lead to.
func (w *walker) findChildren(parents tier, next *tier) {
	for index := range parents.nodes {
		if parent := &parents.nodes[index]; !parent.child.isLeaf() {
			w.preloadBytes(parent.contents[:min(len(parent.contents), 1+2*maxChildCount)])
		}
	}
	next.visits = next.visits[:0]
	for index := range parents.visits {
		if parent := &parents.nodes[index]; !parent.child.isLeaf() {
			next.visits = w.appendVisits(next.visits, index, &parent.node, &parents.visits[index])
		}
	}
	w.preloadChildren(parents.nodes, next.visits)
	next.nodes = slices.Grow(next.nodes[:0], len(next.visits))[:len(next.visits)] // releaseNodes has cleared them.
	for index, visited := range next.visits {
		next.nodes[index].child, next.nodes[index].depth = parents.nodes[visited.parentIndex].getChild(visited.childIndex), visited.depth
	}
}

// appendVisits appends a visit for each child of branch that the entries of parent lead to.
func (w *walker) appendVisits(visits []visit, parentIndex int, branch *node, parent *visit) []visit {
	forkDepths := branch.getForkDepths()
	for start := parent.entryStart; start < parent.entryEnd; {
		key := &w.entries[start].Key
		childIndex, depth := findChild(forkDepths, parent.depth, key)
		end := parent.entryEnd
		if !sharePrefix(key, &w.entries[end-1].Key, depth) {
			for end = start + 1; sharePrefix(key, &w.entries[end].Key, depth); {
				end++
			}
		}
		visits, start = append(visits, visit{parentIndex, childIndex, depth, start, end}), end
	}
	return visits
}

// findChild returns the index and the depth of the child on the path to key, in a
// branch at depth. Key bits are unpredictable, so none of them decides a jump.
func findChild(forkDepths []uint8, depth int, key *protocol.Hash) (childIndex, childDepth int) {
	start, end := 0, len(forkDepths)
	for ; end-start > 1; depth++ {
		middle, mask := findFork(forkDepths, start, end, depth), -trie.GetBit(key, depth)
		start, end = start+(middle-start)&mask, middle+(end-middle)&mask
	}
	return start, depth
}

func sharePrefix(a, b *protocol.Hash, depth int) bool {
	if depth > 64 {
		return trie.NewPrefix(*a, depth).Contains(b)
	}
	return bits.LeadingZeros64(binary.BigEndian.Uint64(a[:])^binary.BigEndian.Uint64(b[:])) >= depth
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
	for _, unwritten := range unwrittenNodes[:len(visits)] {
		if unwritten.isPatch() {
			w.preloadValue(byte(unwritten.patchHeader.size))
			w.preloadBytes(unwritten.contents)
		}
	}
	for _, unwritten := range unwrittenNodes[:len(visits)] {
		for index := 0; unwritten.isPatch() && index < maxPatchAncestorCount && unwritten.patchHeader.ancestors[index] != nil; index++ {
			w.preloadValue(byte(unwritten.patchHeader.ancestors[index].height))
		}
	}
}

func (w *walker) getEntries(visited *visit) []trie.Entry {
	return w.entries[visited.entryStart:visited.entryEnd]
}
