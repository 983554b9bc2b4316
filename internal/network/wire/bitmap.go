package wire

import (
	"math/bits"

	"nerova.example/ledger/protocol/codec"
)

// maxBitmapSize has a bit for every transaction that fits in the largest payload.
const maxBitmapSize = 32 << 10

// Bitmap is a set of indexes, least significant bit first.
type Bitmap []byte

// Contains reports whether index is in the set.
func (b Bitmap) Contains(index int) bool { return index/8 < len(b) && b[index/8]&(1<<(index%8)) != 0 }

// Add inserts index.
func (b *Bitmap) Add(index int) {
	if missing := index/8 + 1 - len(*b); missing > 0 {
		*b = append(*b, make([]byte, missing)...)
	}
	(*b)[index/8] |= 1 << (index % 8)
}

func readBitmap(r *codec.Reader) Bitmap { return r.Bytes(maxBitmapSize) }

// All iterates over the members in increasing order.
func (b Bitmap) All(yield func(index int) bool) {
	for offset, value := range b {
		for ; value != 0; value &= value - 1 {
			if !yield(8*offset + bits.TrailingZeros8(value)) {
				return
			}
		}
	}
}
