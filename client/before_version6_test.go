package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/settlement"
	"nerova.example/ledger/protocol/trie"
)

// limitedKeyService denies the key statuses of all accounts but one.
type limitedKeyService struct {
	nerovav1connect.LedgerServiceClient
	account protocol.Address
}

func (s limitedKeyService) GetKeyStatuses(ctx context.Context, request *nerovav1.GetKeyStatusesRequest) (*nerovav1.GetKeyStatusesResponse, error) {
	if request.GetAddress() != s.account.String() {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("the token excludes the account"))
	}
	return s.LedgerServiceClient.GetKeyStatuses(ctx, request)
}

func TestLimitedTokenCancelsASettlementWithAnotherFirstPayer(t *testing.T) {
	t.Parallel()
	c, key, amount := newCluster(t, 1), protocol.NewKeyFromSeed([32]byte{1}), protocol.NewAmount(1)
	c.CommitBlock(apitest.BlockOptions{NextVersion: keyed.Version})
	c.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	owner, other := key.PublicKey().Address(), protocol.Address{0xff, 0xfe}
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	ledger.endpoints[0].service = limitedKeyService{ledger.endpoints[0].service, owner}
	swap := Payment{ID: "swap", Operation: settlement.Settlement{Legs: []settlement.Leg{{From: other, To: owner, Amount: amount}, {From: owner, To: other, Amount: amount}}}}

	_, _, err := ledger.PreparePayment(t.Context(), swap)
	require.ErrorIs(t, err, ErrOutcomeUnknown, "a payment requires the status of release 4's key")
	_, err = ledger.CancelPayment(t.Context(), swap, key)
	require.ErrorIs(t, err, ErrOutcomeUnknown, "release 4 may have paid")
	// The fake network executes nothing, so the ID is closed if a block has the owner's successful cancel of its key.
	id, err := payment.ParseID(swap.ID)
	require.NoError(t, err)
	var canceledKeys []protocol.IdempotencyKey
	for block, err := range ledger.StreamBlocks(t.Context(), BlockRange{To: c.nodes[0].GetLastHeader().Header.Height}) {
		require.NoError(t, err)
		for index, transaction := range block.Transactions {
			contents, err := payment.Decode(transaction.Body())
			require.NoError(t, err)
			require.Equal(t, "cancel", contents.Kind)
			require.Equal(t, owner, contents.Account)
			require.Equal(t, protocol.ResultSucceeded, block.Results[index].Code)
			canceledKeys = append(canceledKeys, contents.Key)
		}
	}
	require.Equal(t, []protocol.IdempotencyKey{id.Key()}, canceledKeys)

	_, paid, err := swap.toLegacy().AttachKey(swap.Operation, payment.DeriveRelease4Key(swap.ID, swap.Operation, ""))
	require.NoError(t, err)
	ledger.searches.getStatement(owner).addPayments([]payment.Payment{paid})
	cancel, err := ledger.PrepareCancel(t.Context(), swap)
	require.NoError(t, err)
	require.Equal(t, paid.Key, cancel.Key, "the owner's statement shows a payment of release 4")
}

// The first leg's payer has consumed the key of release 4, and no recent statement shows that payment.
func TestLimitedTokenDoesNotReportAPaidSettlementAsCanceled(t *testing.T) {
	t.Parallel()
	c, key, amount := newCluster(t, 1), protocol.NewKeyFromSeed([32]byte{1}), protocol.NewAmount(1)
	owner, other := key.PublicKey().Address(), protocol.Address{0xff, 0xfe}
	swap := Payment{ID: "swap", Operation: settlement.Settlement{Legs: []settlement.Leg{{From: other, To: owner, Amount: amount}, {From: owner, To: other, Amount: amount}}}}
	paidKey := payment.DeriveRelease4Key(swap.ID, swap.Operation, "")
	c.CommitBlock(apitest.BlockOptions{NextVersion: keyed.Version, Writes: []trie.Entry{newKeyEntry(other, paidKey, keyed.StatusConsumed)}})
	c.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	cancel, err := ledger.PrepareCancel(t.Context(), swap)
	require.NoError(t, err)
	require.Equal(t, paidKey, cancel.Key, "an unlimited token reads the key of release 4")

	ledger = c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	ledger.endpoints[0].service = limitedKeyService{ledger.endpoints[0].service, owner}
	result, err := ledger.CancelPayment(t.Context(), swap, key)
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.ErrorContains(t, err, other.String())
	require.NotEqual(t, PaymentCanceled, result.Status)
}

