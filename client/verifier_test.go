package client

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// transitionFilter counts the calls of ReadTransitions and can withhold results.
type transitionFilter struct {
	*apitest.Node
	callCount *atomic.Int64
	// omittedCount transitions are missing from the start of each result.
	omittedCount int
}

func (f transitionFilter) ReadTransitions(afterHeight uint64, maxCount int) ([]protocol.Checkpoint, error) {
	f.callCount.Add(1)
	transitions, err := f.Node.ReadTransitions(afterHeight, maxCount)
	return transitions[min(f.omittedCount, len(transitions)):], err
}

func (c *cluster) startFilteredNode(callCount *atomic.Int64, omittedCount int) {
	c.startNode(func(node *apitest.Node) api.Backend { return transitionFilter{node, callCount, omittedCount} })
}

// forgeHeader returns header as signers would certify it if they were eligible.
func (c *cluster) forgeHeader(header protocol.Header, signers apitest.Committee) *protocol.CertifiedHeader {
	header.ValidatorsHash, header.NextValidatorsHash = signers.Set.Hash(), signers.Set.Hash()
	return signers.CertifyHeader(c.Genesis, header)
}

func checkHeader(t *testing.T, ledger *Client, endpointIndex int, block *protocol.CertifiedHeader) error {
	_, err := ledger.verifier.verifyHeader(t.Context(), ledger.endpoints[endpointIndex], codec.Encode(block))
	return err
}

func TestManyNodesShareOneCertificateAndOneTransitionFetch(t *testing.T) {
	t.Parallel()
	const nodeCount = 20
	c := newCluster(t, 0)
	var fetchCount atomic.Int64
	for range nodeCount {
		c.startFilteredNode(&fetchCount, 0)
	}
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	require.NoError(t, ledger.Connect(t.Context()))
	fetchCount.Store(0)
	successors := apitest.NewCommittee(t, 7)
	c.CommitBlock(apitest.BlockOptions{NextCommittee: &successors})
	c.CommitBlock(apitest.BlockOptions{NextVersion: 2})
	var pending []chan submitResult
	for index := range nodeCount {
		pending = append(pending, submitAll(t.Context(), ledger, c.SignTransfers(1), WithEndpoint(index)))
		c.waitForPending(index, 1)
	}
	c.commitBlocks(1)
	expected := c.requireReceipts(pending[0], successors)[0].Block
	for _, results := range pending[1:] {
		require.Same(t, expected, c.requireReceipts(results, successors)[0].Block)
	}
	require.EqualValues(t, 1, fetchCount.Load())
}

func TestForgedReceiptIsRejectedAndFailsOver(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(c *cluster, current apitest.Committee, receipt *protocol.Receipt){
		"result code": func(_ *cluster, _ apitest.Committee, r *protocol.Receipt) { r.Result.Code++ },
		"index":       func(_ *cluster, _ apitest.Committee, r *protocol.Receipt) { r.Index++ },
		"header":      func(_ *cluster, _ apitest.Committee, r *protocol.Receipt) { r.Block.Header.StateRoot[0]++ },
		"one signature": func(_ *cluster, _ apitest.Committee, r *protocol.Receipt) {
			r.Block.Certificate.Signatures[1].Signature[0]++
		},
		"no quorum": func(_ *cluster, _ apitest.Committee, r *protocol.Receipt) {
			r.Block.Certificate.Signatures = r.Block.Certificate.Signatures[:2]
		},
		"inactive version": func(c *cluster, current apitest.Committee, r *protocol.Receipt) {
			r.Block.Header.Version++
			r.Block = c.forgeHeader(r.Block.Header, current)
		},
		"forged set": func(c *cluster, _ apitest.Committee, r *protocol.Receipt) {
			r.Block = c.forgeHeader(r.Block.Header, apitest.NewCommittee(c.t, 4))
		},
		"retired set at a new height": func(c *cluster, _ apitest.Committee, r *protocol.Receipt) {
			r.Block = c.forgeHeader(r.Block.Header, c.GenesisCommittee)
		},
		"retired set at its own height": func(c *cluster, _ apitest.Committee, r *protocol.Receipt) {
			r.Block.Header.Height = 1
			r.Block = c.forgeHeader(r.Block.Header, c.GenesisCommittee)
		},
		"retired set at its own height and time": func(c *cluster, _ apitest.Committee, r *protocol.Receipt) {
			r.Block.Header.Height, r.Block.Header.TimeMs = 1, uint64(time.Now().Add(-40*time.Minute).UnixMilli())
			r.Block = c.forgeHeader(r.Block.Header, c.GenesisCommittee)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, current := newCluster(t, 0), apitest.NewCommittee(t, 4)
			c.startFilteredNode(new(atomic.Int64), 1)
			c.startNode(nil)
			retirementMs := uint64(time.Now().Add(-30 * time.Minute).UnixMilli())
			c.CommitBlock(apitest.BlockOptions{TimeMs: retirementMs - 1})
			c.CommitBlock(apitest.BlockOptions{TimeMs: retirementMs, NextCommittee: &current})
			c.nodes[0].SetBehavior(apitest.Behavior{EditOutcome: func(outcome *nodeinfo.Outcome) { forge(c, current, outcome.Receipt) }})
			results := submitAll(t.Context(), c.newClient(Config{HedgeDelay: inactiveHedgeDelay}), c.SignTransfers(1))
			c.waitForPending(0, 1)
			expected := c.CommitBlock(apitest.BlockOptions{})
			require.Equal(t, expected.Header, c.requireReceipts(results, current)[0].Block.Header)
			require.Len(t, c.nodes[1].ListReceived(), 1)
		})
	}
}

