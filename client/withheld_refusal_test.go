package client

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/trie"
)

// loseFirstCopy lets node 0 receive an operation and fail. Node 1 then refuses it with code.
func loseFirstCopy(t *testing.T, key *protocol.PrivateKey, operation protocol.Operation, code protocol.RefusalCode) (*cluster, chan submitResult) {
	c := newCluster(t, 2)
	c.nodes[0].SetBehavior(apitest.Behavior{IsCensoring: code != protocol.RefusalMalformed})
	c.nodes[1].SetBehavior(newRefusingBehavior(code))
	ledger := c.newClient(Config{})
	transaction, err := ledger.Sign(operation, key)
	require.NoError(t, err)
	results := submitAll(t.Context(), ledger, protocol.Transactions{transaction}, WithFirstSubmission())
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

func TestStateProofDecidesRefusalAfterLostCopy(t *testing.T) {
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
			requireInconclusiveRefusal(t, code, (<-results).err)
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

func TestAbsentHoldDecidesRefusalAfterLostCopy(t *testing.T) {
	t.Parallel()
	key, amount := protocol.GenerateKey(), protocol.NewAmount(1)
	held := hold.Hold{
		Payer: protocol.Address{1}, Label: hold.Label{ID: "order-1"},
		Terms: hold.Terms{DeadlineMs: 1, DurationMs: 1000, Payee: key.PublicKey().Address(), Amount: amount},
	}
	payerBalance := trie.Entry{Key: protocol.ComputeBalanceKey(held.Payer, 0), Value: codec.Encode(amount)}
	for name, operation := range map[string]protocol.Operation{"settle": hold.Settle{Hold: held, Amount: amount}, "reject": hold.Reject{Hold: held}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, results := loseFirstCopy(t, key, operation, protocol.RefusalUnknownSender)
			c.waitForPending(1, 1)
			c.StartCommitting(testBlockInterval, apitest.BlockOptions{Writes: []trie.Entry{payerBalance}})
			requireInconclusiveRefusal(t, protocol.RefusalUnknownSender, (<-results).err)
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
	requireInconclusiveRefusal(t, protocol.RefusalUnknownAsset, (<-results).err)
}

// refuseFundedTransfer loses the first copy of a valid transfer at node 0. Node 1
// refuses it falsely, also in a block after its admission deadline.
func refuseFundedTransfer(t *testing.T, nodeCount int, code protocol.RefusalCode) (*cluster, chan submitResult) {
	c, key := newCluster(t, nodeCount), protocol.GenerateKey()
	transfer := protocol.Transfer{Amount: protocol.NewAmount(1)}
	c.CommitBlock(apitest.BlockOptions{Writes: []trie.Entry{{Key: protocol.ComputeBalanceKey(key.PublicKey().Address(), 0), Value: codec.Encode(transfer.Amount)}}})
	c.nodes[0].SetBehavior(apitest.Behavior{IsCensoring: true})
	c.nodes[1].SetBehavior(newRefusingBehavior(code))
	ledger := c.newClient(Config{})
	transaction, err := ledger.Sign(transfer, key)
	require.NoError(t, err)
	results := submitAll(t.Context(), ledger, protocol.Transactions{transaction}, WithFirstSubmission())
	c.waitForPending(0, 1)
	// Selecting node 0 has cleared its substitute.
	ledger.dispatcher.mutex.Lock()
	ledger.endpoints[0].substitute = ledger.endpoints[1]
	ledger.dispatcher.unlock()
	c.servers[0].Stop()
	c.waitForPending(1, 1)
	c.CommitBlock(apitest.BlockOptions{TimeMs: uint64(time.Now().UnixMilli()) + 2*admissionWindowMs})
	return c, results
}

func TestFalseRefusalAfterLostCopyIsNeverReturned(t *testing.T) {
	t.Parallel()
	for _, code := range []protocol.RefusalCode{protocol.RefusalUnknownSender, protocol.RefusalUnknownAsset, protocol.RefusalFeatureNotActive} {
		t.Run(string(code), func(t *testing.T) {
			t.Parallel()
			c, results := refuseFundedTransfer(t, 2, code)
			apitest.WaitUntil(t, func() bool { return len(c.nodes[1].ListReceived()) >= 3 || len(results) > 0 })
			require.Empty(t, results)
		})
	}
}

func TestDisprovedRefusalFailsOver(t *testing.T) {
	t.Parallel()
	c, results := refuseFundedTransfer(t, 3, protocol.RefusalUnknownSender)
	apitest.WaitUntil(t, func() bool { return len(c.nodes[2].ListReceived()) > 0 })
	c.StartCommitting(testBlockInterval, apitest.BlockOptions{})
	c.requireReceipts(results, c.GenesisCommittee)
}

func TestIssuerProvesNoRefusalAfterTheAssetsChanged(t *testing.T) {
	t.Parallel()
	ledger := newCluster(t, 1).newClient(Config{})
	mint, err := ledger.Sign(protocol.Mint{Amount: protocol.NewAmount(1)}, protocol.GenerateKey())
	require.NoError(t, err)
	conditions := ledger.dispatcher.listRefusalConditions(&submission{transaction: mint, startHeight: 1}, protocol.RefusalUnknownSender)
	for index, tableByte := range []byte{1, 1, 2} {
		header := protocol.Header{Version: 4, Height: uint64(1 + index), Extension: bytes.Repeat([]byte{tableByte}, 64)}
		ledger.verifier.history.addTrustedCheckpoint(protocol.Checkpoint{CertifiedHeader: protocol.CertifiedHeader{Header: header}})
		require.Equal(t, tableByte == 1, conditions[0].isMet(apitest.NewAssetEntry(0, "EUR").Value))
	}
}

func TestInactiveFeatureIsReportedAlthoughAnAdmittedCopyHasNoDeadline(t *testing.T) {
	t.Parallel()
	c, key := newCluster(t, 2), protocol.GenerateKey()
	c.nodes[0].SetBehavior(apitest.Behavior{IsCensoring: true})
	c.nodes[1].SetBehavior(newRefusingBehavior(protocol.RefusalFeatureNotActive))
	c.StartCommitting(testBlockInterval, apitest.BlockOptions{})
	transaction, err := protocol.Body{
		Format: protocol.Format{Version: 2}, Genesis: c.Genesis, Signers: []protocol.PublicKey{key.PublicKey()},
		ExpiryMs: uint64(time.Now().Add(4 * time.Minute).UnixMilli()),
	}.Sign(key)
	require.NoError(t, err)
	results := submitAll(newTestContext(t), c.newClient(Config{}), protocol.Transactions{transaction})
	c.waitForPending(0, 1)
	c.nodes[0].SetBehavior(apitest.Behavior{Mode: nodeinfo.ModeDiverged})
	c.nodes[0].DeliverToPending(nodeinfo.Outcome{Refusal: &protocol.Refusal{Code: protocol.RefusalUnavailable}, WasAdmitted: true})
	requireInconclusiveRefusal(t, protocol.RefusalFeatureNotActive, (<-results).err)
}
