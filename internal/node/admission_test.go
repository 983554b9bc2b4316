package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/reference"
)

// testTimeout only bounds a failing test.
const testTimeout = time.Minute

// testNode is the only validator of its network. Its key also issues asset 0.
type testNode struct {
	*Node
	t       *testing.T
	options Options
	key     *protocol.PrivateKey
	nonce   uint64
	stop    func()
}

func startTestNode(t *testing.T) *testNode { return startTestNodeAtVersion(t, 1) }

func startTestNodeAtVersion(t *testing.T, version int) *testNode {
	home := t.TempDir()
	n := &testNode{t: t, key: protocol.GenerateKey(), options: Options{
		Home: home, Config: config.Default(), Registry: release.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
	}}
	n.options.Config.Peer.ListenAddress = "127.0.0.1:0"
	document := genesis.New("test", uint64(time.Now().UnixMilli()), release.NewRegistry().Supported()[version-1])
	document.Parameters.BlockIntervalMs = 50
	document.AddValidator(n.key.PublicKey(), 1, "operator", "")
	document.AddAsset(protocol.Asset{Code: "EUR", Issuer: n.key.PublicKey().Address()}, protocol.Amount{})
	_, err := document.SealBalances(nil)
	require.NoError(t, errors.Join(err, document.Save(config.GenesisPath(home)), keyfile.Create(config.KeyPath(home), n.key),
		signer.CreateRecord(vfs.OS, config.SignerDirectory(home), n.key.PublicKey())))
	n.startAndWaitForFirstBlock()
	return n
}

func (n *testNode) startAndWaitForFirstBlock() {
	opened, err := Open(n.options)
	require.NoError(n.t, err)
	ctx, cancel := context.WithCancel(n.t.Context())
	runErrors := make(chan error, 1)
	go func() { runErrors <- opened.Run(ctx) }()
	n.Node, n.stop = opened, sync.OnceFunc(func() {
		cancel()
		require.NoError(n.t, errors.Join(<-runErrors, opened.Close()))
	})
	n.t.Cleanup(n.stop)
	require.Eventually(n.t, func() bool { return opened.checkAvailability() == nil }, testTimeout, time.Millisecond)
	require.NoError(n.t, opened.WaitForHeight(ctx, 1))
}

func (n *testNode) signOperation(operation protocol.Operation, key *protocol.PrivateKey, validity time.Duration) *protocol.Transaction {
	n.nonce++
	expiryMs := uint64(time.Now().Add(validity).UnixMilli())
	transaction, err := protocol.NewBody(n.GetSystem().Genesis, expiryMs, n.nonce, operation, key.PublicKey()).Sign(key)
	require.NoError(n.t, err)
	return transaction
}

func (n *testNode) signMint(validity time.Duration) *protocol.Transaction {
	return n.signOperation(protocol.Mint{To: protocol.Address{1}, Amount: protocol.NewAmount(1)}, n.key, validity)
}

// awaitOutcome returns the outcome of a request with one entry.
func (n *testNode) awaitOutcome(sendRequest func(deliver func([]nodeinfo.Outcome)) (cancel func())) (outcome nodeinfo.Outcome) {
	delivered := make(chan nodeinfo.Outcome, 1)
	cancel := sendRequest(func(outcomes []nodeinfo.Outcome) { delivered <- outcomes[0] })
	defer cancel()
	select {
	case outcome = <-delivered:
	case <-time.After(testTimeout):
		n.t.Fatal("the node delivered no outcome")
	}
	return outcome
}

func (n *testNode) submitBytes(encoded []byte) nodeinfo.Outcome {
	return n.awaitOutcome(func(deliver func([]nodeinfo.Outcome)) func() {
		return n.Submit([][]byte{encoded}, deliver, nodeinfo.SubmitOptions{})
	})
}

func (n *testNode) watchID(id protocol.TransactionID) nodeinfo.Outcome {
	return n.awaitOutcome(func(deliver func([]nodeinfo.Outcome)) func() {
		return n.Watch([]protocol.TransactionID{id}, deliver, nil)
	})
}

