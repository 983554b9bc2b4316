package main

import (
	"fmt"
	"math"
	"slices"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The arithmetic of field.go in 4 lanes of AVX2, whose integer multiplication has only 32-bit factors.
// A limb is instead a signed integer in a float64, and two fused multiply-adds give both halves of a product.
//
// For |a·b| ≤ 2^102, high = a·b + highBias lies in [2^103, 2^104], where a float64 is a multiple of 2^51.
// Rounding to the nearest leaves a remainder of at most 2^50, so low = a·b + (highBias + lowBias - high)
// is exact and lies in [2^52, 2^53). Within such a range the bit pattern of a float64 grows by one for each
// step. The patterns are therefore summed as integers, and those of the biases are subtracted at the end.
//
// A carry leaves limbs of at most 2^50 + 2^15 in magnitude. One factor of each product is such a limb, and
// the other is at most 2^51 + 2^16. A limb of a product is then below 2^58, and that of a sum of two below 2^59.
//
// avo would allocate registers above Y15, which require AVX-512, so these functions assign them themselves.
const (
	quadLaneCount = 4
	quadSize      = 8 * quadLaneCount

	highBias = 0x1.8p103
	lowBias  = 0x1.8p52
	// integerBias has the exponent under which the mantissa of a float64 is an integer.
	integerBias = 0x1p52
	// carryBiasFactor times the modulus has limbs of about 2^60, which make every sum positive.
	carryBiasFactor = 1 << 9
)

var (
	columnSums                 = [2 * limbCount]Op{reg.Y0, reg.Y1, reg.Y2, reg.Y3, reg.Y4, reg.Y5, reg.Y6, reg.Y7, reg.Y8, reg.Y9}
	leftFactor, highHalf       = reg.Y10, reg.Y11
	lowHalf, scratch           = reg.Y12, reg.Y13
	highBiases, combinedBiases = reg.Y14, reg.Y15
)

// quad holds the addresses of the limbs of 4 field elements.
type quad [limbCount]Mem

func locateQuad(base Mem, limbStride int) (located quad) {
	for limb := range located {
		located[limb] = base.Offset(limb * limbStride)
	}
	return located
}

// uncarried holds 4 field elements with signed 64-bit integers as limbs. Each exceeds its value by its offset, modulo 2^64.
type uncarried struct {
	limbs   [limbCount]Op
	offsets [limbCount]uint64
}

func newUncarried(integers quad) (wrapped uncarried) {
	for limb, address := range integers {
		wrapped.limbs[limb] = address
	}
	return wrapped
}

func defineQuadWord(word uint64) Mem {
	return defineWords(fmt.Sprintf("quad%x", word), slices.Repeat([]uint64{word}, quadLaneCount)...)
}

func defineQuadFloat(value float64) Mem { return defineQuadWord(math.Float64bits(value)) }

// quadFrame is the stack memory of one function.
type quadFrame struct{ unused []quad }

func newQuadFrame(quadCount int) *quadFrame {
	frame, base := new(quadFrame), allocateAligned(quadCount*limbCount*quadSize)
	for index := range quadCount {
		frame.unused = append(frame.unused, locateQuad(base.Offset(index*limbCount*quadSize), quadSize))
	}
	VMOVUPD(defineQuadFloat(highBias), highBiases)
	VMOVUPD(defineQuadFloat(highBias+lowBias), combinedBiases)
	return frame
}

func (f *quadFrame) allocateQuad() quad {
	allocated := f.unused[0]
	f.unused = f.unused[1:]
	return allocated
}

// mapQuad stores what emitLimb leaves in scratch for each limb.
func (f *quadFrame) mapQuad(emitLimb func(limb int)) quad {
	result := f.allocateQuad()
	for limb := range result {
		emitLimb(limb)
		VMOVDQU(scratch, result[limb])
	}
	return result
}

// multiplyQuads leaves the product in the first limbCount registers of columnSums.
// For equal operands it computes each pair of limbs once.
func multiplyQuads(left, right quad) (product uncarried) {
	var offsets [2 * limbCount]uint64
	var isStarted [2 * limbCount]bool
	selectTarget := func(column int, half Op) Op {
		if isStarted[column] {
			return half
		}
		return columnSums[column]
	}
	addToColumn := func(column int, half Op, bias float64) {
		if isStarted[column] {
			VPADDQ(half, columnSums[column], columnSums[column])
		}
		isStarted[column], offsets[column] = true, offsets[column]+math.Float64bits(bias)
	}
	for leftIndex := range limbCount {
		VMOVUPD(left[leftIndex], leftFactor)
		for rightIndex := range limbCount {
			if left == right && rightIndex < leftIndex {
				continue
			} else if left == right && rightIndex == leftIndex+1 {
				VADDPD(leftFactor, leftFactor, leftFactor)
			}
			column := leftIndex + rightIndex
			high, low := selectTarget(column+1, highHalf), selectTarget(column, lowHalf)
			VMOVUPD(right[rightIndex], high)
			VFMADD213PD(highBiases, leftFactor, high)
			VSUBPD(high, combinedBiases, low)
			VFMADD231PD(right[rightIndex], leftFactor, low)
			addToColumn(column+1, high, highBias)
			addToColumn(column, low, lowBias)
		}
	}
	for limb := range limbCount {
		low, high := columnSums[limb], columnSums[limbCount+limb]
		VPSLLQ(U8(4), high, scratch)
		VPADDQ(high, low, low)
		VPADDQ(high, high, high)
		VPADDQ(scratch, high, high)
		VPADDQ(high, low, low)
		product.limbs[limb], product.offsets[limb] = low, offsets[limb]+19*offsets[limbCount+limb]
	}
	return product
}

// multiply returns a carried product.
func (f *quadFrame) multiply(left, right quad) quad {
	return multiplyQuads(left, right).storeFloats(f.allocateQuad())
}

// saveProduct returns a product that outlasts the next one.
func (f *quadFrame) saveProduct(left, right quad) uncarried {
	product, saved := multiplyQuads(left, right), f.allocateQuad()
	for limb := range saved {
		VMOVDQU(product.limbs[limb], saved[limb])
		product.limbs[limb] = saved[limb]
	}
	return product
}

// convertFloats leaves floats where multiplyQuads leaves a product.
func convertFloats(floats quad) (converted uncarried) {
	VMOVUPD(defineQuadFloat(lowBias), scratch)
	for limb := range floats {
		VADDPD(floats[limb], scratch, columnSums[limb])
		converted.limbs[limb], converted.offsets[limb] = columnSums[limb], math.Float64bits(lowBias)
	}
	return converted
}

// add requires u to be in registers, and leaves the sum in the last limbCount registers of columnSums.
func (u uncarried) add(other uncarried) (sum uncarried) {
	for limb := range limbCount {
		sum.limbs[limb], sum.offsets[limb] = columnSums[limbCount+limb], u.offsets[limb]+other.offsets[limb]
		VPADDQ(other.limbs[limb], u.limbs[limb], sum.limbs[limb])
	}
	return sum
}

// subtract uses the same registers as add.
func (u uncarried) subtract(other uncarried) (difference uncarried) {
	for limb := range limbCount {
		difference.limbs[limb], difference.offsets[limb] = columnSums[limbCount+limb], u.offsets[limb]-other.offsets[limb]
		VPSUBQ(other.limbs[limb], u.limbs[limb], difference.limbs[limb])
	}
	return difference
}

// carryLimbs adds shift to each limb, and calls store with a register that holds the limb between 0 and 2^51 + 2^15.
// A limb has room for the carry of the previous one, so no carry depends on another.
func (u uncarried) carryLimbs(shift uint64, store func(limb int, carried Op)) {
	sums, carries := columnSums[limbCount:], [limbCount]Op{leftFactor, highHalf, lowHalf, leftFactor, scratch}
	splitLimb := func(limb int) {
		bias := uint64(carryBiasFactor * limbMask)
		if limb == 0 {
			bias -= carryBiasFactor * 18
		}
		VMOVDQU(defineQuadWord(bias+shift-u.offsets[limb]), carries[limb])
		VPADDQ(u.limbs[limb], carries[limb], sums[limb])
		VPSRLQ(U8(limbBits), sums[limb], carries[limb])
		VPAND(defineQuadWord(limbMask), sums[limb], sums[limb])
	}
	splitLimb(limbCount - 1)
	VPMULUDQ(defineQuadWord(19), scratch, scratch)
	for limb := range limbCount {
		if limb < limbCount-1 {
			splitLimb(limb)
		}
		VPADDQ(carries[(limb+limbCount-1)%limbCount], sums[limb], sums[limb])
		store(limb, sums[limb])
	}
}

func (u uncarried) storeIntegers(result quad) {
	u.carryLimbs(0, func(limb int, carried Op) { VMOVDQU(carried, result[limb]) })
}

// storeFloats centers the limbs on zero.
func (u uncarried) storeFloats(result quad) quad {
	const shift = 1 << (limbBits - 1)
	u.carryLimbs(shift, func(limb int, carried Op) {
		convertToFloat(carried, shift)
		VMOVUPD(carried, result[limb])
	})
	return result
}

// convertToFloat replaces the integers in register, which are below 2^52, by themselves less subtrahend.
func convertToFloat(register Op, subtrahend float64) {
	VPOR(defineQuadFloat(integerBias), register, register)
	VSUBPD(defineQuadFloat(integerBias+subtrahend), register, register)
}

func generateQuadMultiplyAdd() {
	beginFunction("multiplyAddQuad", "func(result, left, right, addend *uint64)",
		"multiplyAddQuad is multiplyAddLanes for the 4 lanes whose lowest limbs start at each argument.")
	frame, loadOperand := newQuadFrame(2), func(name string) quad { return locateQuad(loadPointer(name), vectorSize) }
	left, right := newUncarried(loadOperand("left")).storeFloats(frame.allocateQuad()), newUncarried(loadOperand("right")).storeFloats(frame.allocateQuad())
	multiplyQuads(left, right).add(newUncarried(loadOperand("addend"))).storeIntegers(loadOperand("result"))
	endFunction()
}

func generateQuadSquare() {
	beginFunction("squareQuadPair", "func(result, operand *[5][8]uint64, count int)", "squareQuadPair is squareLanes for 8 lanes.")
	result, operand, count := loadPointer("result"), loadPointer("operand"), Load(Param("count"), GP64())
	var factors [2]quad
	frame := newQuadFrame(len(factors))
	for index := range factors {
		factors[index] = newUncarried(locateQuad(operand.Offset(index*quadSize), vectorSize)).storeFloats(frame.allocateQuad())
	}
	Label("nextSquare")
	for _, factor := range factors {
		multiplyQuads(factor, factor).storeFloats(factor)
	}
	DECQ(count)
	JNZ(LabelRef("nextSquare"))
	for index, factor := range factors {
		convertFloats(factor).storeIntegers(locateQuad(result.Offset(index*quadSize), vectorSize))
	}
	endFunction()
}
