package payment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func TestDerivedKeyIsStableAndDependsOnEveryInput(t *testing.T) {
	transfer := protocol.Transfer{To: protocol.Address{1}, Asset: 7, Amount: protocol.NewAmount(1250)}
	deriveKey := func(paymentID string, operation protocol.Operation, reference string) string {
		key, err := DeriveKey(paymentID, operation, reference)
		require.NoError(t, err)
		return key.String()
	}
	// The TypeScript client is tested against the same value.
	const expected = "44841014eb1b7d10f0be8a658f06fde3:0"
	require.Equal(t, expected, deriveKey("rent", transfer, "May"))
	require.NotContains(t, []string{
		deriveKey("rentM", transfer, "ay"), deriveKey("rent", transfer, ""), deriveKey("rent", protocol.Mint(transfer), "May"),
		deriveKey("rent", protocol.Transfer{To: transfer.To, Asset: 7, Amount: protocol.NewAmount(1251)}, "May"),
	}, expected)
}
