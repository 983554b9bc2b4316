package api_test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/operations/credentials"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/settlement"
	"nerova.example/ledger/protocol/trie"
)

func newLimitedFixture(t *testing.T, own protocol.Address) *fixture {
	path := createCredentials(t).TokensFile
	limit, err := credentials.ParseAccountLimit([]string{protocol.Address{0xff, 0xff}.String(), own.String(), protocol.Address{31: 1}.String()})
	require.NoError(t, err)
	require.NoError(t, credentials.RegisterGrant(path, "limited", credentials.Grant{Client: "limited", Scopes: credentials.AllScopes, Accounts: limit}))
	return newFixture(t, func(settings *config.API, limits *api.Limits) {
		settings.TokensFile, limits.FundedGrowth = path, api.GrowthRate{BurstCount: 2}
	})
}

func newKeyStatusRequest(address protocol.Address) *nerovav1.GetKeyStatusesRequest {
	return &nerovav1.GetKeyStatusesRequest{Address: address.String(), IdempotencyKeys: []string{protocol.IdempotencyKey{Series: protocol.Series{1}}.String()}}
}

func TestProofsOfALimitedTokenOmitOtherBalances(t *testing.T) {
	t.Parallel()
	own, other := protocol.Address{1}, genesis.NewBalanceEntry(protocol.Address{2}, 0, protocol.NewAmount(2))
	f := newLimitedFixture(t, own)
	f.CommitBlock(apitest.BlockOptions{Writes: []trie.Entry{other}})
	f.CommitBlock(apitest.BlockOptions{Writes: []trie.Entry{genesis.NewBalanceEntry(own, 0, protocol.NewAmount(1))}})
	for token, isDisclosed := range map[string]bool{"first": true, "limited": false} {
		var replies []byte
		addReply := func(reply proto.Message, err error) {
			require.NoError(t, err)
			replies, err = proto.MarshalOptions{}.MarshalAppend(replies, reply)
			require.NoError(t, err)
		}
		service, ctx := f.newService(token), t.Context()
		addReply(service.GetBalance(ctx, &nerovav1.GetBalanceRequest{Address: own.String()}))
		addReply(service.GetBalances(ctx, &nerovav1.GetBalancesRequest{Address: own.String(), AssetCount: 2}))
		addReply(service.GetAssets(ctx, &nerovav1.GetAssetsRequest{}))
		addReply(service.GetKeyStatuses(ctx, newKeyStatusRequest(own)))
		for _, key := range []protocol.Hash{{}, protocol.ComputeSignersKey(own), protocol.ComputeAssetKey(7)} {
			addReply(service.GetState(ctx, &nerovav1.GetStateRequest{Key: key.String()}))
		}
		require.Equal(t, isDisclosed, bytes.Contains(replies, other.Key[:]), token)
	}
}

func TestLimitedTokenIsDeniedOtherAccounts(t *testing.T) {
	t.Parallel()
	ownKey, otherKey := protocol.GenerateKey(), protocol.GenerateKey()
	own, other := ownKey.PublicKey().Address(), otherKey.PublicKey().Address()
	f := newLimitedFixture(t, own)
	f.CommitBlock(apitest.BlockOptions{})
	service, ctx := f.newService("limited"), t.Context()
	requireDenied := func(_ any, err error) {
		t.Helper()
		require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err), err)
	}
	requireDenied(service.GetBalance(ctx, &nerovav1.GetBalanceRequest{Address: other.String()}))
	requireDenied(service.GetBalances(ctx, &nerovav1.GetBalancesRequest{Address: other.String(), AssetCount: 2}))
	requireDenied(service.GetStatement(ctx, &nerovav1.GetStatementRequest{Address: other.String()}))
	requireDenied(service.GetKeyStatuses(ctx, newKeyStatusRequest(other)))
	for _, key := range []protocol.Hash{protocol.ComputeSignersKey(other), protocol.ComputeBalanceKey(other, 0), protocol.ComputeSupplyKey(0), protocol.ComputeSystemKey(protocol.KeyProposalIDs)} {
		requireDenied(service.GetState(ctx, &nerovav1.GetStateRequest{Key: key.String()}))
	}
	blocks, err := service.StreamBlocks(ctx, &nerovav1.StreamBlocksRequest{ToHeight: 1})
	require.NoError(t, err)
	requireDenied(blocks.Receive(), blocks.Err())

	swap := settlement.Settlement{Legs: []settlement.Leg{{From: own, To: other, Amount: protocol.NewAmount(1)}, {From: other, To: own, Amount: protocol.NewAmount(1)}}}
	transaction, err := protocol.SignBody(protocol.NewBody(f.Genesis, 1, 1, swap, ownKey.PublicKey(), otherKey.PublicKey()), []protocol.Signer{ownKey, otherKey})
	require.NoError(t, err)
	requireDenied(service.Submit(ctx, &nerovav1.SubmitRequest{Transaction: transaction.Bytes()}))
	batch, err := service.SubmitBatch(ctx, &nerovav1.SubmitBatchRequest{Transactions: f.encodeTransfers(1)})
	require.NoError(t, err)
	require.Equal(t, "permission_denied", batch.GetOutcomes().GetRefusals()[0].GetCode())
	stream := f.openStream(service)
	require.NoError(t, stream.Send(&nerovav1.SettleRequest{Transactions: f.encodeTransfers(1)}))
	streamed, err := receiveOutcomes(stream)
	require.NoError(t, err)
	require.Equal(t, "permission_denied", streamed.GetRefusals()[0].GetCode())
	require.Zero(t, f.node.CountBatches())
	require.Zero(t, f.node.CountPending())

	for _, path := range []string{"/metrics", "/dashboard/api/overview", "/dashboard/api/search", "/nerova.v1.LedgerService/FutureCall"} {
		request, err := http.NewRequest(http.MethodGet, f.baseURL+path, nil)
		require.NoError(t, err)
		response, err := newHTTP2Client("limited").Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusForbidden, response.StatusCode, path)
	}
}

