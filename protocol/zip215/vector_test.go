package zip215

import (
	"crypto/sha512"
	"math"
	"math/big"
	"slices"
	"testing"

	field "github.com/cloudflare/circl/math/fp25519"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// kernelSet describes the kernels of one instruction set.
type kernelSet struct {
	arithmetic *arithmetic
	field      laneField
}

func runForEachKernelSet(t *testing.T, check func(*testing.T, kernelSet)) {
	for _, kernels := range []kernelSet{
		{vectorArithmetic, laneField{}},
		{avx2Arithmetic, laneField{avx2LaneCount: rootLaneCount}},
	} {
		t.Run(string(kernels.arithmetic.implementation), func(t *testing.T) {
			if !slices.Contains(listArithmetics(), kernels.arithmetic) {
				t.Skip("the processor lacks the instructions")
			}
			check(t, kernels)
		})
	}
}

func joinWords(words []uint64, bitCount uint) *big.Int {
	sum := new(big.Int)
	for _, word := range slices.Backward(words) {
		sum.Add(sum.Lsh(sum, bitCount), new(big.Int).SetUint64(word))
	}
	return sum
}

// generateEdgeWords favors the ends of the range from 0 to maximum.
func generateEdgeWords(count int, maximum uint64) *rapid.Generator[[]uint64] {
	word := rapid.OneOf(rapid.Just(maximum), rapid.Just[uint64](0), rapid.Uint64Max(maximum), rapid.Uint64Range(maximum-40, maximum))
	return rapid.OneOf(rapid.SliceOfN(word, count, count), rapid.SliceOfN(rapid.Uint64Range(maximum-3, maximum), count, count))
}

func TestReductionMatchesBigIntegers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for wordCount := range len(wideSum{}) + 1 {
			var sum wideSum
			copy(sum[:], generateEdgeWords(wordCount, math.MaxUint64).Draw(t, "sum"))
			expected := joinWords(sum[:], 64)
			if wordCount < len(sum) && rapid.Bool().Draw(t, "addsProduct") {
				left, right := generateEdgeWords(8, math.MaxUint64).Draw(t, "left"), generateEdgeWords(2, math.MaxUint64).Draw(t, "right")
				sum.addProduct(left, right...)
				expected.Add(expected, new(big.Int).Mul(joinWords(left, 64), joinWords(right, 64)))
			}
			actual := sum.reduce()
			require.Equal(t, expected.Mod(expected, getGroupOrder()).String(), joinWords(actual[:], 64).String())
		}
	})
}

func TestFieldKernelsMatchBigIntegersForEveryLimbRange(t *testing.T) {
	runForEachKernelSet(t, checkFieldKernels)
}

func checkFieldKernels(t *testing.T, kernels kernelSet) {
	modulus := convertToInteger(field.P())
	rapid.Check(t, func(t *rapid.T) {
		var operands [3]elementLanes
		var values [3][rootLaneCount]*big.Int
		for operand := range operands {
			for lane := range rootLaneCount {
				limbs := generateEdgeWords(limbCount, 1<<52-1).Draw(t, "limbs")
				values[operand][lane] = joinWords(limbs, limbBits)
				for index, limb := range limbs {
					operands[operand][lane/laneCount][index][lane%laneCount] = limb
				}
			}
		}
		result := &operands[0]
		kernels.field.multiplyAdd(result, &operands[0], &operands[1], &operands[2])
		kernels.field.square(&operands[1], &operands[1], 2)
		var products, powers [rootLaneCount]field.Elt
		storeLanes(products[:], result)
		storeLanes(powers[:], &operands[1])
		requireCongruent := func(expected *big.Int, actual field.Elt) {
			require.Zero(t, expected.Mod(expected.Sub(expected, convertToInteger(actual)), modulus).Sign())
		}
		for lane := range rootLaneCount {
			product := new(big.Int).Mul(values[0][lane], values[1][lane])
			requireCongruent(product.Add(product, values[2][lane]), products[lane])
			requireCongruent(new(big.Int).Exp(values[1][lane], big.NewInt(4), nil), powers[lane])
		}
	})
}

// The formulas are polynomials, so both arithmetics must also agree on coordinates outside
// the curve. That allows limbs at their bounds, which no known point has.
func TestBucketAdditionMatchesPortableAtTheLimbBounds(t *testing.T) {
	if !hasIFMA {
		t.Skip("the processor lacks the instructions")
	}
	joinBucket := func(limbs [4 * limbCount]uint64) pointSum {
		sum := convertBucket(&limbs)
		for index, coordinate := range []*field.Elt{&sum.x, &sum.y, &sum.z, &sum.t} {
			expected := joinWords(limbs[index*limbCount:][:limbCount], limbBits)
			field.Modp(coordinate)
			require.Equal(t, expected.Mod(expected, convertToInteger(field.P())).String(), convertToInteger(*coordinate).String())
		}
		return sum
	}
	rapid.Check(t, func(t *rapid.T) {
		const width = 2
		added := drawEdgeTerm(t)
		var rows [1<<(width-1) + 1]bucketRow
		for digit := range rows {
			for lane := range laneCount {
				copy(rows[digit][lane][:], generateEdgeWords(4*limbCount, 267<<52).Draw(t, "bucket"))
			}
		}
		original := rows
		fillBuckets(rows[:], []term{added}, 0, width)
		for lane := range uint(laneCount) {
			digit := added.getDigit(lane*width, width)
			expected := joinBucket(original[max(digit, -digit)][lane])
			expected.addAffine(&added.point, digit < 0)
			require.Equal(t, reduceSum(expected), joinBucket(rows[max(digit, -digit)][lane]))
		}
	})
}

