package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/trie"
)

type partlyPrunedNode struct {
	*apitest.Node
	earliestHeight uint64
}

func (n partlyPrunedNode) ReadEncodedBlock(height uint64) ([]byte, error) {
	if height < n.earliestHeight {
		return nil, protocol.NewRefusal(protocol.RefusalPruned, "test")
	}
	return n.Node.ReadEncodedBlock(height)
}

func TestPaymentsOfASharedRangeAreResolved(t *testing.T) {
	t.Parallel()
	const heightsPerPayment = 10
	c := newCluster(t, 0)
	c.startNode(func(node *apitest.Node) api.Backend { return partlyPrunedNode{node, heightsPerPayment + 1} })
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay, RetryTimeout: time.Hour})
	payer := protocol.NewKeyFromSeed([32]byte{1})
	account := payer.PublicKey().Address()
	newTransfer := func(index, amount uint64) keyed.Transfer {
		key := protocol.IdempotencyKey{Series: [16]byte{1}, Index: index}
		return keyed.Transfer{Transfer: protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(amount)}, Details: keyed.Details{Key: key}}
	}
	var keyRange keyed.KeyRange
	for index := range uint64(4) {
		transfer := newTransfer(index, 10)
		transaction, err := protocol.NewBody(c.Genesis, uint64(time.Now().Add(time.Minute).UnixMilli()), 0, transfer, payer.PublicKey()).Sign(payer)
		require.NoError(t, err)
		results := submitAll(t.Context(), ledger, protocol.Transactions{transaction})
		c.waitForPending(0, 1)
		keyRange.CloseKey(index, keyed.StatusConsumed, index*heightsPerPayment+1)
		c.CommitBlock(apitest.BlockOptions{Writes: []trie.Entry{{Key: keyed.ComputeStateKey(account, transfer.Key), Value: codec.Encode(&keyRange)}}})
		require.NoError(t, (<-results).err)
		c.commitBlocks(heightsPerPayment - 1)
	}

	resolutions, err := ledger.ResolvePayments(t.Context(), account, []protocol.Operation{
		newTransfer(0, 10), newTransfer(1, 10), newTransfer(1, 900), newTransfer(2, 900), newTransfer(3, 10), newTransfer(4, 10),
	})
	require.NoError(t, err)
	for index, expected := range []PaymentStatus{PaymentConsumed, PaymentPaid, PaymentConflict, PaymentConflict, PaymentPaid, PaymentOpen} {
		require.Equal(t, expected, resolutions[index].Status, index)
	}
}

func TestSearchForAMintContinuesAfterADeniedRecipient(t *testing.T) {
	t.Parallel()
	for _, stoppedCount := range []int{0, 1} {
		c, issuer := newCluster(t, 1), protocol.NewKeyFromSeed([32]byte{1})
		key, recipient := protocol.IdempotencyKey{Series: [16]byte{1}}, protocol.Address{1}
		blocks := c.commitStatementBlock(issuer, keyed.Mint{Mint: protocol.Mint{To: recipient, Amount: protocol.NewAmount(1)}, Details: keyed.Details{Key: key}})
		for range stoppedCount {
			c.startNode(nil)
			c.servers[1].Stop()
		}
		c.commitBlocks(3)
		ledger := c.newClient(Config{})
		statementService{latest: c.CommitBlock(apitest.BlockOptions{}), isLimited: true, editPage: func(request *nerovav1.GetStatementRequest, page *nerovav1.GetStatementResponse) error {
			if request.GetAddress() == recipient.String() {
				return connect.NewError(connect.CodePermissionDenied, errors.New("token is limited"))
			} else if request.GetSelectsMints() && request.GetFromHeight() == 1 {
				page.Blocks = blocks
			}
			return nil
		}}.installAt(ledger.endpoints[0])
		search := consumerSearch{account: issuer.PublicKey().Address(), mintRecipients: []protocol.Address{recipient}}
		missingKeys := map[protocol.IdempotencyKey]uint64{key: 5}
		require.NoError(t, ledger.searchEarlierConsumers(t.Context(), search, missingKeys, func(keyConsumer) error { return nil }))
		require.Empty(t, missingKeys)
	}
}

// blockTimeoutService ends its first block stream with the error of a timeout.
type blockTimeoutService struct {
	nerovav1connect.LedgerServiceClient
	callCount int
}

func (s *blockTimeoutService) StreamBlocks(ctx context.Context, request *nerovav1.StreamBlocksRequest) (*connect.ServerStreamForClient[nerovav1.StreamBlocksResponse], error) {
	if s.callCount++; s.callCount == 1 {
		return nil, errNoBlock
	}
	return s.LedgerServiceClient.StreamBlocks(ctx, request)
}

func TestStatementReplacesATimedOutBlockOnlyIfItHasEveryKey(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasEntry            bool
		statementError      error
		expectedStreamCount int
	}{
		"the statement has the key":   {true, nil, 1},
		"the statement omits the key": {false, nil, 2},
		"the node has no index":       {false, protocol.NewRefusal(protocol.RefusalNotIndexed, "test"), 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, payer, key := newCluster(t, 1), protocol.NewKeyFromSeed([32]byte{1}), protocol.IdempotencyKey{Series: [16]byte{1}}
			blocks := c.commitStatementBlock(payer, keyed.Transfer{Transfer: protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(1)}, Details: keyed.Details{Key: key}})
			ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay, RetryTimeout: time.Hour})
			service := &blockTimeoutService{LedgerServiceClient: ledger.endpoints[0].service}
			ledger.endpoints[0].service = service
			statementService{latest: c.CommitBlock(apitest.BlockOptions{}), editPage: func(_ *nerovav1.GetStatementRequest, page *nerovav1.GetStatementResponse) error {
				if test.hasEntry {
					page.Blocks = blocks
				}
				return test.statementError
			}}.installAt(ledger.endpoints[0])

			consumers, err := ledger.readConsumers(t.Context(), consumerSearch{account: payer.PublicKey().Address(), keys: []protocol.IdempotencyKey{key}, heights: BlockRange{From: 1, To: 1}})
			require.NoError(t, err)
			require.Contains(t, consumers, key)
			require.Equal(t, test.expectedStreamCount, service.callCount)
		})
	}
}
