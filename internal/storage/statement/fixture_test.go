package statement

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"net"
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
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// fixture is a Source with injectable faults, and a StatementReader that can modify pages.
type fixture struct {
	*apitest.Node
	t         testing.TB
	network   *apitest.Network
	directory string
	limits    limits
	spareSize int64
	index     *Index
	editPage  func(*nodeinfo.StatementPage)

	prunedHeight, unreadableHeight, acknowledgedHeight, blockReadCount atomic.Uint64
}

func newFixture(t testing.TB) *fixture { return addFixture(t, apitest.NewNetwork(t, 4)) }

func addFixture(t testing.TB, network *apitest.Network) *fixture {
	return &fixture{
		Node: network.AddNode(), t: t, network: network, directory: t.TempDir(), spareSize: 1 << 40,
		limits: limits{maxMemtableKeys: 1000, maxMemtableBlocks: 2, maxPageDuration: time.Minute, maxEmptyPageDuration: time.Minute},
	}
}

func (f *fixture) MeasureSpareSize(string) (int64, error) { return f.spareSize, nil }

func (f *fixture) GetEarliestHeight() uint64 { return f.prunedHeight.Load() + 1 }

func (f *fixture) GetAcknowledgedHeight() uint64 { return f.acknowledgedHeight.Load() }

// ReadEncodedBlock returns an error for a missing height, as the block log does.
func (f *fixture) ReadEncodedBlock(height uint64) ([]byte, error) {
	if height < f.GetEarliestHeight() || height == f.unreadableHeight.Load() || height > f.GetLastHeader().Header.Height {
		return nil, fs.ErrNotExist
	}
	f.blockReadCount.Add(1)
	return f.Node.ReadEncodedBlock(height)
}

// ReadBlockPart returns damaged bytes at unreadableHeight, which only a checksum reveals.
func (f *fixture) ReadBlockPart(height uint64, selected blocklog.PartRange) (*blocklog.BlockPart, error) {
	encoded, blockErr := f.Node.ReadEncodedBlock(height)
	results, resultsErr := f.ReadResults(height)
	r, results := codec.NewReader(encoded), results[selected.FirstResultIndex:]
	part := &blocklog.BlockPart{
		Block: protocol.ReadCertifiedHeader(r), TransactionBytes: r.Fixed(selected.EndOffset)[selected.StartOffset:], Results: results[:min(len(results), selected.MaxResultCount)],
	}
	if height == f.unreadableHeight.Load() {
		part.TransactionBytes[len(part.TransactionBytes)-1]++
	}
	return part, errors.Join(blockErr, resultsErr)
}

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
		f.Submit([][]byte{transaction.Bytes()}, func([]nodeinfo.Outcome) {}, nodeinfo.SubmitOptions{})
		sender, ids = transaction.Signer(0).Address(), append(ids, transaction.ID())
	}
	f.network.CommitBlock(apitest.BlockOptions{})
	return sender, ids
}

// commitBlocks commits one transfer in each block.
func (f *fixture) commitBlocks(blockCount int) (ids []protocol.TransactionID) {
	for range blockCount {
		_, added := f.commitTransfers(1)
		ids = append(ids, added...)
	}
	return ids
}

// restartIndex loses the memtable, as a crash does.
func (f *fixture) restartIndex() {
	if f.index != nil {
		f.index.Close()
	}
	var err error
	f.index, err = startWithLimits(f.directory, f, slog.New(slog.DiscardHandler), f.limits)
	require.NoError(f.t, err)
	f.t.Cleanup(f.index.Close)
}

// readIDs returns the statement of the zero address from the index itself.
func (f *fixture) readIDs(fromHeight uint64) (ids []protocol.TransactionID) {
	f.t.Helper()
	page, err := f.index.ReadPage(f.t.Context(), nodeinfo.StatementQuery{FromHeight: fromHeight, ToHeight: math.MaxUint64, MaxEntryCount: math.MaxInt})
	require.NoError(f.t, err)
	require.False(f.t, page.HasMore)
	for _, entry := range page.Entries {
		ids = append(ids, entry.Receipt.Result.ID)
	}
	return ids
}

func (f *fixture) listFiles() []string {
	paths, err := filepath.Glob(filepath.Join(f.directory, "*"))
	require.NoError(f.t, err)
	return paths
}

// serveIndex starts the index and an API server.
func (f *fixture) serveIndex() (address string) {
	f.restartIndex()
	server, err := api.NewServer(f.Node, config.API{}, slog.New(slog.DiscardHandler))
	require.NoError(f.t, err)
	server.EnableStatements(f)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	go func() { _ = server.Serve(listener) }()
	f.t.Cleanup(func() { require.NoError(f.t, server.Shutdown(context.Background())) })
	return listener.Addr().String()
}

// newClient returns a client that tries each address once.
func (f *fixture) newClient(addresses ...string) *client.Client {
	ledger, err := client.New(client.Config{Endpoints: addresses, Genesis: f.network.Genesis, RetryTimeout: time.Nanosecond})
	require.NoError(f.t, err)
	f.t.Cleanup(ledger.Close)
	return ledger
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
