package statement

import (
	"context"
	"math"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
)

func TestPagesCoverTheQueriedRange(t *testing.T) {
	f := newFixture(t)
	_, first := f.commitTransfers(3)
	sender, second := f.commitTransfers(4)
	ledger := f.newClient(f.serveIndex())
	require.Equal(t, append(first[:3:3], second...), f.listIDs(ledger, client.StatementQuery{}))
	require.Equal(t, second, f.listIDs(ledger, client.StatementQuery{Address: sender}))
	require.Equal(t, first[1:], f.listIDs(ledger, client.StatementQuery{From: client.Position{Height: 1, Index: 1}, ToHeight: 1}))
	require.Empty(t, f.listIDs(ledger, client.StatementQuery{Address: protocol.Address{1}}))
	_, err := ledger.GetStatement(t.Context(), client.StatementQuery{ToHeight: 3})
	require.ErrorContains(t, err, "unavailable")
}

func TestPrunedRangeComesFromAnotherNodeOrIsRefused(t *testing.T) {
	pruned := newFixture(t)
	expected := pruned.commitBlocks(3)
	pruned.prunedHeight.Store(1)
	address := pruned.serveIndex()
	ledger := pruned.newClient(address)
	for _, from := range []client.Position{{}, {Height: 1}} {
		_, err := ledger.GetStatement(t.Context(), client.StatementQuery{From: from})
		require.ErrorContains(t, err, "pruned: the statement needs height 1, but the node's earliest height is 2")
	}
	require.Equal(t, expected[1:], pruned.listIDs(ledger, client.StatementQuery{From: client.Position{Height: 2}}))
	require.Equal(t, expected, pruned.listIDs(pruned.newClient(address, addFixture(t, pruned.network).serveIndex()), client.StatementQuery{}))
}

func TestCursorOfAnIdleAccountAdvancesThroughPruning(t *testing.T) {
	f := newFixture(t)
	ledger, query := f.newClient(f.serveIndex()), client.StatementQuery{}
	for height := uint64(1); height <= 5; height++ {
		f.commitTransfers(0)
		f.prunedHeight.Store(height - 1)
		page, err := ledger.GetStatement(t.Context(), query)
		require.NoError(t, err)
		require.Equal(t, client.Position{Height: height + 1}, page.Next)
		query.From = page.Next
	}
	require.Empty(t, f.listIDs(ledger, query))
	require.Equal(t, f.commitBlocks(1), f.listIDs(ledger, query))
}

func TestPageWithoutEntriesAdvancesAtItsDeadline(t *testing.T) {
	f := newFixture(t)
	f.commitBlocks(5)
	sender, expected := f.commitTransfers(1)
	f.limits.maxEmptyPageDuration = 0
	ledger := f.newClient(f.serveIndex())
	apitest.WaitUntil(t, func() bool { return len(f.index.catalog.listTables()) == 3 })
	page, err := ledger.GetStatement(t.Context(), client.StatementQuery{Address: sender})
	require.NoError(t, err)
	require.Equal(t, &client.StatementPage{Next: client.Position{Height: 3}, HasMore: true, EarliestHeight: 1, LatestHeight: 6}, page)
	require.Equal(t, expected, f.listIDs(ledger, client.StatementQuery{Address: sender}))
}

func TestPageWaitsForTheBlockOfAReturnedReceipt(t *testing.T) {
	f := newFixture(t)
	expected := f.commitBlocks(1)
	f.restartIndex()
	require.Equal(t, expected, f.readIDs(1))
	f.acknowledgedHeight.Store(2)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := f.index.ReadPage(ctx, nodeinfo.StatementQuery{FromHeight: 1, ToHeight: math.MaxUint64, MaxEntryCount: 10})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Equal(t, append(expected, f.commitBlocks(1)...), f.readIDs(1))
}

