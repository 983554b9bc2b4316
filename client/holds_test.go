package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

// observedSigner calls observe before each signature.
type observedSigner struct {
	*protocol.PrivateKey
	observe func()
}

func (s observedSigner) SignDigest(digest protocol.Hash) (protocol.Signature, error) {
	s.observe()
	return s.Sign(digest), nil
}

func TestSettlementIsRepeatedOnceIfANodeRefusesAReservedHold(t *testing.T) {
	t.Parallel()
	key := protocol.GenerateKey()
	held := hold.Hold{
		Payer: protocol.Address{1}, Label: hold.Label{ID: "order-1"},
		Terms: hold.Terms{DeadlineMs: 1 << 47, DurationMs: 1000, Payee: key.PublicKey().Address(), Amount: protocol.NewAmount(1)},
	}
	var contents codec.Writer
	held.EncodeContents(&contents)
	reserved := trie.Entry{
		Key: record.ComputeStateKey(held.Payer, record.DeriveKey(held.ID).Series), Value: codec.Encode(record.Record{Status: record.StatusReserved, HoldContents: contents}),
	}
	for _, hasLagged := range []bool{true, false} {
		c := newCluster(t, 1)
		c.nodes[0].SetBehavior(newRefusingBehavior(protocol.RefusalUnknownSender))
		c.StartCommitting(testBlockInterval, apitest.BlockOptions{Writes: []trie.Entry{reserved}})
		require.NoError(t, c.nodes[0].WaitForHeight(t.Context(), 2))
		signatureCount := 0
		result, err := c.newClient(Config{}).SettleHold(t.Context(), protocol.Address{}, hold.Settle{Hold: held}, observedSigner{key, func() {
			if signatureCount++; signatureCount == 2 && hasLagged {
				c.nodes[0].SetBehavior(apitest.Behavior{})
			}
		}})
		if require.Equal(t, 2, signatureCount); hasLagged {
			require.NoError(t, err)
			require.Equal(t, HoldSettled, result.Status)
		} else {
			require.Equal(t, protocol.RefusalUnknownSender, GetRefusalCode(err))
		}
	}
}
