package zip215

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"
	field "github.com/cloudflare/circl/math/fp25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/parallel"
)

var testWorkers = Workers{Count: 8, ForEachRange: parallel.ForEachRange}

func listArithmetics() []*arithmetic {
	arithmetics := []*arithmetic{portableArithmetic}
	if hasAVX2 {
		arithmetics = append(arithmetics, avx2Arithmetic)
	}
	if hasIFMA {
		arithmetics = append(arithmetics, vectorArithmetic)
	}
	return arithmetics
}

func decodeTerm(a *arithmetic, encoded, hint []byte) (decoded term) {
	decoder := pointDecoder{arithmetic: a}
	decoder.addPoint(&decoded, encoded, hint)
	decoder.decodePending()
	return decoded
}

func newCheck(key []byte, digest [digestSize]byte, commitment, response []byte) (check Check) {
	check.Reset((*[32]byte)(key), &digest, (*[64]byte)(slices.Concat(commitment, response)))
	return check
}

func signChecks(count, keyCount int) []Check {
	checks := make([]Check, count)
	for index := range checks {
		seed, digest := [32]byte{byte(index % keyCount), byte(index % keyCount >> 8)}, [digestSize]byte{byte(index), byte(index >> 8)}
		key := ed25519.NewKeyFromSeed(seed[:])
		signature := ed25519.Sign(key, digest[:])
		checks[index] = newCheck(key[32:], digest, signature[:32], signature[32:])
	}
	return checks
}

func attachHints(a *arithmetic, checks []Check) []Check {
	checks = slices.Clone(checks)
	for index := range checks {
		checks[index].Hint = new(Hint)
	}
	a.computeHints(checks, new(keyHintCache))
	return checks
}

func TestCachedKeyHintsEqualComputedOnes(t *testing.T) {
	expected, cache := attachHints(portableArithmetic, signChecks(2000, 1000)), new(keyHintCache)
	slots := map[*keyHint]bool{}
	for index := range expected {
		slots[cache.findSlot(expected[index].getKey())] = true
	}
	require.Less(t, len(slots), 1000, "no two keys share a slot")
	for _, check := range expected {
		actual := []Check{check}
		actual[0].Hint = new(Hint)
		portableArithmetic.computeHints(actual, cache)
		require.Equal(t, check.Hint, actual[0].Hint)
	}
}

// An empty cache, one that a verification has filled and one with wrong roots give the library's results.
func TestCachedKeyRootsDoNotChangeResults(t *testing.T) {
	checks := signChecks(300, 200)
	for _, key := range listSmallOrderEncodings() {
		checks = append(checks, newCheck(key[:], [digestSize]byte{}, key[:], zeroCoordinate[:]))
	}
	checks[7].getDigest()[0]++
	checks[8].getKey()[coordinateSize-1] ^= 0x80
	copy(checks[9].getKey(), []byte{2, coordinateSize - 1: 0}) // No point has y = 2.
	for _, shared := range listArithmetics() {
		a, rootCount := *shared, 0
		a.keyHints, a.recoverXs = new(keyHintCache), func(xs *[rootLaneCount]field.Elt, ys []field.Elt) {
			rootCount += len(ys)
			shared.recoverXs(xs, ys)
		}
		countRoots := func() int {
			rootCount = 0
			verifyEach(&a, checks, Workers{})
			count := rootCount
			for index := range checks {
				require.Equal(t, checks[index].Verify(), checks[index].IsValid, "%s, check %d", a.implementation, index)
			}
			require.True(t, a.acceptsAll(checks[10:]), a.implementation)
			return count
		}
		require.Greater(t, countRoots(), len(checks)+200)
		require.Less(t, countRoots(), len(checks)+20)
		for index := range a.keyHints.slots {
			a.keyHints.slots[index].x[1]++
		}
		require.Greater(t, countRoots(), len(checks)+200)
	}
}

// requireInvalidIndexes runs every path of every implementation.
func requireInvalidIndexes(t *testing.T, checks []Check, expected ...int) {
	t.Helper()
	for _, a := range append(listArithmetics(), nil) {
		verifyEach(a, checks, testWorkers)
		var actual []int
		for index := range checks {
			if !checks[index].IsValid {
				actual = append(actual, index)
			}
		}
		require.Equal(t, expected, actual)
		require.Equal(t, expected == nil, areAllValid(a, checks))
	}
	// These calls bypass the library, which would hide a wrong sum.
	for _, a := range listArithmetics() {
		for index := range checks {
			require.Equal(t, checks[index].IsValid, a.acceptsWithMultiples(&checks[index]), "%s, check %d", a.implementation, index)
		}
		valid := slices.DeleteFunc(slices.Clone(checks), func(check Check) bool { return !check.IsValid })
		require.True(t, len(valid) == 0 || (a.acceptsAll(valid) && a.acceptsAll(attachHints(a, valid))), a.implementation)
	}
	for _, check := range checks {
		require.Equal(t, check.IsValid, check.Verify())
	}
}

