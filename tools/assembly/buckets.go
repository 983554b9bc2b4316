package main

import (
	"slices"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// Pippenger's bucket method with one window in each lane. Each lane has its own
// buckets, so no two lanes write to the same one. The additions are those of
// protocol/zip215/point.go, and protocol/zip215/vector.go has the same layouts.
const (
	// A bucket is the limbs of x, y, z and t, each a product before its carry.
	coordinateCount = 4
	bucketSize      = coordinateCount * limbCount * 8
	// A row has each lane's bucket for one digit.
	rowSize = laneCount * bucketSize
	// A term is three 256-bit coordinates, followed by a padded scalar.
	packedSize   = 32
	scalarOffset = 3 * packedSize
	termSize     = scalarOffset + 48
)

type point struct{ x, y, z, t element }

func locatePoint(base Mem, firstIndex int) point {
	return point{locateElement(base, firstIndex), locateElement(base, firstIndex+1), locateElement(base, firstIndex+2), locateElement(base, firstIndex+3)}
}

// buckets holds the address of one bucket for each lane.
type buckets [laneCount]Mem

// gatherPoint loads the buckets into 20 registers.
func (b buckets) gatherPoint() point {
	var limbs []Op
	for offset := 0; offset < bucketSize; offset += vectorSize / 2 {
		var rows []Op
		for _, lane := range []int{0, 1, 4, 5} {
			row := emitInto(VBROADCASTI64X4, b[lane].Offset(offset))
			rows = append(rows, emitInto(VINSERTI64X4, U8(1), b[lane+2].Offset(offset), row))
		}
		rows = transposeQuarters(rows, 8)
		for _, selector := range []U8{evenQuarters, oddQuarters} {
			limbs = append(limbs, emitInto(VSHUFI64X2, selector, rows[2], rows[0]), emitInto(VSHUFI64X2, selector, rows[3], rows[1]))
		}
	}
	return point{element(limbs), element(limbs[limbCount:]), element(limbs[2*limbCount:]), element(limbs[3*limbCount:])}
}

// scatterCoordinates stores the coordinates at firstIndex and after it.
func (b buckets) scatterCoordinates(firstIndex int, first, second element) {
	offset := firstIndex * limbCount * 8
	for limbs := range slices.Chunk(slices.Concat(first[:], second[:]), 2) {
		pairs := transposeQuarters(limbs, 8)
		for lane, bucket := range b {
			VEXTRACTI32X4(U8(lane/2), pairs[lane%2], bucket.Offset(offset))
		}
		offset += 16
	}
}

// finishAddition computes a sum from the values that RFC 8032 calls E, F, G and H.
func finishAddition(e, f, g, h element, storeCoordinates func(firstIndex int, first, second element)) {
	storeCoordinates(0, e.multiply(f), h.multiply(g))
	t := e.multiply(h)
	storeCoordinates(2, f.multiply(g), t)
}

// unpackCoordinates stores the limbs of each coordinate of term in one vector at limbs.
// The highest limb has 52 bits.
func unpackCoordinates(term, limbs Mem) {
	byteIndexes := emitInto(VMOVDQU64, defineVector("limbBytes", func(index int) int { return (index/8*limbBits/8 + index%8) % packedSize }))
	for index := range 3 {
		words := emitInto(VPERMB, term.Offset(index*packedSize), byteIndexes)
		VPSRLVQ(defineWords("limbShifts", 0, limbBits%8, 2*limbBits%8, 3*limbBits%8, 4*limbBits%8, 0, 0, 0), words, words)
		VPANDQ(defineWords("limbMasks", limbMask, limbMask, limbMask, limbMask, 2*limbMask+1, 0, 0, 0), words, words)
		VMOVDQA64(words, limbs.Offset(index*vectorSize))
	}
}

// broadcastCoordinate returns the unpacked coordinate at index in every lane.
func broadcastCoordinate(limbs Mem, index int) element {
	return mapLimbs(func(limb int) Op { return emitInto(VPBROADCASTQ, limbs.Offset(index*vectorSize+8*limb)) })
}

func generateFillBuckets() {
	beginFunction("fillBucketLanes", "func(rows *[8][20]uint64, terms *byte, termCount int, byteOffset int, selector *[3][8]uint64)",
		"fillBucketLanes adds each term to the bucket of its digit in each lane. Row 0 takes the digit 0.",
		"The digits are in the 16 bytes at byteOffset of the padded scalar. For each lane, selector",
		"has the indexes of 8 of those bytes, a left shift and an arithmetic right shift.")
	rows, term, selector := loadPointer("rows"), loadPointer("terms"), loadPointer("selector")
	byteOffset := Load(Param("byteOffset"), GP64())
	stack := allocateAligned(4*elementSize + 6*vectorSize)
	limbs := stack.Offset(4 * elementSize)
	nextDigits, nextRows, lastTerm := limbs.Offset(3*vectorSize), limbs.Offset(4*vectorSize), limbs.Offset(5*vectorSize)
	firstRow := lastTerm.Offset(8)
	MOVQ(rows.Base, firstRow)
	size := Load(Param("termCount"), GP64())
	IMUL3Q(U32(termSize), size, size)
	LEAQ(term.Idx(size, 1).Offset(-termSize), size)
	MOVQ(size, lastTerm)
	selectRows := func(term Mem) {
		digits := emitInto(VPSHUFB, selector, emitInto(VBROADCASTI32X4, term.Idx(byteOffset, 1).Offset(scalarOffset)))
		VPSLLVQ(selector.Offset(vectorSize), digits, digits)
		VPSRAVQ(selector.Offset(2*vectorSize), digits, digits)
		VPADDQ_BCST(defineWords("one", 1), digits, digits)
		VPSRAQ(U8(1), digits, digits)
		VMOVDQA64(digits, nextDigits)
		addresses := emitInto(VPBROADCASTQ, firstRow)
		VPMADD52LUQ_BCST(defineWords("rowSize", rowSize), emitInto(VPABSQ, digits), addresses)
		VMOVDQA64(addresses, nextRows)
	}
	selectRows(term)

	Label("nextTerm")
	var selected buckets
	for lane := range selected {
		selected[lane] = Mem{Base: GP64(), Disp: lane * bucketSize}
		MOVQ(nextRows.Offset(8*lane), selected[lane].Base)
	}
	isNegated := K()
	VPMOVQ2M(emitInto(VMOVDQA64, nextDigits), isNegated)
	unpackCoordinates(term, limbs)
	following := GP64()
	LEAQ(term.Offset(termSize), following)
	CMPQ(term.Base, lastTerm)
	CMOVQEQ(term.Base, following)
	selectRows(Mem{Base: following})

	sum := selected.gatherPoint()
	difference := sum.y.subtract(sum.x)
	total := sum.y.add(sum.x).carry().store(locateElement(stack, 0))
	difference = difference.carry().store(locateElement(stack, 1))
	c := sum.t.carry().multiply(broadcastCoordinate(limbs, 2)).negateLanes(isNegated)
	// Negating a term exchanges its first two coordinates.
	multiplyByCoordinate := func(index int, factor element) element {
		coordinate := broadcastCoordinate(limbs, index)
		for limb := range coordinate {
			VPBROADCASTQ(limbs.Offset((1-index)*vectorSize+8*limb), isNegated, coordinate[limb])
		}
		return coordinate.multiply(factor)
	}
	f := sum.z.subtract(c).carry().store(locateElement(stack, 2))
	g := sum.z.add(c).carry().store(locateElement(stack, 3))
	a := multiplyByCoordinate(1, difference)
	for lane := range laneCount {
		row := GP64()
		MOVQ(nextRows.Offset(8*lane), row)
		for offset := 0; offset < bucketSize; offset += vectorSize {
			PREFETCHT0(Mem{Base: row, Disp: lane*bucketSize + offset})
		}
	}
	b := multiplyByCoordinate(0, total)
	finishAddition(b.subtract(a).carry(), f, g, b.add(a).carry(), selected.scatterCoordinates)
	ADDQ(U32(termSize), term.Base)
	CMPQ(term.Base, lastTerm)
	JLS(LabelRef("nextTerm"))
	endFunction()
}

func (p point) storeCoordinates(firstIndex int, first, second element) {
	coordinates := []element{p.x, p.y, p.z, p.t}
	first.store(coordinates[firstIndex])
	second.store(coordinates[firstIndex+1])
}

// addPoint adds other to p. All arguments are in memory.
func (p point) addPoint(other point, doubledD element) {
	c := p.t.carry().multiply(other.t.carry()).carry().multiply(doubledD)
	d := p.z.add(p.z).carry().multiply(other.z.carry())
	f, g := d.subtract(c).carry().store(p.z), d.add(c).carry().store(p.t)
	a := p.y.subtract(p.x).carry().multiply(other.y.subtract(other.x).carry())
	b := p.y.add(p.x).carry().multiply(other.y.add(other.x).carry())
	finishAddition(b.subtract(a).carry(), f, g, b.add(a).carry(), p.storeCoordinates)
}

func generateSumBuckets() {
	beginFunction("sumBucketLanes", "func(rows *[8][20]uint64, maxDigit int, doubledD *[5][8]uint64)",
		"sumBucketLanes stores the sum of digit times bucket in row 0, and resets rows 1 to maxDigit to the identity.")
	rows, doubledD := loadPointer("rows"), locateElement(loadPointer("doubledD"), 0)
	row := Load(Param("maxDigit"), GP64())
	IMUL3Q(U32(rowSize), row, row)
	ADDQ(rows.Base, row)
	var current buckets
	for lane := range current {
		current[lane] = Mem{Base: row, Disp: lane * bucketSize}
	}
	stack := allocateAligned(3 * coordinateCount * elementSize)
	bucket, suffixSum, total := locatePoint(stack, 0), locatePoint(stack, coordinateCount), locatePoint(stack, 2*coordinateCount)
	zeroLimb := newZeroVector()
	zero := mapLimbs(func(int) Op { return zeroLimb })
	one := zero
	one[0] = broadcastConstant("one", 1)
	for _, sum := range []point{suffixSum, total} {
		sum.storeCoordinates(0, zero, one)
		sum.storeCoordinates(2, one, zero)
	}

	Label("nextRow")
	gathered := current.gatherPoint()
	bucket.storeCoordinates(0, gathered.x, gathered.y)
	bucket.storeCoordinates(2, gathered.z, gathered.t)
	identityPair := defineWords("identityPair", slices.Repeat([]uint64{limbCount: 1, 2 * limbCount: 1, coordinateCount*limbCount - 1: 0}, 2)...)
	identities := locateElement(identityPair, 0).load()
	for index := range laneCount / 2 {
		identities.store(locateElement(Mem{Base: row}, index))
	}
	suffixSum.addPoint(bucket, doubledD)
	total.addPoint(suffixSum, doubledD)
	SUBQ(U32(rowSize), row)
	CMPQ(row, rows.Base)
	JNE(LabelRef("nextRow"))
	current.scatterCoordinates(0, total.x.load(), total.y.load())
	current.scatterCoordinates(2, total.z.load(), total.t.load())
	endFunction()
}
