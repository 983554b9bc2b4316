package zip215

import (
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"
)

const (
	scalarSize = 32
	// scalarBitCount is the length of a reduced scalar.
	scalarBitCount = 253
)

// scalar is an integer in little-endian words.
type scalar [4]uint64

// groupOrder is 2^252 plus its two lowest words.
var groupOrder = scalar{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

func loadScalar(littleEndian *[scalarSize]byte) (s scalar) {
	for index := range s {
		s[index] = binary.LittleEndian.Uint64(littleEndian[8*index:])
	}
	return s
}

func loadChallenge(digest *[sha512.Size]byte) (words [8]uint64) {
	for index := range words {
		words[index] = binary.LittleEndian.Uint64(digest[8*index:])
	}
	return words
}

// subtract returns s - other modulo 2^256, and 1 if that is negative.
func (s *scalar) subtract(other *scalar) (difference scalar, borrow uint64) {
	for index := range s {
		difference[index], borrow = bits.Sub64(s[index], other[index], borrow)
	}
	return difference, borrow
}

func (s *scalar) isReduced() bool {
	_, borrow := s.subtract(&groupOrder)
	return borrow == 1
}

// wideSum holds up to 2^64 products of a 512-bit and a 128-bit integer, so a
// key needs one reduction however many signatures it has.
type wideSum [11]uint64

// addProduct requires that the sum fits.
func (w *wideSum) addProduct(left []uint64, right ...uint64) {
	for offset, factor := range right {
		carry := multiplyAddWords(w[offset:], left, factor)
		for index := offset + len(left); carry != 0; index++ {
			w[index], carry = bits.Add64(w[index], carry, 0)
		}
	}
}

// multiplyAddWords adds words·factor to sum[:len(words)].
func multiplyAddWords(sum, words []uint64, factor uint64) (carry uint64) {
	sum = sum[:len(words)]
	for index, word := range words {
		high, low := bits.Mul64(word, factor)
		low, overflow := bits.Add64(low, sum[index], 0)
		high, _ = bits.Add64(high, 0, overflow)
		sum[index], overflow = bits.Add64(low, carry, 0)
		carry, _ = bits.Add64(high, 0, overflow)
	}
	return carry
}

// wordResidues has 2^(64·i) modulo groupOrder for the words of a wideSum from i = 4 on.
var wordResidues = func() (residues [len(wideSum{}) - len(scalar{})]scalar) {
	modulus := new(big.Int)
	for _, word := range slices.Backward(groupOrder[:]) {
		modulus.Or(modulus.Lsh(modulus, 64), new(big.Int).SetUint64(word))
	}
	for index := range residues {
		var encoded [scalarSize]byte
		power := new(big.Int).Lsh(big.NewInt(1), uint(64*(len(scalar{})+index)))
		slices.Reverse(power.Mod(power, modulus).FillBytes(encoded[:]))
		residues[index] = loadScalar(&encoded)
	}
	return residues
}()

// reduce returns w modulo groupOrder.
func (w *wideSum) reduce() scalar {
	// The folded value is below 2^256 + 7·2^64·2^253 < 2^320.
	remainder, highest := scalar(w[:]), uint64(0)
	for index := range wordResidues {
		highest += multiplyAddWords(remainder[:], wordResidues[index][:], w[len(remainder)+index])
	}
	// quotient·2^252 is congruent to -quotient·(groupOrder - 2^252), whose magnitude is below 2^194.
	var excess scalar
	excess[2] = multiplyAddWords(excess[:], groupOrder[:2], highest<<4|remainder[3]>>60)
	excess[3] = multiplyAddWords(excess[1:], groupOrder[:2], highest>>60)
	remainder[3] &= 1<<60 - 1
	remainder, borrow := remainder.subtract(&excess)
	if borrow == 1 {
		multiplyAddWords(remainder[:], groupOrder[:], 1)
	}
	return remainder
}

func reduceChallenge(digest *[sha512.Size]byte) scalar {
	var sum wideSum
	*(*[8]uint64)(sum[:]) = loadChallenge(digest)
	return sum.reduce()
}
