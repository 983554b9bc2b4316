package node

import (
	"nerova.example/ledger/internal/blocklog"
	"nerova.example/ledger/internal/node/nodeinfo"
	"nerova.example/ledger/protocol"
)

// FindTransaction is Watch for one ID, without waiting.
func (n *Node) FindTransaction(id protocol.TransactionID) nodeinfo.TransactionState {
	// A transaction leaves the pool after it enters the log, so this order cannot miss it.
	isInPool, entry := n.pool.Contains(id), submission{id: id}
	n.lookUpOutcome(&entry, n.chain.Head(), n.checkAvailability())
	return nodeinfo.TransactionState{Receipt: entry.Receipt, Refusal: entry.Refusal, IsPending: isInPool && entry.isUndecided()}
}

// ReadRecord returns the block at height with its results.
func (n *Node) ReadRecord(height uint64) (*blocklog.Record, error) {
	return refuseIfPruned(n.chain.Log().ReadRecord(height))
}

// GetBlockLatency returns the measurements of a recent block that this process committed.
func (n *Node) GetBlockLatency(height uint64) nodeinfo.BlockLatency {
	return n.metrics.latency.getBlockLatency(height)
}
