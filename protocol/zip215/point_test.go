package zip215

import (
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	field "github.com/cloudflare/circl/math/fp25519"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// drawEdgeElement favors the words that provoke carries, which random bytes never do.
func drawEdgeElement(t *rapid.T, label string) (element field.Elt) {
	words := rapid.OneOf(rapid.Uint64Range(0, 40), rapid.Uint64Min(math.MaxUint64-40), rapid.Uint64(),
		rapid.SampledFrom([]uint64{0, math.MaxInt64, math.MaxInt64 + 1, math.MaxUint64}), rapid.Just[uint64](math.MaxUint64))
	for offset := 0; offset < len(element); offset += 8 {
		binary.LittleEndian.PutUint64(element[offset:], words.Draw(t, label))
	}
	return element
}

func convertToInteger(element field.Elt) *big.Int {
	slices.Reverse(element[:])
	return new(big.Int).SetBytes(element[:])
}

// encodeSum returns the canonical encoding of sum.
func encodeSum(sum pointSum) []byte {
	if !sum.hasValue {
		return one[:]
	}
	x, y := sum.computeCoordinates()
	y[coordinateSize-1] |= x[0] << 7
	return y[:]
}

// A hint is any 256-bit integer, and the library does not document the range of its operands.
func TestFieldLibraryAcceptsEveryUnreducedOperand(t *testing.T) {
	operations := []struct {
		actual   func(z, x, y *field.Elt)
		expected func(z, x, y *big.Int) *big.Int
	}{{field.Add, (*big.Int).Add}, {field.Sub, (*big.Int).Sub}, {field.Mul, (*big.Int).Mul}}
	rapid.Check(t, func(t *rapid.T) {
		for range 100 {
			x, y := drawEdgeElement(t, "x"), drawEdgeElement(t, "y")
			for _, operation := range operations {
				var actual field.Elt
				operation.actual(&actual, &x, &y)
				field.Modp(&actual)
				expected := operation.expected(new(big.Int), convertToInteger(x), convertToInteger(y))
				require.Equal(t, expected.Mod(expected, convertToInteger(field.P())).String(), convertToInteger(actual).String())
			}
		}
	})
}

func TestDecodeMatchesLibraryForEveryHint(t *testing.T) {
	smallOrderEncodings, modulus := listSmallOrderEncodings(), field.P()
	rapid.Check(t, func(t *rapid.T) {
		for _, encoded := range append([][32]byte{drawEdgeElement(t, "encoded")}, smallOrderEncodings...) {
			expected, err := new(edwards25519.Point).SetBytes(encoded[:])
			y, _ := splitEncoding(encoded[:])
			x, wrong := recoverX(&y), drawEdgeElement(t, "wrong")
			var negated, unreduced field.Elt
			field.Modp(&x)
			field.Neg(&negated, &x)
			field.Add(&unreduced, &x, &modulus)
			for _, hint := range [][]byte{nil, x[:], negated[:], unreduced[:], wrong[:], modulus[:], encoded[:]} {
				for _, arithmetic := range listArithmetics() {
					actual := decodeTerm(arithmetic, encoded[:], hint)
					require.Equal(t, err == nil, actual.isDecoded)
					if err == nil {
						var sum pointSum
						sum.addAffine(&actual.point, false)
						require.Equal(t, expected.Bytes(), encodeSum(sum))
					}
				}
			}
		}
	})
}
