package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
)

const (
	testBlockInterval = 10 * time.Millisecond
	// inactiveHedgeDelay keeps hedging and timeouts out of a test.
	inactiveHedgeDelay = time.Minute
)

type cluster struct {
	*apitest.Network
	t       testing.TB
	nodes   []*apitest.Node
	servers []*apitest.Server
}

func newCluster(t testing.TB, nodeCount int) *cluster {
	c := &cluster{Network: apitest.NewNetwork(t, 4), t: t}
	for range nodeCount {
		c.startNode(nil)
	}
	return c
}

// startNode serves a new node, through wrap unless that is nil.
func (c *cluster) startNode(wrap func(*apitest.Node) api.Backend) {
	node := c.AddNode()
	var backend api.Backend = node
	if wrap != nil {
		backend = wrap(node)
	}
	c.nodes, c.servers = append(c.nodes, node), append(c.servers, apitest.StartServer(c.t, backend))
}

func (c *cluster) newClient(config Config) *Client {
	config.Genesis = c.Genesis
	for _, server := range c.servers {
		config.Endpoints = append(config.Endpoints, server.Address)
	}
	ledger, err := New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(ledger.Close)
	return ledger
}

func (c *cluster) commitBlocks(count int) {
	for range count {
		c.CommitBlock(apitest.BlockOptions{})
	}
}

func (c *cluster) waitForPending(nodeIndex, count int) {
	c.t.Helper()
	apitest.WaitUntil(c.t, func() bool { return c.nodes[nodeIndex].CountPending() >= count })
}

type submitResult struct {
	receipt *protocol.Receipt
	err     error
}

func submitAll(ctx context.Context, ledger *Client, transactions protocol.Transactions, options ...Option) chan submitResult {
	results := make(chan submitResult, len(transactions))
	for _, transaction := range transactions {
		ledger.SubmitAsync(ctx, transaction, func(receipt *protocol.Receipt, err error) { results <- submitResult{receipt, err} }, options...)
	}
	return results
}

// requireReceipts verifies each receipt again, independently of the client.
func (c *cluster) requireReceipts(results chan submitResult, signers apitest.Committee) []*protocol.Receipt {
	c.t.Helper()
	receipts := make([]*protocol.Receipt, cap(results))
	for index := range receipts {
		result := <-results
		require.NoError(c.t, result.err)
		require.NoError(c.t, result.receipt.VerifyInclusion())
		if receipts[index] = result.receipt; index == 0 || receipts[index-1].Block != result.receipt.Block {
			_, err := result.receipt.Block.Verify(c.Genesis, result.receipt.Block.Header.Version, signers.Set)
			require.NoError(c.t, err)
		}
	}
	return receipts
}

// settleTransfers requires that blocks are being committed by the genesis committee.
func (c *cluster) settleTransfers(ledger *Client, count int) []*protocol.Receipt {
	c.t.Helper()
	return c.requireReceipts(submitAll(c.t.Context(), ledger, c.SignTransfers(count)), c.GenesisCommittee)
}

func newRefusingBehavior(code protocol.RefusalCode) apitest.Behavior {
	return apitest.Behavior{Refusal: &protocol.Refusal{Code: code, Message: "test", RetryAfter: time.Millisecond}}
}

func requireRefusal(t *testing.T, expected protocol.RefusalCode, err error) {
	t.Helper()
	var refusal *protocol.Refusal
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, expected, refusal.Code, refusal.Message)
}