// requireSuccess returns the height of a verified receipt.
func (n *testNode) requireSuccess(outcome nodeinfo.Outcome) uint64 {
	n.t.Helper()
	require.Nil(n.t, outcome.Refusal)
	require.Equal(n.t, protocol.ResultSucceeded, outcome.Receipt.Result.Code)
	system := n.GetSystem()
	_, err := outcome.Receipt.Block.Verify(system.Genesis, system.Version, system.Validators)
	require.NoError(n.t, errors.Join(err, outcome.Receipt.VerifyInclusion()))
	return outcome.Receipt.Block.Header.Height
}

func (n *testNode) requireRefusal(expected protocol.RefusalCode, outcome nodeinfo.Outcome) {
	n.t.Helper()
	require.Nil(n.t, outcome.Receipt, "expected %s", expected)
	require.Equal(n.t, expected, outcome.Refusal.Code, outcome.Refusal.Message)
}

func TestAdmissionNamesTheCauseOfEachRefusal(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	transfer := protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(1)}
	otherNetwork := n.signMint(time.Minute).Body()
	otherNetwork.Genesis[0]++
	foreign, err := otherNetwork.Sign(n.key)
	require.NoError(t, err)
	for expected, transaction := range map[protocol.RefusalCode]*protocol.Transaction{
		protocol.RefusalWrongNetwork:     foreign,
		protocol.RefusalExpired:          n.signMint(-time.Hour),
		protocol.RefusalExpiryTooFar:     n.signMint(time.Hour),
		protocol.RefusalUnknownSender:    n.signOperation(transfer, protocol.GenerateKey(), time.Minute),
		protocol.RefusalUnknownAsset:     n.signOperation(protocol.Burn{Asset: 1, Amount: transfer.Amount}, n.key, time.Minute),
		protocol.RefusalFeatureNotActive: n.signOperation(reference.Transfer{Transfer: transfer, Reference: "INV-1"}, n.key, time.Minute),
	} {
		n.requireRefusal(expected, n.submitBytes(transaction.Bytes()))
		require.False(t, n.pool.Contains(transaction.ID()), expected)
	}
	n.requireRefusal(protocol.RefusalMalformed, n.submitBytes(foreign.Bytes()[:10]))
}

func TestWronglySignedCopyNeitherConsumesAnIDNorGetsItsReceipt(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	valid := n.signMint(time.Minute).Bytes()
	wronglySigned := slices.Clone(valid)
	wronglySigned[len(wronglySigned)-protocol.SignatureSize]++

	n.requireRefusal(protocol.RefusalInvalidSignature, n.submitBytes(wronglySigned))
	n.requireSuccess(n.submitBytes(valid))
	n.requireRefusal(protocol.RefusalInvalidSignature, n.submitBytes(wronglySigned))
}

func TestReadAfterAReceiptReflectsItWithoutAMinimumHeight(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	mint, key := n.signMint(time.Minute), protocol.ComputeBalanceKey(protocol.Address{1}, 0)
	height := n.requireSuccess(n.submitBytes(mint.Bytes()))

	proof, certified, err := n.ProveKey(t.Context(), key, 0)
	require.NoError(t, err)
	require.GreaterOrEqual(t, certified.Header.Height, height)
	value, err := proof.Verify(certified.Header.StateRoot, key)
	require.NoError(t, err)
	balance, err := protocol.DecodeBalance(value)
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(1), balance)
}

func TestStartingNodeReturnsStoredReceiptsAndRefusesTheRest(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	committed := n.signMint(time.Minute)
	height := n.requireSuccess(n.submitBytes(committed.Bytes()))
	require.NoError(t, n.WaitForHeight(t.Context(), height))
	n.stop()

	var err error
	n.Node, err = Open(n.options)
	require.NoError(t, err)
	defer n.Close()
	require.Equal(t, height, n.requireSuccess(n.submitBytes(committed.Bytes())))
	require.Equal(t, height, n.requireSuccess(n.watchID(committed.ID())))
	n.requireRefusal(protocol.RefusalUnavailable, n.submitBytes(n.signMint(time.Minute).Bytes()))
	_, _, err = n.ProveKey(t.Context(), protocol.ComputeSupplyKey(0), 0)
	require.ErrorContains(t, err, string(protocol.RefusalUnavailable))
}

func TestWatchedIDThatNeverCommitsExpires(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	id := n.signMint(time.Second).ID()
	n.requireRefusal(protocol.RefusalExpired, n.watchID(id))
	require.Greater(t, n.GetLastHeader().Header.TimeMs, id.ExpiryMs())
}

