package zip215

import field "github.com/cloudflare/circl/math/fp25519"

// quadLaneCount is the number of 64-bit words in an AVX2 vector.
const quadLaneCount = 4

// avx2Arithmetic has the limbs and the bucket tables of vectorArithmetic, in half as many lanes.
var avx2Arithmetic = &arithmetic{
	implementation: AVX2, hashChallenges: portableArithmetic.hashChallenges,
	recoverXs: func(xs *[rootLaneCount]field.Elt, ys []field.Elt) {
		laneField{avx2LaneCount: len(ys)}.recoverXs(xs, ys)
	},
	sumWindows: sumWindowsInQuads, windowsPerPass: quadLaneCount, maxWindowWidth: maxVectorWindowWidth, termCost: 12, bucketCost: 32,
	minBatchSize: 8, denseInvalidPeriod: 16, keyHints: &keyHintCache{},
}

// bucketQuad has one bucket for each lane.
type bucketQuad = [quadLaneCount]*[4 * limbCount]uint64

func selectQuad(row *bucketRow) bucketQuad { return bucketQuad{&row[0], &row[1], &row[2], &row[3]} }

func sumWindowsInQuads(parts [][]term, bitOffset, width uint, sums []pointSum) {
	rows := rowPool.Get().(*rowTable)
	for _, terms := range parts {
		fillBucketQuads(rows[:], terms, bitOffset, width)
	}
	// The bucket of digit n is part of n suffix sums, which accumulate in the last row.
	maxDigit, doubledD := 1<<(width-1), &getLaneConstants().doubledCurveD[0]
	suffixSums, windowSums := selectQuad(&rows[maxDigit]), selectQuad(&rows[0])
	copy(rows[0][:quadLaneCount], rows[maxDigit][:])
	for digit := maxDigit - 1; digit > 0; digit-- {
		addSumQuad(&suffixSums, new(selectQuad(&rows[digit])), doubledD)
		addSumQuad(&windowSums, &suffixSums, doubledD)
	}
	for lane := range sums {
		sums[lane] = convertBucket(windowSums[lane])
		for digit := 1; digit <= maxDigit; digit++ {
			rows[digit][lane] = identityBucket
		}
	}
	rowPool.Put(rows)
}

func fillBucketQuads(rows []bucketRow, terms []term, bitOffset, width uint) {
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
