package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/settlement"
	"nerova.example/ledger/protocol/trie"
)

// The first leg's payer has consumed the key of release 4, and no recent statement shows that payment.
func TestLimitedTokenDoesNotReportAPaidSettlementAsCanceled(t *testing.T) {
	t.Parallel()
	c, key, amount := newCluster(t, 1), protocol.NewKeyFromSeed([32]byte{1}), protocol.NewAmount(1)
	owner, other := key.PublicKey().Address(), protocol.Address{0xff, 0xfe}
	swap := Payment{ID: "swap", Operation: settlement.Settlement{Legs: []settlement.Leg{{From: other, To: owner, Amount: amount}, {From: owner, To: other, Amount: amount}}}}
	paidKey := payment.DeriveRelease4Key(swap.ID, swap.Operation, "")
	c.CommitBlock(apitest.BlockOptions{NextVersion: keyed.Version, Writes: []trie.Entry{newKeyEntry(other, paidKey, keyed.StatusConsumed)}})
	c.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	cancel, err := ledger.PrepareCancel(t.Context(), swap)
	require.NoError(t, err)
	require.Equal(t, paidKey, cancel.Key, "an unlimited token reads the key of release 4")

	ledger = c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	ledger.endpoints[0].service = limitedKeyService{ledger.endpoints[0].service, owner}
	result, err := ledger.CancelPayment(t.Context(), swap, key)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "a paid ID reads as canceled", func(t require.TestingT) {
		require.NotEqual(t, PaymentCanceled, result.Status, "a paid ID reads as canceled")
	})
}

// The network commits blocks, but the only current node rejects the token, and the other two lag beyond RetryTimeout.
func TestBlockStreamReportsARejectedTokenAlthoughTwoNodesLag(t *testing.T) {
	t.Parallel()
	var remainingRefusals atomic.Int64
	c := newCluster(t, 1)
	for range 2 {
		c.startNode(func(node *apitest.Node) api.Backend { return quorumlessNode{node, &remainingRefusals} })
	}
	c.commitBlocks(1)
	ledger := c.newClient(Config{HedgeDelay: 12 * time.Second, RetryTimeout: time.Nanosecond})
	ledger.endpoints[0].service = denyingService{ledger.endpoints[0].service, errDenied}
	remainingRefusals.Store(2)

	var streamErr error
	for _, err := range ledger.StreamBlocks(t.Context(), BlockRange{From: 1, To: 1}) {
		streamErr = err
	}
	knownissue.ExpectFailure(t, "the stream outlasts RetryTimeout", func(t require.TestingT) {
		require.ErrorIs(t, streamErr, errDenied, "the stream outlasts RetryTimeout")
	})
}
