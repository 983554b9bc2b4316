package state

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

const (
	pageSize = 4096
	// pageHeaderSize is the size of the byte count that precedes a node's contents.
	pageHeaderSize = 4
)

func (n *node) countPages() uint8 {
	return uint8((pageHeaderSize + len(n.contents) + pageSize - 1) / pageSize)
}

// appendPages appends the whole pages that store contents. All but leaves end in a checksum,
// because the hash of a branch does not cover the page numbers and deltas of its children.
func appendPages(w codec.Writer, contents []byte, isLeaf bool) []byte {
	w.Bytes(contents)
	if w = append(w, make([]byte, -len(w)&(pageSize-1))...); !isLeaf {
		_ = checksum.Append(w[len(w)-pageSize : len(w)-checksum.Size]) // Overwrites the end of the padding.
	}
	return w
}

// unwrapPages reverses appendPages.
func unwrapPages(pages []byte, isLeaf bool) (contents []byte, err error) {
	if !isLeaf {
		var isValid bool
		if pages, isValid = checksum.Strip(pages); !isValid {
			return nil, errors.New("checksum does not match")
		}
	}
	r := codec.NewReader(pages)
	size := len(r.Bytes(trie.MaxEntrySize))
	if r.Err() != nil {
		return nil, r.Err()
	}
	return pages[pageHeaderSize:][:size], nil
}

// verifier hashes many nodes that were read at once.
type verifier struct {
	leaves   leafHasher
	branches branchHasher
}

var idleVerifiers = sync.Pool{New: func() any { return new(verifier) }}

// allChildren makes a branchHasher compute every top hash.
var allChildren = func() (visits [maxChildCount]visit) {
	for index := range visits {
		visits[index].childIndex = index
	}
	return visits
}()

// addNode applies the delta of a leaf in place. After computeHashes, checkHash may be called.
func (v *verifier) addNode(p *pendingNode) (err error) {
	if !p.child.isLeaf() {
		if err = p.validateBranch(); err == nil {
			p.hashes = p.hashes[:topHashesSize]
			v.branches.addBranch(&p.node, &p.node, p.depth, allChildren[:p.countChildren()])
		}
	} else if p.contents, err = p.child.delta.applyTo(p.contents); err == nil {
		size := computeStripeHashesSize(len(p.contents))
		p.hashes = slices.Grow(p.hashes[:0], size+protocol.HashSize)[:size]
		v.leaves.addLeaf(&p.node, nil, window{0, len(p.contents)}, p.getComputedHash())
	}
	return err
}

func (v *verifier) computeHashes() {
	v.leaves.computeHashes()
	v.branches.computeHashes()
}

// getComputedHash returns where a verifier stores the node's hash. A leaf's follows its stripe hashes.
func (p *pendingNode) getComputedHash() *protocol.Hash {
	if p.child.isLeaf() {
		return (*protocol.Hash)(p.hashes[len(p.hashes):][:protocol.HashSize])
	}
	return p.getTopHash(1)
}

func (p *pendingNode) checkHash() error {
	if actual := *p.getComputedHash(); actual != p.child.hash {
		return fmt.Errorf("hash is %s, expected %s", actual, p.child.hash)
	}
	return nil
}
