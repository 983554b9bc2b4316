package sigverify

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// The curve is y² - x² = 1 + d·x²·y². The additions in this file use the
// extended coordinates of Hisil, Wong, Carter and Dawson, as RFC 8032 does. They
// are complete: the identity, equal points and points of small order need no
// special case. The library has the same formulas, but exports no addition of an
// affine point.

var (
	one           = new(field.Element).One()
	half          = computeRatio(1, 2)
	curveD        = new(field.Element).Negate(computeRatio(121665, 121666))
	doubledCurveD = new(field.Element).Add(curveD, curveD)
)

func computeRatio(numerator, denominator uint32) *field.Element {
	ratio := new(field.Element).Mult32(one, denominator)
	return ratio.Mult32(ratio.Invert(ratio), numerator)
}

// coordinateSize is the length in bytes of a coordinate and of an encoded point,
// which is y with the sign of x in its highest bit.
const coordinateSize = 32

// decodeCoordinate ignores the highest bit and, as ZIP-215 requires, accepts an unreduced value.
func decodeCoordinate(coordinate *field.Element, encoded []byte) {
	_, _ = coordinate.SetBytes(encoded[:coordinateSize]) // Fails only for another length.
}

// recoverX sets x to a solution of the curve equation for y, if there is one. The
// square root costs about 260 multiplications.
func recoverX(x, y *field.Element) {
	var ySquared, numerator, denominator field.Element
	ySquared.Square(y)
	numerator.Subtract(&ySquared, one)
	denominator.Add(denominator.Multiply(&ySquared, curveD), one)
	x.SqrtRatio(&numerator, &denominator)
}

// affinePoint is a point (x, y) in the form that is cheapest to add.
type affinePoint struct {
	halfSum        field.Element // (y + x) / 2
	halfDifference field.Element // (y - x) / 2
	product        field.Element // d·x·y
}

// decode reports whether encoded is a point under the ZIP-215 rules. If hint
// starts with the point's x or -x, no square root is computed. Any other hint,
// including nil, gives the same result more slowly.
func (p *affinePoint) decode(encoded, hint []byte) bool {
	var x, y field.Element
	decodeCoordinate(&y, encoded)
	sign := int(encoded[coordinateSize-1] >> 7)
	if hint != nil {
		decodeCoordinate(&x, hint)
		if p.setCoordinates(&x, &y, sign) {
			return true
		}
	}
	recoverX(&x, &y)
	return p.setCoordinates(&x, &y, sign)
}

// setCoordinates negates x if its sign differs from sign, sets p to (x, y) and
// reports whether that is on the curve. The equation determines x up to its
// sign, so y and sign determine the point. As ZIP-215 requires, an x of 0 is
// accepted with either sign.
func (p *affinePoint) setCoordinates(x, y *field.Element, sign int) bool {
	if x.IsNegative() != sign {
		x.Negate(x)
	}
	var sum, difference, xy, left, right field.Element
	sum.Add(y, x)
	difference.Subtract(y, x)
	xy.Multiply(x, y)
	p.halfSum.Multiply(&sum, half)
	left.Multiply(&sum, &difference)
	p.product.Multiply(&xy, curveD)
	p.halfDifference.Subtract(&p.halfSum, x)
	right.Add(right.Multiply(&p.product, &xy), one)
	return left.Equal(&right) == 1
}

// pointSum accumulates points in extended coordinates: the sum is (x/z, y/z),
// and t = x·y/z. The zero value is the empty sum, to which an addition is a copy.
type pointSum struct {
	x, y, z, t field.Element
	hasValue   bool
}

// addAffine adds point, or -point if isNegated, in seven multiplications.
func (s *pointSum) addAffine(point *affinePoint, isNegated bool) {
	halfSum, halfDifference := &point.halfSum, &point.halfDifference
	if isNegated {
		halfSum, halfDifference = halfDifference, halfSum
	}
	if !s.hasValue {
		s.x.Subtract(halfSum, halfDifference)
		s.y.Add(halfSum, halfDifference)
		s.z.One()
		s.t.Multiply(&s.x, &s.y)
		s.hasValue = true
		return
	}
	var a, b, c field.Element
	a.Subtract(&s.y, &s.x)
	b.Add(&s.y, &s.x)
	c.Multiply(&s.t, &point.product)
	a.Multiply(&a, halfDifference)
	b.Multiply(&b, halfSum)
	s.finishAddition(&a, &b, &c, &s.z, isNegated)
}

// addSum adds other in nine multiplications.
func (s *pointSum) addSum(other *pointSum) {
	if !other.hasValue {
		return
	}
	if !s.hasValue {
		*s = *other
		return
	}
	var a, b, c, d, otherSum, otherDifference field.Element
	a.Subtract(&s.y, &s.x)
	b.Add(&s.y, &s.x)
	otherDifference.Subtract(&other.y, &other.x)
	otherSum.Add(&other.y, &other.x)
	c.Multiply(&s.t, &other.t)
	d.Multiply(&s.z, &other.z)
	a.Multiply(&a, &otherDifference)
	b.Multiply(&b, &otherSum)
	c.Multiply(&c, doubledCurveD)
	d.Add(&d, &d)
	s.finishAddition(&a, &b, &c, &d, false)
}

// finishAddition sets s from the values that section 5.1.4 of RFC 8032 calls A,
// B, C and D, which may share a factor. If isCNegated, it uses -c for C.
func (s *pointSum) finishAddition(a, b, c, d *field.Element, isCNegated bool) {
	var e, h, difference, sum field.Element
	f, g := difference.Subtract(d, c), sum.Add(d, c)
	if isCNegated {
		f, g = g, f
	}
	e.Subtract(b, a)
	h.Add(b, a)
	s.z.Multiply(f, g)
	s.x.Multiply(&e, f)
	s.y.Multiply(g, &h)
	s.t.Multiply(&e, &h)
}

// addTo adds s to total.
func (s *pointSum) addTo(total *edwards25519.Point) {
	if !s.hasValue {
		return
	}
	var point edwards25519.Point
	if _, err := point.SetExtendedCoordinates(&s.x, &s.y, &s.z, &s.t); err != nil {
		panic("sigverify: a sum of curve points is not on the curve")
	}
	total.Add(total, &point)
}
