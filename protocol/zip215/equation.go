package zip215

import (
	"bytes"
	cryptorand "crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"

	field "github.com/cloudflare/circl/math/fp25519"
)

const (
	// A weight has one bit less than 128, so that its signed digits fit 16 windows of 8 bits.
	weightBitCount = 127
	// The cofactor of the curve is 8.
	cofactorExponent = 3
	// Decoding minDecodingRangeSize signatures, or summing the scalars of
	// minKeyRangeSize keys, outweighs starting a goroutine.
	minDecodingRangeSize = 128
	minKeyRangeSize      = 1024
)

// equation is the ZIP-215 condition for a signature (R, s) of key A, times a weight z:
//
//	[8]([z]R + [z·k]A - [z·s]B) = 0, where k = SHA-512(R || A || digest) and B is the base point.
//
// The weight is random and drawn after the signatures are fixed, so the errors of
// invalid equations cancel in a sum with a probability of at most 2^-127.
type equation struct {
	challenge [8]uint64 // k
	response  scalar    // s
	weight    [2]uint64 // z
}

// keyLinks connects the equations that share one term of A. That term costs twice as
// much as a commitment, because its scalar is twice as long.
type keyLinks struct {
	// first is the equation that decodes the key.
	first int16
	// previous is -1 in the first equation, and next is maxBatchSize in the last.
	previous, next int16
}

// equationSystem holds the equation of each check of a batch. Its buffers are reused.
type equationSystem struct {
	arithmetic *arithmetic
	workers    Workers
	equations  []equation
	links      []keyLinks
	// commitments has [z]R for each equation.
	commitments []term
	// keys has A at the index of its first equation.
	keys []term

	// latestByKey and the range buffers serve one call each.
	latestByKey []int16
	rangeStarts []int16
	rangeKeys   []term
}

// systemPool saves the allocation of 560 bytes for each signature.
var systemPool = sync.Pool{New: func() any { return new(equationSystem) }}

func resizeBuffer[T any](buffer []T, length int) []T { return slices.Grow(buffer[:0], length)[:length] }

// loadSystem returns the equations of 1 to maxBatchSize checks, for systemPool after use.
func (a *arithmetic) loadSystem(checks []Check, workers Workers) *equationSystem {
	s, count := systemPool.Get().(*equationSystem), len(checks)
	s.arithmetic, s.workers = a, workers
	s.equations, s.links = resizeBuffer(s.equations, count), resizeBuffer(s.links, count)
	s.commitments, s.keys = resizeBuffer(s.commitments, count), resizeBuffer(s.keys, count)
	s.linkEqualKeys(checks)
	workers.runRanges(count, minDecodingRangeSize, func(start, end int) {
		s.decodeRange(checks, start, end)
		s.hashChallenges(checks[start:end], s.equations[start:end])
	})
	return s
}

// linkEqualKeys uses a hash table without probing, because a collision only adds a term.
func (s *equationSystem) linkEqualKeys(checks []Check) {
	const slotsPerCheck = 8
	s.latestByKey = resizeBuffer(s.latestByKey, slotsPerCheck*len(checks))
	clear(s.latestByKey)
	for index := range int16(len(checks)) {
		key := checks[index].getKey()
		latest := &s.latestByKey[uint64(binary.LittleEndian.Uint32(key))*uint64(len(s.latestByKey))>>32]
		s.links[index] = keyLinks{first: index, previous: -1, next: maxBatchSize}
		if previous := *latest - 1; previous >= 0 && bytes.Equal(key, checks[previous].getKey()) {
			s.links[index].first, s.links[index].previous, s.links[previous].next = s.links[previous].first, previous, index
		}
		*latest = index + 1
	}
}

func (s *equationSystem) decodeRange(checks []Check, start, end int) {
	var seed [32]byte
	cryptorand.Read(seed[:])
	weights, decoder := rand.NewChaCha8(seed), pointDecoder{arithmetic: s.arithmetic}
	for index := start; index < end; index++ {
		check, equation := &checks[index], &s.equations[index]
		equation.response = loadScalar(&check.response)
		equation.weight = [2]uint64{weights.Uint64(), weights.Uint64() >> (128 - weightBitCount)}
		s.commitments[index].setScalar(scalar{equation.weight[0], equation.weight[1]})
		decoder.addPoint(&s.commitments[index], check.getCommitment(), check.Hint.getCommitmentX())
	}
	for ; start < end; start += lookupGroupSize {
		s.decodeKeys(&decoder, checks[start:min(start+lookupGroupSize, end)], start)
	}
	decoder.decodePending()
}