func (f *fixture) signTransfer(t *testing.T, key *protocol.PrivateKey, recipient protocol.Address) *protocol.Transaction {
	transfer := protocol.Transfer{To: recipient, Amount: protocol.NewAmount(1)}
	transaction, err := protocol.NewBody(f.Genesis, uint64(time.Now().Add(time.Minute).UnixMilli()), 0, transfer, key.PublicKey()).Sign(key)
	require.NoError(t, err)
	return transaction
}

func TestLimitedTokenGetsReceiptsByIDOnlyForItsAccounts(t *testing.T) {
	t.Parallel()
	ownKey, otherKey := protocol.GenerateKey(), protocol.GenerateKey()
	own, other := ownKey.PublicKey().Address(), otherKey.PublicKey().Address()
	f := newLimitedFixture(t, own)
	f.StartCommitting(10*time.Millisecond, apitest.BlockOptions{})
	var ids []string
	for _, transaction := range (protocol.Transactions{f.signTransfer(t, ownKey, other), f.signTransfer(t, otherKey, other), f.signTransfer(t, otherKey, own)}) {
		_, err := f.newService("first").Submit(t.Context(), &nerovav1.SubmitRequest{Transaction: transaction.Bytes()})
		require.NoError(t, err)
		ids = append(ids, transaction.ID().String())
	}
	service := f.newService("limited")
	response, err := service.WaitForReceipts(t.Context(), &nerovav1.WaitForReceiptsRequest{TransactionIds: ids})
	require.NoError(t, err)
	stream := f.openStream(service)
	require.NoError(t, stream.Send(&nerovav1.SettleRequest{TransactionIds: ids}))
	streamed, err := receiveOutcomes(stream)
	require.NoError(t, err)
	for _, outcomes := range []*nerovav1.Outcomes{response.GetOutcomes(), streamed} {
		require.Len(t, outcomes.GetBlocks(), 2)
		require.Len(t, outcomes.GetRefusals(), 1)
		refusal := outcomes.GetRefusals()[0]
		require.Equal(t, []any{uint64(1), "unknown", true}, []any{refusal.GetEntryIndex(), refusal.GetCode(), refusal.GetIsOutcomeOpen()})
	}
}

// The backend reports no new entries, as if every recipient had a balance.
func TestLimitedTokenIsChargedAsIfEveryRecipientWereNew(t *testing.T) {
	t.Parallel()
	key := protocol.GenerateKey()
	f := newLimitedFixture(t, key.PublicKey().Address())
	f.StartCommitting(10*time.Millisecond, apitest.BlockOptions{})
	submitTransfer := func(token string, recipient protocol.Address) error {
		_, err := f.newService(token).Submit(t.Context(), &nerovav1.SubmitRequest{Transaction: f.signTransfer(t, key, recipient).Bytes()})
		return err
	}
	require.NoError(t, submitTransfer("limited", protocol.Address{1}))
	require.NoError(t, submitTransfer("limited", protocol.Address{2}))
	requireRefusalDetail(t, protocol.RefusalOverloaded, submitTransfer("limited", protocol.Address{3}))
	require.NoError(t, submitTransfer("first", protocol.Address{3}))
}
