package trie

import (
	"bytes"

	"nerova.example/ledger/protocol"
)

const (
	// SegmentSize is the unit in which a leaf is hashed. A leaf's hash covers the
	// hashes of its segments, so changing one balance rehashes one segment. With
	// the domain byte and padding, a segment fills eight SHA-256 blocks.
	SegmentSize = 500
	// SegmentHashesSize is the size of the segment hashes of MaxLeafSize bytes.
	SegmentHashesSize = MaxLeafSize / SegmentSize * protocol.HashSize
)

// ComputeNodeHash returns the hash of an inner node.
func ComputeNodeHash(left, right protocol.Hash) protocol.Hash {
	return protocol.ComputePairHash(protocol.DomainStateNode, left, right)
}

// ComputeLeafHash returns the hash of a leaf, which may be empty.
func ComputeLeafHash(leaf List) protocol.Hash {
	var buffer [SegmentHashesSize]byte
	return CombineSegmentHashes(AppendSegmentHashes(buffer[:0], leaf, nil, nil))
}

// CombineSegmentHashes returns the hash of the leaf with the given segment hashes.
func CombineSegmentHashes(segmentHashes []byte) protocol.Hash {
	return protocol.ComputeHash(protocol.DomainStateLeaf, segmentHashes)
}

// AppendSegmentHashes appends the hash of each segment of leaf. Where a segment
// equals that of previous, which may be nil, it copies from previousHashes.
func AppendSegmentHashes(hashes []byte, leaf, previous List, previousHashes []byte) []byte {
	for index := 0; index*SegmentSize < len(leaf); index++ {
		segment := GetSegment(leaf, index)
		if bytes.Equal(segment, GetSegment(previous, index)) {
			hashes = append(hashes, previousHashes[index*protocol.HashSize:][:protocol.HashSize]...)
			continue
		}
		hash := protocol.ComputeHash(protocol.DomainStateSegment, segment)
		hashes = append(hashes, hash[:]...)
	}
	return hashes
}

// GetSegment returns the segment of leaf at index, which is empty beyond its end.
func GetSegment(leaf List, index int) []byte {
	return leaf[min(index*SegmentSize, len(leaf)):min((index+1)*SegmentSize, len(leaf))]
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
