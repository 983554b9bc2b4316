package statement

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// maxCachedTransactions is about 60 MB. Arbitrary blocks are evicted beyond it.
const maxCachedTransactions = protocol.MaxBlockTransactions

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

func (c *blockCache) readEntry(ctx context.Context, key positionKey) (nodeinfo.StatementEntry, error) {
	height, index := decodeKey(key)
	block, err := c.loadBlock(ctx, height)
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

func readBlock(source Source, height uint64) (*protocol.CertifiedHeader, protocol.Transactions, error) {
	encoded, err := source.ReadEncodedBlock(height)
	if err != nil {
		return nil, nil, err
	}
	r := codec.NewReader(encoded)
	header, transactions := protocol.ReadCertifiedHeader(r), protocol.ReadTransactions(r)
	return &header, transactions, r.Finish()
}
