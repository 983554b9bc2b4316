package zip215

import (
	"bytes"
	cryptorand "crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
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
	challenge            [8]uint64 // k
	response             scalar    // s
	weight               [2]uint64 // z
	keyIndex, checkIndex int32
	// startsKeyRun is set unless the check before it has the same key.
	startsKeyRun bool
}

// equationSystem holds the equations of one batch. Its buffers are reused.
type equationSystem struct {
	arithmetic *arithmetic
	workers    Workers
	// order has the index of each check in its lowest bits, and a prefix of its key above them.
	order     []uint64
	equations []equation
	// commitments has [z]R for each equation.
	commitments []term
	// keys has one term for each run of adjacent equations with the same A. It
	// costs twice as much as a commitment, because its scalar is twice as long.
	keys []term
	// keyStarts has the first equation of each key, and then the number of equations.
	keyStarts []int
}

// systemPool saves the allocation of 430 bytes for each signature.
var systemPool = sync.Pool{New: func() any { return new(equationSystem) }}

func resizeBuffer[T any](buffer []T, length int) []T { return slices.Grow(buffer[:0], length)[:length] }

// loadSystem returns the equations of up to maxBatchSize checks, for systemPool after use. It omits
// a check whose key or signature cannot be decoded, which is invalid without failing the batch.
func (a *arithmetic) loadSystem(checks []Check, workers Workers) *equationSystem {
	s, count := systemPool.Get().(*equationSystem), len(checks)
	s.arithmetic, s.workers = a, workers
	s.order, s.equations = resizeBuffer(s.order, count), resizeBuffer(s.equations, count)
	s.commitments, s.keys = resizeBuffer(s.commitments, count), resizeBuffer(s.keys, count)
	for index := range checks {
		s.order[index] = binary.LittleEndian.Uint64(checks[index].getKey())*maxBatchSize + uint64(index)
	}
	slices.Sort(s.order)
	workers.runRanges(count, minDecodingRangeSize, func(start, end int) {
		s.decodeRange(checks, start, end)
		s.hashChallenges(checks, s.equations[start:end])
	})
	s.removeUndecoded()
	return s
}

// decodeRange stores the equation and the terms of the checks in order[start:end] at the same indexes.
func (s *equationSystem) decodeRange(checks []Check, start, end int) {
	var seed [32]byte
	cryptorand.Read(seed[:])
	weights, decoder := rand.NewChaCha8(seed), pointDecoder{arithmetic: s.arithmetic}
	var previousKey []byte
	for index := start; index < end; index++ {
		equation := &s.equations[index]
		equation.checkIndex = int32(s.order[index] % maxBatchSize)
		check := &checks[equation.checkIndex]
		var commitmentHint, keyHint []byte
		if check.Hint != nil {
			commitmentHint, keyHint = check.Hint[:coordinateSize], check.Hint[coordinateSize:]
		}
		equation.response = loadScalar(&check.response)
		equation.weight = [2]uint64{weights.Uint64(), weights.Uint64() >> (128 - weightBitCount)}
		s.commitments[index].setScalar(scalar{equation.weight[0], equation.weight[1]})
		decoder.addPoint(&s.commitments[index], check.getCommitment(), commitmentHint)
		if equation.startsKeyRun = !bytes.Equal(check.getKey(), previousKey); equation.startsKeyRun {
			previousKey = check.getKey()
			decoder.addPoint(&s.keys[index], previousKey, keyHint)
		}
	}
	decoder.decodePending()
}

// hashChallenges covers the received encodings of R and A, not the canonical ones.
func (s *equationSystem) hashChallenges(checks []Check, equations []equation) {
	var inputs [laneCount]*[challengeInputSize]byte
	var digests [laneCount][sha512.Size]byte
	for group := range slices.Chunk(equations, laneCount) {
		for lane := range group {
			inputs[lane] = &checks[group[lane].checkIndex].challengeInput
		}
		s.arithmetic.hashChallenges(&digests, inputs[:len(group)])
		for lane := range group {
			group[lane].challenge = loadChallenge(&digests[lane])
		}
	}
}

// removeUndecoded also moves the keys together.
func (s *equationSystem) removeUndecoded() {
	s.keyStarts = s.keyStarts[:0]
	count, runStart, retainedRunStart := 0, 0, -1
	for index := range s.equations {
		equation := &s.equations[index]
		if equation.startsKeyRun {
			runStart = index
		}
		if !s.keys[runStart].isDecoded || !s.commitments[index].isDecoded || !equation.response.isReduced() {
			continue
		}
		if runStart != retainedRunStart {
			s.keys[len(s.keyStarts)] = s.keys[runStart]
			s.keyStarts, retainedRunStart = append(s.keyStarts, count), runStart
		}
		if equation.keyIndex = int32(len(s.keyStarts) - 1); count < index {
			s.equations[count], s.commitments[count] = *equation, s.commitments[index]
		}
		count++
	}
	s.equations, s.commitments, s.keys = s.equations[:count], s.commitments[:count], s.keys[:len(s.keyStarts)]
	s.keyStarts = append(s.keyStarts, count)
}

// computeResidual returns the sum of the left sides of the equations in the
// non-empty range [start, end), which is the identity if all are satisfied.
func (s *equationSystem) computeResidual(start, end int) pointSum {
	firstKeyIndex := int(s.equations[start].keyIndex)
	keys, keyStarts := s.keys[firstKeyIndex:s.equations[end-1].keyIndex+1], s.keyStarts[firstKeyIndex:]
	var baseSum wideSum
	var baseMutex sync.Mutex
	s.workers.runRanges(len(keys), minKeyRangeSize, func(keyStart, keyEnd int) {
		var responseSum wideSum
		for keyIndex := keyStart; keyIndex < keyEnd; keyIndex++ {
			var challengeSum wideSum
			for index := max(start, keyStarts[keyIndex]); index < min(end, keyStarts[keyIndex+1]); index++ {
				equation := &s.equations[index]
				challengeSum.addProduct(equation.challenge[:], equation.weight[:]...)
				responseSum.addProduct(equation.response[:], equation.weight[:]...)
			}
			keys[keyIndex].setScalar(challengeSum.reduce())
		}
		reduced := responseSum.reduce()
		baseMutex.Lock()
		defer baseMutex.Unlock()
		baseSum.addProduct(reduced[:], 1)
	})
	base := term{point: negatedBasePoint}
	base.setScalar(baseSum.reduce())
	residual := s.arithmetic.computeSum([]termGroup{
		{terms: s.commitments[start:end], bitCount: weightBitCount},
		{terms: keys, bitCount: scalarBitCount},
		{terms: []term{base}, bitCount: scalarBitCount},
	}, s.workers)
	residual.multiplyByPowerOfTwo(cofactorExponent)
	return residual
}
