package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// loseFirstCopy lets node 0 receive a transfer and fail. Node 1 then refuses it with code.
func loseFirstCopy(t *testing.T, key *protocol.PrivateKey, transfer protocol.Transfer, code protocol.RefusalCode) (*cluster, chan submitResult) {
	c := newCluster(t, 2)
	c.nodes[0].SetBehavior(apitest.Behavior{IsCensoring: code != protocol.RefusalMalformed})
	c.nodes[1].SetBehavior(newRefusingBehavior(code))
	ledger := c.newClient(Config{})
	transaction, err := ledger.Sign(transfer, key)
	require.NoError(t, err)
	results := submitAll(t.Context(), ledger, protocol.Transactions{transaction})
	c.waitForPending(0, 1)
	c.servers[0].Stop()
	return c, results
}

func TestMalformedAfterLostCopyIsReturnedOnlyIfTheClientConfirmsIt(t *testing.T) {
	t.Parallel()
	_, results := loseFirstCopy(t, protocol.GenerateKey(), protocol.Transfer{}, protocol.RefusalMalformed)
	requireRefusal(t, protocol.RefusalMalformed, (<-results).err)

	c, results := loseFirstCopy(t, protocol.GenerateKey(), protocol.Transfer{Amount: protocol.NewAmount(1)}, protocol.RefusalMalformed)
	c.waitForPending(1, 1)
	c.commitBlocks(1)
	c.requireReceipts(results, c.GenesisCommittee)
}

func TestLaterStateDecidesRefusalAfterLostCopy(t *testing.T) {
	t.Parallel()
	key, transfer := protocol.GenerateKey(), protocol.Transfer{Asset: 1, Amount: protocol.NewAmount(1)}
	for code, entry := range map[protocol.RefusalCode]trie.Entry{
		protocol.RefusalUnknownAsset:  apitest.NewAssetEntry(1, "USD"),
		protocol.RefusalUnknownSender: {Key: protocol.ComputeBalanceKey(key.PublicKey().Address(), 1), Value: codec.Encode(transfer.Amount)},
	} {
		t.Run(string(code)+" with absent entry", func(t *testing.T) {
			t.Parallel()
			c, results := loseFirstCopy(t, key, transfer, code)
			c.waitForPending(1, 1)
			require.Empty(t, results)
			c.StartCommitting(testBlockInterval, apitest.BlockOptions{})
			requireRefusal(t, code, (<-results).err)
		})
		t.Run(string(code)+" with present entry", func(t *testing.T) {
			t.Parallel()
			c, results := loseFirstCopy(t, key, transfer, code)
			c.waitForPending(1, 1)
			c.nodes[1].SetBehavior(apitest.Behavior{})
			c.StartCommitting(testBlockInterval, apitest.BlockOptions{Writes: []trie.Entry{entry}})
			c.requireReceipts(results, c.GenesisCommittee)
		})
	}
}

func TestOverloadDoesNotReplaceAWithheldRefusal(t *testing.T) {
	t.Parallel()
	c, results := loseFirstCopy(t, protocol.GenerateKey(), protocol.Transfer{Asset: 1, Amount: protocol.NewAmount(1)}, protocol.RefusalUnknownAsset)
	for range DefaultMaxOverloadRetries + 1 {
		c.waitForPending(1, 1)
		c.nodes[1].DeliverToPending(nodeinfo.Outcome{Refusal: newRefusingBehavior(protocol.RefusalOverloaded).Refusal})
	}
	c.CommitBlock(apitest.BlockOptions{TimeMs: uint64(time.Now().UnixMilli()) + 2*admissionWindowMs})
	apitest.WaitUntil(t, func() bool { return len(results) > 0 })
	requireRefusal(t, protocol.RefusalUnknownAsset, (<-results).err)
}

func TestFalseRefusalAfterLostCopyIsCheckedAtASecondNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.nodes[0].SetBehavior(apitest.Behavior{IsCensoring: true})
	c.nodes[1].SetBehavior(newRefusingBehavior(protocol.RefusalUnknownSender))
	ledger := c.newClient(Config{HedgeDelay: 10 * time.Second})
	ledger.endpoints[0].substitute = ledger.endpoints[1]
	results := submitAll(t.Context(), ledger, c.SignTransfers(1))
	c.waitForPending(0, 1)
	c.servers[0].Stop()
	c.waitForPending(1, 1)
	c.CommitBlock(apitest.BlockOptions{TimeMs: uint64(time.Now().UnixMilli()) + 2*admissionWindowMs})
	c.waitForPending(2, 1)
	c.StartCommitting(testBlockInterval, apitest.BlockOptions{})
	c.requireReceipts(results, c.GenesisCommittee)
}
