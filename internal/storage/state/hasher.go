package state

import (
	"bytes"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// hashQueue collects messages, because hashing many at once is two to four times as fast.
type hashQueue struct {
	messages [][]byte
	targets  []*protocol.Hash
	digests  []protocol.Hash
}

func (q *hashQueue) addMessage(message []byte, target *protocol.Hash) {
	q.messages, q.targets = append(q.messages, message), append(q.targets, target)
}

// computeHashes stores the hash of each message at its target, and empties the queue.
func (q *hashQueue) computeHashes(domain protocol.Domain) {
	q.digests = slices.Grow(q.digests[:0], len(q.messages))[:len(q.messages)]
	protocol.ComputeHashes(domain, q.messages, q.digests)
	for index, target := range q.targets {
		*target = q.digests[index]
	}
	clear(q.messages)
	clear(q.targets)
	q.messages, q.targets = q.messages[:0], q.targets[:0]
}

// leafHasher hashes the changed stripes of many leaves, and then the leaves.
type leafHasher struct{ stripes, leaves hashQueue }

// addLeaf queues the stripes inside changed that differ from those of previous.
// leaf.hashes must hold the hashes of all others.
func (h *leafHasher) addLeaf(leaf *node, previous []byte, changed window, target *protocol.Hash) {
	for start := changed.start; start < min(changed.end, len(leaf.contents)); start += trie.StripeSize {
		index := start / trie.StripeSize
		if stripe := trie.GetStripe(leaf.contents, index); !bytes.Equal(stripe, trie.GetStripe(previous, index)) {
			h.stripes.addMessage(stripe, (*protocol.Hash)(leaf.hashes[index*protocol.HashSize:]))
		}
	}
	h.leaves.addMessage(leaf.hashes, target)
}

func (h *leafHasher) computeHashes() {
	h.stripes.computeHashes(protocol.DomainStateStripe)
	h.leaves.computeHashes(protocol.DomainStateLeaf)
}

// maxQueuedNodeCount inner nodes fill the lanes of each level, and their branches stay in the L2 cache.
const maxQueuedNodeCount = 1024

// branchHasher hashes the changed inner nodes of many branches, one level at a time.
type branchHasher struct {
	// levels[i] holds the nodes whose children are ready after levels[i-1].
	levels    [maxChildCount][]innerNode
	nodeCount int
	// unstored holds the hashes of the nodes below the top hashes.
	unstored [maxQueuedNodeCount]protocol.Hash
	pairs    [2 * maxQueuedNodeCount]protocol.Hash
}

type innerNode struct{ left, right, target *protocol.Hash }

// addBranch queues the top hashes above the visited children. base is branch itself, unless that is a patch.
func (h *branchHasher) addBranch(branch, base *node, depth int, visits []visit) {
	if h.nodeCount+maxChildCount > maxQueuedNodeCount {
		h.computeHashes()
	}
	h.addSubtree(branch, base, childRange{0, base.countChildren()}, 1, depth, visits)
}

// addSubtree returns where the hash of children will be after levelCount levels.
func (h *branchHasher) addSubtree(branch, base *node, children childRange, heapIndex, depth int, visits []visit) (_ *protocol.Hash, levelCount int) {
	if children.end-children.start == 1 {
		if branch != base {
			if position := branch.findReplaced(children.start); position >= 0 {
				return branch.getReference(position).getHash(), 0
			}
		}
		return base.getReference(children.start).getHash(), 0
	}
	target := &h.unstored[h.nodeCount]
	if heapIndex < topHashCount {
		if target = branch.getTopHash(heapIndex); len(visits) == 0 {
			return target, 0
		}
	}
	h.nodeCount++
	middle, leftCount := findFork(base.getForkDepths(), children.start, children.end, depth), 0
	for leftCount < len(visits) && visits[leftCount].childIndex < middle {
		leftCount++
	}
	left, leftLevelCount := h.addSubtree(branch, base, childRange{children.start, middle}, min(2*heapIndex, topHashCount), depth+1, visits[:leftCount])
	right, rightLevelCount := h.addSubtree(branch, base, childRange{middle, children.end}, min(2*heapIndex+1, topHashCount), depth+1, visits[leftCount:])
	level := max(leftLevelCount, rightLevelCount)
	h.levels[level] = append(h.levels[level], innerNode{left, right, target})
	return target, level + 1
}

func (h *branchHasher) computeHashes() {
	for level := 0; len(h.levels[level]) > 0; level++ {
		nodes := h.levels[level]
		for index, inner := range nodes {
			h.pairs[2*index], h.pairs[2*index+1] = *inner.left, *inner.right
		}
		protocol.ComputePairHashes(protocol.DomainStateNode, h.pairs[:], h.pairs[:len(nodes)])
		for index, inner := range nodes {
			*inner.target = h.pairs[index]
		}
		clear(nodes)
		h.levels[level] = nodes[:0]
	}
	h.nodeCount = 0
}