func drawEdgeTerm(t *rapid.T) term {
	drawn := term{point: affinePoint{halfSum: drawEdgeElement(t, "sum"), halfDifference: drawEdgeElement(t, "difference"), product: drawEdgeElement(t, "product")}}
	drawn.setScalar(scalar{rapid.Uint64().Draw(t, "scalar")})
	return drawn
}

func reduceSum(sum pointSum) pointSum {
	for _, coordinate := range []*field.Elt{&sum.x, &sum.y, &sum.z, &sum.t} {
		field.Modp(coordinate)
	}
	return sum
}

const maxFloatLimb = 1<<50 + 1<<15

// joinFloatBucket checks the bounds of the limbs, and the conversion against big integers.
func joinFloatBucket(t *rapid.T, bucket floatBucket) pointSum {
	var expected [4]*big.Int
	for index := range expected {
		expected[index] = new(big.Int)
		for _, limb := range slices.Backward(bucket[index*limbCount:][:limbCount]) {
			require.True(t, limb == math.Trunc(limb) && math.Abs(limb) <= maxFloatLimb, "limb is %f", limb)
			expected[index].Add(expected[index].Lsh(expected[index], limbBits), big.NewInt(int64(limb)))
		}
	}
	sum := reduceSum(convertFloatBucket(&bucket))
	x, y := convertToInteger(sum.x), convertToInteger(sum.y)
	for index, actual := range []*big.Int{new(big.Int).Sub(y, x), new(big.Int).Add(y, x), convertToInteger(sum.z), convertToInteger(sum.t)} {
		require.Zero(t, actual.Mod(actual.Sub(actual, expected[index]), convertToInteger(field.P())).Sign())
	}
	return sum
}

// The largest products have limbs at either bound, and their halves tie where a limb is a power of two.
func TestFloatAdditionsMatchPortableAtTheLimbBounds(t *testing.T) {
	if !hasAVX2 {
		t.Skip("the processor lacks the instructions")
	}
	rapid.Check(t, func(t *rapid.T) {
		const width = 2
		var rows [1<<(width-1) + 1]quadRow
		for digit := range rows {
			for lane := range quadLaneCount {
				bound := rapid.SampledFrom([]uint64{maxFloatLimb, 1 << 50, 1 << 25}).Draw(t, "bound")
				sign := rapid.SampledFrom([]float64{-1, 1}).Draw(t, "sign")
				for index, limb := range generateEdgeWords(4*limbCount, 2*bound).Draw(t, "bucket") {
					rows[digit][lane][index] = sign * (float64(limb) - float64(bound))
				}
			}
		}
		original, added := rows, drawEdgeTerm(t)
		fillBucketQuads(rows[:], []term{added}, 0, width)
		sums := original[1]
		addSumQuad(sums.selectBuckets(), original[2].selectBuckets(), &doubledCurveD[0])
		for lane := range uint(quadLaneCount) {
			digit := added.getDigit(lane*width, width)
			expected := joinFloatBucket(t, original[max(digit, -digit)][lane])
			expected.addAffine(&added.point, digit < 0)
			require.Equal(t, reduceSum(expected), joinFloatBucket(t, rows[max(digit, -digit)][lane]))

			expected = joinFloatBucket(t, original[1][lane])
			expected.addSum(new(joinFloatBucket(t, original[2][lane])))
			require.Equal(t, reduceSum(expected), joinFloatBucket(t, sums[lane]))
		}
	})
}

func TestSelfTestDetectsAFaultInEachKernel(t *testing.T) { runForEachKernelSet(t, checkSelfTest) }

func checkSelfTest(t *testing.T, kernels kernelSet) {
	require.NoError(t, compareWithPortable(kernels.arithmetic))
	faulty := *kernels.arithmetic
	faulty.sumWindows = func(parts [][]term, bitOffset, width uint, sums []pointSum) {
		kernels.arithmetic.sumWindows(parts, bitOffset, width, sums)
		sums[len(sums)-1] = sums[0]
	}
	require.ErrorContains(t, compareWithPortable(&faulty), "multiscalar")
	faulty.recoverXs = func(xs *[rootLaneCount]field.Elt, ys []field.Elt) { kernels.arithmetic.recoverXs(xs, ys[:len(ys)-1]) }
	require.ErrorContains(t, compareWithPortable(&faulty), "square root")
	faulty.hashChallenges = func(digests *[laneCount][sha512.Size]byte, inputs []*[challengeInputSize]byte) {
		kernels.arithmetic.hashChallenges(digests, inputs[:len(inputs)-1])
	}
	require.ErrorContains(t, compareWithPortable(&faulty), "SHA-512")
}
