package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// packWords defines 32-bit words, which defineWords would place 8 bytes apart.
func packWords(name string, words ...uint64) Mem {
	var pairs []uint64
	for ; len(words) > 0; words = words[2:] {
		pairs = append(pairs, words[0]|words[1]<<32)
	}
	return defineWords(name, pairs...)
}

// The SHA extensions have no encoding for registers above X15 and take their round keys
// from X0. So this file assigns the registers itself.
var roundKeys, shaScratch, byteSwap = reg.X0, reg.X1, reg.X2

const quarterSize = 16

// shaState holds the registers of one hash.
type shaState struct {
	abef, cdgh reg.VecPhysical
	schedule   [4]reg.VecPhysical
}

var shaStates = [2]shaState{
	{reg.X3, reg.X4, [4]reg.VecPhysical{reg.X5, reg.X6, reg.X7, reg.X8}},
	{reg.X9, reg.X10, [4]reg.VecPhysical{reg.X11, reg.X12, reg.X13, reg.X14}},
}

func (s shaState) loadInitialValue() {
	initial := sha256.computeRoots(2, 8)
	VMOVDQU(packWords("initialABEF", initial[5], initial[4], initial[1], initial[0]), s.abef)
	VMOVDQU(packWords("initialCDGH", initial[7], initial[6], initial[3], initial[2]), s.cdgh)
}

// compressBlocks interleaves the rounds of states. saved has two locations for each.
func compressBlocks(states []shaState, saved ...Op) {
	for index, s := range states {
		VMOVDQU(s.abef, saved[2*index])
		VMOVDQU(s.cdgh, saved[2*index+1])
	}
	roundConstants := packWords("packedRoundConstants", sha256.computeRoots(3, sha256.roundCount)...)
	for step := range sha256.roundCount / 4 {
		for _, s := range states {
			getQuarter := func(offset int) Op { return s.schedule[(step+offset)%4] }
			VPADDD(roundConstants.Offset(step*quarterSize), getQuarter(0), roundKeys)
			SHA256RNDS2(roundKeys, s.abef, s.cdgh)
			VPSRLDQ(U8(8), roundKeys, roundKeys)
			SHA256RNDS2(roundKeys, s.cdgh, s.abef)
			if step+4 < sha256.roundCount/4 {
				SHA256MSG1(getQuarter(1), getQuarter(0))
				VPALIGNR(U8(4), getQuarter(2), getQuarter(3), shaScratch)
				VPADDD(shaScratch, getQuarter(0), getQuarter(0))
				SHA256MSG2(getQuarter(3), getQuarter(0))
			}
		}
	}
	for index, s := range states {
		VPADDD(saved[2*index], s.abef, s.abef)
		VPADDD(saved[2*index+1], s.cdgh, s.cdgh)
	}
}

func (s shaState) storeDigest(digest Mem) {
	for index, unpack := range []instruction{VPUNPCKHQDQ, VPUNPCKLQDQ} {
		unpack(s.abef, s.cdgh, shaScratch)
		VPSHUFB(defineWords("byteReversal", 0x08090a0b0c0d0e0f, 0x0001020304050607), shaScratch, shaScratch)
		VMOVDQU(shaScratch, digest.Offset(index*quarterSize))
	}
}

// generatePairSHA256 uses no AVX-512. The second hash runs during the latency of the first one's rounds.
func generatePairSHA256() {
	beginFunction("hashPaddedPair", "func(firstDigest, secondDigest *[32]byte, first, second *byte, blockCount int)",
		"hashPaddedPair hashes two padded inputs of blockCount blocks each.")
	inputs, blockCount, saved := []Mem{loadPointer("first"), loadPointer("second")}, Load(Param("blockCount"), GP64()), AllocLocal(4*quarterSize)
	VMOVDQU(sha256.defineByteSwap(), byteSwap)
	for _, state := range shaStates {
		state.loadInitialValue()
	}
	Label("nextBlock")
	for lane, state := range shaStates {
		for index, quarter := range state.schedule {
			VMOVDQU(inputs[lane].Offset(index*quarterSize), quarter)
			VPSHUFB(byteSwap, quarter, quarter)
		}
		ADDQ(U8(4*quarterSize), inputs[lane].Base)
	}
	compressBlocks(shaStates[:], saved, saved.Offset(quarterSize), saved.Offset(2*quarterSize), saved.Offset(3*quarterSize))
	DECQ(blockCount)
	JNZ(LabelRef("nextBlock"))
	shaStates[0].storeDigest(loadPointer("firstDigest"))
	shaStates[1].storeDigest(loadPointer("secondDigest"))
	RET()
}

func generateShortSHA256() {
	const blockSize, lengthSize = 64, 8
	beginFunction("hashShort", "func(digest *[32]byte, message *byte, length int, prefix byte)",
		"hashShort hashes prefix followed by message, and pads them in registers. It reads no byte outside message.")
	prefixWord, lengthWord, schedule := reg.X9, reg.X10, shaStates[0].schedule
	shaStates[0].loadInitialValue()
	VMOVDQU(sha256.defineByteSwap(), byteSwap)
	VMOVD(Load(Param("prefix"), GP32()), prefixWord)
	block, remaining, blockMask, bitCount := loadPointer("message"), Load(Param("length"), GP64()), GP64(), GP64()
	DECQ(block.Base)
	INCQ(remaining)
	MOVQ(I32(-2), blockMask)
	IMUL3Q(U8(8), remaining, bitCount)
	VMOVD(bitCount.As32(), lengthWord)
	VPSLLDQ(U8(12), lengthWord, lengthWord)

	Label("nextBlock")
	Comment("paddingMask has the bit of the byte after the message, if that is in this block.")
	paddingMask, messageMask, one, zero := GP64(), GP64(), GP64(), GP64()
	XORQ(zero, zero)
	MOVQ(I32(1), one)
	SHLXQ(remaining, one, paddingMask)
	CMPQ(remaining, U8(blockSize))
	CMOVQCC(zero, paddingMask)
	LEAQ(Mem{Base: paddingMask, Disp: -1}, messageMask)
	ANDQ(blockMask, messageMask)
	TESTQ(remaining, remaining)
	CMOVQMI(zero, messageMask)
	isMessage, isPadding := K(), K()
	KMOVQ(messageMask, isMessage)
	KMOVQ(paddingMask, isPadding)
	for index, quarter := range schedule {
		VMOVDQU8_Z(block.Offset(index*quarterSize), isMessage, quarter)
		VMOVDQU8(defineWords("paddingBytes", 0x8080808080808080, 0x8080808080808080), isPadding, quarter)
		if index == 0 {
			VPOR(prefixWord, quarter, quarter)
		}
		VPSHUFB(byteSwap, quarter, quarter)
		KSHIFTRQ(U8(quarterSize), isMessage, isMessage)
		KSHIFTRQ(U8(quarterSize), isPadding, isPadding)
	}
	CMPQ(remaining, U8(blockSize-lengthSize))
	JGE(LabelRef("rounds"))
	VPOR(lengthWord, schedule[3], schedule[3])

	Label("rounds")
	compressBlocks(shaStates[:1], reg.X11, reg.X12)
	VPXOR(prefixWord, prefixWord, prefixWord)
	MOVQ(I32(-1), blockMask)
	ADDQ(U8(blockSize), block.Base)
	SUBQ(U8(blockSize), remaining)
	CMPQ(remaining, I8(-lengthSize))
	JGE(LabelRef("nextBlock"))

	shaStates[0].storeDigest(loadPointer("digest"))
	RET()
}