func TestRefusedCancelReportsTheProvenConsumerOfAnotherPayersKey(t *testing.T) {
	t.Parallel()
	c, ownerKey, otherKey, amount := newCluster(t, 1), protocol.NewKeyFromSeed([32]byte{1}), protocol.NewKeyFromSeed([32]byte{2}), protocol.NewAmount(1)
	if ownerKey.PublicKey().Address().String() > otherKey.PublicKey().Address().String() {
		ownerKey, otherKey = otherKey, ownerKey
	}
	owner, other := ownerKey.PublicKey().Address(), otherKey.PublicKey().Address()
	swap := Payment{ID: "swap", Operation: settlement.Settlement{Legs: []settlement.Leg{{From: other, To: owner, Amount: amount}, {From: owner, To: other, Amount: amount}}}}
	operation, paid, err := swap.toLegacy().AttachKey(swap.Operation, payment.DeriveRelease4Key(swap.ID, swap.Operation, ""))
	require.NoError(t, err)
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	transaction, err := ledger.SignFor(other, operation, otherKey, ownerKey)
	require.NoError(t, err)
	results := submitAll(t.Context(), ledger, protocol.Transactions{transaction})
	c.waitForPending(0, 1)
	c.CommitBlock(apitest.BlockOptions{NextVersion: keyed.Version, Writes: []trie.Entry{newKeyEntry(other, paid.Key, keyed.StatusConsumed)}})
	require.NoError(t, (<-results).err)
	c.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	c.nodes[0].SetBehavior(newRefusingBehavior(protocol.RefusalUnknownSender))

	result, err := ledger.CancelPayment(t.Context(), swap, ownerKey)
	require.NoError(t, err)
	require.True(t, result.IsPaid)
	require.Equal(t, transaction.ID(), result.Consumer.Receipt.Result.ID)
	require.Nil(t, result.Receipt)

	swap.ID = "open"
	result, err = ledger.CancelPayment(t.Context(), swap, ownerKey)
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.Empty(t, result.Status)
}

func TestCancelOfAMintNamesAnAssetThatTheAccountHoldsOrIssues(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	issuer, holder, otherIssuer := protocol.Address{1}, protocol.Address{2}, protocol.Address{3}
	c.CommitBlock(apitest.BlockOptions{NextVersion: keyed.Version, Writes: []trie.Entry{
		{Key: protocol.ComputeAssetKey(0), Value: codec.Encode(protocol.Asset{Code: "EUR", Issuer: issuer})},
		{Key: protocol.ComputeAssetKey(1), Value: codec.Encode(protocol.Asset{Code: "USD", Issuer: otherIssuer})},
		{Key: protocol.ComputeBalanceKey(holder, 1), Value: codec.Encode(protocol.NewAmount(1))},
	}})
	c.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	for account, expected := range map[protocol.Address]protocol.AssetID{issuer: 0, holder: 1, otherIssuer: 1} {
		cancel, err := ledger.PrepareCancel(t.Context(), Payment{ID: "issue", From: account, Operation: protocol.Mint{To: issuer, Amount: protocol.NewAmount(1)}})
		require.NoError(t, err)
		require.Equal(t, expected, cancel.Asset, "account %s", account)
	}
}

type failedKeyService struct {
	nerovav1connect.LedgerServiceClient
	failure error
}

func (s failedKeyService) GetKeyStatuses(context.Context, *nerovav1.GetKeyStatusesRequest) (*nerovav1.GetKeyStatusesResponse, error) {
	return nil, s.failure
}

func TestKeyStatusIsNotDeniedWhileAFailedNodeMayServeIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay, RetryTimeout: time.Nanosecond})
	ledger.endpoints[0].service = limitedKeyService{ledger.endpoints[0].service, protocol.Address{1}}
	ledger.endpoints[1].service = failedKeyService{ledger.endpoints[1].service, errors.New("connection refused")}
	_, err := ledger.GetKeyStatus(t.Context(), protocol.Address{2}, protocol.IdempotencyKey{Series: protocol.Series{1}})
	require.Equal(t, protocol.RefusalUnavailable, GetRefusalCode(err), "error is %v", err)
}

func TestDenialDoesNotHideAnUnprovenKeyStatus(t *testing.T) {
	t.Parallel()
	denial := connect.NewError(connect.CodePermissionDenied, errors.New("the token has no scope"))
	for _, failures := range [][]error{{errUnprovenState, denial}, {denial, errUnprovenState}, {errUnprovenState, denial, errors.New("connection refused")}} {
		ledger := newCluster(t, len(failures)).newClient(Config{HedgeDelay: inactiveHedgeDelay, RetryTimeout: time.Nanosecond})
		for index, failure := range failures {
			ledger.endpoints[index].service = failedKeyService{ledger.endpoints[index].service, failure}
		}
		_, err := ledger.GetKeyStatus(t.Context(), protocol.Address{2}, protocol.IdempotencyKey{Series: protocol.Series{1}})
		require.ErrorIs(t, err, errUnprovenState)
	}
}

