package zip215

import (
	"crypto/sha512"
	"sync"
)

// A single verification spends most of its time on 253 doublings. With stored multiples
// of the key and of the base point, each scalar splits into chunks that one pass of
// laneCount windows covers, which leaves 21 doublings.
const (
	chunkWindowWidth = 3
	chunkBitCount    = laneCount*chunkWindowWidth - 1
	chunkCount       = (scalarBitCount + chunkBitCount - 1) / chunkBitCount
	// maxCachedKeyCount is four validator sets of the largest size, in 5 MB. A full cache is emptied.
	maxCachedKeyCount = 4096
)

// pointMultiples has [2^(i·chunkBitCount)]P at index i.
type pointMultiples [chunkCount]affinePoint

var (
	getBaseMultiples = sync.OnceValue(func() *pointMultiples { return computeMultiples(&negatedBasePoint) })

	keyCacheMutex sync.Mutex
	keyCache      = map[[coordinateSize]byte]*pointMultiples{}
)

func computeMultiples(point *affinePoint) *pointMultiples {
	var multiples pointMultiples
	var multiple pointSum
	multiple.addAffine(point, false)
	for index := range multiples {
		x, y := multiple.computeCoordinates()
		multiples[index].setCoordinates(x, &y, x[0]&1)
		multiple.multiplyByPowerOfTwo(chunkBitCount)
	}
	return &multiples
}

// appendTerms appends terms whose sum is [factor]P.
func (m *pointMultiples) appendTerms(terms []term, factor scalar) []term {
	for index := range m {
		wordIndex, shift := index*chunkBitCount/64, index*chunkBitCount%64
		chunk := factor[wordIndex] >> shift
		if wordIndex+1 < len(factor) {
			chunk |= factor[wordIndex+1] << (64 - shift)
		}
		terms = append(terms, term{point: m[index]})
		terms[len(terms)-1].setScalar(scalar{chunk % (1 << chunkBitCount)})
	}
	return terms
}

func decodePoint(encoded []byte) (point affinePoint, isDecoded bool) {
	y, sign := splitEncoding(encoded)
	isDecoded = point.setCoordinates(recoverX(&y), &y, sign)
	return point, isDecoded
}

// getKeyMultiples returns nil if key is not a point.
func getKeyMultiples(key [coordinateSize]byte) *pointMultiples {
	keyCacheMutex.Lock()
	defer keyCacheMutex.Unlock()
	multiples, isCached := keyCache[key]
	if !isCached {
		if len(keyCache) == maxCachedKeyCount {
			clear(keyCache)
		}
		if point, isDecoded := decodePoint(key[:]); isDecoded {
			multiples = computeMultiples(&point)
		}
		keyCache[key] = multiples
	}
	return multiples
}

// VerifyWithFrequentKey is Verify for a key that signs many messages, such as a validator's.
// With Vector or AVX2 it is faster, after a slower first call for each key.
func (c *Check) VerifyWithFrequentKey() bool {
	a := getArithmetic()
	return (a.usesVectors() && a.acceptsWithMultiples(c)) || c.Verify()
}

func (a *arithmetic) acceptsWithMultiples(c *Check) bool {
	keyMultiples, response := getKeyMultiples([coordinateSize]byte(c.getKey())), loadScalar(&c.response)
	commitment, isDecoded := decodePoint(c.getCommitment())
	if keyMultiples == nil || !isDecoded || !response.isReduced() {
		return false
	}
	challenge := sha512.Sum512(c.challengeInput[:])
	terms := keyMultiples.appendTerms(make([]term, 0, 2*chunkCount), reduceChallenge(&challenge))
	terms = getBaseMultiples().appendTerms(terms, response)
	residual := a.sumTerms([]termGroup{{terms: terms, bitCount: chunkBitCount}}, chunkWindowWidth, 1, Workers{})
	residual.addAffine(&commitment, false)
	residual.multiplyByPowerOfTwo(cofactorExponent)
	return residual.isIdentity()
}
