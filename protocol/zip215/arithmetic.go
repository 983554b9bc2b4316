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
	Portable Implementation = "portable"
	Library  Implementation = "library"
)

const (
	// laneCount is the number of 64-bit words in a vector.
	laneCount = 8
	// rootLaneCount square roots are computed at once.
	rootLaneCount = 2 * laneCount
)

// arithmetic is all that differs between the Vector and the Portable implementation.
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
	minBatchSize: 16, denseInvalidPeriod: 32,
}

var (
	fastestAllowed = Vector
	runSelfTest    = sync.OnceValue(func() error { return compareWithPortable(vectorArithmetic) })
)

// SelectImplementation excludes the implementations that are faster than fastest, which is
// initially Vector. It must not run concurrently with a verification.
func SelectImplementation(fastest Implementation) error {
	if fastest != Vector && fastest != Portable && fastest != Library {
		return fmt.Errorf("implementation is %q, expected %s, %s or %s", fastest, Vector, Portable, Library)
	}
	fastestAllowed = fastest
	return nil
}

// GetImplementation returns the implementation in use. The error is not nil if that is
// Library because the processor failed the self-test of Vector.
func GetImplementation() (Implementation, error) {
	if a := getArithmetic(); a != nil {
		return a.implementation, nil
	} else if fastestAllowed == Library {
		return Library, nil
	}
	return Library, runSelfTest()
}

// getArithmetic returns nil for Library.
func getArithmetic() *arithmetic {
	switch {
	case fastestAllowed == Portable || (fastestAllowed == Vector && !hasIFMA):
		return portableArithmetic
	case fastestAllowed == Vector && runSelfTest() == nil:
		return vectorArithmetic
	default:
		return nil
	}
}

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
