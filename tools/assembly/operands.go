package main

import (
	"encoding/binary"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
	"github.com/mmcloughlin/avo/x86"
)

// vectorSize is the length of a ZMM register in bytes.
const vectorSize = 64

// instruction emits one instruction. As in Go assembly, the destination is the last operand.
type instruction = func(operands ...Op)

// emitInto emits an instruction with a new register as its destination.
func emitInto(emit instruction, sources ...Op) reg.VecVirtual {
	destination := ZMM()
	emit(append(sources, destination)...)
	return destination
}

func newZeroVector() reg.VecVirtual {
	vector := ZMM()
	clearVector(vector)
	return vector
}

func clearVector(vector Op) {
	xor, _ := x86.VPXORQ(vector, vector, vector) // Any vector register is valid.
	xor.CancellingInputs = true                  // Otherwise avo reserves the register from the start of the function.
	Instruction(xor)
}

// beginFunction declares a function that retains none of its pointer arguments.
func beginFunction(name, signature string, comment ...string) {
	TEXT(name, 0, signature)
	Pragma("noescape")
	Doc(comment...)
}

func endFunction() {
	VZEROUPPER()
	RET()
}

func loadPointer(parameterName string) Mem { return Mem{Base: Load(Param(parameterName), GP64())} }

var constants = map[string]Mem{}

// defineWords returns the address of read-only 64-bit words. Each name is defined once.
func defineWords(name string, words ...uint64) Mem {
	if _, isDefined := constants[name]; !isDefined {
		constants[name] = GLOBL(name, RODATA|NOPTR)
		for index, word := range words {
			DATA(8*index, U64(word))
		}
	}
	return constants[name]
}

func broadcastConstant(name string, word uint64) Op {
	return emitInto(VPBROADCASTQ, defineWords(name, word))
}

// defineVector is defineWords for a vector that is given by the value of each byte.
func defineVector(name string, computeByte func(index int) int) Mem {
	words := make([]uint64, vectorSize/8)
	for wordIndex := range words {
		var word [8]byte
		for index := range word {
			word[index] = byte(computeByte(8*wordIndex + index))
		}
		words[wordIndex] = binary.LittleEndian.Uint64(word[:])
	}
	return defineWords(name, words...)
}

// allocateAligned returns stack memory at a multiple of vectorSize.
func allocateAligned(size int) Mem {
	base := GP64()
	LEAQ(AllocLocal(size+vectorSize).Offset(vectorSize-1), base)
	ANDQ(I32(-vectorSize), base)
	return Mem{Base: base}
}

// The selectors with which VSHUFI64X2 takes the even or the odd 128-bit quarters of both sources.
const (
	evenQuarters = U8(0x88)
	oddQuarters  = U8(0xdd)
)

// transposeMatrix returns the columns of 8 rows of 64-bit words, or of 16 rows of 32-bit words.
func transposeMatrix(rows []Op) []Op {
	rows = transposeQuarters(rows, vectorSize/len(rows))
	for distance := len(rows) / 4; distance < len(rows); distance *= 2 {
		next := make([]Op, len(rows))
		for index := range rows {
			if index&distance == 0 {
				next[index] = emitInto(VSHUFI64X2, evenQuarters, rows[index+distance], rows[index])
				next[index+distance] = emitInto(VSHUFI64X2, oddQuarters, rows[index+distance], rows[index])
			}
		}
		rows = next
	}
	return rows
}

// transposeQuarters transposes each square of words that lies in one 128-bit quarter of adjacent rows.
func transposeQuarters(rows []Op, wordSize int) (transposed []Op) {
	unpackQuadwords := func(first, second Op) {
		transposed = append(transposed, emitInto(VPUNPCKLQDQ, second, first), emitInto(VPUNPCKHQDQ, second, first))
	}
	for ; len(rows) > 0; rows = rows[16/wordSize:] {
		if wordSize == 8 {
			unpackQuadwords(rows[0], rows[1])
			continue
		}
		for _, unpack := range []instruction{VPUNPCKLDQ, VPUNPCKHDQ} {
			unpackQuadwords(emitInto(unpack, rows[1], rows[0]), emitInto(unpack, rows[3], rows[2]))
		}
	}
	return transposed
}