func encodePoint(point *curve.EdwardsPoint) [32]byte {
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(point)
}

// listSmallOrderEncodings returns the 8 canonical and 6 non-canonical encodings
// from which ZIP-215 builds its 196 test vectors.
func listSmallOrderEncodings() (encodings [][32]byte) {
	var candidates [][32]byte
	for _, point := range curve.EIGHT_TORSION {
		candidates = append(candidates, encodePoint(point))
	}
	// The unreduced y coordinates are 2^255-19 to 2^255-1.
	for excess := range byte(19) {
		candidates = append(candidates, [32]byte(append([]byte{0xed + excess}, bytes.Repeat([]byte{0xff}, 31)...)))
	}
	for _, candidate := range candidates {
		for range 2 {
			candidate[31] ^= 0x80
			var point curve.EdwardsPoint
			_, err := point.SetCompressedY((*curve.CompressedEdwardsY)(&candidate))
			if err == nil && point.IsSmallOrder() && !slices.Contains(encodings, candidate) {
				encodings = append(encodings, candidate)
			}
		}
	}
	return encodings
}

// addToResponse adds delta to s as an integer, without reduction.
func addToResponse(check *Check, delta *big.Int) {
	sum := convertToInteger(check.response)
	slices.Reverse(sum.Add(sum, delta).FillBytes(check.response[:]))
}

func TestEveryRangeOfValidSignaturesHasZeroResidual(t *testing.T) {
	checks := signChecks(200, 70)
	for _, a := range listArithmetics() {
		system := a.loadSystem(checks, Workers{})
		keys, _ := system.computeKeyTerms(0, len(checks))
		require.Less(t, len(keys), len(checks)/2, "equal keys share a term")
		for start, end := 0, len(checks); start < end; start, end = start+7, end-11 {
			residual := system.computeResidual(start, end)
			require.True(t, residual.isIdentity(), "equations %d to %d", start, end)
		}
	}
}

func TestUndecodableChecksDoNotFailTheSum(t *testing.T) {
	checks, notAPoint := signChecks(30, 5), [coordinateSize]byte{2}
	copy(checks[0].getCommitment(), notAPoint[:])
	copy(checks[7].getKey(), notAPoint[:])
	copy(checks[8].getKey(), notAPoint[:])
	checks[29].response[scalarSize-1] = 0xff
	for _, a := range listArithmetics() {
		residual := a.loadSystem(checks, Workers{}).computeResidual(0, len(checks))
		require.True(t, residual.isIdentity())
	}
	requireInvalidIndexes(t, checks, 0, 7, 8, 29)
}

func TestWorkersDivideALargeSystem(t *testing.T) {
	checks := signChecks(2*minKeyRangeSize+100, 2*minKeyRangeSize)
	for _, a := range listArithmetics() {
		residual := a.loadSystem(checks, testWorkers).computeResidual(0, len(checks))
		require.True(t, residual.isIdentity())
	}
}

func TestEveryLaneOfEveryCountRejectsAnInvalidSignature(t *testing.T) {
	valid := signChecks(rootLaneCount+2, 11)
	for count := 1; count <= len(valid); count++ {
		requireInvalidIndexes(t, valid[:count])
		for index := range count {
			checks := slices.Clone(valid[:count])
			checks[index].getDigest()[index]++
			for _, a := range listArithmetics() {
				require.False(t, a.acceptsAll(checks))
			}
		}
	}
}

// requireValidOnEveryPath covers a successful and a failed batch.
func requireValidOnEveryPath(t *testing.T, checks []Check) {
	t.Helper()
	requireInvalidIndexes(t, checks)
	var expected []int
	for index, count := 0, len(checks); index < count; index += 13 {
		expected, checks = append(expected, len(checks)), append(checks, checks[index])
		checks[len(checks)-1].response[0] ^= 1
	}
	requireInvalidIndexes(t, checks, expected...)
}

