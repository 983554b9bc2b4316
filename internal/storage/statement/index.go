// Package statement indexes committed transactions by account.
//
// The index stores positions and block layouts, in immutable tables that each cover a range
// of heights, and in a memtable for the latest heights. A height that none of
// them covers is a gap, whether a crash, a restore, a backfill or a damaged file
// caused it. A query never crosses a gap, and gaps are indexed from the block log.
package statement

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

const retryDelay = 250 * time.Millisecond

// Source is the chain to index. Its methods are called concurrently.
type Source interface {
	GetLastHeader() *protocol.CertifiedHeader
	// GetAcknowledgedHeight returns the highest height whose receipts a client may hold.
	GetAcknowledgedHeight() uint64
	// GetEarliestHeight rises when blocks are pruned and falls when they are backfilled.
	GetEarliestHeight() uint64
	WaitForHeight(ctx context.Context, height uint64) error
	ReadHeader(height uint64) (protocol.CertifiedHeader, error)
	ReadEncodedBlock(height uint64) ([]byte, error)
	ReadResults(height uint64) ([]protocol.Result, error)
	ReadBlockPart(height uint64, selected blocklog.PartRange) (*blocklog.BlockPart, error)
	// MeasureSpareSize returns the bytes that may be written to directory without endangering votes.
	MeasureSpareSize(directory string) (int64, error)
}

type limits struct {
	// A memtable is written at either count, which bounds its memory and the work after a restart.
	maxMemtableKeys, maxMemtableBlocks int
	// maxPageDuration ends a page that has entries, because each may need a disk read.
	// maxEmptyPageDuration ends any other. Both are below a client's call timeout.
	maxPageDuration, maxEmptyPageDuration time.Duration
}

// defaultLimits gives a memtable 23 MB, or 87 s at 3,000 tx/s.
var defaultLimits = limits{
	maxMemtableKeys: 1 << 19, maxMemtableBlocks: 4096,
	maxPageDuration: 500 * time.Millisecond, maxEmptyPageDuration: 2 * time.Second,
}

// Index maps accounts to the positions of their transactions.
type Index struct {
	directory string
	source    Source
	limits    limits
	logger    *slog.Logger
	catalog   catalog
	// flushedHeight divides the heights between the two writers: followChain
	// indexes those above it, and maintainTables the others.
	flushedHeight atomic.Uint64
	stop          context.CancelFunc
	workers       sync.WaitGroup
}

// Start opens the index in directory and keeps it current until Close.
func Start(directory string, source Source, logger *slog.Logger) (*Index, error) {
	return startWithLimits(directory, source, logger, defaultLimits)
}

func startWithLimits(directory string, source Source, logger *slog.Logger, limits limits) (*Index, error) {
	x := &Index{directory: directory, source: source, limits: limits, logger: logger}
	x.flushedHeight.Store(source.GetLastHeader().Header.Height)
	stored, err := x.scanDirectory()
	if err != nil {
		return nil, fmt.Errorf("open the statement index in %s: %w", directory, err)
	}
	ctx, stop := context.WithCancel(context.Background())
	x.stop = stop
	x.workers.Go(func() { x.followChain(ctx) })
	x.workers.Go(func() {
		x.loadTables(ctx, stored)
		x.maintainTables(ctx)
	})
	return x, nil
}

// Close stops indexing. The memtable is not written, so a stop and a crash share one recovery path.
func (x *Index) Close() {
	x.stop()
	x.workers.Wait()
}

// followChain indexes new blocks. What it cannot read or write becomes a gap,
// which maintainTables retries and reports.
func (x *Index) followChain(ctx context.Context) {
	var recent memtable
	for height := x.flushedHeight.Load() + 1; ctx.Err() == nil; {
		if err := x.source.WaitForHeight(ctx, height); err != nil {
			_ = periodic.Sleep(ctx, retryDelay)
			continue
		}
		if err := recent.addBlock(x.source, height); err != nil || x.isFull(&recent) {
			_ = x.flushMemtable(&recent)
			x.flushedHeight.Store(height)
		}
		x.catalog.setRecent(recent)
		height++
	}
}

func (x *Index) isFull(m *memtable) bool {
	return m.keyCount >= x.limits.maxMemtableKeys || len(m.blocks) >= x.limits.maxMemtableBlocks
}

// flushMemtable empties m, even if the write fails.
func (x *Index) flushMemtable(m *memtable) error {
	defer func() { *m = memtable{} }()
	if len(m.blocks) == 0 {
		return nil
	}
	if err := x.prepareWrite(0); err != nil {
		return err
	}
	return x.createTable(m.heightRange, m.lastHash, m.yieldSortedKeys, m.findLayout)
}
