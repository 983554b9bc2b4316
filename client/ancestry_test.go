package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func TestTrustedBlockRejectsCertifiedBlocksOfAnotherChain(t *testing.T) {
	t.Parallel()
	const commonHeight, trustedHeight = 2, headersPerCall + 10
	c := newCluster(t, 1)
	kept := map[uint64]protocol.CertifiedHeader{}
	for height := uint64(1); height <= trustedHeight+1; height++ {
		kept[height] = c.CommitBlock(apitest.BlockOptions{}).CertifiedHeader
	}
	trusted := &TrustedBlock{Height: trustedHeight, Hash: kept[trustedHeight].Certificate.BlockHash, CommonHeight: commonHeight}
	for _, height := range []uint64{trustedHeight, trustedHeight - 1, commonHeight + 1} {
		ledger, abandoned := c.newClient(Config{TrustedBlock: trusted, HedgeDelay: inactiveHedgeDelay}), kept[height].Header
		abandoned.StateRoot[0]++
		require.NoError(t, checkHeader(t, c.newClient(Config{}), 0, c.forgeHeader(abandoned, c.GenesisCommittee)))
		require.ErrorIs(t, checkHeader(t, ledger, 0, c.forgeHeader(abandoned, c.GenesisCommittee)), ErrAbandonedBlock)
		require.ErrorIs(t, ledger.CheckAncestry(t.Context(), abandoned), ErrAbandonedBlock)
		require.NoError(t, checkHeader(t, ledger, 0, new(kept[height])))
	}
	for _, height := range []uint64{commonHeight, trustedHeight, trustedHeight + 1} {
		require.NoError(t, trusted.CheckHeader(kept[height].Header))
	}
	require.ErrorIs(t, trusted.CheckHeader(kept[commonHeight+1].Header), ErrAncestryUnknown)

	ofOtherChain := c.newClient(Config{TrustedBlock: &TrustedBlock{Height: 9, Hash: protocol.Hash{1}}, HedgeDelay: inactiveHedgeDelay})
	require.ErrorContains(t, checkHeader(t, ofOtherChain, 0, new(kept[5])), "the node has block")
	distant := c.newClient(Config{TrustedBlock: &TrustedBlock{Height: 2 * maxAncestorCount}})
	require.ErrorIs(t, distant.CheckAncestry(t.Context(), kept[5].Header), ErrAncestryUnknown)
}

// prunedHeaderSource lacks the headers below earliestHeight.
type prunedHeaderSource struct {
	*apitest.Node
	earliestHeight uint64
}

func (s prunedHeaderSource) ReadHeader(height uint64) (protocol.CertifiedHeader, error) {
	if height < s.earliestHeight {
		return protocol.CertifiedHeader{}, protocol.NewRefusal(protocol.RefusalPruned, "height %d is pruned", height)
	}
	return s.Node.ReadHeader(height)
}

func TestCheckpointRejectsLaterBlocksOfAnAbandonedNodeOrReceipt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	trusted := c.CommitBlock(apitest.BlockOptions{})
	c.commitBlocks(1)
	kept := c.CommitBlock(apitest.BlockOptions{})
	ledger := c.newClient(Config{TrustedBlock: &TrustedBlock{Height: 1, Hash: trusted.Certificate.BlockHash}, HedgeDelay: inactiveHedgeDelay})
	abandoned := kept.Header
	abandoned.ParentHash[0]++
	require.ErrorIs(t, ledger.CheckAncestry(t.Context(), abandoned), ErrAbandonedBlock)
	require.NoError(t, ledger.CheckAncestry(t.Context(), kept.Header))

	ofOtherChain := c.newClient(Config{TrustedBlock: &TrustedBlock{Height: 1, Hash: protocol.Hash{1}}, HedgeDelay: inactiveHedgeDelay})
	require.ErrorIs(t, checkHeader(t, ofOtherChain, 0, &kept.CertifiedHeader), ErrAbandonedBlock)
}

