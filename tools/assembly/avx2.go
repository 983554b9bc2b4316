package main

import (
	"slices"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The arithmetic of field.go and the additions of buckets.go in 4 lanes, with the same limbs.
//
// AVX2 multiplies 32-bit factors, so a product splits each limb at lowHalfBits. Its result has
// limbs below 2^51 + 2^44, and a sum or a difference of two results has limbs below 2^53. For
// such factors, 19 times a half is below 2^32, and a column of half products is below 2^62.
//
// avo would allocate registers above Y15, which require AVX-512, so this file assigns them itself.
const (
	quadLaneCount = 4
	quadSize      = 8 * quadLaneCount
	halfCount     = 2 * limbCount
	lowHalfBits   = 26
	highHalfBits  = limbBits - lowHalfBits
)

var (
	columnSums         = [halfCount]Op{reg.Y0, reg.Y1, reg.Y2, reg.Y3, reg.Y4, reg.Y5, reg.Y6, reg.Y7, reg.Y8, reg.Y9}
	leftMultiples      = [3]Op{reg.Y10, reg.Y11, reg.Y12}
	scratch, lowHalves = reg.Y13, reg.Y14
)

// quad holds the addresses of the limbs of 4 field elements.
type quad [limbCount]Mem

func locateQuad(base Mem, limbStride int) (located quad) {
	for limb := range located {
		located[limb] = base.Offset(limb * limbStride)
	}
	return located
}

func defineQuadConstant(name string, word uint64) Mem {
	return defineWords(name, slices.Repeat([]uint64{word}, quadLaneCount)...)
}

// quadFrame is the stack memory of one function.
type quadFrame struct {
	// halves holds each half of a product's right factor, followed by 19 times each.
	halves Mem
	unused []quad
}

func newQuadFrame(quadCount int) *quadFrame {
	frame := &quadFrame{halves: allocateAligned((2*halfCount + quadCount*limbCount) * quadSize)}
	for index := range quadCount {
		frame.unused = append(frame.unused, locateQuad(frame.halves.Offset((2*halfCount+index*limbCount)*quadSize), quadSize))
	}
	VMOVDQU(defineQuadConstant("lowHalfMask", 1<<lowHalfBits-1), lowHalves)
	return frame
}

func (f *quadFrame) allocateQuad() quad {
	allocated := f.unused[0]
	f.unused = f.unused[1:]
	return allocated
}

// mapQuad loads each limb of source into scratch, and stores what emitLimb leaves there.
func (f *quadFrame) mapQuad(source quad, emitLimb func(limb int)) quad {
	result := f.allocateQuad()
	for limb := range result {
		VMOVDQU(source[limb], scratch)
		emitLimb(limb)
		VMOVDQU(scratch, result[limb])
	}
	return result
}

func (f *quadFrame) add(left, right quad) quad {
	return f.mapQuad(left, func(limb int) { VPADDQ(right[limb], scratch, scratch) })
}

// subtract adds 2p, whose limbs exceed those of a product.
func (f *quadFrame) subtract(left, right quad) quad {
	return f.mapQuad(left, func(limb int) {
		if limb == 0 {
			VPADDQ(defineQuadConstant("lowestQuadBias", 2*(limbMask-18)), scratch, scratch)
		} else {
			VPADDQ(defineQuadConstant("higherQuadBias", 2*limbMask), scratch, scratch)
		}
		VPSUBQ(right[limb], scratch, scratch)
	})
}

// swapLanes exchanges first and second in the lanes in which the word at mask is negative.
func (f *quadFrame) swapLanes(mask Mem, first, second quad) (quad, quad) {
	VMOVDQU(mask, reg.Y0)
	return f.mapQuad(first, func(limb int) { VBLENDVPD(reg.Y0, second[limb], scratch, scratch) }),
		f.mapQuad(second, func(limb int) { VBLENDVPD(reg.Y0, first[limb], scratch, scratch) })
}

func (q quad) loadHalf(index int, destination Op) {
	if index%2 == 0 {
		VPAND(q[index/2], lowHalves, destination)
		return
	}
	VMOVDQU(q[index/2], destination)
	VPSRLQ(U8(lowHalfBits), destination, destination)
}

func (f *quadFrame) multiply(left, right quad) quad {
	f.sumColumns(left, right)
	return carryColumns(f.allocateQuad())
}

// sumColumns sets columnSums to the product. For equal operands it computes each pair of halves once.
func (f *quadFrame) sumColumns(left, right quad) {
	isSquare := left == right
	for index := range halfCount {
		right.loadHalf(index, scratch)
		if VMOVDQU(scratch, f.halves.Offset(index*quadSize)); index >= limbCount || (index > 0 && !isSquare) {
			VPMULUDQ(defineQuadConstant("quadNineteen", 19), scratch, scratch)
			VMOVDQU(scratch, f.halves.Offset((halfCount+index)*quadSize))
		}
	}
	for leftIndex := range halfCount {
		left.loadHalf(leftIndex, leftMultiples[0])
		doublingCount := 0
		for rightIndex := range halfCount {
			// The weights of two high halves add up to twice that of their column.
			exponent := leftIndex & rightIndex & 1
			if isSquare && rightIndex < leftIndex {
				continue
			} else if isSquare && rightIndex > leftIndex {
				exponent++
			}
			for ; doublingCount < exponent; doublingCount++ {
				VPADDQ(leftMultiples[doublingCount], leftMultiples[doublingCount], leftMultiples[doublingCount+1])
			}
			column := leftIndex + rightIndex
			factor, sum := f.halves.Offset((column/halfCount*halfCount+rightIndex)*quadSize), columnSums[column%halfCount]
			if leftIndex == 0 {
				VPMULUDQ(factor, leftMultiples[exponent], sum)
			} else {
				VPMULUDQ(factor, leftMultiples[exponent], scratch)
				VPADDQ(scratch, sum, sum)
			}
		}
	}
}

// carryColumns joins each pair of columnSums into a limb. A limb has room for the carry
// of the previous one, so no carry depends on another.
func carryColumns(result quad) quad {
	for limb := range result {
		low, high := columnSums[2*limb], columnSums[2*limb+1]
		VPSRLQ(U8(lowHalfBits), low, scratch)
		VPADDQ(scratch, high, high)
		VPAND(lowHalves, low, low)
		VPAND(defineQuadConstant("highHalfMask", 1<<highHalfBits-1), high, scratch)
		VPSLLQ(U8(lowHalfBits), scratch, scratch)
		VPOR(scratch, low, low)
		VPSRLQ(U8(highHalfBits), high, high)
	}
	overflow := columnSums[halfCount-1]
	VPSLLQ(U8(4), overflow, scratch)
	VPADDQ(overflow, scratch, scratch)
	VPADDQ(overflow, overflow, overflow)
	VPADDQ(scratch, overflow, overflow)
	for limb := range result {
		VPADDQ(columnSums[(2*limb+halfCount-1)%halfCount], columnSums[2*limb], scratch)
		VMOVDQU(scratch, result[limb])
	}
	return result
}

func generateQuadMultiplyAdd() {
	beginFunction("multiplyAddQuad", "func(result, left, right, addend *uint64)",
		"multiplyAddQuad is multiplyAddLanes for the 4 lanes whose lowest limbs start at each argument.")
	loadOperand := func(name string) quad { return locateQuad(loadPointer(name), vectorSize) }
	newQuadFrame(0).sumColumns(loadOperand("left"), loadOperand("right"))
	for limb, addend := range loadOperand("addend") {
		VPADDQ(addend, columnSums[2*limb], columnSums[2*limb])
	}
	carryColumns(loadOperand("result"))
	endFunction()
}

func generateQuadSquare() {
	beginFunction("squareQuadPair", "func(result, operand *[5][8]uint64, count int)", "squareQuadPair is squareLanes for 8 lanes.")
	result, operand, count := loadPointer("result"), loadPointer("operand"), Load(Param("count"), GP64())
	frame := newQuadFrame(0)
	Label("nextSquare")
	for offset := 0; offset < vectorSize; offset += quadSize {
		factor := locateQuad(operand.Offset(offset), vectorSize)
		frame.sumColumns(factor, factor)
		carryColumns(locateQuad(result.Offset(offset), vectorSize))
	}
	MOVQ(result.Base, operand.Base)
	DECQ(count)
	JNZ(LabelRef("nextSquare"))
	endFunction()
}

// quadBuckets holds the address of one bucket for each lane.
type quadBuckets [quadLaneCount]Mem

func loadQuadBuckets(parameterName string) (loaded quadBuckets) {
	pointers := loadPointer(parameterName)
	for lane := range loaded {
		loaded[lane] = Mem{Base: GP64()}
		MOVQ(pointers.Offset(8*lane), loaded[lane].Base)
	}
	return loaded
}

// transposeWords stores the columns of 4 rows of 4 words.
func transposeWords(rows, columns []Mem) {
	for half := range 2 {
		for index, register := range []reg.VecPhysical{reg.Y0, reg.Y1} {
			VMOVDQU(rows[index].Offset(16*half), register.AsX())
			VINSERTI128(U8(1), rows[index+2].Offset(16*half), register, register)
		}
		for index, unpack := range []instruction{VPUNPCKLQDQ, VPUNPCKHQDQ} {
			unpack(reg.Y1, reg.Y0, scratch)
			VMOVDQU(scratch, columns[2*half+index])
		}
	}
}

// visitLimbs calls visit for each 4 consecutive limbs of coordinates, with their addresses in the buckets.
func (b quadBuckets) visitLimbs(x, y, z, t quad, visit func(bucketWords, limbs []Mem)) {
	for limbs := range slices.Chunk(slices.Concat(x[:], y[:], z[:], t[:]), quadLaneCount) {
		visit(b[:], limbs)
		for lane := range b {
			b[lane] = b[lane].Offset(quadSize)
		}
	}
}

func (f *quadFrame) gatherPoint(source quadBuckets) (x, y, z, t quad) {
	x, y, z, t = f.allocateQuad(), f.allocateQuad(), f.allocateQuad(), f.allocateQuad()
	source.visitLimbs(x, y, z, t, transposeWords)
	return x, y, z, t
}

// finishAddition stores a sum from the values that RFC 8032 calls A, B, F (difference) and G (total).
func (f *quadFrame) finishAddition(a, b, difference, total quad, destination quadBuckets) {
	e, h := f.subtract(b, a), f.add(b, a)
	z := f.multiply(difference, total)
	destination.visitLimbs(f.multiply(e, difference), f.multiply(h, total), z, f.multiply(e, h), func(bucketWords, limbs []Mem) {
		transposeWords(limbs, bucketWords)
	})
}

// broadcastCoordinate returns the 256 bits at packed in every lane. The highest limb has 52 bits.
func (f *quadFrame) broadcastCoordinate(packed Mem) quad {
	result := f.allocateQuad()
	for limb := range result {
		byteOffset := min(limb*limbBits/8, packedSize-8)
		VPBROADCASTQ(packed.Offset(byteOffset), scratch)
		if limb > 0 {
			VPSRLQ(U8(limb*limbBits-8*byteOffset), scratch, scratch)
		}
		if limb < limbCount-1 {
			VPAND(defineQuadConstant("quadLimbMask", limbMask), scratch, scratch)
		}
		VMOVDQU(scratch, result[limb])
	}
	return result
}

func generateQuadAffineAddition() {
	beginFunction("addAffineQuad", "func(buckets *[4]*[20]uint64, point *byte, digits *[4]int)",
		"addAffineQuad adds an affinePoint to each bucket, or subtracts it where the digit is negative.")
	frame, sums, added, digits := newQuadFrame(24), loadQuadBuckets("buckets"), loadPointer("point"), loadPointer("digits")
	halfSum, halfDifference := frame.swapLanes(digits, frame.broadcastCoordinate(added), frame.broadcastCoordinate(added.Offset(packedSize)))
	product := frame.broadcastCoordinate(added.Offset(2 * packedSize))
	x, y, z, t := frame.gatherPoint(sums)
	difference, total := frame.subtract(y, x), frame.add(y, x)
	c, a, b := frame.multiply(t, product), frame.multiply(difference, halfDifference), frame.multiply(total, halfSum)
	f, g := frame.swapLanes(digits, frame.subtract(z, c), frame.add(z, c))
	frame.finishAddition(a, b, f, g, sums)
	endFunction()
}

func generateQuadSumAddition() {
	beginFunction("addSumQuad", "func(buckets, others *[4]*[20]uint64, doubledD *[5][8]uint64)", "addSumQuad adds each of others to its bucket.")
	frame, sums := newQuadFrame(26), loadQuadBuckets("buckets")
	otherX, otherY, otherZ, otherT := frame.gatherPoint(loadQuadBuckets("others"))
	x, y, z, t := frame.gatherPoint(sums)
	c, d := frame.multiply(t, otherT), frame.multiply(frame.add(z, z), otherZ)
	c = frame.multiply(c, locateQuad(loadPointer("doubledD"), vectorSize))
	a := frame.multiply(frame.subtract(y, x), frame.subtract(otherY, otherX))
	b := frame.multiply(frame.add(y, x), frame.add(otherY, otherX))
	frame.finishAddition(a, b, frame.subtract(d, c), frame.add(d, c), sums)
	endFunction()
}