func TestSmallOrderAndNonCanonicalPointsAreValid(t *testing.T) {
	encodings := listSmallOrderEncodings()
	require.Len(t, encodings, 14)
	var checks []Check
	for _, key := range encodings {
		for _, commitment := range encodings {
			checks = append(checks, newCheck(key[:], [digestSize]byte{}, commitment[:], make([]byte, scalarSize)))
		}
	}
	requireValidOnEveryPath(t, checks)
}

// These signatures are valid only if the cofactor is cleared and the challenge
// hashes the received encoding of R.
func TestMixedOrderKeysWithNonCanonicalCommitmentsAreValid(t *testing.T) {
	var digest [digestSize]byte
	var checks []Check
	secret := computeChallenge(nil, nil, nil)
	for _, torsion := range curve.EIGHT_TORSION {
		encoded := encodePoint(torsion)
		point, err := new(edwards25519.Point).SetBytes(encoded[:])
		require.NoError(t, err)
		key := point.Add(point, new(edwards25519.Point).ScalarBaseMult(secret)).Bytes()
		for _, commitment := range listSmallOrderEncodings() {
			challenge := computeChallenge(commitment[:], key, digest[:])
			checks = append(checks, newCheck(key, digest, commitment[:], challenge.Multiply(challenge, secret).Bytes()))
		}
	}
	requireValidOnEveryPath(t, checks)
}

var getGroupOrder = sync.OnceValue(func() *big.Int {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	return order
})

func TestUnreducedResponseIsInvalid(t *testing.T) {
	checks := append(signChecks(20, 20), newCheck(one[:], [digestSize]byte{}, one[:], make([]byte, scalarSize)))
	requireInvalidIndexes(t, checks)
	addToResponse(&checks[3], getGroupOrder())
	addToResponse(&checks[20], getGroupOrder())
	requireInvalidIndexes(t, checks, 3, 20)
}

// The errors of s+1 and s-1 cancel unless each signature, not each key, has its own weight.
func TestOppositeErrorsOfOneKeyDoNotCancel(t *testing.T) {
	checks := signChecks(20, 1)
	addToResponse(&checks[2], big.NewInt(1))
	addToResponse(&checks[5], big.NewInt(-1))
	requireInvalidIndexes(t, checks, 2, 5)
}

// A wrong hint changes no result, so only this test notices one.
func TestComputedHintsNeedNoSquareRoot(t *testing.T) {
	checks := attachHints(portableArithmetic, signChecks(21, 21))
	for _, check := range checks {
		for index, encoded := range [][]byte{check.getCommitment(), check.getKey()} {
			y, sign := splitEncoding(encoded)
			require.True(t, new(affinePoint).setCoordinates(field.Elt(check.Hint[index*coordinateSize:]), &y, sign))
		}
	}
	for _, a := range listArithmetics() {
		require.Equal(t, checks, attachHints(a, checks))
	}
}

// The encoding names -R, and the hint offers the R that satisfies the equation.
func TestHintCannotOverrideSignBit(t *testing.T) {
	// The key is the identity, for which every R = [s]B is valid.
	checks := attachHints(portableArithmetic, append(signChecks(20, 20), newCheck(one[:], [digestSize]byte{}, edwards25519.NewGeneratorPoint().Bytes(), one[:])))
	requireInvalidIndexes(t, checks)
	checks[20].getCommitment()[coordinateSize-1] ^= 0x80
	requireInvalidIndexes(t, checks, 20)
	x := (*field.Elt)(checks[20].Hint[:])
	field.Neg(x, x)
	requireInvalidIndexes(t, checks, 20)
}

func BenchmarkVerifyEach(b *testing.B) {
	plain := signChecks(4000, 4000)
	hinted := attachHints(portableArithmetic, plain)
	measureChecks := func(name string, a *arithmetic, checks []Check) {
		b.Run(fmt.Sprintf("count=%d/%s", len(checks), name), func(b *testing.B) {
			for b.Loop() {
				for index := 0; a != nil && index < len(checks); index++ {
					*a.keyHints.findSlot(checks[index].getKey()) = keyHint{}
				}
				verifyEach(a, checks, Workers{})
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(checks)), "ns/signature")
		})
	}
	for _, count := range []int{1, 2, 3, 8, 12, 20, 100, 300, 4000} {
		measureChecks(string(Library), nil, plain[:count])
		for _, a := range listArithmetics() {
			measureChecks(string(a.implementation), a, plain[:count])
			measureChecks(string(a.implementation)+"+hints", a, hinted[:count])
		}
	}
}

func BenchmarkVerifyWithFrequentKey(b *testing.B) {
	check := signChecks(1, 1)[0]
	for b.Loop() {
		check.VerifyWithFrequentKey()
	}
}
