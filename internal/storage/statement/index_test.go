package statement

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// fixture is a Source, and a StatementReader that can modify pages.
type fixture struct {
	*apitest.Node
	t            testing.TB
	network      *apitest.Network
	index        *Index
	prunedHeight atomic.Uint64
	editPage     func(*nodeinfo.StatementPage)
}

func newFixture(t testing.TB) *fixture {
	network := apitest.NewNetwork(t, 4)
	return &fixture{Node: network.AddNode(), t: t, network: network}
}

func (f *fixture) GetEarliestHeight() uint64 { return f.prunedHeight.Load() + 1 }

func (f *fixture) ReadPage(ctx context.Context, query nodeinfo.StatementQuery) (*nodeinfo.StatementPage, error) {
	if f.editPage == nil {
		return f.index.ReadPage(ctx, query)
	}
	query.Address = protocol.Address{}
	page, err := f.index.ReadPage(ctx, query)
	if err == nil {
		f.editPage(page)
	}
	return page, err
}

// commitTransfers commits a block of transfers from a new sender to the zero address.
func (f *fixture) commitTransfers(count int) (sender protocol.Address, ids []protocol.TransactionID) {
	for _, transaction := range f.network.SignTransfers(count) {
		f.Submit([][]byte{transaction.Bytes()}, func([]nodeinfo.Outcome) {})
		sender, ids = transaction.Signer(0).Address(), append(ids, transaction.ID())
	}
	f.network.CommitBlock(apitest.BlockOptions{})
	return sender, ids
}

// serveIndex runs the index and an API server for the duration of check.
func (f *fixture) serveIndex(directory string, check func(ledger *client.Client)) {
	logger := slog.New(slog.DiscardHandler)
	server, err := api.NewServer(f.Node, config.API{}, logger)
	require.NoError(f.t, err)
	f.index, err = Start(directory, f, logger)
	require.NoError(f.t, err)
	server.EnableStatements(f)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	go func() { _ = server.Serve(listener) }()
	settings := client.Config{Endpoints: []string{listener.Addr().String()}, Genesis: f.network.Genesis}
	if f.editPage != nil {
		settings.RetryTimeout = time.Nanosecond
	}
	ledger, err := client.New(settings)
	require.NoError(f.t, err)
	_, err = ledger.GetAssets(f.t.Context()) // A statement reflects the height that the client has verified.
	require.NoError(f.t, err)
	check(ledger)
	ledger.Close()
	require.NoError(f.t, server.Shutdown(f.t.Context()))
	require.NoError(f.t, f.index.Close())
}

func (f *fixture) listIDs(ledger *client.Client, query client.StatementQuery) (ids []protocol.TransactionID) {
	for hasMore := true; hasMore; {
		query.PageSize = 2
		page, err := ledger.GetStatement(f.t.Context(), query)
		require.NoError(f.t, err)
		require.LessOrEqual(f.t, len(page.Entries), 2)
		for _, entry := range page.Entries {
			ids = append(ids, entry.Receipt.Result.ID)
		}
		query.From, hasMore = page.Next, page.HasMore
	}
	return ids
}

func TestPagesCoverTheQueriedRange(t *testing.T) {
	f := newFixture(t)
	_, first := f.commitTransfers(3)
	sender, second := f.commitTransfers(4)
	f.serveIndex(t.TempDir(), func(ledger *client.Client) {
		require.Equal(t, append(first[:3:3], second...), f.listIDs(ledger, client.StatementQuery{}))
		require.Equal(t, second, f.listIDs(ledger, client.StatementQuery{Address: sender}))
		require.Equal(t, first[1:], f.listIDs(ledger, client.StatementQuery{From: client.Position{Height: 1, Index: 1}, ToHeight: 1}))
		require.Empty(t, f.listIDs(ledger, client.StatementQuery{Address: protocol.Address{1}}))
		f.prunedHeight.Store(1)
		require.Equal(t, second, f.listIDs(ledger, client.StatementQuery{}))
		_, err := ledger.GetStatement(t.Context(), client.StatementQuery{From: client.Position{Height: 1}})
		require.ErrorContains(t, err, "pruned")
	})
}

func TestIndexRecoversFromAnyEarlierContents(t *testing.T) {
	f, other := newFixture(t), newFixture(t)
	stopped, crashed, foreign, corrupt := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	other.commitTransfers(9)
	other.serveIndex(foreign, func(ledger *client.Client) { other.listIDs(ledger, client.StatementQuery{}) })
	_, expected := f.commitTransfers(3)
	requireStatement := func(ledger *client.Client) { require.Equal(t, expected, f.listIDs(ledger, client.StatementQuery{})) }
	f.serveIndex(stopped, func(ledger *client.Client) {
		requireStatement(ledger)
		require.NoError(t, os.CopyFS(crashed, os.DirFS(stopped)))
	})
	f.serveIndex(corrupt, requireStatement)
	tables, err := filepath.Glob(filepath.Join(corrupt, "*.sst"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(tables[0]))
	_, added := f.commitTransfers(2)
	expected = append(expected, added...)
	for _, directory := range []string{stopped, crashed, foreign, corrupt} {
		f.serveIndex(directory, requireStatement)
	}
}

func TestClientRejectsFalseEntries(t *testing.T) {
	f := newFixture(t)
	f.commitTransfers(2)
	requireRejection := func(address protocol.Address, expected string, edit func(*nodeinfo.StatementPage)) {
		f.editPage = edit
		f.serveIndex(t.TempDir(), func(ledger *client.Client) {
			_, err := ledger.GetStatement(t.Context(), client.StatementQuery{Address: address})
			require.ErrorContains(t, err, expected)
		})
	}
	requireRejection(protocol.Address{1}, "outside the query", func(*nodeinfo.StatementPage) {})
	for expected, edit := range map[string]func(*nodeinfo.StatementPage){
		"repeated":                   func(p *nodeinfo.StatementPage) { p.Entries[1] = p.Entries[0] },
		"receipt is for transaction": func(p *nodeinfo.StatementPage) { p.Entries[1].Transaction = p.Entries[0].Transaction },
		"is not at index":            func(p *nodeinfo.StatementPage) { p.Entries[0].Receipt.Result.Code++ },
		"page is empty":              func(p *nodeinfo.StatementPage) { p.Entries, p.HasMore = nil, true },
	} {
		requireRejection(protocol.Address{}, expected, edit)
	}
}
