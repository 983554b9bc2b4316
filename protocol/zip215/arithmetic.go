package zip215

import (
	"crypto/sha512"
	"errors"
	"fmt"
	"sync"

	field "github.com/cloudflare/circl/math/fp25519"
)

// Implementation names the code that verifies batches. All give the same results.
type Implementation string

// The implementations, from the fastest to the slowest.
const (
	Vector   Implementation = "vector"
	AVX2     Implementation = "avx2"
	Portable Implementation = "portable"
	Library  Implementation = "library"
)

const (
	// laneCount is the number of 64-bit words in a vector.
	laneCount = 8
	// rootLaneCount square roots are computed at once.
	rootLaneCount = 2 * laneCount
)

// arithmetic is all that differs between the implementations other than Library.
type arithmetic struct {
	implementation Implementation
	// hashChallenges computes the SHA-512 hashes of 1 to laneCount inputs.
	hashChallenges func(digests *[laneCount][sha512.Size]byte, inputs []*[challengeInputSize]byte)
	// recoverXs applies recoverX, up to the sign, to 1 to rootLaneCount elements.
	recoverXs func(xs *[rootLaneCount]field.Elt, ys []field.Elt)
	// sumWindows sets sums[i] to the sum of digit times point for the window at bitOffset + i·width.
	sumWindows     func(parts [][]term, bitOffset, width uint, sums []pointSum)
	windowsPerPass int
	maxWindowWidth uint
	// The costs of one pass, for each term and each digit, in portable field multiplications.
	termCost, bucketCost int
	// minBatchSize is the number of signatures from which a batch is faster than the library.
	minBatchSize int
	// Where more than one in denseInvalidPeriod signatures is invalid, bisection
	// costs more than individual verification.
	denseInvalidPeriod int
	// keyHints holds only results of recoverXs, so a comparison of two arithmetics uses the roots of both.
	keyHints *keyHintCache
}

var portableArithmetic = &arithmetic{
	implementation: Portable,
	hashChallenges: func(digests *[laneCount][sha512.Size]byte, inputs []*[challengeInputSize]byte) {
		for index, input := range inputs {
			digests[index] = sha512.Sum512(input[:])
		}
	},
	recoverXs: func(xs *[rootLaneCount]field.Elt, ys []field.Elt) {
		for index := range ys {
			xs[index] = recoverX(&ys[index])
		}
	},
	// A bucket costs two additions of 9 multiplications, and saves 6 on its first point.
	sumWindows: sumWindow, windowsPerPass: 1, maxWindowWidth: maxWindowWidth, termCost: 7, bucketCost: 12,
	minBatchSize: 16, denseInvalidPeriod: 32, keyHints: &keyHintCache{},
}

// getSelection returns the arithmetic in use, which is nil for Library, and the error of its self-test.
var getSelection = sync.OnceValues(func() (*arithmetic, error) { return selectArithmetic(Vector) })

// SelectImplementation excludes the implementations that are faster than fastest, which is
// initially Vector. It must not run concurrently with a verification.
func SelectImplementation(fastest Implementation) error {
	if fastest != Vector && fastest != AVX2 && fastest != Portable && fastest != Library {
		return fmt.Errorf("implementation is %q, expected %s, %s, %s or %s", fastest, Vector, AVX2, Portable, Library)
	}
	getSelection = sync.OnceValues(func() (*arithmetic, error) { return selectArithmetic(fastest) })
	return nil
}

func selectArithmetic(fastest Implementation) (*arithmetic, error) {
	selected := avx2Arithmetic
	switch {
	case fastest == Library:
		return nil, nil
	case fastest == Portable || !hasAVX2:
		return portableArithmetic, nil
	case fastest == Vector && hasIFMA:
		selected = vectorArithmetic
	}
	if err := compareWithPortable(selected); err != nil {
		return nil, err
	}
	return selected, nil
}

// GetImplementation returns the implementation in use. The error is not nil if that is
// Library because the processor failed the self-test of Vector or AVX2.
func GetImplementation() (Implementation, error) {
	selected, err := getSelection()
	if selected == nil {
		return Library, err
	}
	return selected.implementation, nil
}

// getArithmetic returns nil for Library.
func getArithmetic() *arithmetic {
	selected, _ := getSelection()
	return selected
}

// usesVectors is false for Portable and for Library, whose a is nil.
func (a *arithmetic) usesVectors() bool { return a != nil && a != portableArithmetic }

// compareWithPortable uses every lane of each function of a, in less than a millisecond.
func compareWithPortable(a *arithmetic) error {
	var inputs []*[challengeInputSize]byte
	for lane := range byte(laneCount) {
		inputs = append(inputs, &[challengeInputSize]byte{0: lane, challengeInputSize - 1: ^lane})
	}
	var digests, expectedDigests [laneCount][sha512.Size]byte
	portableArithmetic.hashChallenges(&expectedDigests, inputs)
	if a.hashChallenges(&digests, inputs); digests != expectedDigests {
		return errors.New("self-test: the vector SHA-512 differs from the portable one")
	}

	var xs, ys [rootLaneCount]field.Elt
	var multiple pointSum
	for lane := range ys {
		multiple.addAffine(&negatedBasePoint, false)
		_, ys[lane] = multiple.computeCoordinates()
	}
	a.recoverXs(&xs, ys[:])
	terms := make([]term, rootLaneCount)
	for lane := range terms {
		if !terms[lane].point.setCoordinates(xs[lane], &ys[lane], 0) {
			return errors.New("self-test: a vector square root is wrong")
		}
		terms[lane].setScalar(reduceChallenge(&digests[lane%laneCount]))
	}

	const width = 4
	groups := []termGroup{{terms: terms, bitCount: scalarBitCount}}
	difference := a.sumTerms(groups, width, 1, Workers{})
	if difference.subtractSum(portableArithmetic.sumTerms(groups, width, 1, Workers{})); !difference.isIdentity() {
		return errors.New("self-test: the vector multiscalar multiplication differs from the portable one")
	}
	return nil
}