func TestValidReceiptOfAnotherTransactionIsRejected(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.StartCommitting(testBlockInterval, apitest.BlockOptions{})
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	other, transaction := c.settleTransfers(ledger, 1)[0], c.SignTransfers(1)[0]
	c.nodes[0].SetBehavior(apitest.Behavior{EditOutcome: func(outcome *nodeinfo.Outcome) { outcome.Receipt = other }})
	receipt, err := ledger.Submit(t.Context(), transaction)
	require.NoError(t, err)
	require.Equal(t, transaction.ID(), receipt.Result.ID)
}

func TestInvalidCertificateOfVerifiedHeaderIsNeverReturned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.StartCommitting(testBlockInterval, apitest.BlockOptions{})
	c.nodes[1].SetBehavior(apitest.Behavior{EditOutcome: func(outcome *nodeinfo.Outcome) { outcome.Receipt.Block.Certificate.Signatures = nil }})
	ledger, transactions := c.newClient(Config{HedgeDelay: inactiveHedgeDelay}), c.SignTransfers(1)
	for index := range c.nodes {
		c.requireReceipts(submitAll(t.Context(), ledger, transactions, WithOnlyEndpoint(index)), c.GenesisCommittee)
	}
}

func TestCheckpointRetiresEarlierSets(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.startFilteredNode(new(atomic.Int64), 1)
	first := c.CommitBlock(apitest.BlockOptions{})
	c.CommitBlock(apitest.BlockOptions{NextCommittee: new(apitest.NewCommittee(t, 4))})
	ledger := c.newClient(Config{Checkpoint: new(c.CommitBlock(apitest.BlockOptions{}))})
	next := c.CommitBlock(apitest.BlockOptions{})
	require.ErrorIs(t, checkHeader(t, ledger, 0, c.forgeHeader(next.Header, c.GenesisCommittee)), protocol.ErrIneligible)
	require.NoError(t, checkHeader(t, ledger, 0, &next.CertifiedHeader))
	require.NoError(t, checkHeader(t, ledger, 0, &first.CertifiedHeader))
}

// A node can omit a pair of transitions that restores the previous set, and
// still present a list that links.
func TestOmittedTransitionsAreRepairedFromAnotherNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.startFilteredNode(new(atomic.Int64), 2)
	c.startNode(nil)
	c.CommitBlock(apitest.BlockOptions{NextCommittee: new(apitest.NewCommittee(t, 4))})
	interim := c.CommitBlock(apitest.BlockOptions{})
	c.CommitBlock(apitest.BlockOptions{NextCommittee: &c.GenesisCommittee})
	c.CommitBlock(apitest.BlockOptions{NextVersion: 2})
	last := c.CommitBlock(apitest.BlockOptions{})
	ledger := c.newClient(Config{})
	ledger.verifier.polledAt = time.Now()
	require.NoError(t, checkHeader(t, ledger, 0, &last.CertifiedHeader))
	require.NoError(t, checkHeader(t, ledger, 1, &interim.CertifiedHeader))
	require.Error(t, checkHeader(t, ledger, 0, c.forgeHeader(interim.Header, c.GenesisCommittee)))
}

func TestTransitionsAreFetchedInPages(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	for version := range protocol.Version(70) {
		c.CommitBlock(apitest.BlockOptions{NextVersion: version + 2})
	}
	ledger := c.newClient(Config{})
	require.NoError(t, ledger.Connect(t.Context()))
	require.EqualValues(t, 70, ledger.GetVerifiedHeight())
}

func TestConflictingCertificatesStopTheClient(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	ledger, block := c.newClient(Config{}), c.CommitBlock(apitest.BlockOptions{})
	require.NoError(t, checkHeader(t, ledger, 0, &block.CertifiedHeader))
	block.Header.StateRoot[0]++
	require.ErrorIs(t, checkHeader(t, ledger, 0, c.forgeHeader(block.Header, c.GenesisCommittee)), ErrConflictingCertificates)
	_, err := ledger.GetAssets(t.Context())
	require.ErrorIs(t, err, ErrConflictingCertificates)
}

func TestNodeOfAnotherNetworkIsRejected(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.servers = newCluster(t, 1).servers
	ledger := c.newClient(Config{})
	_, err := ledger.Submit(t.Context(), c.SignTransfers(1)[0])
	require.ErrorIs(t, err, ErrWrongNetwork)
	_, err = ledger.GetAssets(t.Context())
	require.ErrorIs(t, err, ErrWrongNetwork)
	_, err = ledger.GetStatus(t.Context(), 0)
	require.ErrorIs(t, err, ErrWrongNetwork)
}

func TestOneBadSignatureAmong101OrMoreIsRejected(t *testing.T) {
	t.Parallel()
	c := &cluster{Network: apitest.NewNetwork(t, 150), t: t}
	c.startNode(nil)
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	valid, otherBlock := c.CommitBlock(apitest.BlockOptions{}).CertifiedHeader, c.CommitBlock(apitest.BlockOptions{}).Certificate
	for _, signerCount := range []int{101, 102, 150} {
		for _, badIndex := range []int{0, signerCount / 2, signerCount - 1} {
			forged := valid
			forged.Certificate.Signatures = slices.Clone(valid.Certificate.Signatures[:signerCount])
			forged.Certificate.Signatures[badIndex] = otherBlock.Signatures[badIndex]
			require.ErrorIs(t, checkHeader(t, ledger, 0, &forged), protocol.ErrInvalidCertificate)
		}
	}
	valid.Certificate.Signatures = valid.Certificate.Signatures[:101]
	require.NoError(t, checkHeader(t, ledger, 0, &valid))
}
