package zip215

import (
	"encoding/binary"

	field "github.com/cloudflare/circl/math/fp25519"
)

// The curve is y² - x² = 1 + d·x²·y². The additions in this file are those of
// section 5.1.4 of RFC 8032. They are complete: the identity, equal points and
// points of small order need no special case. Independent multiplications are
// adjacent so that the processor overlaps them.

// coordinateSize is the length in bytes of a coordinate and of an encoded point,
// which is y with the sign of x in its highest bit.
const coordinateSize = field.Size

var (
	one           = field.Elt{1}
	half          = computeRatio(1, 2)
	curveD        = computeRatio(-121665, 121666)
	doubledCurveD = computeRatio(-2*121665, 121666)
)

func computeRatio(numerator, denominator int) (ratio field.Elt) {
	var dividend, divisor field.Elt
	binary.LittleEndian.PutUint64(dividend[:], uint64(max(numerator, -numerator)))
	binary.LittleEndian.PutUint64(divisor[:], uint64(denominator))
	if numerator < 0 {
		field.Neg(&dividend, &dividend)
	}
	field.Inv(&ratio, &divisor)
	field.Mul(&ratio, &ratio, &dividend)
	return ratio
}

// splitEncoding accepts an unreduced y, as ZIP-215 requires.
func splitEncoding(encoded []byte) (y field.Elt, sign byte) {
	y = field.Elt(encoded)
	y[coordinateSize-1] &= 0x7f
	return y, encoded[coordinateSize-1] >> 7
}

// recoverX returns a solution of the curve equation for y, or an arbitrary value
// if there is none. The square root costs about 270 multiplications.
func recoverX(y *field.Elt) (x field.Elt) {
	var ySquared, numerator, denominator field.Elt
	field.Sqr(&ySquared, y)
	field.Sub(&numerator, &ySquared, &one)
	field.Mul(&denominator, &ySquared, &curveD)
	field.Add(&denominator, &denominator, &one)
	field.InvSqrt(&x, &numerator, &denominator)
	return x
}

// wordAligned aligns a struct of field elements, which are byte arrays that the library accesses as words.
type wordAligned [0]uint64

// affinePoint is a point (x, y) in the form that is cheapest to add.
type affinePoint struct {
	_              wordAligned
	halfSum        field.Elt // (y + x) / 2
	halfDifference field.Elt // (y - x) / 2
	product        field.Elt // d·x·y
}

// setCoordinates negates x if its lowest bit differs from sign, sets p to (x, y)
// and reports whether that is on the curve. The equation determines x up to its
// sign, so y and sign determine the point. As ZIP-215 requires, an x of 0 is
// accepted with either sign.
func (p *affinePoint) setCoordinates(x field.Elt, y *field.Elt, sign byte) bool {
	if field.Modp(&x); x[0]&1 != sign {
		field.Neg(&x, &x)
	}
	var sum, difference, xy, left, right field.Elt
	field.Add(&sum, y, &x)
	field.Sub(&difference, y, &x)
	field.Mul(&xy, &x, y)
	field.Mul(&p.halfSum, &sum, &half)
	field.Mul(&p.product, &xy, &curveD)
	field.Sub(&p.halfDifference, &p.halfSum, &x)

	field.Mul(&left, &sum, &difference)
	field.Mul(&right, &p.product, &xy)
	field.Sub(&left, &left, &right)
	field.Modp(&left)
	return left == one
}

// pointSum accumulates points in extended coordinates: the sum is (x/z, y/z),
// and t = x·y/z. The zero value is the empty sum, to which an addition is a copy.
type pointSum struct {
	_          wordAligned
	x, y, z, t field.Elt
	hasValue   bool
}

