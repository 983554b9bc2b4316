package zip215

import (
	"sync"

	field "github.com/cloudflare/circl/math/fp25519"
)

// quadLaneCount is the number of 64-bit words in an AVX2 vector.
const quadLaneCount = 4

// avx2Arithmetic has half as many lanes as vectorArithmetic, and multiplies with the floating-point unit.
var avx2Arithmetic = &arithmetic{
	implementation: AVX2, hashChallenges: portableArithmetic.hashChallenges,
	recoverXs: func(xs *[rootLaneCount]field.Elt, ys []field.Elt) {
		laneField{avx2LaneCount: len(ys)}.recoverXs(xs, ys)
	},
	sumWindows: sumWindowsInQuads, windowsPerPass: quadLaneCount, maxWindowWidth: maxVectorWindowWidth, termCost: 12, bucketCost: 32,
	minBatchSize: 8, denseInvalidPeriod: 16, keyHints: &keyHintCache{},
}

// floatBucket has the limbs of y - x, y + x, z and t. Each is an integer of at most 2^50 + 2^15 in magnitude.
type floatBucket = [4 * limbCount]float64

// bucketQuad has one bucket for each lane.
type bucketQuad = [quadLaneCount]*floatBucket

// quadRow has the bucket of each lane for one digit.
type quadRow [quadLaneCount]floatBucket

func (r *quadRow) selectBuckets() *bucketQuad { return &bucketQuad{&r[0], &r[1], &r[2], &r[3]} }

// quadTable is indexed by digit. In a pooled table, every row but the first holds the identity.
type quadTable [1<<(maxVectorWindowWidth-1) + 1]quadRow

var (
	floatIdentity = floatBucket{0: 1, limbCount: 1, 2 * limbCount: 1}
	identityRow   = quadRow{floatIdentity, floatIdentity, floatIdentity, floatIdentity}
)

var quadTablePool = sync.Pool{New: func() any {
	rows := new(quadTable)
	for digit := range rows {
		rows[digit] = identityRow
	}
	return rows
}}

func sumWindowsInQuads(parts [][]term, bitOffset, width uint, sums []pointSum) {
	rows := quadTablePool.Get().(*quadTable)
	for _, terms := range parts {
		fillBucketQuads(rows[:], terms, bitOffset, width)
	}
	// The bucket of digit n is part of n suffix sums, which accumulate in the last row.
	maxDigit := 1 << (width - 1)
	suffixSums, windowSums := rows[maxDigit].selectBuckets(), rows[0].selectBuckets()
	rows[0] = rows[maxDigit]
	for digit := maxDigit - 1; digit > 0; digit-- {
		addSumQuad(suffixSums, rows[digit].selectBuckets(), &doubledCurveD[0])
		addSumQuad(windowSums, suffixSums, &doubledCurveD[0])
		rows[digit] = identityRow
	}
	rows[maxDigit] = identityRow
	for lane := range sums {
		sums[lane] = convertFloatBucket(windowSums[lane])
	}
	quadTablePool.Put(rows)
}

func fillBucketQuads(rows []quadRow, terms []term, bitOffset, width uint) {
	var buckets bucketQuad
	var digits [quadLaneCount]int
	for index := range terms {
		for lane := range uint(quadLaneCount) {
			digit := terms[index].getDigit(bitOffset+lane*width, width)
			buckets[lane], digits[lane] = &rows[max(digit, -digit)][lane], digit
		}
		addAffineQuad(&buckets, &terms[index].point.halfSum[0], &digits)
	}
}

func convertFloatBucket(bucket *floatBucket) pointSum {
	// The limbs of the modulus make those of the bucket positive.
	modulus := [limbCount]int64{limbMask - 18, limbMask, limbMask, limbMask, limbMask}
	var limbs [4 * limbCount]uint64
	for index, limb := range bucket {
		limbs[index] = uint64(int64(limb) + modulus[index%limbCount])
	}
	sum := convertBucket(&limbs)
	difference := sum.x
	field.Sub(&sum.x, &sum.y, &difference)
	field.Mul(&sum.x, &sum.x, &half)
	field.Add(&sum.y, &sum.x, &difference)
	return sum
}
