package node

import (
	"errors"
	"sync/atomic"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

// headerReader is the part of *blocklog.Log that a forkCheckpoint reads.
type headerReader interface {
	Height() uint64
	ReadHeader(height uint64) (protocol.CertifiedHeader, error)
}

// forkCheckpoint withholds the blocks after a fork from clients until the log leads to the
// operator's checkpoint. Certificates cannot distinguish the abandoned chain from the kept one.
type forkCheckpoint struct {
	settings    config.Sync
	log         headerReader
	isConfirmed atomic.Bool
}

// checkChain returns nil if no fork is configured, or the log has reached the checkpoint without contradicting it.
func (c *forkCheckpoint) checkChain() *protocol.Refusal {
	if c.settings.CheckpointCommonHeight == 0 || c.isConfirmed.Load() {
		return nil
	}
	if height := c.settings.CheckpointHeight; height <= c.log.Height() {
		// As in catchup.Comparer, a pruned or skipped block contradicts nothing.
		stored, err := c.log.ReadHeader(height)
		if errors.Is(err, blocklog.ErrPruned) || (err == nil && stored.Header.ComputeHash() == *c.settings.CheckpointBlockHash) {
			c.isConfirmed.Store(true)
			return nil
		}
		if err != nil {
			return protocol.NewRefusal(protocol.RefusalUnavailable, "this node cannot read the block of its checkpoint at height %d", height)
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