func TestCommitBetweenLookUpAndRegistrationStillDeliversTheReceipt(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	mint, earlierHead := n.signMint(time.Minute), n.chain.Head()
	height := n.requireSuccess(n.submitBytes(mint.Bytes()))
	require.NoError(t, n.WaitForHeight(t.Context(), height+1))

	require.Equal(t, height, n.requireSuccess(n.awaitOutcome(func(deliver func([]nodeinfo.Outcome)) func() {
		return n.awaitOutcomes([]submission{{id: mint.ID()}}, earlierHead, deliver)
	})))
}

func TestLoadingOldBlocksIsLimitedButCachedReceiptsAreNot(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	mint := n.signMint(time.Minute)
	height := n.requireSuccess(n.submitBytes(mint.Bytes()))
	require.NoError(t, n.WaitForHeight(t.Context(), height+exemptBlockCount))
	isAllowed := false
	allowLoad := func(int) bool { return isAllowed }
	watchMint := func(deliver func([]nodeinfo.Outcome)) func() {
		return n.Watch([]protocol.TransactionID{mint.ID()}, deliver, allowLoad)
	}
	evictBlock := func() {
		n.receipts.mutex.Lock()
		defer n.receipts.mutex.Unlock()
		n.receipts.evictBlock(height)
	}
	evictBlock()
	n.receipts.exemptDurationMs = uint64(time.Hour.Milliseconds())
	require.Equal(t, height, n.requireSuccess(n.awaitOutcome(watchMint)), "a block is exempt by its age too")

	evictBlock()
	n.receipts.exemptDurationMs = 1
	n.requireRefusal(protocol.RefusalOverloaded, n.awaitOutcome(watchMint))
	n.requireRefusal(protocol.RefusalOverloaded, n.awaitOutcome(func(deliver func([]nodeinfo.Outcome)) func() {
		return n.Submit([][]byte{mint.Bytes()}, deliver, nodeinfo.SubmitOptions{AllowBlockLoad: allowLoad})
	}))

	for _, isAllowed = range []bool{true, false} {
		require.Equal(t, height, n.requireSuccess(n.awaitOutcome(watchMint)))
	}
}

func TestLateRequestIsNotAdmitted(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	mint := n.signMint(time.Minute)
	submitUntil := func(maxBlockTimeMs uint64) nodeinfo.Outcome {
		return n.awaitOutcome(func(deliver func([]nodeinfo.Outcome)) func() {
			return n.Submit([][]byte{mint.Bytes()}, deliver, nodeinfo.SubmitOptions{MaxBlockTimeMs: maxBlockTimeMs})
		})
	}
	pastTimeMs := n.GetLastHeader().Header.TimeMs - 1
	n.requireRefusal(protocol.RefusalUnavailable, submitUntil(pastTimeMs))
	require.False(t, n.pool.Contains(mint.ID()))
	require.NoError(t, n.WaitForHeight(t.Context(), n.requireSuccess(submitUntil(mint.ID().ExpiryMs()))))
	n.requireSuccess(submitUntil(pastTimeMs))
}

func TestResubmissionDuringTheCommitThatReplacesItsSignerGetsItsReceipt(t *testing.T) {
	t.Parallel()
	n := startTestNodeAtVersion(t, 4)
	mint := n.signMint(time.Minute)
	unfunded := n.signOperation(protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(1)}, protocol.GenerateKey(), time.Minute)
	earlierHead := n.chain.Head()
	submissions := n.decodeSubmissions([][]byte{mint.Bytes(), unfunded.Bytes()}, earlierHead, nodeinfo.SubmitOptions{})

	height := n.requireSuccess(n.submitBytes(mint.Bytes()))
	signers := protocol.SignerSet{Threshold: 1, Keys: []protocol.PublicKey{protocol.GenerateKey().PublicKey()}}
	n.requireSuccess(n.submitBytes(n.signOperation(account.SetSigners{Signers: signers}, n.key, time.Minute).Bytes()))

	n.addToPool(submissions, earlierHead, emptyState{}, n.GetAcknowledgedHeight(), nodeinfo.SubmitOptions{})
	require.Equal(t, height, n.requireSuccess(submissions[0].Outcome))
	n.requireRefusal(protocol.RefusalUnknownSender, submissions[1].Outcome)
}

// emptyState has no balances and no signer sets, like the state before the first transaction.
type emptyState struct{}

