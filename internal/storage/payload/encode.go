// Package payload encodes the transactions of a block for storage, on all cores.
package payload

import (
	"slices"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/platform/prefetch"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// chunkLength is the number of transactions whose encoding outweighs starting a goroutine.
	chunkLength = 2048
	// prefetchDistance transactions are loaded ahead, because each may have its own allocation.
	prefetchDistance = 8
	// countSize is the size of the length prefix of the list, and of each transaction.
	countSize = 4
)

// WriteTransactions appends the same bytes to w as transactions.EncodeTo.
func WriteTransactions(w *codec.Writer, transactions protocol.Transactions) {
	chunks := slices.Collect(slices.Chunk(transactions, chunkLength))
	// offsets[i+1] is first the size of chunk i, and then its end in w.
	offsets := make([]int, len(chunks)+1)
	forEachIndex(len(chunks), func(index int) { offsets[index+1] = chunks[index].ComputeSize() - countSize })
	w.Uint32(uint32(len(transactions)))
	offsets[0] = len(*w)
	for index := range chunks {
		offsets[index+1] += offsets[index]
	}
	endOffset := offsets[len(chunks)]
	*w = slices.Grow(*w, endOffset-len(*w))[:endOffset]
	forEachIndex(len(chunks), func(index int) {
		chunk, part := chunks[index], (*w)[offsets[index]:offsets[index]:offsets[index+1]]
		for position, transaction := range chunk {
			prefetch.Bytes(chunk[min(position+prefetchDistance, len(chunk)-1)].Bytes())
			part.Bytes(transaction.Bytes())
		}
	})
}

func forEachIndex(count int, work func(index int)) {
	_ = parallel.ForEachRange(count, 1, func(start, end int) error {
		for index := start; index < end; index++ {
			work(index)
		}
		return nil
	})
}
