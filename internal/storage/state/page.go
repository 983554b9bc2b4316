package state

import (
	"cmp"
	"errors"
	"fmt"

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

// verifyNode computes the hashes of a node that was read, and checks it against expected.
func (n *node) verifyNode(expected *child, depth int) error {
	if expected.isLeaf() {
		return n.restoreLeaf(expected)
	}
	if err := n.validateBranch(); err != nil {
		return err
	}
	n.hashes = n.hashes[:topHashesSize]
	return expected.checkHash(n.hashBranch(depth, nil))
}

// restoreLeaf applies the delta of expected in place and checks the result.
func (n *node) restoreLeaf(expected *child) (err error) {
	n.contents, err = expected.delta.applyTo(n.contents)
	return cmp.Or(err, expected.checkHash(n.hashLeaf(emptyLeaf)))
}

func (r *reference) checkHash(actual protocol.Hash) error {
	if actual != r.hash {
		return fmt.Errorf("hash is %s, expected %s", actual, r.hash)
	}
	return nil
}
