package node

import (
	"sync"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

const (
	// maxCachedResults bounds the results of old blocks in memory, about 60 MB. An
	// arbitrary block is evicted beyond it.
	maxCachedResults = 500_000
	// The latest exemptBlockCount blocks, and those of the last defaultExemptDurationMs, are always loaded, because failover needs them.
	exemptBlockCount        = 16
	defaultExemptDurationMs = 16_000
	// The latest retainedBlockCount blocks need no loading.
	retainedBlockCount = 3
)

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
	log              *blocklog.Log
	fork             *forkCheckpoint
	exemptDurationMs uint64
	// loadMutex is held during disk reads, and mutex is not.
	loadMutex, mutex sync.Mutex
	blocks           map[uint64]*blockReceipts
	resultCount      int
}

func newReceiptReader(log *blocklog.Log, fork *forkCheckpoint) *receiptReader {
	return &receiptReader{log: log, fork: fork, exemptDurationMs: defaultExemptDurationMs, blocks: map[uint64]*blockReceipts{}}
}

// findReceipt returns nil if no retained block holds the transaction.
func (r *receiptReader) findReceipt(id protocol.TransactionID, allowLoad nodeinfo.BlockLoadLimit) (*protocol.Receipt, error) {
	location, found, err := r.log.FindCachedTransaction(id, func(candidate blocklog.Location) bool {
		block := r.findCachedBlock(candidate.Height)
		return block != nil && int(candidate.Index) < len(block.results) && block.results[candidate.Index].ID == id
	})
	if err != nil || !found {
		return nil, err
	}
	if err := r.fork.checkHeight(location.Height); err != nil {
		return nil, err
	}
	block, err := r.loadBlock(location.Height, allowLoad)
	if err != nil {
		return nil, err
	}
	return block.buildReceipt(int(location.Index)), nil
}

// countLoadedResults counts each signature as a result, because the certificate is most of a small block.
func countLoadedResults(block *protocol.CertifiedHeader) int {
	return int(block.Header.TransactionCount) + len(block.Certificate.Signatures)
}

func (r *receiptReader) findCachedBlock(height uint64) *blockReceipts {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.blocks[height]
}

func (r *receiptReader) loadBlock(height uint64, allowLoad nodeinfo.BlockLoadLimit) (*blockReceipts, error) {
	if block := r.findCachedBlock(height); block != nil {
		return block, nil
	}
	r.loadMutex.Lock()
	defer r.loadMutex.Unlock()
	if block := r.findCachedBlock(height); block != nil {
		return block, nil
	}
	header, err := r.log.ReadHeader(height)
	if err != nil {
		return nil, err
	}
	if allowLoad != nil && !r.isExempt(header.Header) && !allowLoad(countLoadedResults(&header)) {
		return nil, &protocol.Refusal{Code: protocol.RefusalOverloaded, Message: "this node is reading too many old blocks", RetryAfter: time.Second}
	}
	results, err := r.log.ReadResults(height)
	if err != nil {
		return nil, err
	}
	block := &blockReceipts{header: &header, results: results, tree: protocol.NewReceiptsTree(results)}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.insertBlock(block)
	return block, nil
}

func (r *receiptReader) isExempt(header protocol.Header) bool {
	lastHeight := r.log.Height()
	if header.Height+exemptBlockCount > lastHeight {
		return true
	}
	last, err := r.log.ReadHeader(lastHeight)
	return err == nil && header.TimeMs+r.exemptDurationMs > last.Header.TimeMs
}

// addLatestBlock keeps the tree that execution has built, for the clients that fail over from other nodes.
func (r *receiptReader) addLatestBlock(block *blockReceipts) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.evictBlock(block.header.Header.Height - retainedBlockCount)
	r.insertBlock(block)
}

// insertBlock and evictBlock require the mutex.
func (r *receiptReader) insertBlock(block *blockReceipts) {
	r.evictBlock(block.header.Header.Height)
	r.resultCount += countLoadedResults(block.header)
	for height := range r.blocks {
		if r.resultCount <= maxCachedResults {
			break
		}
		r.evictBlock(height)
	}
	r.blocks[block.header.Header.Height] = block
}

func (r *receiptReader) evictBlock(height uint64) {
	if block := r.blocks[height]; block != nil {
		r.resultCount -= countLoadedResults(block.header)
		delete(r.blocks, height)
	}
}
