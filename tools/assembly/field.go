package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// Arithmetic modulo p = 2^255 - 19 in 8 lanes, on five limbs of 51 bits.
//
// IFMA reads 52 bits of each factor, so a factor's limbs must be below 2^52. A limb of a
// product is the sum of at most 1 + 19·14 halves below 2^52, so it is below 2^60.1.
// negate takes limbs up to 2^61 - 2^15 and gives at most 2^61. carry takes any limbs.
const (
	laneCount   = 8
	limbCount   = 5
	limbBits    = 51
	limbMask    = 1<<limbBits - 1
	elementSize = limbCount * vectorSize
	// biasShift makes each limb of p·2^biasShift exceed that of any product.
	biasShift = 10
)

// element holds registers or addresses, from the lowest limb to the highest.
type element [limbCount]Op

// locateElement returns the element at index of the array at base.
func locateElement(base Mem, index int) element {
	return mapLimbs(func(limb int) Op { return base.Offset(index*elementSize + limb*vectorSize) })
}

func mapLimbs(computeLimb func(limb int) Op) (result element) {
	for limb := range result {
		result[limb] = computeLimb(limb)
	}
	return result
}

// load returns e in registers.
func (e element) load() element {
	if IsRegister(e[0]) {
		return e
	}
	return mapLimbs(func(limb int) Op { return emitInto(VMOVDQU64, e[limb]) })
}

func (e element) store(destination element) element {
	for limb := range e {
		VMOVDQU64(e[limb], destination[limb])
	}
	return destination
}

func (e element) add(other element) element {
	e = e.load()
	return mapLimbs(func(limb int) Op { return emitInto(VPADDQ, other[limb], e[limb]) })
}

func loadBias() element {
	higher := broadcastConstant("higherBias", limbMask<<biasShift)
	return element{broadcastConstant("lowestBias", (limbMask-18)<<biasShift), higher, higher, higher, higher}
}

func (e element) negate() element {
	bias := loadBias()
	return mapLimbs(func(limb int) Op { return emitInto(VPSUBQ, e[limb], bias[limb]) })
}

func (e element) subtract(other element) element { return other.negate().add(e) }

// negateLanes overwrites e in the lanes of mask. The result is in the range of negate's operand.
func (e element) negateLanes(mask Op) element {
	for limb, bias := range loadBias() {
		VPSUBQ(e[limb], bias, mask, e[limb])
	}
	return e
}

// carry returns the same value with limbs below 2^51 + 2^18.
func (e element) carry() element {
	e = e.load()
	result := mapLimbs(func(limb int) Op { return emitInto(VPANDQ_BCST, defineWords("limbMask", limbMask), e[limb]) })
	VPMADD52LUQ_BCST(defineWords("nineteen", 19), emitInto(VPSRLQ, U8(limbBits), e[limbCount-1]), result[0])
	for limb := 1; limb < limbCount; limb++ {
		VPADDQ(emitInto(VPSRLQ, U8(limbBits), e[limb-1]), result[limb], result[limb])
	}
	return result
}

// halfProduct is the low or the high 52 bits of the product of two limbs.
type halfProduct struct {
	accumulate  instruction
	left, right Op
}

// column holds the half products of one weight 2^(51·k). Those at index n count 2^n times.
type column [3][]halfProduct

type columns [2 * limbCount]column

// addProduct enters 2^exponent·left·right at index. A high half has the weight 2^52, twice that of a limb.
func (c *columns) addProduct(index, exponent int, left, right Op) {
	c[index][exponent] = append(c[index][exponent], halfProduct{VPMADD52LUQ, left, right})
	c[index+1][exponent+1] = append(c[index+1][exponent+1], halfProduct{VPMADD52HUQ, left, right})
}

// multiply returns the product before its carry.
func (e element) multiply(other element) element {
	var product columns
	for leftIndex, left := range e.load() {
		for rightIndex, right := range other {
			product.addProduct(leftIndex+rightIndex, 0, left, right)
		}
	}
	return product.reduce(1)
}

// square returns the square before its carry.
func (e element) square() element {
	var product columns
	for leftIndex, left := range e {
		product.addProduct(2*leftIndex, 0, left, left)
		for rightIndex, right := range e[:leftIndex] {
			product.addProduct(leftIndex+rightIndex, 1, left, right)
		}
	}
	return product.reduce(2)
}

// reduce returns column k plus 19 times column k+5 for each limb. The instructions of
// one limb depend on each other, so it emits those of the five limbs in turns.
func (c *columns) reduce(maxExponent int) element {
	var chains [limbCount][]func()
	result := mapLimbs(func(limb int) Op {
		high, low := ZMM(), ZMM()
		chain := []func(){func() { clearVector(high) }}
		chain = append(chain, c[limbCount+limb].listSteps(high, nil, maxExponent)...)
		chains[limb] = append(chain, func() {
			// The doublings of listSteps turn this into 16·high or 18·high.
			if VPSLLQ(U8(4-maxExponent), high, low); maxExponent == 1 {
				VPADDQ(high, low, low)
			}
		})
		chains[limb] = append(chains[limb], c[limb].listSteps(low, high, maxExponent)...)
		return low
	})
	for step, hasSteps := 0, true; hasSteps; step++ {
		hasSteps = false
		for _, chain := range chains {
			if step < len(chain) {
				chain[step]()
				hasSteps = true
			}
		}
	}
	return result
}

// listSteps evaluates the column into sum by Horner's rule. It adds addend after each
// doubling. If addend is nil, sum must be zero.
func (c column) listSteps(sum, addend Op, maxExponent int) (steps []func()) {
	for exponent := maxExponent; exponent >= 0; exponent-- {
		for _, half := range c[exponent] {
			steps = append(steps, func() { half.accumulate(half.right, half.left, sum) })
		}
		if exponent > 0 && (addend != nil || len(steps) > 0) {
			steps = append(steps, func() { VPADDQ(sum, sum, sum) })
		}
		if exponent > 0 && addend != nil {
			steps = append(steps, func() { VPADDQ(addend, sum, sum) })
		}
	}
	return steps
}

// The exponentiation kernels work on two independent vectors, which hides their latency.
const (
	vectorCount = 2
	lanesType   = "*[2][5][8]uint64"
)

func generateMultiplyAdd() {
	beginFunction("multiplyAddLanes", "func(result, left, right, addend "+lanesType+")", "multiplyAddLanes computes left·right + addend. Its arguments may be the same.")
	result, left, right, addend := loadPointer("result"), loadPointer("left"), loadPointer("right"), loadPointer("addend")
	for index := range vectorCount {
		locateElement(left, index).multiply(locateElement(right, index).load()).add(locateElement(addend, index)).carry().store(locateElement(result, index))
	}
	endFunction()
}

func generateSquare() {
	beginFunction("squareLanes", "func(result, operand "+lanesType+", count int)", "squareLanes squares operand count times. count must be positive.")
	operand, count := loadPointer("operand"), Load(Param("count"), GP64())
	var values [vectorCount]element
	for index := range values {
		values[index] = locateElement(operand, index).load()
	}
	Label("nextSquare")
	for _, value := range values {
		value.square().carry().store(value)
	}
	DECQ(count)
	JNZ(LabelRef("nextSquare"))
	result := loadPointer("result")
	for index, value := range values {
		value.store(locateElement(result, index))
	}
	endFunction()
}
