package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
)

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
	require.ErrorIs(t, err, ErrClosed)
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