// keyReadFilter fails a read of the keys of account if checkRead returns an error.
type keyReadFilter struct {
	nerovav1connect.LedgerServiceClient
	account   protocol.Address
	checkRead func() error
}

func (s keyReadFilter) GetKeyStatuses(ctx context.Context, request *nerovav1.GetKeyStatusesRequest) (*nerovav1.GetKeyStatusesResponse, error) {
	if request.GetAddress() == s.account.String() {
		if err := s.checkRead(); err != nil {
			return nil, err
		}
	}
	return s.LedgerServiceClient.GetKeyStatuses(ctx, request)
}

func newSwapPayment(firstPayer, owner protocol.Address) Payment {
	amount := protocol.NewAmount(1)
	return Payment{ID: "swap", Operation: settlement.Settlement{Legs: []settlement.Leg{{From: firstPayer, To: owner, Amount: amount}, {From: owner, To: firstPayer, Amount: amount}}}}
}

func TestCancelDoesNotRetryADeniedKeyAtAFailedNode(t *testing.T) {
	t.Parallel()
	c, key, other := newCluster(t, 2), protocol.NewKeyFromSeed([32]byte{1}), protocol.Address{0xff, 0xfe}
	c.CommitBlock(apitest.BlockOptions{NextVersion: keyed.Version})
	c.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay, RetryTimeout: time.Hour})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var denialCount atomic.Int64
	ledger.endpoints[0].service = keyReadFilter{ledger.endpoints[0].service, other, func() error {
		// One read precedes the cancel's submission, and one follows it.
		if denialCount.Add(1) > 2 {
			cancel()
		}
		return errDenied
	}}
	ledger.endpoints[1].service = keyReadFilter{ledger.endpoints[1].service, other, func() error { return errors.New("connection refused") }}
	_, err := ledger.CancelPayment(ctx, newSwapPayment(other, key.PublicKey().Address()), key)
	require.NoError(t, ctx.Err(), "the denied read was retried")
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.ErrorContains(t, err, "cancel the key of release 4", "this step follows the cancel of the ID")
}

// Only the second of three reads shows that the first leg's payer has consumed the key of release 4.
func TestCancelDoesNotReportCanceledAfterItSawAConsumedKey(t *testing.T) {
	t.Parallel()
	c, key, other := newCluster(t, 1), protocol.NewKeyFromSeed([32]byte{1}), protocol.Address{0xff, 0xfe}
	swap := newSwapPayment(other, key.PublicKey().Address())
	paidKey := payment.DeriveRelease4Key(swap.ID, swap.Operation, "")
	c.CommitBlock(apitest.BlockOptions{NextVersion: keyed.Version, Writes: []trie.Entry{newKeyEntry(other, paidKey, keyed.StatusConsumed)}})
	c.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	ledger := c.newClient(Config{HedgeDelay: time.Hour})
	var readCount atomic.Int64
	ledger.endpoints[0].service = keyReadFilter{ledger.endpoints[0].service, other, func() error {
		if readCount.Add(1) == 2 {
			return nil
		}
		return errDenied
	}}
	result, err := ledger.CancelPayment(t.Context(), swap, key)
	require.NotEqual(t, PaymentCanceled, result.Status)
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.ErrorContains(t, err, "is consumed")
}

func TestCancelRetriesADeniedKeyAtADistantNode(t *testing.T) {
	t.Parallel()
	c, other := newCluster(t, 2), protocol.Address{0xff, 0xfe}
	c.CommitBlock(apitest.BlockOptions{NextVersion: keyed.Version})
	c.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay, RetryTimeout: time.Hour})
	var readCount atomic.Int64
	ledger.endpoints[0].service = keyReadFilter{ledger.endpoints[0].service, other, func() error { return errDenied }}
	ledger.endpoints[1].service = keyReadFilter{ledger.endpoints[1].service, other, func() error {
		if readCount.Add(1) == 1 {
			return errSilent
		}
		return nil
	}}
	// As in a cancel, the error of the other payer's key is returned. The ID is open, so nothing is submitted.
	_, err := ledger.newLegacyLedger().CloseRelease4Key(t.Context(), newSwapPayment(other, protocol.Address{1}).toLegacy(), nil, true)
	require.NoError(t, err)
}