func TestPrunedCheckpointKeepsLaterBlocksValid(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.startNode(func(node *apitest.Node) api.Backend { return prunedHeaderSource{node, 3} })
	trusted := c.CommitBlock(apitest.BlockOptions{})
	ledger := c.newClient(Config{TrustedBlock: &TrustedBlock{Height: 1, Hash: trusted.Certificate.BlockHash}, HedgeDelay: inactiveHedgeDelay})
	for range 2 {
		require.NoError(t, ledger.CheckAncestry(t.Context(), c.CommitBlock(apitest.BlockOptions{}).Header))
	}
	require.NoError(t, checkHeader(t, ledger, 0, new(c.CommitBlock(apitest.BlockOptions{}).CertifiedHeader)))
}

// streamLimitSource refuses every header like an earlier build whose client has no free block stream.
type streamLimitSource struct{ *apitest.Node }

func (streamLimitSource) ReadHeader(uint64) (protocol.CertifiedHeader, error) {
	return protocol.CertifiedHeader{}, protocol.NewRefusal(protocol.RefusalOverloaded, "client has reached its limit of 16 block streams")
}

func TestStreamLimitDoesNotBypassTheCheckpoint(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.startNode(func(node *apitest.Node) api.Backend { return streamLimitSource{node} })
	trusted := c.CommitBlock(apitest.BlockOptions{})
	c.commitBlocks(1)
	c.commitBalance(5)
	config := Config{TrustedBlock: &TrustedBlock{Height: 1, Hash: protocol.Hash{1}}, HedgeDelay: inactiveHedgeDelay, RetryTimeout: time.Nanosecond}
	_, err := c.newClient(config).GetBalance(t.Context(), protocol.Address{1}, 0)
	require.ErrorContains(t, err, "limit of 16 block streams")

	c.startNode(nil)
	config.TrustedBlock = &TrustedBlock{Height: 1, Hash: trusted.Certificate.BlockHash}
	requireBalance(t, c.newClient(config), 5)
}

func TestCheckpointNeedsNoFreeBlockStream(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	trusted, later := c.CommitBlock(apitest.BlockOptions{}), c.CommitBlock(apitest.BlockOptions{})
	ledger := c.newClient(Config{TrustedBlock: &TrustedBlock{Height: 1, Hash: trusted.Certificate.BlockHash}, HedgeDelay: inactiveHedgeDelay})
	for range 16 {
		stream, err := ledger.endpoints[0].service.StreamBlocks(t.Context(), &nerovav1.StreamBlocksRequest{HeadersOnly: true})
		require.NoError(t, err)
		require.True(t, stream.Receive())
	}
	require.NoError(t, checkHeader(t, ledger, 0, &later.CertifiedHeader))
	ofOtherChain := c.newClient(Config{TrustedBlock: &TrustedBlock{Height: 1, Hash: protocol.Hash{1}}, HedgeDelay: inactiveHedgeDelay})
	require.ErrorIs(t, checkHeader(t, ofOtherChain, 0, &later.CertifiedHeader), ErrAbandonedBlock)
}

func TestParseTrustedBlock(t *testing.T) {
	expected := TrustedBlock{Height: 9, Hash: protocol.Hash{0xab}, CommonHeight: 4}
	actual, err := ParseTrustedBlock(expected.String() + "\n")
	require.NoError(t, err)
	require.Equal(t, expected, *actual)
	hash := expected.Hash.String()
	actual, err = ParseTrustedBlock("9:" + hash)
	require.NoError(t, err)
	require.Zero(t, actual.CommonHeight)
	for _, text := range []string{"", "9", hash, "9:ab", "0:" + hash, "9:" + hash + ":9", "9:" + hash + ":", "9:" + hash + ":1:2"} {
		_, err := ParseTrustedBlock(text)
		require.ErrorContains(t, err, "expected HEIGHT:HASH", text)
	}
}
