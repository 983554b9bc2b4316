package main

import (
	"slices"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The additions of buckets.go on the arithmetic of avx2_field.go. A bucket holds y - x, y + x, z and t, so
// every sum and difference precedes a carry, and no factor is a sum of two limbs.

// quadPoint holds the coordinates of 4 buckets.
type quadPoint struct{ difference, sum, z, t quad }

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

// visitLimbs calls visit for each 4 consecutive limbs of point, with their addresses in the buckets.
func (b quadBuckets) visitLimbs(point quadPoint, visit func(bucketWords, limbs []Mem)) {
	for limbs := range slices.Chunk(slices.Concat(point.difference[:], point.sum[:], point.z[:], point.t[:]), quadLaneCount) {
		visit(b[:], limbs)
		for lane := range b {
			b[lane] = b[lane].Offset(quadSize)
		}
	}
}

func (f *quadFrame) gatherPoint(source quadBuckets) quadPoint {
	point := quadPoint{f.allocateQuad(), f.allocateQuad(), f.allocateQuad(), f.allocateQuad()}
	source.visitLimbs(point, transposeWords)
	return point
}

// combine returns left - right and left + right. left must be in registers, and right in memory.
func (f *quadFrame) combine(left, right uncarried) (difference, sum quad) {
	return left.subtract(right).storeFloats(f.allocateQuad()), left.add(right).storeFloats(f.allocateQuad())
}

// finishAddition stores a sum from the values that RFC 8032 calls E, F (difference), G (total) and H.
func (f *quadFrame) finishAddition(e, difference, total, h quad, destination quadBuckets) {
	var result quadPoint
	x := f.saveProduct(e, difference)
	result.difference, result.sum = f.combine(multiplyQuads(h, total), x)
	result.z, result.t = f.multiply(difference, total), f.multiply(e, h)
	destination.visitLimbs(result, func(bucketWords, limbs []Mem) { transposeWords(limbs, bucketWords) })
}

// broadcastLimb sets every lane of register to one limb of the 256 bits at packed, less the modulus.
// That subtraction centers the highest limb, which has 52 bits.
func broadcastLimb(packed Mem, limb int, register Op) {
	byteOffset := min(limb*limbBits/8, packedSize-8)
	VPBROADCASTQ(packed.Offset(byteOffset), register)
	if limb > 0 {
		VPSRLQ(U8(limb*limbBits-8*byteOffset), register, register)
	}
	if limb < limbCount-1 {
		VPAND(defineQuadWord(limbMask), register, register)
	}
	convertToFloat(register, [limbCount]float64{0: -19, limbCount - 1: 1 << limbBits}[limb])
}

// broadcastPoint returns the affinePoint at packed, negated in the lanes in which the word at signs is negative.
func (f *quadFrame) broadcastPoint(packed, signs Mem) (halfSum, halfDifference, product quad) {
	halfSum, halfDifference = f.allocateQuad(), f.allocateQuad()
	VMOVDQU(signs, leftFactor)
	VPAND(defineQuadWord(1<<63), leftFactor, leftFactor)
	product = f.mapQuad(func(limb int) {
		broadcastLimb(packed, limb, highHalf)
		broadcastLimb(packed.Offset(packedSize), limb, lowHalf)
		VBLENDVPD(leftFactor, lowHalf, highHalf, scratch)
		VMOVUPD(scratch, halfSum[limb])
		VBLENDVPD(leftFactor, highHalf, lowHalf, scratch)
		VMOVUPD(scratch, halfDifference[limb])
		broadcastLimb(packed.Offset(2*packedSize), limb, scratch)
		VXORPD(leftFactor, scratch, scratch)
	})
	return halfSum, halfDifference, product
}

func generateQuadAffineAddition() {
	beginFunction("addAffineQuad", "func(buckets *[4]*[20]float64, point *byte, digits *[4]int)",
		"addAffineQuad adds an affinePoint to each bucket, or subtracts it where the digit is negative.")
	frame, sums := newQuadFrame(18), loadQuadBuckets("buckets")
	halfSum, halfDifference, product := frame.broadcastPoint(loadPointer("point"), loadPointer("digits"))
	point := frame.gatherPoint(sums)
	c, a := frame.saveProduct(product, point.t), frame.saveProduct(halfDifference, point.difference)
	e, h := frame.combine(multiplyQuads(halfSum, point.sum), a)
	f, g := frame.combine(convertFloats(point.z), c)
	frame.finishAddition(e, f, g, h, sums)
	endFunction()
}

func generateQuadSumAddition() {
	beginFunction("addSumQuad", "func(buckets, others *[4]*[20]float64, doubledD *byte)", "addSumQuad adds each of others to its bucket.")
	frame, sums, packedD := newQuadFrame(22), loadQuadBuckets("buckets"), loadPointer("doubledD")
	other, point := frame.gatherPoint(loadQuadBuckets("others")), frame.gatherPoint(sums)
	doubledD := frame.mapQuad(func(limb int) { broadcastLimb(packedD, limb, scratch) })
	doubledZ := frame.mapQuad(func(limb int) {
		VMOVUPD(point.z[limb], scratch)
		VADDPD(scratch, scratch, scratch)
	})
	scaledT, a := frame.multiply(doubledD, other.t), frame.saveProduct(point.difference, other.difference)
	e, h := frame.combine(multiplyQuads(point.sum, other.sum), a)
	c := frame.saveProduct(point.t, scaledT)
	f, g := frame.combine(multiplyQuads(doubledZ, other.z), c)
	frame.finishAddition(e, f, g, h, sums)
	endFunction()
}
