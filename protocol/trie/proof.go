package trie

import (
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// ErrInvalidProof is wrapped by every verification error.
var ErrInvalidProof = errors.New("invalid state proof")

// Proof shows the value of a key, or its absence, under a state root.
type Proof struct {
	// Siblings are the hashes beside the key's path, from the root downward.
	Siblings []protocol.Hash
	// Leaf is the leaf at the end of that path.
	Leaf List
}

// ReadProof decodes a Proof.
func ReadProof(r *codec.Reader) *Proof {
	return &Proof{Siblings: readSiblings(r), Leaf: r.Bytes(MaxEntrySize)}
}

func readSiblings(r *codec.Reader) []protocol.Hash {
	return codec.ReadList(r, KeyBitCount, protocol.HashSize, protocol.ReadHash)
}

// EncodeTo implements codec.Encoder.
func (p *Proof) EncodeTo(w *codec.Writer) {
	codec.WriteList(w, p.Siblings)
	w.Bytes(p.Leaf)
}

// Verify returns the value of key under root. A nil value with a nil error
// proves that the key is absent.
func (p *Proof) Verify(root, key protocol.Hash) (value []byte, err error) {
	if err := p.Leaf.Validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	if err := verifyPath(root, &key, ComputeLeafHash(p.Leaf), p.Siblings); err != nil {
		return nil, err
	}
	return p.Leaf.FindValue(&key), nil
}

// verifyPath checks that the subtree on key's path at depth len(siblings) has
// the given hash.
func verifyPath(root protocol.Hash, key *protocol.Hash, hash protocol.Hash, siblings []protocol.Hash) error {
	if len(siblings) > KeyBitCount {
		return fmt.Errorf("%w: %d siblings, maximum is %d", ErrInvalidProof, len(siblings), KeyBitCount)
	}
	for depth, sibling := range slices.Backward(siblings) {
		if GetBit(key, depth) == 0 {
			hash = ComputeNodeHash(hash, sibling)
		} else {
			hash = ComputeNodeHash(sibling, hash)
		}
	}
	if hash != root {
		return fmt.Errorf("%w: path of key %s yields root %s, expected %s", ErrInvalidProof, key, hash, root)
	}
	return nil
}
