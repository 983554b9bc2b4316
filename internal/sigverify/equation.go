package sigverify

import (
	"crypto/sha512"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"nerova.example/ledger/protocol"
)

// weightSize is the number of random bytes in the weight of an equation.
const weightSize = 16

// equation is the ZIP-215 condition for a signature (R, s) of key A:
//
//	[8](R + [k]A - [s]B) = 0, where k = SHA-512(R || A || digest) and B is the base point.
type equation struct {
	commitment curve.EdwardsPoint  // R
	key        *curve.EdwardsPoint // A; adjacent equations of one key share the pointer
	response   scalar.Scalar       // s
	challenge  scalar.Scalar       // k
	// weight is random and secret, so the errors of invalid equations cancel in
	// a weighted sum with a probability of at most 2^-128.
	weight scalar.Scalar
	check  *signatureCheck
}

// decodePoint reports whether encoded is on the curve. As ZIP-215 requires, it
// accepts non-canonical encodings and points of small order.
func decodePoint(point *curve.EdwardsPoint, encoded [32]byte) bool {
	_, err := point.SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
	return err == nil
}

// decodeSignature sets R, s and k, and reports whether R is a point and s is reduced.
func (e *equation) decodeSignature(key protocol.PublicKey, digest protocol.Hash, signature protocol.Signature) bool {
	if _, err := e.response.SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	// The hash covers the received encodings of R and A, not the canonical ones.
	var input [96]byte
	copy(input[:32], signature[:32])
	copy(input[32:], key[:])
	copy(input[64:], digest[:])
	hash := sha512.Sum512(input[:])
	_, err := e.challenge.SetBytesModOrderWide(hash[:])
	return err == nil && decodePoint(&e.commitment, [32]byte(signature[:]))
}

func (e *equation) setWeight(random [weightSize]byte) {
	var encoded [scalar.ScalarSize]byte
	copy(encoded[:], random[:])
	_, _ = e.weight.SetBits(encoded[:]) // Fails only for another length.
}

func (e *equation) isSatisfied() bool {
	var negatedKey, residual curve.EdwardsPoint
	residual.TripleScalarMulBasepointVartime(&e.challenge, negatedKey.Neg(e.key), &e.response, &e.commitment)
	return residual.IsSmallOrder()
}

// computeResidual returns the weighted sum of R + [k]A - [s]B over equations,
// which has small order if all are satisfied. Adjacent equations of one key
// share its term, which costs twice as much as the term of R because its scalar
// is twice as long.
func computeResidual(equations []equation) *curve.EdwardsPoint {
	maxTermCount := 2*len(equations) + 1
	scalars := make([]*scalar.Scalar, 0, maxTermCount)
	points := make([]*curve.EdwardsPoint, 0, maxTermCount)
	keyScalars := make([]scalar.Scalar, len(equations))
	var keyScalar *scalar.Scalar
	var baseScalar, product scalar.Scalar
	for index := range equations {
		equation := &equations[index]
		if index == 0 || equation.key != equations[index-1].key {
			keyScalar = &keyScalars[index]
			scalars, points = append(scalars, keyScalar), append(points, equation.key)
		}
		scalars, points = append(scalars, &equation.weight), append(points, &equation.commitment)
		keyScalar.Add(keyScalar, product.Mul(&equation.weight, &equation.challenge))
		baseScalar.Sub(&baseScalar, product.Mul(&equation.weight, &equation.response))
	}
	return curve.NewEdwardsPoint().MultiscalarMulVartime(
		append(scalars, &baseScalar), append(points, curve.ED25519_BASEPOINT_POINT))
}