func (emptyState) GetMany(keys []protocol.Hash) ([][]byte, error) {
	return make([][]byte, len(keys)), nil
}

// recordingSequencer notes at each call whether the mempool holds a transaction.
type recordingSequencer struct {
	isPending func() bool
	calls     []string
}

func (s *recordingSequencer) FinishVerification() { s.calls = append(s.calls, "verified") }

func (s *recordingSequencer) WaitForEarlierBatches() {
	s.calls = append(s.calls, fmt.Sprint("waiting, is pending: ", s.isPending()))
}

func TestAdmissionWaitsForEarlierBatchesBeforeItChargesOrAdds(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	mint := n.signMint(time.Minute)
	sequencer := &recordingSequencer{isPending: func() bool { return n.pool.Contains(mint.ID()) }}
	chargeGrowth := func(int, int) *protocol.Refusal {
		sequencer.calls = append(sequencer.calls, "charged")
		return nil
	}
	n.requireSuccess(n.awaitOutcome(func(deliver func([]nodeinfo.Outcome)) func() {
		return n.Submit([][]byte{mint.Bytes()}, deliver, nodeinfo.SubmitOptions{Sequencer: sequencer, ChargeGrowth: chargeGrowth})
	}))
	require.Equal(t, []string{"verified", "waiting, is pending: false", "charged"}, sequencer.calls)
}

func TestRefusalReportsTheSignaturesThatAdmissionChecked(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	body, otherKey := n.signMint(time.Minute).Body(), protocol.GenerateKey()
	keys := []*protocol.PrivateKey{n.key, otherKey}
	slices.SortFunc(keys, func(a, b *protocol.PrivateKey) int {
		return slices.Compare(new(a.PublicKey())[:], new(b.PublicKey())[:])
	})
	body.Signers = []protocol.PublicKey{keys[0].PublicKey(), keys[1].PublicKey()}
	transaction, err := body.Sign(keys...)
	require.NoError(t, err)
	wronglySigned := slices.Clone(transaction.Bytes())
	wronglySigned[len(wronglySigned)-protocol.SignatureSize]++
	invalid, err := protocol.DecodeTransaction(wronglySigned)
	require.NoError(t, err)

	// The last entry is alone in the second part.
	submissions := slices.Repeat([]submission{{transaction: transaction, id: transaction.ID()}}, maxSignaturesPerSlot/2+1)
	submissions[0].transaction, submissions[len(submissions)-1].transaction = invalid, invalid
	n.checkSignatures(submissions, true)
	for index, entry := range submissions {
		require.Equal(t, 2, entry.CheckedSignatureCount)
		require.Equal(t, entry.transaction == invalid, entry.Refusal != nil, index)
	}
}

func TestFailedReceiptLookupRefusesOnlyItsOwnID(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	mint := n.signMint(time.Minute)
	height := n.requireSuccess(n.submitBytes(mint.Bytes()))
	require.NoError(t, n.WaitForHeight(t.Context(), height+retainedBlockCount+1))
	n.stop()
	require.NoError(t, os.RemoveAll(n.options.Home))

	outcomes := map[int]nodeinfo.Outcome{}
	ids := []protocol.TransactionID{mint.ID(), n.signMint(time.Minute).ID()}
	n.waiters.add(ids, []int{0, 1}, func(delivered []nodeinfo.Outcome) {
		for _, outcome := range delivered {
			outcomes[outcome.Index] = outcome
		}
	})
	n.resolveCommitted(ids[:1])
	n.requireRefusal(protocol.RefusalUnavailable, outcomes[0])
	require.True(t, outcomes[0].WasAdmitted)
	require.Len(t, outcomes, 1)
}

func TestAdmissionChargesEachCopyOfAPendingTransaction(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	// A block can remove the original between two entries, and a later batch then shows the charge.
	for signatureCount, batchCount := 0, 0; signatureCount != 2; batchCount++ {
		require.Less(t, batchCount, 20, "no batch was charged for its two copies")
		encoded := n.signMint(time.Minute - time.Duration(batchCount)*time.Second).Bytes()
		signatureCount = 0
		options := nodeinfo.SubmitOptions{ChargeCopy: func(count int) { signatureCount += count }}
		n.Submit([][]byte{encoded, encoded, encoded}, func([]nodeinfo.Outcome) {}, options)()
	}
}