// decodeKeys adds to decoder each key whose first equation is among checks, which start at firstIndex.
func (s *equationSystem) decodeKeys(decoder *pointDecoder, checks []Check, firstIndex int) {
	var unhintedKeys [lookupGroupSize][]byte
	var cachedXs [lookupGroupSize]field.Elt
	for index := range checks {
		if s.links[firstIndex+index].previous < 0 && !isPresent(checks[index].Hint.getKeyX()) {
			unhintedKeys[index] = checks[index].getKey()
		}
	}
	s.arithmetic.keyHints.findRoots(unhintedKeys[:len(checks)], cachedXs[:])
	for index := range checks {
		hint := checks[index].Hint.getKeyX()
		if unhintedKeys[index] != nil {
			hint = cachedXs[index][:]
		}
		if s.links[firstIndex+index].previous < 0 {
			decoder.addKey(&s.keys[firstIndex+index], checks[index].getKey(), hint)
		}
	}
}

// hashChallenges covers the received encodings of R and A, not the canonical ones.
func (s *equationSystem) hashChallenges(checks []Check, equations []equation) {
	var inputs [laneCount]*[challengeInputSize]byte
	var digests [laneCount][sha512.Size]byte
	for start := 0; start < len(checks); start += laneCount {
		count := min(laneCount, len(checks)-start)
		for lane := range count {
			inputs[lane] = &checks[start+lane].challengeInput
		}
		s.arithmetic.hashChallenges(&digests, inputs[:count])
		for lane := range count {
			equations[start+lane].challenge = loadChallenge(&digests[lane])
		}
	}
}

// isDecoded is false if the key or the signature at index cannot be decoded. That check is
// invalid, and no sum contains its equation, so it does not fail the batch.
func (s *equationSystem) isDecoded(index int) bool {
	return s.commitments[index].isDecoded && s.keys[s.links[index].first].isDecoded && s.equations[index].response.isReduced()
}

// computeKeyTerms returns the terms of A for the equations in [start, end), and the sum of their z·s.
func (s *equationSystem) computeKeyTerms(start, end int) (_ []term, responseSum wideSum) {
	s.rangeStarts = s.rangeStarts[:0]
	for index := start; index < end; index++ {
		if int(s.links[index].previous) < start {
			s.rangeStarts = append(s.rangeStarts, int16(index))
		}
	}
	s.rangeKeys = resizeBuffer(s.rangeKeys, len(s.rangeStarts))
	var sumMutex sync.Mutex
	s.workers.runRanges(len(s.rangeKeys), minKeyRangeSize, func(keyStart, keyEnd int) {
		var partialSum wideSum
		for keyIndex := keyStart; keyIndex < keyEnd; keyIndex++ {
			s.sumEquationsOfKey(int(s.rangeStarts[keyIndex]), end, &s.rangeKeys[keyIndex], &partialSum)
		}
		reduced := partialSum.reduce()
		sumMutex.Lock()
		defer sumMutex.Unlock()
		responseSum.addProduct(reduced[:], 1)
	})
	return s.rangeKeys, responseSum
}

// sumEquationsOfKey follows the links from index to end.
func (s *equationSystem) sumEquationsOfKey(index, end int, key *term, responseSum *wideSum) {
	key.point = s.keys[s.links[index].first].point
	var challengeSum wideSum
	for ; index < end; index = int(s.links[index].next) {
		if equation := &s.equations[index]; s.isDecoded(index) {
			challengeSum.addProduct(equation.challenge[:], equation.weight[:]...)
			responseSum.addProduct(equation.response[:], equation.weight[:]...)
		} else {
			// The coordinates of a term with the scalar 0 do not reach the sum.
			s.commitments[index].setScalar(scalar{})
		}
	}
	key.setScalar(challengeSum.reduce())
}

// computeResidual returns the sum of the left sides of the equations in the
// range [start, end), which is the identity if all are satisfied.
func (s *equationSystem) computeResidual(start, end int) pointSum {
	keys, responseSum := s.computeKeyTerms(start, end)
	base := term{point: negatedBasePoint}
	base.setScalar(responseSum.reduce())
	residual := s.arithmetic.computeSum([]termGroup{
		{terms: s.commitments[start:end], bitCount: weightBitCount},
		{terms: keys, bitCount: scalarBitCount},
		{terms: []term{base}, bitCount: scalarBitCount},
	}, s.workers)
	residual.multiplyByPowerOfTwo(cofactorExponent)
	return residual
}
