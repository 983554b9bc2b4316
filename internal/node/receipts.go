package node

import (
	"sync"

	"nerova.example/ledger/internal/blocklog"
	"nerova.example/ledger/protocol"
)

// maxCachedResults bounds the results of old blocks in memory, about 60 MB. An
// arbitrary block is evicted beyond it.
const maxCachedResults = 500_000

// blockReceipts builds the receipts of one committed block.
type blockReceipts struct {
	header  *protocol.CertifiedHeader
	results []protocol.Result
	tree    *protocol.MerkleTree
}

func (b *blockReceipts) buildReceipt(index int) *protocol.Receipt {
	return &protocol.Receipt{Result: b.results[index], Index: uint32(index), Path: b.tree.BuildPath(index), Block: b.header}
}

// receiptReader finds the receipts of earlier blocks. It rebuilds one tree at a
// time, so that a burst of resubmissions cannot occupy every core.
type receiptReader struct {
	log         *blocklog.Log
	mutex       sync.Mutex
	blocks      map[uint64]*blockReceipts
	resultCount int
}

func newReceiptReader(log *blocklog.Log) *receiptReader {
	return &receiptReader{log: log, blocks: map[uint64]*blockReceipts{}}
}

// findReceipt returns nil if no retained block holds the transaction.
func (r *receiptReader) findReceipt(id protocol.TransactionID) (*protocol.Receipt, error) {
	location, found, err := r.log.FindTransaction(id)
	if err != nil || !found {
		return nil, err
	}
	block, err := r.loadBlock(location.Height)
	if err != nil {
		return nil, err
	}
	return block.buildReceipt(int(location.Index)), nil
}

func (r *receiptReader) loadBlock(height uint64) (*blockReceipts, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if block := r.blocks[height]; block != nil {
		return block, nil
	}
	header, err := r.log.ReadHeader(height)
	if err != nil {
		return nil, err
	}
	results, err := r.log.ReadResults(height)
	if err != nil {
		return nil, err
	}
	r.resultCount += len(results)
	for evictedHeight, evicted := range r.blocks {
		if r.resultCount <= maxCachedResults {
			break
		}
		r.resultCount -= len(evicted.results)
		delete(r.blocks, evictedHeight)
	}
	r.blocks[height] = &blockReceipts{header: &header, results: results, tree: protocol.NewReceiptsTree(results)}
	return r.blocks[height], nil
}
