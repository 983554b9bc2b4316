package nodeinfo

import (
	"time"

	"nerova.example/ledger/protocol"
)

// RecentBlockCount is the number of heights for which a node keeps a BlockLatency: five minutes of 100 ms blocks.
const RecentBlockCount = 3000

// BlockLatency holds a node's own measurements of one block. Zero means not measured.
type BlockLatency struct {
	// Commit runs from the proposer's cutoff until the block is durable.
	Commit time.Duration
	// ReceiptMedian and ReceiptP99 run from admission at this node to the receipt.
	ReceiptMedian, ReceiptP99 time.Duration
}

// TransactionState is what a node knows about one transaction ID.
type TransactionState struct {
	// Receipt is nil unless a retained block holds the transaction.
	Receipt *protocol.Receipt
	// IsPending means that this node has admitted it and awaits its block.
	IsPending bool
	// Refusal is the answer that a client who waits for the ID gets at once, if any.
	Refusal *protocol.Refusal
}
