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
	arithmetic     *arithmetic
	field          laneField
	fillBuckets    func(rows []bucketRow, terms []term, bitOffset, width uint)
	maxProductLimb uint64
}

func runForEachKernelSet(t *testing.T, check func(*testing.T, kernelSet)) {
	for _, kernels := range []kernelSet{
		{vectorArithmetic, laneField{}, fillBuckets, 267 << 52},
		{avx2Arithmetic, laneField{avx2LaneCount: rootLaneCount}, fillBucketQuads, 1<<51 + 1<<44},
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
	runForEachKernelSet(t, checkBucketAddition)
}

func checkBucketAddition(t *testing.T, kernels kernelSet) {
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
		added := term{point: affinePoint{halfSum: drawEdgeElement(t, "sum"), halfDifference: drawEdgeElement(t, "difference"), product: drawEdgeElement(t, "product")}}
		added.setScalar(scalar{rapid.Uint64().Draw(t, "scalar")})
		var rows [1<<(width-1) + 1]bucketRow
		for digit := range rows {
			for lane := range laneCount {
				copy(rows[digit][lane][:], generateEdgeWords(4*limbCount, kernels.maxProductLimb).Draw(t, "bucket"))
			}
		}
		original := rows
		kernels.fillBuckets(rows[:], []term{added}, 0, width)
		for lane := range uint(kernels.arithmetic.windowsPerPass) {
			digit := added.getDigit(lane*width, width)
			expected := joinBucket(original[max(digit, -digit)][lane])
			expected.addAffine(&added.point, digit < 0)
			for _, coordinate := range []*field.Elt{&expected.x, &expected.y, &expected.z, &expected.t} {
				field.Modp(coordinate)
			}
			require.Equal(t, expected, joinBucket(rows[max(digit, -digit)][lane]))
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
