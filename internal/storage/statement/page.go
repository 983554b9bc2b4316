package statement

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

const (
	// maxPageDuration ends a page early, because each entry may need another
	// block to be read and hashed. It is well below a client's call timeout.
	maxPageDuration = 500 * time.Millisecond
	pollInterval    = 2 * time.Millisecond
	// maxCachedTransactions is about 60 MB. Arbitrary blocks are evicted beyond it.
	maxCachedTransactions = protocol.MaxBlockTransactions
)

// ReadPage returns at least one entry if query matches any.
func (x *Index) ReadPage(ctx context.Context, query nodeinfo.StatementQuery) (*nodeinfo.StatementPage, error) {
	if err := x.waitForHeight(ctx, query.MinHeight); err != nil {
		return nil, err
	}
	// After a restore, the index may be ahead of the block log.
	page := &nodeinfo.StatementPage{
		EarliestHeight: x.source.GetEarliestHeight(), LatestHeight: min(x.indexedHeight.Load(), x.source.GetLastHeader().Header.Height),
	}
	fromHeight, toHeight := cmp.Or(query.FromHeight, page.EarliestHeight), min(query.ToHeight, page.LatestHeight)
	if fromHeight < page.EarliestHeight {
		return nil, protocol.NewRefusal(protocol.RefusalPruned, "from_height is %d, the node's earliest height is %d", fromHeight, page.EarliestHeight)
	} else if fromHeight > toHeight {
		return page, nil
	}
	lowerBound, upperBound := encodeKey(query.Address, fromHeight, query.FromIndex), encodeKey(query.Address, toHeight, math.MaxUint32)
	keys, err := x.database.NewIter(&pebble.IterOptions{LowerBound: lowerBound[:], UpperBound: upperBound[:]})
	if err != nil {
		return nil, err
	}
	defer keys.Close()
	deadline := time.Now().Add(maxPageDuration)
	for keys.First(); keys.Valid(); keys.Next() {
		if page.HasMore = len(page.Entries) == query.MaxEntryCount || (len(page.Entries) > 0 && time.Now().After(deadline)); page.HasMore {
			break
		}
		entry, err := x.readEntry(ctx, keys.Key())
		if err != nil {
			return nil, err
		}
		page.Entries = append(page.Entries, entry)
	}
	return page, keys.Error()
}

func (x *Index) waitForHeight(ctx context.Context, height uint64) error {
	if err := x.source.WaitForHeight(ctx, height); err != nil {
		return err
	}
	for x.indexedHeight.Load() < height {
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (x *Index) readEntry(ctx context.Context, key []byte) (nodeinfo.StatementEntry, error) {
	if len(key) != len(positionKey{}) {
		return nodeinfo.StatementEntry{}, fmt.Errorf("the statement index has a key of %d bytes, expected %d", len(key), len(positionKey{}))
	}
	height, index := decodeKey(key)
	block, err := x.blocks.loadBlock(ctx, height)
	if err != nil {
		return nodeinfo.StatementEntry{}, err
	}
	if int(index) >= len(block.transactions) {
		return nodeinfo.StatementEntry{}, fmt.Errorf("the statement index names index %d of height %d, which has %d transactions",
			index, height, len(block.transactions))
	}
	// Without the copy, a page would retain one whole block per entry.
	transaction, err := protocol.DecodeTransaction(bytes.Clone(block.transactions[index].Bytes()))
	receipt := &protocol.Receipt{Result: block.results[index], Index: index, Path: block.tree.BuildPath(int(index)), Block: block.header}
	return nodeinfo.StatementEntry{Transaction: transaction, Receipt: receipt}, err
}

type cachedBlock struct {
	header       *protocol.CertifiedHeader
	transactions protocol.Transactions
	results      []protocol.Result
	tree         *protocol.MerkleTree
}

// blockCache loads one block at a time, so that queries cannot occupy every core.
type blockCache struct {
	source Source
	// blocks maps heights to *cachedBlock. A hit does not wait for a load.
	blocks sync.Map
	// loadSlot guards transactionCount and the writes to blocks.
	loadSlot         chan struct{}
	transactionCount int
}

func newBlockCache(source Source) *blockCache {
	return &blockCache{source: source, loadSlot: make(chan struct{}, 1)}
}

func (c *blockCache) loadBlock(ctx context.Context, height uint64) (*cachedBlock, error) {
	if block, isCached := c.blocks.Load(height); isCached {
		return block.(*cachedBlock), nil
	}
	select {
	case c.loadSlot <- struct{}{}:
		defer func() { <-c.loadSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if block, isCached := c.blocks.Load(height); isCached {
		return block.(*cachedBlock), nil
	}
	header, transactions, err := readBlock(c.source, height)
	if err != nil {
		return nil, err
	}
	results, err := c.source.ReadResults(height)
	if err != nil {
		return nil, err
	}
	c.transactionCount += len(transactions)
	for evictedHeight, evicted := range c.blocks.Range {
		if c.transactionCount <= maxCachedTransactions {
			break
		}
		c.transactionCount -= len(evicted.(*cachedBlock).transactions)
		c.blocks.Delete(evictedHeight)
	}
	block := &cachedBlock{header: header, transactions: transactions, results: results, tree: protocol.NewReceiptsTree(results)}
	c.blocks.Store(height, block)
	return block, nil
}