// addAffine adds point, or -point if isNegated, in seven multiplications.
func (s *pointSum) addAffine(point *affinePoint, isNegated bool) {
	halfSum, halfDifference := &point.halfSum, &point.halfDifference
	if isNegated {
		halfSum, halfDifference = halfDifference, halfSum
	}
	if !s.hasValue {
		field.Sub(&s.x, halfSum, halfDifference)
		field.Add(&s.y, halfSum, halfDifference)
		field.Mul(&s.t, &s.x, &s.y)
		s.z, s.hasValue = one, true
		return
	}
	var a, b, c field.Elt
	field.Sub(&a, &s.y, &s.x)
	field.Add(&b, &s.y, &s.x)
	field.Mul(&c, &s.t, &point.product)
	field.Mul(&a, &a, halfDifference)
	field.Mul(&b, &b, halfSum)
	s.finishAddition(&a, &b, &c, &s.z, isNegated)
}

// addSum adds other, which may be s, in nine multiplications.
func (s *pointSum) addSum(other *pointSum) {
	if !other.hasValue {
		return
	}
	if !s.hasValue {
		*s = *other
		return
	}
	var a, b, c, d, otherSum, otherDifference field.Elt
	field.Mul(&c, &s.t, &other.t)
	field.Mul(&d, &s.z, &other.z)
	field.Sub(&a, &s.y, &s.x)
	field.Add(&b, &s.y, &s.x)
	field.Sub(&otherDifference, &other.y, &other.x)
	field.Add(&otherSum, &other.y, &other.x)
	field.Mul(&c, &c, &doubledCurveD)
	field.Mul(&a, &a, &otherDifference)
	field.Mul(&b, &b, &otherSum)
	field.Add(&d, &d, &d)
	s.finishAddition(&a, &b, &c, &d, false)
}

// finishAddition sets s from the values that RFC 8032 calls A, B, C and D, which
// may share a factor. If isCNegated, it uses -c for C.
func (s *pointSum) finishAddition(a, b, c, d *field.Elt, isCNegated bool) {
	var e, h, difference, sum field.Elt
	field.Sub(&difference, d, c)
	field.Add(&sum, d, c)
	field.Sub(&e, b, a)
	field.Add(&h, b, a)
	f, g := &difference, &sum
	if isCNegated {
		f, g = g, f
	}
	field.Mul(&s.z, f, g)
	field.Mul(&s.x, &e, f)
	field.Mul(&s.y, g, &h)
	field.Mul(&s.t, &e, &h)
}

func (s *pointSum) subtractSum(other pointSum) {
	field.Neg(&other.x, &other.x)
	field.Neg(&other.t, &other.t)
	s.addSum(&other)
}

// multiplyByPowerOfTwo computes t only in the last doubling, because no doubling reads it.
func (s *pointSum) multiplyByPowerOfTwo(exponent uint) {
	if !s.hasValue || exponent == 0 {
		return
	}
	var a, b, c, e, f, g, h field.Elt
	for range exponent {
		field.Add(&e, &s.x, &s.y)
		field.Sqr(&a, &s.x)
		field.Sqr(&b, &s.y)
		field.Sqr(&c, &s.z)
		field.Sqr(&e, &e)
		field.Add(&h, &a, &b)
		field.Sub(&g, &a, &b)
		field.Add(&c, &c, &c)
		field.Sub(&e, &h, &e)
		field.Add(&f, &c, &g)
		field.Mul(&s.y, &g, &h)
		field.Mul(&s.x, &e, &f)
		field.Mul(&s.z, &f, &g)
	}
	field.Mul(&s.t, &e, &h)
}

// computeCoordinates returns the reduced x and y of a sum that has a value.
func (s *pointSum) computeCoordinates() (x, y field.Elt) {
	var inverse field.Elt
	field.Inv(&inverse, &s.z)
	field.Mul(&x, &s.x, &inverse)
	field.Mul(&y, &s.y, &inverse)
	field.Modp(&x)
	field.Modp(&y)
	return x, y
}

// isIdentity reports whether the sum is (0, 1), the only point with that y.
func (s *pointSum) isIdentity() bool {
	var difference field.Elt
	field.Sub(&difference, &s.y, &s.z)
	return !s.hasValue || field.IsZero(&difference) && !field.IsZero(&s.z)
}
