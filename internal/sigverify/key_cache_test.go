package sigverify

import (
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/protocol"
)

func TestDecodeKeyMatchesDecodePointForCollidingKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Every key below maps to entry 0, and the zero key equals that of an empty entry.
		keyCache[0] = keyCacheEntry{}
		for _, suffix := range rapid.SliceOf(rapid.ByteRange(0, 7)).Draw(t, "suffixes") {
			key := protocol.PublicKey{31: suffix}
			var expected, actual curve.EdwardsPoint
			require.Equal(t, decodePoint(&expected, key), decodeKey(&actual, key))
			require.Equal(t, expected, actual)
		}
	})
}
