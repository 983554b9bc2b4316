package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

func (c *cluster) commitBalance(amount uint64) {
	c.CommitBlock(apitest.BlockOptions{Writes: []trie.Entry{genesis.NewBalanceEntry(protocol.Address{1}, 0, protocol.NewAmount(amount))}})
}

func requireBalance(t *testing.T, ledger *Client, expected uint64, options ...Option) {
	t.Helper()
	balance, err := ledger.GetBalance(t.Context(), protocol.Address{1}, 0, options...)
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(expected), balance.Amount)
}

func TestReadReflectsEarlierReceiptOnAnyNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	c.commitBlocks(1)
	requireBalance(t, ledger, 0)
	c.commitBalance(5)
	results := submitAll(t.Context(), ledger, c.SignTransfers(1))
	c.waitForPending(0, 1)
	c.commitBalance(6)
	c.requireReceipts(results, c.GenesisCommittee)
	c.nodes[1].SetBehavior(apitest.Behavior{Lag: 1})
	requireBalance(t, ledger, 6, WithEndpoint(1))
}

// absenceForger claims that every key is absent.
type absenceForger struct{ *apitest.Node }

func (f absenceForger) ProveKey(context.Context, protocol.Hash, uint64) (*trie.Proof, *protocol.CertifiedHeader, error) {
	return &trie.Proof{}, &protocol.CertifiedHeader{
		Header:      protocol.Header{Height: 1, Version: 1, StateRoot: trie.ComputeLeafHash(nil)},
		Certificate: f.GetLastHeader().Certificate,
	}, nil
}

func TestForgedStateFailsOverAndAssetsArePaged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.startNode(func(node *apitest.Node) api.Backend { return absenceForger{node} })
	c.startNode(nil)
	var writes []trie.Entry
	for id := range protocol.AssetID(128) {
		writes = append(writes, apitest.NewAssetEntry(id, fmt.Sprintf("A%d", id)))
	}
	c.CommitBlock(apitest.BlockOptions{Writes: writes})
	c.commitBalance(9)
	requireBalance(t, c.newClient(Config{}), 9)
	assets, err := c.newClient(Config{}).GetAssets(t.Context())
	require.NoError(t, err)
	require.Len(t, assets, 128)
	require.Equal(t, "A127", assets[127].Code)
}

// blockForger applies fault to the block at faultyHeight.
type blockForger struct {
	*apitest.Node
	fault string
}

const faultyHeight = 3

func (f blockForger) WaitForHeight(ctx context.Context, height uint64) error {
	switch {
	case height == faultyHeight && f.fault == "stall":
		<-ctx.Done()
		return ctx.Err()
	case height == faultyHeight && f.fault == "pruned":
		return protocol.NewRefusal(protocol.RefusalPruned, "test")
	default:
		return f.Node.WaitForHeight(ctx, height)
	}
}

func (f blockForger) ReadEncodedBlock(height uint64) ([]byte, error) {
	if height != faultyHeight {
		return f.Node.ReadEncodedBlock(height)
	}
	encoded, err := f.Node.ReadEncodedBlock(f.substituteHeight(height))
	if f.fault == "transaction" {
		encoded[len(encoded)-1]++
	}
	return encoded, err
}

func (f blockForger) ReadResults(height uint64) ([]protocol.Result, error) {
	results, err := f.Node.ReadResults(f.substituteHeight(height))
	if height == faultyHeight && f.fault == "result" {
		results[0].Code++
	}
	return results, err
}

func (f blockForger) substituteHeight(height uint64) uint64 {
	if substitute, exists := map[string]uint64{"gap": height + 1, "repetition": height - 1}[f.fault]; exists && height == faultyHeight {
		return substitute
	}
	return height
}

func TestBlockStreamIsGaplessAcrossFaults(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"gap", "repetition", "transaction", "result", "stall", "pruned"} {
		t.Run(fault, func(t *testing.T) {
			c := newCluster(t, 0)
			c.startNode(func(node *apitest.Node) api.Backend { return blockForger{node, fault} })
			c.startNode(nil)
			ledger, expected := c.newClient(Config{HedgeDelay: 500 * time.Millisecond}), c.SignTransfers(5)
			submitter := c.newClient(Config{})
			for index := range expected {
				submitAll(t.Context(), submitter, expected[index:index+1], WithOnlyEndpoint(1))
				c.waitForPending(1, 1)
				c.CommitBlock(apitest.BlockOptions{NextCommittee: new(apitest.NewCommittee(t, 4))})
			}
			var actual protocol.Transactions
			for block, err := range ledger.StreamBlocks(t.Context(), BlockRange{To: 5}) {
				require.NoError(t, err)
				require.Equal(t, protocol.ResultSucceeded, block.Results[0].Code)
				actual = append(actual, block.Transactions...)
			}
			require.Equal(t, expected, actual)
		})
	}
}

func TestBlockStreamOutlastsAHaltAndStopsOnBreak(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.commitBlocks(2)
	ledger := c.newClient(Config{HedgeDelay: 500 * time.Millisecond, RetryTimeout: time.Millisecond})
	var heights []uint64
	for block, err := range ledger.StreamBlocks(t.Context(), BlockRange{From: 2, HeadersOnly: true}) {
		require.NoError(t, err)
		if heights = append(heights, block.Header.Height); len(heights) == 3 {
			break
		} else if len(heights) == 1 {
			time.AfterFunc(3*ledger.config.computeCallTimeout()+200*time.Millisecond, func() {
				c.CommitBlock(apitest.BlockOptions{NextVersion: 2})
				c.commitBlocks(1)
			})
		}
	}
	require.Equal(t, []uint64{2, 3, 4}, heights)
}

func TestBlockStreamReportsPrunedHistory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.startNode(func(node *apitest.Node) api.Backend { return blockForger{node, "pruned"} })
	var failures []error
	for _, err := range c.newClient(Config{}).StreamBlocks(t.Context(), BlockRange{From: faultyHeight}) {
		failures = append(failures, err)
	}
	require.Len(t, failures, 1)
	requireRefusal(t, protocol.RefusalPruned, failures[0])
}
