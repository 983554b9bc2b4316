package state

import (
	"errors"
	"fmt"

	"nerova.example/ledger/internal/vfs/checksum"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

const (
	pageSize = 4096
	// pageHeaderSize is the size of a leaf's byte count or a branch's child count.
	pageHeaderSize = 4
	referenceSize  = protocol.HashSize + 8
	maxChildCount  = (pageSize - pageHeaderSize - checksum.Size) / referenceSize
)

func countLeafPages(entries trie.List) uint8 {
	return uint8((pageHeaderSize + len(entries) + pageSize - 1) / pageSize)
}

func (r *reference) encodeTo(w *codec.Writer) {
	w.Fixed(r.hash[:])
	w.Uint32(r.page)
	w.Uint8(r.pageCount)
	w.Uint8(r.forkDepth)
	w.Uint16(r.level)
}

func readReference(r *codec.Reader) reference {
	return reference{hash: protocol.ReadHash(r), page: r.Uint32(), pageCount: r.Uint8(), forkDepth: r.Uint8(), level: r.Uint16()}
}

// appendPages appends the whole pages that store n. A branch ends in a checksum
// because its hash does not cover the page numbers of its children.
func appendPages(w codec.Writer, n *node) []byte {
	if n.references == nil {
		w.Bytes(n.leaf)
		return append(w, make([]byte, -len(w)&(pageSize-1))...)
	}
	start := len(w)
	w.Uint32(uint32(len(n.references)))
	for index := range n.references {
		n.references[index].encodeTo(&w)
	}
	w = append(w, make([]byte, start+pageSize-checksum.Size-len(w))...)
	w.Uint32(checksum.Compute(w[start:]))
	return w
}

// decodePages decodes a node and checks it against expected. It does not retain pages.
func decodePages(pages []byte, expected *reference, depth int) (decoded *node, err error) {
	if expected.isLeaf() {
		decoded, err = decodeLeaf(pages)
	} else {
		decoded, err = decodeBranch(pages, depth)
	}
	if err == nil && decoded.hash != expected.hash {
		return nil, fmt.Errorf("hash is %s, expected %s", decoded.hash, expected.hash)
	}
	return decoded, err
}

func decodeLeaf(pages []byte) (*node, error) {
	r := codec.NewReader(pages)
	return newLeaf(r.Bytes(trie.MaxEntrySize), emptyLeaf), r.Err()
}

func decodeBranch(page []byte, depth int) (*node, error) {
	contents, isValid := checksum.Strip(page)
	if !isValid {
		return nil, errors.New("checksum does not match")
	}
	references := codec.ReadList(codec.NewReader(contents), maxChildCount, referenceSize, readReference)
	if len(references) < 2 {
		return nil, fmt.Errorf("child count is not between 2 and %d", maxChildCount)
	}
	return newBranch(references, nil, depth, nil), nil
}