func TestPageNeverCrossesAnUnreadableBlock(t *testing.T) {
	f := newFixture(t)
	f.limits.maxPageDuration, f.limits.maxEmptyPageDuration = 0, 0
	f.unreadableHeight.Store(3)
	ledger := f.newClient(f.serveIndex())
	expected := f.commitBlocks(5)
	apitest.WaitUntil(t, func() bool { return len(f.index.catalog.listTables()) == 2 })
	page, err := ledger.GetStatement(t.Context(), client.StatementQuery{From: client.Position{Height: 2}})
	require.NoError(t, err)
	require.True(t, page.HasMore)
	_, err = ledger.GetStatement(t.Context(), client.StatementQuery{From: page.Next})
	require.ErrorContains(t, err, "unavailable: the statement index does not cover height 3")
	require.Equal(t, expected[3:], f.listIDs(ledger, client.StatementQuery{From: client.Position{Height: 4}}))

	f.unreadableHeight.Store(0)
	apitest.WaitUntil(t, func() bool { return len(f.index.catalog.listTables()) == 3 })
	require.Equal(t, expected, f.listIDs(ledger, client.StatementQuery{}))
}

func TestFailedTransferHasNoMovedLegs(t *testing.T) {
	f := newFixture(t)
	f.commitTransfers(1)
	f.Submit([][]byte{f.network.SignTransfers(1)[0].Bytes()}, func([]nodeinfo.Outcome) {}, nodeinfo.SubmitOptions{})
	f.network.CommitBlock(apitest.BlockOptions{ResultCode: protocol.ResultInsufficientFunds})
	address := f.serveIndex()
	page, err := f.newClient(address).GetStatement(t.Context(), client.StatementQuery{})
	require.NoError(t, err)
	response, err := nerovav1connect.NewLedgerServiceClient(http.DefaultClient, "http://"+address).
		GetStatement(t.Context(), &nerovav1.GetStatementRequest{Address: protocol.Address{}.String()})
	require.NoError(t, err)
	for index, movedCount := range []int{1, 0} {
		message := response.GetBlocks()[index].GetEntries()[0]
		require.Len(t, page.Entries[index].MovedLegs, movedCount)
		require.Len(t, message.GetLegs(), movedCount)
		require.Len(t, message.GetAttemptedLegs(), 1-movedCount)
	}
}

func TestPageFitsADefaultGRPCClient(t *testing.T) {
	t.Parallel()
	f := addFixture(t, apitest.NewNetwork(t, 150))
	f.limits.maxMemtableBlocks = 1000
	expected := f.commitBlocks(450)
	address := f.serveIndex()
	response, err := nerovav1connect.NewLedgerServiceClient(http.DefaultClient, "http://"+address, connect.WithReadMaxBytes(4<<20)).
		GetStatement(t.Context(), &nerovav1.GetStatementRequest{Address: protocol.Address{}.String(), PageSize: 1000})
	require.NoError(t, err)
	require.True(t, response.GetHasMore())
	require.Equal(t, expected[len(response.GetBlocks()):], f.readIDs(response.GetNextHeight()))
}

func TestClientRejectsFalseEntries(t *testing.T) {
	f := newFixture(t)
	f.commitTransfers(2)
	readEditedPage := func(address protocol.Address, edit func(*nodeinfo.StatementPage)) (*client.StatementPage, error) {
		faulty := addFixture(t, f.network)
		faulty.editPage = edit
		return f.newClient(faulty.serveIndex()).GetStatement(t.Context(), client.StatementQuery{Address: address})
	}
	_, err := readEditedPage(protocol.Address{1}, func(*nodeinfo.StatementPage) {})
	require.ErrorContains(t, err, "outside the query")
	for expected, edit := range map[string]func(*nodeinfo.StatementPage){
		"repeated":                   func(p *nodeinfo.StatementPage) { p.Entries[1] = p.Entries[0] },
		"receipt is for transaction": func(p *nodeinfo.StatementPage) { p.Entries[1].Transaction = p.Entries[0].Transaction },
		"is not at index":            func(p *nodeinfo.StatementPage) { p.Entries[0].Receipt.Result.Code++ },
		"page is empty":              func(p *nodeinfo.StatementPage) { p.Entries, p.HasMore, p.NextHeight = nil, true, 1 },
	} {
		_, err := readEditedPage(protocol.Address{}, edit)
		require.ErrorContains(t, err, expected)
	}
	page, err := readEditedPage(protocol.Address{}, func(p *nodeinfo.StatementPage) { p.HasMore, p.NextHeight = true, 1000 })
	require.NoError(t, err)
	require.Equal(t, client.Position{Height: 2}, page.Next, "the cursor passed the certified height")
}
