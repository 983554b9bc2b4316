package trie

import (
	"fmt"
	"slices"
	"sort"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// KnownLeaf is a leaf that the receiver of a chunk already holds.
type KnownLeaf struct {
	Prefix Prefix
	Hash   protocol.Hash
}

// ReadKnownLeaf decodes a KnownLeaf.
func ReadKnownLeaf(r *codec.Reader) KnownLeaf {
	return KnownLeaf{Prefix: ReadPrefix(r), Hash: protocol.ReadHash(r)}
}

// EncodeTo implements codec.Encoder.
func (l KnownLeaf) EncodeTo(w *codec.Writer) {
	l.Prefix.EncodeTo(w)
	l.Hash.EncodeTo(w)
}

// Subtree is every entry under a prefix.
type Subtree struct {
	Prefix  Prefix
	Entries List
}

// VerifyPartial is Verify for a chunk without the entries of omitted, which are
// trusted, disjoint and in key order. It returns the subtrees between those leaves.
func (c *Chunk) VerifyPartial(root protocol.Hash, omitted []KnownLeaf) ([]Subtree, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(omitted, func(l KnownLeaf) bool { return l.Prefix.Depth < c.Prefix.Depth || !c.Prefix.Contains(&l.Prefix.Bits) }) {
		return nil, fmt.Errorf("%w: chunk omits a leaf outside its prefix %s", ErrInvalidProof, c.Prefix)
	}
	var subtrees []Subtree
	var computeHash func(prefix Prefix, entries List, leaves []KnownLeaf) protocol.Hash
	computeHash = func(prefix Prefix, entries List, leaves []KnownLeaf) protocol.Hash {
		if len(leaves) == 0 {
			subtrees = append(subtrees, Subtree{prefix, entries})
			return ComputeSubtreeHash(entries, prefix.Depth)
		} else if leaves[0].Prefix == prefix {
			return leaves[0].Hash
		}
		middle := sort.Search(len(leaves), func(index int) bool { return GetBit(&leaves[index].Prefix.Bits, prefix.Depth) == 1 })
		left, right := entries.Split(prefix.Depth)
		return ComputeNodeHash(computeHash(prefix.AppendBit(0), left, leaves[:middle]), computeHash(prefix.AppendBit(1), right, leaves[middle:]))
	}
	if err := verifyPath(root, &c.Prefix.Bits, computeHash(c.Prefix, c.Entries, omitted), c.Siblings); err != nil {
		return nil, err
	}
	return subtrees, nil
}
