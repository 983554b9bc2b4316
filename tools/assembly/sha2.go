package main

import (
	"math/big"
	"slices"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// The truth tables of VPTERNLOG.
const (
	threeWayXOR = U8(0x96)
	choice      = U8(0xca)
	majority    = U8(0xe8)
)

// sha2 emits the compression function of FIPS 180-4 with one message in each lane.
type sha2 struct {
	name                                 string
	wordSize, roundCount                 int
	add, addBroadcast, rotate, shift     instruction
	broadcast                            instruction
	bigSigma0, bigSigma1, sigma0, sigma1 [3]U8
}

var sha256 = sha2{
	name: "sha256", wordSize: 4, roundCount: 64,
	add: VPADDD, addBroadcast: VPADDD_BCST, rotate: VPRORD, shift: VPSRLD, broadcast: VPBROADCASTD,
	bigSigma0: [3]U8{2, 13, 22}, bigSigma1: [3]U8{6, 11, 25}, sigma0: [3]U8{7, 18, 3}, sigma1: [3]U8{17, 19, 10},
}

// computeRoots returns one word of the fractional part of a root of each of the first count primes.
func (h sha2) computeRoots(degree, count int) (words []uint64) {
	bitCount := 8 * h.wordSize
	for prime := big.NewInt(2); len(words) < count; prime.Add(prime, big.NewInt(1)) {
		if !prime.ProbablyPrime(0) {
			continue
		}
		radicand, root := new(big.Int).Lsh(prime, uint(degree*bitCount)), new(big.Int)
		for bit := radicand.BitLen() / degree; bit >= 0; bit-- {
			if root.SetBit(root, bit, 1); new(big.Int).Exp(root, big.NewInt(int64(degree)), nil).Cmp(radicand) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		words = append(words, root.Mod(root, new(big.Int).Lsh(big.NewInt(1), uint(bitCount))).Uint64())
	}
	return words
}

func (h sha2) loadInitialState() (state []Op) {
	for index := range 8 {
		state = append(state, emitInto(h.broadcast, defineWords(h.name+"InitialState", h.computeRoots(2, 8)...).Offset(8*index)))
	}
	return state
}

// swapBytes converts between big-endian and little-endian words.
func (h sha2) swapBytes(vector Op) Op {
	return emitInto(VPSHUFB, h.defineByteSwap(), vector)
}

func (h sha2) defineByteSwap() Mem {
	return defineVector(h.name+"ByteSwap", func(index int) int { return index%16 ^ (h.wordSize - 1) })
}

// computeSigma combines two rotations of word with a third rotation or a shift.
func (h sha2) computeSigma(word Op, distances [3]U8, third instruction) Op {
	result := emitInto(h.rotate, distances[0], word)
	VPTERNLOGQ(threeWayXOR, emitInto(h.rotate, distances[1], word), emitInto(third, distances[2], word), result)
	return result
}

// runRounds overwrites state by the working variables after the last round, and destroys block.
func (h sha2) runRounds(state, block []Op) {
	roundConstants := defineWords(h.name+"RoundConstants", h.computeRoots(3, h.roundCount)...)
	addTo := func(sum, addend Op) { h.add(addend, sum, sum) }
	combineBits := func(table U8, words []Op) Op {
		result := emitInto(VMOVDQA64, words[0])
		VPTERNLOGQ(table, words[2], words[1], result)
		return result
	}
	for round := range h.roundCount {
		getWord := func(offset int) Op { return block[(round+offset)%16] }
		sum := state[7]
		h.addBroadcast(roundConstants.Offset(8*round), sum, sum)
		addTo(sum, getWord(0))
		addTo(sum, combineBits(choice, state[4:]))
		addTo(sum, h.computeSigma(state[4], h.bigSigma1, h.rotate))
		addTo(state[3], sum)
		addTo(sum, combineBits(majority, state))
		addTo(sum, h.computeSigma(state[0], h.bigSigma0, h.rotate))
		state = slices.Concat(state[7:], state[:7])
		if round+16 < h.roundCount {
			addTo(getWord(0), getWord(9))
			addTo(getWord(0), h.computeSigma(getWord(1), h.sigma0, h.shift))
			addTo(getWord(0), h.computeSigma(getWord(14), h.sigma1, h.shift))
		}
	}
}

func generateSHA256() {
	const laneCount, blockSize, lengthSize = 16, 64, 8
	beginFunction("hashLanes", "func(digests *[16]*[32]byte, messages *[16]*byte, lengths *[16]int32, prefix byte, blockCount int)",
		"hashLanes hashes prefix followed by each message. blockCount is that of the longest padded input.",
		"It reads no byte outside the messages, and writes the digests after the last read.")
	messages, lengths := loadPointer("messages"), loadPointer("lengths")
	blockCount, prefix := Load(Param("blockCount"), GP64()), Load(Param("prefix"), GP32())
	SHLL(U8(24), prefix)
	savedState := allocateAligned(8 * vectorSize)
	for index, word := range sha256.loadInitialState() {
		VMOVDQA64(word, savedState.Offset(index*vectorSize))
	}

	Comment("The first block starts one byte before each message, and takes prefix for that byte.")
	offset, blockMask, zero, fullCount := GP64(), GP64(), GP64(), GP64()
	MOVQ(I32(-1), offset)
	MOVQ(I32(-2), blockMask)
	XORQ(zero, zero)
	MOVQ(I32(blockSize), fullCount)
	Label("nextBlock")
	var rows []Op
	for lane := range laneCount {
		byteCount, message, mask, row := GP64(), GP64(), K(), ZMM()
		MOVLQSX(lengths.Offset(4*lane), byteCount)
		MOVQ(messages.Offset(8*lane), message)
		ADDQ(offset, message)
		SUBQ(offset, byteCount)
		CMOVQLE(zero, byteCount)
		// A masked load from an unmapped page is correct, but slow.
		CMOVQLE(savedState.Base, message)
		CMPQ(byteCount, fullCount)
		CMOVQGT(fullCount, byteCount)
		BZHIQ(byteCount, blockMask, byteCount)
		KMOVQ(byteCount, mask)
		VMOVDQU8_Z(Mem{Base: message}, mask, row)
		rows = append(rows, sha256.swapBytes(row))
	}
	block := transposeMatrix(rows)
	VPORD(emitInto(VPBROADCASTD, prefix), block[0], block[0])

	Comment("Set the bit after each message. A shift by a negative or large count gives zero.")
	remainingBits := emitInto(VPSUBD, emitInto(VPBROADCASTD, offset.As32()), emitInto(VMOVDQU32, lengths))
	VPSLLD(U8(3), remainingBits, remainingBits)
	highestBit, shiftCount := emitInto(VPBROADCASTD, defineWords("highestBit", 1<<31)), remainingBits
	for index, word := range block {
		if index > 0 {
			shiftCount = emitInto(VPSUBD_BCST, defineWords("bitsPerWord", 32), shiftCount)
		}
		VPORD(emitInto(VPSRLVD, shiftCount, highestBit), word, word)
	}

	Comment("The last block of a message ends with its length. Later blocks leave its state unchanged.")
	hasLength, isActive := K(), K()
	VPADDD_BCST(defineWords("bitsPerLength", 8*lengthSize), remainingBits, remainingBits)
	VPCMPGTD(remainingBits, emitInto(VPBROADCASTD, defineWords("bitsPerBlock", 8*blockSize)), hasLength)
	VPTESTNMD(highestBit, remainingBits, isActive)
	VPADDD_BCST(defineWords("bitsPerPrefix", 8), emitInto(VPSLLD, U8(3), lengths), hasLength, block[15])

	var state []Op
	for index := range 8 {
		state = append(state, emitInto(VMOVDQA64, savedState.Offset(index*vectorSize)))
	}
	sha256.runRounds(state, block)
	for index, word := range state {
		saved := emitInto(VMOVDQA64, savedState.Offset(index*vectorSize))
		VPADDD(word, saved, isActive, saved)
		VMOVDQA64(saved, savedState.Offset(index*vectorSize))
		state[index] = saved
	}
	ADDQ(U8(blockSize), offset)
	MOVQ(I32(-1), blockMask)
	XORL(prefix, prefix)
	DECQ(blockCount)
	JNZ(LabelRef("nextBlock"))

	for index, word := range state {
		state[index] = sha256.swapBytes(word)
	}
	digests, halves := loadPointer("digests"), transposeQuarters(state, sha256.wordSize)
	for lane := range laneCount {
		digest := GP64()
		MOVQ(digests.Offset(8*lane), digest)
		VEXTRACTI32X4(U8(lane/4), halves[lane%4], Mem{Base: digest})
		VEXTRACTI32X4(U8(lane/4), halves[4+lane%4], Mem{Base: digest, Disp: 16})
	}
	endFunction()
}

var sha512 = sha2{
	name: "sha512", wordSize: 8, roundCount: 80,
	add: VPADDQ, addBroadcast: VPADDQ_BCST, rotate: VPRORQ, shift: VPSRLQ, broadcast: VPBROADCASTQ,
	bigSigma0: [3]U8{28, 34, 39}, bigSigma1: [3]U8{14, 18, 41}, sigma0: [3]U8{1, 8, 7}, sigma1: [3]U8{19, 61, 6},
}

func generateSHA512() {
	const inputSize = 96
	beginFunction("hashChallengeLanes", "func(digests *[8][64]byte, inputs *[8]*[96]byte)", "hashChallengeLanes computes the SHA-512 hash of each input.")
	inputs := loadPointer("inputs")
	loadWords := func(offset int) (rows []Op) {
		for lane := range laneCount {
			input := GP64()
			MOVQ(inputs.Offset(8*lane), input)
			rows = append(rows, sha512.swapBytes(emitInto(VMOVDQU64, Mem{Base: input, Disp: offset})))
		}
		return transposeMatrix(rows)
	}
	lastWords := loadWords(inputSize - vectorSize)[4:]
	block := slices.Concat(loadWords(0), lastWords, []Op{
		broadcastConstant("paddingBit", 1<<63), newZeroVector(), newZeroVector(), broadcastConstant("inputBitCount", 8*inputSize),
	})
	state := sha512.loadInitialState()
	sha512.runRounds(state, block)
	for index, initial := range sha512.loadInitialState() {
		state[index] = sha512.swapBytes(emitInto(VPADDQ, initial, state[index]))
	}
	digests := loadPointer("digests")
	for lane, digest := range transposeMatrix(state) {
		VMOVDQU64(digest, digests.Offset(lane*vectorSize))
	}
	endFunction()
}
