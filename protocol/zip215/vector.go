package zip215

import (
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	field "github.com/cloudflare/circl/math/fp25519"
)

// tools/assembly generates the kernels, and states the bounds of their limbs.
const (
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
	// Wider windows save a pass only from 11 bits on, whose buckets exceed the L2 cache.
	maxVectorWindowWidth = 8
	// maxKernelTermCount bounds a kernel call, which cannot be preempted, at about 0.1 ms.
	maxKernelTermCount = 512
)

// The layout of a term that fillBucketLanes assumes.
var (
	_ [144]byte = [unsafe.Sizeof(term{})]byte{}
	_ [96]byte  = [unsafe.Offsetof(term{}.paddedScalar)]byte{}
)

var vectorArithmetic = &arithmetic{
	implementation: Vector, hashChallenges: hashChallengesInLanes, recoverXs: laneField{}.recoverXs,
	sumWindows: sumWindowsInLanes, windowsPerPass: laneCount, maxWindowWidth: maxVectorWindowWidth, termCost: 10, bucketCost: 25,
	minBatchSize: 3, denseInvalidPeriod: 8, keyHints: &keyHintCache{},
}

func hashChallengesInLanes(digests *[laneCount][sha512.Size]byte, inputs []*[challengeInputSize]byte) {
	var lanes [laneCount]*[challengeInputSize]byte
	for lane := range lanes {
		lanes[lane] = inputs[min(lane, len(inputs)-1)]
	}
	hashChallengeLanes(digests, &lanes)
}

// splitLimbs leaves 52 bits in the highest limb.
func splitLimbs(element *field.Elt) [limbCount]uint64 {
	words := loadScalar((*[coordinateSize]byte)(element))
	return [limbCount]uint64{
		words[0] & limbMask, (words[0]>>51 | words[1]<<13) & limbMask, (words[1]>>38 | words[2]<<26) & limbMask,
		(words[2]>>25 | words[3]<<39) & limbMask, words[3] >> 12,
	}
}

// joinLimbs takes limbs below 2^63.
func joinLimbs(element *field.Elt, limb0, limb1, limb2, limb3, limb4 uint64) {
	limb0 += 19 * (limb4 >> limbBits)
	limb1 += limb0 >> limbBits
	limb2 += limb1 >> limbBits
	limb3 += limb2 >> limbBits
	limb4 = limb4&limbMask + limb3>>limbBits
	binary.LittleEndian.PutUint64(element[0:], limb0&limbMask|limb1<<51)
	binary.LittleEndian.PutUint64(element[8:], limb1&limbMask>>13|limb2<<38)
	binary.LittleEndian.PutUint64(element[16:], limb2&limbMask>>26|limb3<<25)
	binary.LittleEndian.PutUint64(element[24:], limb3&limbMask>>39|limb4<<12)
}

// elementLanes holds rootLaneCount field elements, indexed by vector, limb and lane.
type elementLanes = [rootLaneCount / laneCount][limbCount][laneCount]uint64

// loadLanes leaves the lanes after elements unchanged.
func loadLanes(lanes *elementLanes, elements []field.Elt) *elementLanes {
	for index := range uint(len(elements)) {
		for limbIndex, limb := range splitLimbs(&elements[index]) {
			lanes[index/laneCount][limbIndex][index%laneCount] = limb
		}
	}
	return lanes
}

func storeLanes(elements []field.Elt, lanes *elementLanes) {
	for index := range uint(len(elements)) {
		limbs, lane := &lanes[index/laneCount], index%laneCount
		joinLimbs(&elements[index], limbs[0][lane], limbs[1][lane], limbs[2][lane], limbs[3][lane], limbs[4][lane])
	}
}

func broadcastElement(element field.Elt) *elementLanes {
	return loadLanes(new(elementLanes), slices.Repeat([]field.Elt{element}, rootLaneCount))
}

type laneConstants struct {
	zero, one, minusOne, curveD, doubledCurveD *elementLanes
	// rootOffset + rootSlope·c is 1 for c = 1, and a square root of -1 for c = -1.
	rootOffset, rootSlope *elementLanes
}

var getLaneConstants = sync.OnceValue(func() *laneConstants {
	var minusOne, offset, slope field.Elt
	field.Neg(&minusOne, &one)
	rootOfMinusOne := recoverX(&field.Elt{})
	field.Add(&offset, &one, &rootOfMinusOne)
	field.Mul(&offset, &offset, &half)
	field.Sub(&slope, &one, &offset)
	return &laneConstants{
		zero: new(elementLanes), one: broadcastElement(one), minusOne: broadcastElement(minusOne),
		curveD: broadcastElement(curveD), doubledCurveD: broadcastElement(doubledCurveD),
		rootOffset: broadcastElement(offset), rootSlope: broadcastElement(slope),
	}
})

// laneField selects the kernels for elementLanes. Function values would move their arguments to the heap.
type laneField struct {
	// avx2LaneCount lanes are computed with AVX2. If it is zero, all are computed with IFMA.
	avx2LaneCount int
}

func (f laneField) square(result, operand *elementLanes, count int) {
	if f.avx2LaneCount == 0 {
		squareLanes(result, operand, count)
	}
	for vector := 0; vector*laneCount < f.avx2LaneCount; vector++ {
		squareQuadPair(&result[vector], &operand[vector], count)
	}
}

