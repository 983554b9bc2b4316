package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddressesOfSmallOrderKeysAreRejected(t *testing.T) {
	// R is the identity and S is 0, so no secret is involved.
	keylessSignature := Signature{1}
	distinct := map[PublicKey]bool{}
	for _, key := range listSmallOrderKeys() {
		distinct[key] = true
		require.True(t, key.Verify(Hash{7}, keylessSignature), key)
		require.ErrorContains(t, key.Address().Validate(), "anyone can spend")
		_, err := DeriveAddress(key)
		require.Error(t, err)
	}
	require.Len(t, distinct, 14)
	require.Contains(t, distinct, PublicKey{})

	address, err := DeriveAddress(GenerateKey().PublicKey())
	require.NoError(t, err)
	require.NoError(t, address.Validate())
}
