package zip215

import (
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// drawTerm returns a term and its product, computed bit by bit because a reduced
// scalar would give another multiple of a point of small order. The points
// repeat, so a bucket meets equal and opposite ones.
func drawTerm(t *rapid.T, bitCount uint, smallOrderEncodings [][32]byte) (drawn term, product *edwards25519.Point) {
	encoded := rapid.SampledFrom(smallOrderEncodings).Draw(t, "torsion")
	point, err := new(edwards25519.Point).SetBytes(encoded[:])
	require.NoError(t, err)
	for range rapid.IntRange(0, 3).Draw(t, "multiple") {
		point.Add(point, edwards25519.NewGeneratorPoint())
	}
	drawn = decodeTerm(portableArithmetic, point.Bytes(), nil)
	require.True(t, drawn.isDecoded)

	scalar := [scalarSize]byte(drawEdgeElement(t, "scalar"))
	scalar[bitCount/8] &= 1<<(bitCount%8) - 1
	clear(scalar[bitCount/8+1:])
	drawn.setScalar(loadScalar(&scalar))
	product = edwards25519.NewIdentityPoint()
	for bit := int(bitCount) - 1; bit >= 0; bit-- {
		if product.Double(product); scalar[bit/8]>>(bit%8)&1 == 1 {
			product.Add(product, point)
		}
	}
	return drawn, product
}

func TestSumTermsMatchesLibraryAtEveryWidth(t *testing.T) {
	smallOrderEncodings := listSmallOrderEncodings()
	rapid.Check(t, func(t *rapid.T) {
		groups := []termGroup{{bitCount: weightBitCount}, {bitCount: scalarBitCount}}
		expected := edwards25519.NewIdentityPoint()
		for index := range groups {
			for range rapid.IntRange(0, 12).Draw(t, "termCount") {
				drawn, product := drawTerm(t, groups[index].bitCount, smallOrderEncodings)
				groups[index].terms = append(groups[index].terms, drawn)
				expected.Add(expected, product)
			}
		}
		for _, arithmetic := range listArithmetics() {
			for width := uint(minWindowWidth); width <= arithmetic.maxWindowWidth; width++ {
				actual := arithmetic.sumTerms(groups, width, rapid.IntRange(1, 3).Draw(t, "partCount"), Workers{})
				require.Equal(t, expected.Bytes(), encodeSum(actual), "%s, width %d", arithmetic.implementation, width)
				require.Equal(t, expected.Equal(edwards25519.NewIdentityPoint()) == 1, actual.isIdentity())
			}
		}
	})
}
