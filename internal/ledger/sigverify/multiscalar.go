package sigverify

import (
	"encoding/binary"
	"math"
	"sync"

	"nerova.example/ledger/internal/platform/parallel"
)

const (
	scalarSize = 32
	// scalarBitCount is the length of a reduced scalar.
	scalarBitCount = 253
	minWindowWidth = 2
	maxWindowWidth = 12
	// minParallelWidth is chosen from about 300 signatures on, which take 3 ms.
	minParallelWidth = 8
)

// term is one product of a multiscalar multiplication.
type term struct {
	point affinePoint
	// paddedScalar is little-endian, with one zero byte before the scalar and three
	// after it, so that getDigit reads any window with one load.
	paddedScalar [1 + scalarSize + 3]byte
}

func (t *term) setScalar(littleEndian [scalarSize]byte) { copy(t.paddedScalar[1:], littleEndian[:]) }

// getDigit returns the signed digit of the window of width bits at bitOffset,
// between -2^(width-1) and 2^(width-1). This is Booth's recoding: the highest bit
// of a window counts negatively, and the next window adds 1 to compensate.
func (t *term) getDigit(bitOffset, width uint) int {
	previousBit := 8 + bitOffset - 1
	word := binary.LittleEndian.Uint32(t.paddedScalar[previousBit/8:]) >> (previousBit % 8)
	signExtended := int32(word<<(31-width)) >> (31 - width)
	return int(signExtended+1) >> 1
}

// termGroup holds terms whose scalars have at most bitCount bits.
type termGroup struct {
	terms    []term
	bitCount uint
}

// bucketTable has a sum for each positive digit. A pooled table is empty.
type bucketTable [1 << (maxWindowWidth - 1)]pointSum

var bucketPool = sync.Pool{New: func() any { return new(bucketTable) }}

// sumTerms returns the sum of scalar times point over all terms of groups, by
// Pippenger's bucket method. Its time depends on the scalars. Workers divide the
// windows, not the terms, so they do not repeat the summation of the buckets.
func sumTerms(groups []termGroup, width uint) (total pointSum) {
	windowSums := make([]pointSum, scalarBitCount/width+1)
	minRangeSize := len(windowSums)
	if width >= minParallelWidth {
		minRangeSize = 1
	}
	_ = parallel.ForEachRange(len(windowSums), minRangeSize, func(start, end int) error {
		buckets := bucketPool.Get().(*bucketTable)
		for window := start; window < end; window++ {
			windowSums[window] = sumWindow(groups, buckets[:1<<(width-1)], uint(window)*width, width)
		}
		bucketPool.Put(buckets)
		return nil
	})
	for window := len(windowSums) - 1; window >= 0; window-- {
		total.multiplyByPowerOfTwo(width)
		total.addSum(&windowSums[window])
	}
	return total
}

// sumWindow returns the sum of digit times point for one window. It takes and leaves buckets empty.
func sumWindow(groups []termGroup, buckets []pointSum, bitOffset, width uint) (windowSum pointSum) {
	for _, group := range groups {
		// The window at bitCount still holds the compensation for the highest bit.
		if bitOffset > group.bitCount {
			continue
		}
		for index := range group.terms {
			term := &group.terms[index]
			if digit := term.getDigit(bitOffset, width); digit != 0 {
				buckets[max(digit, -digit)-1].addAffine(&term.point, digit < 0)
			}
		}
	}
	// The bucket of digit n is part of n suffix sums.
	var suffixSum pointSum
	for index := len(buckets) - 1; index >= 0; index-- {
		suffixSum.addSum(&buckets[index])
		windowSum.addSum(&suffixSum)
		buckets[index].hasValue = false
	}
	return windowSum
}

// chooseWindowWidth returns the width that needs the fewest field multiplications.
// A bucket costs two additions of 9 and saves 6 on its first point.
func chooseWindowWidth(groups []termGroup) (bestWidth uint) {
	const termCost, bucketCost = 7, 12
	bestCost := uint(math.MaxUint)
	for width := uint(minWindowWidth); width <= maxWindowWidth; width++ {
		cost := (scalarBitCount + width - 1) / width * bucketCost << (width - 1)
		for _, group := range groups {
			cost += (group.bitCount + width - 1) / width * termCost * uint(len(group.terms))
		}
		if cost < bestCost {
			bestWidth, bestCost = width, cost
		}
	}
	return bestWidth
}
