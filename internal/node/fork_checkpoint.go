package node

import (
	"sync/atomic"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

// forkCheckpoint withholds the blocks after a fork from clients until the log leads to the
// operator's checkpoint. Certificates cannot distinguish the abandoned chain from the kept one.
type forkCheckpoint struct {
	settings    config.Sync
	log         *blocklog.Log
	isConfirmed atomic.Bool
}

// checkChain returns nil if no fork is configured, or the log has reached the checkpoint without contradicting it.
func (c *forkCheckpoint) checkChain() *protocol.Refusal {
	if c.settings.CheckpointCommonHeight == 0 || c.isConfirmed.Load() {
		return nil
	}
	if height := c.settings.CheckpointHeight; height <= c.log.Height() {
		// As in catchup.Comparer, a pruned or skipped block contradicts nothing.
		if stored, err := c.log.ReadHeader(height); err != nil || stored.Header.ComputeHash() == *c.settings.CheckpointBlockHash {
			c.isConfirmed.Store(true)
			return nil
		}
	}
	return protocol.NewRefusal(protocol.RefusalUnavailable, "this node's blocks after height %d may be abandoned, because it lacks the block of its checkpoint at height %d",
		c.settings.CheckpointCommonHeight, c.settings.CheckpointHeight)
}

// checkHeight returns a refusal if the block at height may be abandoned.
func (c *forkCheckpoint) checkHeight(height uint64) error {
	if refusal := c.checkChain(); refusal != nil && height > c.settings.CheckpointCommonHeight {
		return refusal
	}
	return nil
}

// readForClient applies read to height, unless that block may be abandoned.
func readForClient[T any](n *Node, height uint64, read func(height uint64) (T, error)) (value T, err error) {
	if err := n.fork.checkHeight(height); err != nil {
		return value, err
	}
	return refuseIfUnreadable(read(height))
}
