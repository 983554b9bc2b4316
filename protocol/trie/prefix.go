package trie

import (
	"bytes"
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// GetBit returns the bit of key at index; index 0 is the most significant bit
// of the first byte.
func GetBit(key *protocol.Hash, index int) int { return int(key[index>>3]>>(7-index&7)) & 1 }

// Prefix identifies a subtree. The zero value is the whole trie.
type Prefix struct {
	// Bits is the lowest key of the subtree: it is zero from bit Depth onward.
	Bits  protocol.Hash
	Depth int
}

// NewPrefix returns the first depth bits of key.
func NewPrefix(key protocol.Hash, depth int) Prefix {
	if depth < KeyBitCount {
		key[depth/8] &^= 0xff >> (depth % 8)
		clear(key[depth/8+1:])
	}
	return Prefix{Bits: key, Depth: depth}
}

// AppendBit returns the prefix of the left (0) or right (1) child.
func (p Prefix) AppendBit(bit int) Prefix {
	p.Bits[p.Depth/8] |= byte(bit) << (7 - p.Depth%8)
	p.Depth++
	return p
}

// Contains reports whether key starts with the prefix.
func (p Prefix) Contains(key *protocol.Hash) bool {
	byteCount, bitCount := p.Depth/8, p.Depth%8
	return bytes.Equal(key[:byteCount], p.Bits[:byteCount]) &&
		(bitCount == 0 || (key[byteCount]^p.Bits[byteCount])>>(8-bitCount) == 0)
}

func (p Prefix) String() string { return fmt.Sprintf("%x/%d", p.Bits[:(p.Depth+7)/8], p.Depth) }

// EncodeTo implements codec.Encoder.
func (p Prefix) EncodeTo(w *codec.Writer) {
	p.Bits.EncodeTo(w)
	w.Uint16(uint16(p.Depth))
}

// ReadPrefix decodes a Prefix.
func ReadPrefix(r *codec.Reader) Prefix {
	prefix := Prefix{Bits: protocol.ReadHash(r), Depth: int(r.Uint16())}
	if prefix.Depth > KeyBitCount || prefix != NewPrefix(prefix.Bits, prefix.Depth) {
		r.Failf("prefix %s has depth %d, which exceeds %d or precedes a set bit", prefix.Bits, prefix.Depth, KeyBitCount)
		return Prefix{}
	}
	return prefix
}
