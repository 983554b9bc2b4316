package payment

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func FuzzDecode(f *testing.F) {
	signer := protocol.NewKeyFromSeed([32]byte{1}).PublicKey()
	transfer := codec.Encode(protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(5)})
	for _, format := range slices.AppendSeq(slices.Clone(delegatedFormats), maps.Keys(readers)) {
		f.Add(uint16(format.Version), uint8(format.Kind), transfer)
	}
	f.Fuzz(func(t *testing.T, version uint16, kind uint8, payload []byte) {
		format := protocol.Format{Version: protocol.Version(version), Kind: protocol.Kind(kind)}
		decoded, err := Decode(protocol.Body{Format: format, Signers: []protocol.PublicKey{signer}, Payload: payload})
		if err != nil {
			return
		}
		_, isSystem := systemKinds[format]
		hasNoLegs := isSystem || decoded.Kind == "cancel" || decoded.NewSigners != nil || decoded.Restriction != nil
		require.Equal(t, hasNoLegs, len(decoded.Legs) == 0)
		for _, leg := range decoded.Legs {
			require.True(t, leg.From != nil || leg.To != nil)
			require.NotZero(t, leg.Amount)
		}
	})
}
