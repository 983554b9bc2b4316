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

// generateShortSHA256 emits one hash with the SHA extensions, which have no encoding for
// registers above X15 and take their round keys from X0. So it assigns the registers itself.
func generateShortSHA256() {
	const blockSize, quarterSize, lengthSize = 64, 16, 8
	beginFunction("hashShort", "func(digest *[32]byte, message *byte, length int, prefix byte)",
		"hashShort hashes prefix followed by message, and pads them in registers. It reads no byte outside message.")
	keys, abef, cdgh, savedABEF, savedCDGH, scratch, byteSwap := reg.X0, reg.X1, reg.X2, reg.X3, reg.X4, reg.X5, reg.X6
	prefixWord, lengthWord := reg.X7, reg.X8
	schedule := []reg.VecPhysical{reg.X9, reg.X10, reg.X11, reg.X12}
	initial := sha256.computeRoots(2, 8)
	VMOVDQU(packWords("initialABEF", initial[5], initial[4], initial[1], initial[0]), abef)
	VMOVDQU(packWords("initialCDGH", initial[7], initial[6], initial[3], initial[2]), cdgh)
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
	VMOVDQA(abef, savedABEF)
	VMOVDQA(cdgh, savedCDGH)
	roundConstants := packWords("packedRoundConstants", sha256.computeRoots(3, sha256.roundCount)...)
	for step := range sha256.roundCount / 4 {
		getQuarter := func(offset int) Op { return schedule[(step+offset)%4] }
		VPADDD(roundConstants.Offset(step*quarterSize), getQuarter(0), keys)
		SHA256RNDS2(keys, abef, cdgh)
		VPSRLDQ(U8(8), keys, keys)
		SHA256RNDS2(keys, cdgh, abef)
		if step+4 < sha256.roundCount/4 {
			SHA256MSG1(getQuarter(1), getQuarter(0))
			VPALIGNR(U8(4), getQuarter(2), getQuarter(3), scratch)
			VPADDD(scratch, getQuarter(0), getQuarter(0))
			SHA256MSG2(getQuarter(3), getQuarter(0))
		}
	}
	VPADDD(savedABEF, abef, abef)
	VPADDD(savedCDGH, cdgh, cdgh)
	VPXOR(prefixWord, prefixWord, prefixWord)
	MOVQ(I32(-1), blockMask)
	ADDQ(U8(blockSize), block.Base)
	SUBQ(U8(blockSize), remaining)
	CMPQ(remaining, I8(-lengthSize))
	JGE(LabelRef("nextBlock"))

	digest, reversal := loadPointer("digest"), defineWords("byteReversal", 0x08090a0b0c0d0e0f, 0x0001020304050607)
	for index, unpack := range []instruction{VPUNPCKHQDQ, VPUNPCKLQDQ} {
		unpack(abef, cdgh, scratch)
		VPSHUFB(reversal, scratch, scratch)
		VMOVDQU(scratch, digest.Offset(index*quarterSize))
	}
	RET()
}
