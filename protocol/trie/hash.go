package trie

import (
	"bytes"

	"nerova.example/ledger/protocol"
)

const (
	// StripeSize is the unit in which a leaf is hashed. A leaf's hash covers the
	// hashes of its stripes, so changing one balance rehashes one stripe. With
	// the domain byte and padding, a stripe fills eight SHA-256 blocks.
	StripeSize = 500
	// StripeHashesSize is the size of the stripe hashes of MaxLeafSize bytes.
	StripeHashesSize = MaxLeafSize / StripeSize * protocol.HashSize
)

// ComputeNodeHash returns the hash of an inner node.
func ComputeNodeHash(left, right protocol.Hash) protocol.Hash {
	return protocol.ComputePairHash(protocol.DomainStateNode, left, right)
}

// ComputeLeafHash returns the hash of a leaf, which may be empty.
func ComputeLeafHash(leaf List) protocol.Hash {
	var buffer [StripeHashesSize]byte
	return CombineStripeHashes(AppendStripeHashes(buffer[:0], leaf, nil, nil))
}

// CombineStripeHashes returns the hash of the leaf with the given stripe hashes.
func CombineStripeHashes(stripeHashes []byte) protocol.Hash {
	return protocol.ComputeHash(protocol.DomainStateLeaf, stripeHashes)
}

// AppendStripeHashes appends the hash of each stripe of leaf. Where a stripe
// equals that of previous, which may be nil, it copies from previousHashes.
func AppendStripeHashes(hashes []byte, leaf, previous List, previousHashes []byte) []byte {
	for index := 0; index*StripeSize < len(leaf); index++ {
		stripe := GetStripe(leaf, index)
		if bytes.Equal(stripe, GetStripe(previous, index)) {
			hashes = append(hashes, previousHashes[index*protocol.HashSize:][:protocol.HashSize]...)
			continue
		}
		hash := protocol.ComputeHash(protocol.DomainStateStripe, stripe)
		hashes = append(hashes, hash[:]...)
	}
	return hashes
}

// GetStripe returns the stripe of leaf at index, which is empty beyond its end.
func GetStripe(leaf List, index int) []byte {
	return leaf[min(index*StripeSize, len(leaf)):min((index+1)*StripeSize, len(leaf))]
}

// ComputeSubtreeHash returns the hash of the subtree at depth that holds
// exactly the given entries, whose keys must share their first depth bits.
func ComputeSubtreeHash(entries List, depth int) protocol.Hash {
	if entries.FitsLeaf() {
		return ComputeLeafHash(entries)
	}
	left, right := entries.Split(depth)
	return ComputeNodeHash(ComputeSubtreeHash(left, depth+1), ComputeSubtreeHash(right, depth+1))
}
