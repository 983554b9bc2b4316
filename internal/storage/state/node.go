package state

import (
	"encoding/binary"
	"sync/atomic"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// Offsets in an encoded reference, which starts with the hash.
const (
	pageOffset      = protocol.HashSize
	pageCountOffset = pageOffset + 4
	levelOffset     = pageCountOffset + 1
	referenceSize   = levelOffset + 2
)

// extent is the consecutive pages of one node.
type extent struct {
	// page is unset while the node is dirty.
	page uint32
	// pageCount is 0 for an empty leaf, and exceeds 1 only for one large entry.
	pageCount uint8
}

// reference locates and authenticates a node.
type reference struct {
	hash protocol.Hash
	extent
	// level is 0 for a leaf. For a branch it exceeds the level of every child.
	level uint16
}

func (r *reference) isLeaf() bool { return r.level == 0 }

type encodedReference [referenceSize]byte

func (e *encodedReference) getHash() *protocol.Hash { return (*protocol.Hash)(e[:]) }

func (e *encodedReference) getExtent() extent {
	return extent{binary.BigEndian.Uint32(e[pageOffset:]), e[pageCountOffset]}
}

func (e *encodedReference) getLevel() uint16 { return binary.BigEndian.Uint16(e[levelOffset:]) }

func (e *encodedReference) decode() reference {
	return reference{*e.getHash(), e.getExtent(), e.getLevel()}
}

func (e *encodedReference) setPage(page uint32) { binary.BigEndian.PutUint32(e[pageOffset:], page) }

func (e *encodedReference) encode(r *reference) {
	*e.getHash(), e[pageCountOffset] = r.hash, r.pageCount
	e.setPage(r.page)
	binary.BigEndian.PutUint16(e[levelOffset:], r.level)
}

// node is a verified, immutable leaf or branch, on the heap or in a cache frame.
type node struct {
	// contents is a leaf's entries or an encoded branch, as on disk.
	contents []byte
	// hashes is a leaf's stripe hashes or a branch's top hashes.
	hashes []byte
	// dirty parallels a branch's children. It may be nil if none is dirty.
	dirty []*dirtyNode
	// spilled is set in a dirty node whose contents and hashes are in a spill file.
	spilled *spillRecord
	// patchHeader is set in a dirty branch that is a patch.
	patchHeader *patchHeader
}

// dirtyNode holds a node from its staging until a savepoint has written it.
type dirtyNode struct {
	// node becomes nil after page is set, so old views retain no written node.
	node atomic.Pointer[node]
	page uint32
	// isReplaced tells the savepoint that a leaf is not worth caching.
	isReplaced atomic.Bool
	// height is where the node was staged, and savepointHeight what was durable then.
	height, savepointHeight uint64
	// hash is set in a branch that may be the ancestor of a patch.
	hash protocol.Hash
}

// child is everything that a branch holds about one child.
type child struct {
	reference
	// forkDepth is the depth of the inner node that separates this child from the
	// previous one. The fork depths of a branch determine its shape.
	forkDepth uint8
	// delta turns the leaf on the page, or in dirty, into the one with this hash.
	delta leafDelta
	// dirty is set if the node had no page when the parent was staged.
	dirty *dirtyNode
}

var (
	emptyLeaf  = &node{}
	emptyChild = child{reference: reference{hash: trie.ComputeLeafHash(nil)}}
)

// findUnwritten returns the child's node, before its delta, if that has no page.
// Otherwise it sets c.page and returns nil. The node may be spilled, and may be a patch.
func (c *child) findUnwritten() *node {
	if c.pageCount == 0 {
		return emptyLeaf
	}
	if c.dirty != nil {
		if unwritten := c.dirty.node.Load(); unwritten != nil {
			return unwritten
		}
		c.page = c.dirty.page
	}
	return nil
}

// loadUnwritten is findUnwritten that reads a spilled node.
func (c *child) loadUnwritten() (*node, error) { return c.findUnwritten().loadContents() }

// allocateNode returns a copy of contents on the heap, with room for it to grow to
// size bytes and for hashesSize bytes of hashes.
func allocateNode(contents []byte, size, hashesSize int) *node {
	buffer := make([]byte, size+hashesSize)
	copy(buffer, contents)
	return &node{contents: buffer[:len(contents):size], hashes: buffer[size:]}
}

func computeStripeHashesSize(leafSize int) int {
	return (leafSize + trie.StripeSize - 1) / trie.StripeSize * protocol.HashSize
}

// hashLeaf hashes the stripes that differ from previous and returns the leaf's hash.
func (n *node) hashLeaf(previous *node) protocol.Hash {
	n.hashes = trie.AppendStripeHashes(n.hashes[:0], n.contents, previous.contents, previous.hashes)
	return trie.CombineStripeHashes(n.hashes)
}

func (n *node) getEntries() trie.List { return n.contents[:len(n.contents):len(n.contents)] }
