package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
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

// closingService closes the client when it reads a key status.
type closingService struct {
	nerovav1connect.LedgerServiceClient
	ledger *Client
}

func (s closingService) GetKeyStatuses(context.Context, *nerovav1.GetKeyStatusesRequest) (*nerovav1.GetKeyStatusesResponse, error) {
	s.ledger.Close()
	return nil, context.Canceled
}

func TestCloseIsReportedWhileAConsumedKeyIsResolved(t *testing.T) {
	t.Parallel()
	c, payer := newCluster(t, 1), protocol.GenerateKey()
	c.StartCommitting(testBlockInterval, apitest.BlockOptions{ResultCode: protocol.ResultKeyConsumed})
	ledger, key := c.newClient(Config{}), protocol.IdempotencyKey{Series: GenerateSeries()}
	ledger.endpoints[0].service = closingService{ledger.endpoints[0].service, ledger}
	transfer := keyed.Transfer{Transfer: protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(1)}, Details: keyed.Details{Key: key}}
	_, err := ledger.submitRecorded(t.Context(), transfer, payment.Payment{Account: payer.PublicKey().Address(), Key: key}, []protocol.Signer{payer})
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.NotErrorIs(t, err, ErrPaymentConsumed)
	require.ErrorIs(t, err, ErrClosed)
}
