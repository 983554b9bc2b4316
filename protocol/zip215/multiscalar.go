package zip215

import (
	"encoding/binary"
	"math"
	"sync"
)

const (
	minWindowWidth = 2
	maxWindowWidth = 12
)

// term is one product of a multiscalar multiplication. The vector kernels depend on its layout.
type term struct {
	point affinePoint
	// paddedScalar is little-endian, with one zero byte before the scalar and more
	// after it, so that one load reads any window.
	paddedScalar [1 + scalarSize + 14]byte
	// isDecoded is false if the encoding of point is not on the curve.
	isDecoded bool
}

func (t *term) setScalar(value scalar) {
	for index, word := range value {
		binary.LittleEndian.PutUint64(t.paddedScalar[1+8*index:], word)
	}
}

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

// countWindows includes the window that compensates for the highest bit.
func (g termGroup) countWindows(width uint) int { return int(g.bitCount/width) + 1 }

func (a *arithmetic) countPasses(group termGroup, width uint) int {
	return (group.countWindows(width) + a.windowsPerPass - 1) / a.windowsPerPass
}

// computeSum returns the sum of scalar times point over all terms of groups. Its time depends on the scalars.
func (a *arithmetic) computeSum(groups []termGroup, workers Workers) pointSum {
	// A sum of minParallelCost field multiplications outweighs starting goroutines.
	const minParallelCost = 40_000
	width, passCount, cost := a.chooseWindowWidth(groups)
	if cost < minParallelCost || workers.Count <= 1 {
		return a.sumTerms(groups, width, 1, Workers{})
	}
	// Each part of the terms repeats the summation of the buckets, so workers divide the passes first.
	// The repetitions add at most cost/overheadDivisor.
	const overheadDivisor = 16
	partCount := max(1, min(2*workers.Count/passCount, 1+cost/overheadDivisor/a.computeBucketCost(passCount, width)))
	return a.sumTerms(groups, width, partCount, workers)
}

// sumTerms is Pippenger's bucket method. Each task is one pass over one of partCount parts of the terms.
func (a *arithmetic) sumTerms(groups []termGroup, width uint, partCount int, workers Workers) (total pointSum) {
	passCount, windowCount := 0, 0
	for _, group := range groups {
		passCount, windowCount = max(passCount, a.countPasses(group, width)), max(windowCount, group.countWindows(width))
	}
	windowSums := make([]pointSum, passCount*partCount*a.windowsPerPass)
	workers.runRanges(passCount*partCount, 1, func(start, end int) {
		parts := make([][]term, 0, len(groups))
		for task := start; task < end; task++ {
			bitOffset, part := uint(task/partCount*a.windowsPerPass)*width, task%partCount
			parts = parts[:0]
			for _, group := range groups {
				if terms := group.terms[part*len(group.terms)/partCount : (part+1)*len(group.terms)/partCount]; len(terms) > 0 && bitOffset <= group.bitCount {
					parts = append(parts, terms)
				}
			}
			a.sumWindows(parts, bitOffset, width, windowSums[task*a.windowsPerPass:][:a.windowsPerPass])
		}
	})
	for window := windowCount - 1; window >= 0; window-- {
		total.multiplyByPowerOfTwo(width)
		for part := range partCount {
			task := window/a.windowsPerPass*partCount + part
			total.addSum(&windowSums[task*a.windowsPerPass+window%a.windowsPerPass])
		}
	}
	return total
}

// computeBucketCost is the part of a sum's cost that does not depend on the number of terms.
func (a *arithmetic) computeBucketCost(passCount int, width uint) int {
	return passCount * a.bucketCost << (width - 1)
}

// chooseWindowWidth returns the width with the lowest cost.
func (a *arithmetic) chooseWindowWidth(groups []termGroup) (bestWidth uint, bestPassCount, bestCost int) {
	bestCost = math.MaxInt
	for width := uint(minWindowWidth); width <= a.maxWindowWidth; width++ {
		passCount, cost := 0, 0
		for _, group := range groups {
			passCount = max(passCount, a.countPasses(group, width))
			cost += a.countPasses(group, width) * a.termCost * len(group.terms)
		}
		if cost += a.computeBucketCost(passCount, width); cost < bestCost {
			bestWidth, bestPassCount, bestCost = width, passCount, cost
		}
	}
	return bestWidth, bestPassCount, bestCost
}

// bucketTable has a sum for each positive digit. A pooled table is empty.
type bucketTable [1 << (maxWindowWidth - 1)]pointSum

var bucketPool = sync.Pool{New: func() any { return new(bucketTable) }}

// sumWindow is the portable arithmetic.sumWindows.
func sumWindow(parts [][]term, bitOffset, width uint, sums []pointSum) {
	table := bucketPool.Get().(*bucketTable)
	buckets := table[:1<<(width-1)]
	for _, terms := range parts {
		for index := range terms {
			if digit := terms[index].getDigit(bitOffset, width); digit != 0 {
				buckets[max(digit, -digit)-1].addAffine(&terms[index].point, digit < 0)
			}
		}
	}
	// The bucket of digit n is part of n suffix sums.
	var suffixSum, windowSum pointSum
	for index := len(buckets) - 1; index >= 0; index-- {
		suffixSum.addSum(&buckets[index])
		windowSum.addSum(&suffixSum)
		buckets[index].hasValue = false
	}
	sums[0] = windowSum
	bucketPool.Put(table)
}
