package protocol

// MerkleTree is a binary hash tree over a list. Each level pairs adjacent
// nodes; an unpaired last node moves up unchanged. Leaves must be hashes in a
// domain other than DomainMerkleNode.
type MerkleTree struct{ levels [][]Hash }

// MaxMerklePathLength bounds the path of any tree with a 32-bit leaf count.
const MaxMerklePathLength = 32

// NewMerkleTree builds the tree. It retains leaves.
func NewMerkleTree(leaves []Hash) *MerkleTree {
	return NewMerkleTreeInRanges(leaves, func(count int, hashRange func(start, end int)) { hashRange(0, count) })
}

// NewMerkleTreeInRanges is NewMerkleTree whose levels forEachRange may divide among goroutines.
// It must call hashRange on disjoint ranges that cover [0, count), and return after those calls.
func NewMerkleTreeInRanges(leaves []Hash, forEachRange func(count int, hashRange func(start, end int))) *MerkleTree {
	levels := [][]Hash{leaves}
	for level := leaves; len(level) > 1; {
		parents := make([]Hash, (len(level)+1)/2)
		forEachRange(len(level)/2, func(start, end int) { ComputePairHashes(DomainMerkleNode, level[2*start:], parents[start:end]) })
		if len(level)%2 == 1 {
			parents[len(parents)-1] = level[len(level)-1]
		}
		levels = append(levels, parents)
		level = parents
	}
	return &MerkleTree{levels: levels}
}

// Root returns the root, which is the zero Hash for an empty list.
func (t *MerkleTree) Root() Hash {
	if top := t.levels[len(t.levels)-1]; len(top) > 0 {
		return top[0]
	}
	return Hash{}
}

// BuildPath returns the siblings of the leaf at index, from the leaf upward.
func (t *MerkleTree) BuildPath(index int) []Hash {
	path := make([]Hash, 0, len(t.levels)-1)
	for _, level := range t.levels {
		if sibling := index ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
		index /= 2
	}
	return path
}

// VerifyMerklePath reports whether path proves that leaf is at index in the
// list of leafCount leaves with the given root.
func VerifyMerklePath(root, leaf Hash, index, leafCount int, path []Hash) bool {
	return (*PathCache)(nil).verifyPath(root, leaf, index, leafCount, path)
}

// PathCache remembers the last node that was hashed at each level of a path. The paths of
// nearby leaves share their upper nodes. The zero value is empty, and nil caches nothing.
type PathCache [MaxMerklePathLength]struct {
	left, right, parent Hash
	isSet               bool
}

func (c *PathCache) computeParent(level int, left, right Hash) Hash {
	if c == nil || level >= len(c) {
		return ComputePairHash(DomainMerkleNode, left, right)
	}
	entry := &c[level]
	if !entry.isSet || entry.left != left || entry.right != right {
		entry.left, entry.right, entry.parent, entry.isSet = left, right, ComputePairHash(DomainMerkleNode, left, right), true
	}
	return entry.parent
}

func (c *PathCache) verifyPath(root, leaf Hash, index, leafCount int, path []Hash) bool {
	if index < 0 || index >= leafCount {
		return false
	}
	node := leaf
	for width := leafCount; width > 1; index, width = index/2, (width+1)/2 {
		if index^1 >= width {
			continue
		}
		if len(path) == 0 {
			return false
		}
		if index%2 == 0 {
			node = c.computeParent(len(path)-1, node, path[0])
		} else {
			node = c.computeParent(len(path)-1, path[0], node)
		}
		path = path[1:]
	}
	return len(path) == 0 && node == root
}