func (f laneField) multiplyAdd(result, left, right, addend *elementLanes) {
	if f.avx2LaneCount == 0 {
		multiplyAddLanes(result, left, right, addend)
	}
	for index := 0; index < f.avx2LaneCount; index += quadLaneCount {
		vector, lane := index/laneCount, index%laneCount
		multiplyAddQuad(&result[vector][0][lane], &left[vector][0][lane], &right[vector][0][lane], &addend[vector][0][lane])
	}
}

// recoverXs solves x² = u/v for u = y² - 1 and v = d·y² + 1. With t = (u·v)^((p-5)/8),
// the square of u·t is c·u/v, where c = u·v·t² is 1 or -1 if a root exists.
func (f laneField) recoverXs(xs *[rootLaneCount]field.Elt, ys []field.Elt) {
	constants := getLaneConstants()
	var ySquared, u, product, power, correction elementLanes
	f.square(&ySquared, loadLanes(&ySquared, ys), 1)
	f.multiplyAdd(&u, &ySquared, constants.one, constants.minusOne)
	f.multiplyAdd(&product, &ySquared, constants.curveD, constants.one)
	f.multiplyAdd(&product, &product, &u, constants.zero)
	f.raiseToRootExponent(&power, &product, constants.zero)
	f.square(&correction, &power, 1)
	f.multiplyAdd(&u, &u, &power, constants.zero)
	f.multiplyAdd(&correction, &correction, &product, constants.zero)
	f.multiplyAdd(&correction, &correction, constants.rootSlope, constants.rootOffset)
	f.multiplyAdd(&u, &u, &correction, constants.zero)
	storeLanes(xs[:len(ys)], &u)
}

// raiseToRootExponent raises base to (p-5)/8 = 2^252 - 3. onesN is base^(2^N - 1).
func (f laneField) raiseToRootExponent(result, base, zero *elementLanes) {
	var shifted, ones2, ones5, ones10, ones50, longer elementLanes
	// appendBits shifts the exponent of high by bitCount and adds that of low.
	appendBits := func(sum, high *elementLanes, bitCount int, low *elementLanes) *elementLanes {
		f.square(&shifted, high, bitCount)
		f.multiplyAdd(sum, &shifted, low, zero)
		return sum
	}
	appendBits(&ones2, base, 1, base)
	appendBits(&ones5, appendBits(&longer, &ones2, 2, &ones2), 1, base)
	appendBits(&ones10, &ones5, 5, &ones5)
	appendBits(&longer, &ones10, 10, &ones10)
	appendBits(&ones50, appendBits(&longer, &longer, 20, &longer), 10, &ones10)
	appendBits(&longer, &ones50, 50, &ones50)
	appendBits(&longer, appendBits(&longer, &longer, 100, &longer), 50, &ones50)
	appendBits(result, &longer, 2, base)
}

// bucketRow has the limbs of x, y, z and t of each lane's bucket for one digit.
type bucketRow = [laneCount][4 * limbCount]uint64

// rowTable is indexed by digit. In a pooled table, every row but the first holds the identity.
type rowTable [1<<(maxVectorWindowWidth-1) + 1]bucketRow

var identityBucket = [4 * limbCount]uint64{limbCount: 1, 2 * limbCount: 1}

var rowPool = sync.Pool{New: func() any {
	rows := new(rowTable)
	for digit := range rows {
		for lane := range laneCount {
			rows[digit][lane] = identityBucket
		}
	}
	return rows
}}

func sumWindowsInLanes(parts [][]term, bitOffset, width uint, sums []pointSum) {
	table := rowPool.Get().(*rowTable)
	rows := table[:1<<(width-1)+1] // The kernels have no bounds checks.
	for _, terms := range parts {
		fillBuckets(rows, terms, bitOffset, width)
	}
	sumBucketLanes(&rows[0], len(rows)-1, &getLaneConstants().doubledCurveD[0])
	for lane := range sums {
		sums[lane] = convertBucket(&rows[0][lane])
	}
	rowPool.Put(table)
}

func fillBuckets(rows []bucketRow, terms []term, bitOffset, width uint) {
	// The selector makes each lane compute term.getDigit.
	var selector [3][laneCount]uint64
	firstBit := 8 + bitOffset - 1
	for lane := range uint(laneCount) {
		previousBit := uint64(firstBit%8 + lane*width)
		selector[0][lane] = previousBit/8 | (previousBit/8+1)<<8
		selector[1][lane] = 63 - previousBit%8 - uint64(width)
		selector[2][lane] = 63 - uint64(width)
	}
	for chunk := range slices.Chunk(terms, maxKernelTermCount) {
		fillBucketLanes(&rows[0], &chunk[0].point.halfSum[0], len(chunk), int(firstBit/8), &selector)
	}
}

func convertBucket(bucket *[4 * limbCount]uint64) pointSum {
	sum := pointSum{hasValue: true}
	for index, coordinate := range []*field.Elt{&sum.x, &sum.y, &sum.z, &sum.t} {
		limbs := bucket[index*limbCount:]
		joinLimbs(coordinate, limbs[0], limbs[1], limbs[2], limbs[3], limbs[4])
	}
	return sum
}
