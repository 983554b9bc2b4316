package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestForkIsDetectedAfterHeaderCacheEviction(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	ledger, block := c.newClient(Config{}), c.CommitBlock(apitest.BlockOptions{})
	require.NoError(t, checkHeader(t, ledger, 0, &block.CertifiedHeader))
	laterHeader := block.Header
	laterHeader.Height += headerCacheSize
	require.NoError(t, checkHeader(t, ledger, 0, c.forgeHeader(laterHeader, c.GenesisCommittee)))
	block.Header.StateRoot[0]++
	err := checkHeader(t, ledger, 0, c.forgeHeader(block.Header, c.GenesisCommittee))
	knownissue.ExpectFailure(t, "verified two blocks of one height", func(t require.TestingT) {
		require.ErrorIs(t, err, ErrConflictingCertificates, "verified two blocks of one height")
	})
}

func TestCloseEndsGetStatus(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, 4)
	node := &blockingStatusNode{Node: network.AddNode(), called: make(chan struct{}, 1), done: t.Context().Done()}
	ledger, err := New(Config{Endpoints: []string{apitest.StartServer(t, node).Address}, Genesis: network.Genesis})
	require.NoError(t, err)
	go func() {
		<-node.called
		ledger.Close()
	}()
	_, err = ledger.GetStatus(t.Context(), 0)
	knownissue.ExpectFailure(t, "GetStatus outlasted Close", func(t require.TestingT) {
		require.ErrorIs(t, err, ErrClosed, "GetStatus outlasted Close")
	})
}

// blockingStatusNode signals called in GetStatus, which then blocks until done is closed.
type blockingStatusNode struct {
	*apitest.Node
	called chan struct{}
	done   <-chan struct{}
}

func (n *blockingStatusNode) GetStatus() nodeinfo.Status {
	n.called <- struct{}{}
	<-n.done
	return n.Node.GetStatus()
}
