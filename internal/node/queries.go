package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// GetPoolOccupancy returns the number of pending transactions and its current limit.
func (n *Node) GetPoolOccupancy() (count, limit int) { return n.pool.GetOccupancy() }

// GetSystem returns the system state after the last committed block.
func (n *Node) GetSystem() *rules.System { return n.chain.Head().System }

// GetHead returns the last committed header and the system state after it.
func (n *Node) GetHead() (protocol.Header, *rules.System) {
	head := n.chain.Head()
	return head.Header, head.System
}

// GetLastHeader returns the last committed header.
func (n *Node) GetLastHeader() *protocol.CertifiedHeader { return n.chain.Head().CertifiedHeader }

// GetAcknowledgedHeight returns the height of the latest receipts, which can be one above the last header.
func (n *Node) GetAcknowledgedHeight() uint64 { return n.acknowledgedHeight.Load() }

// GetGenesis returns the checkpoint at height 0.
func (n *Node) GetGenesis() protocol.Checkpoint { return n.chain.Genesis() }

// ProveKey returns a proof of key in the latest state, once that is at least at
// minHeight. It refuses rather than present an old state as current.
func (n *Node) ProveKey(ctx context.Context, key protocol.Hash, minHeight uint64) (*trie.Proof, *protocol.CertifiedHeader, error) {
	proofs, block, err := n.ProveKeys(ctx, []protocol.Hash{key}, minHeight)
	if err != nil {
		return nil, nil, err
	}
	return proofs[0], block, nil
}

// ProveKeys is ProveKey for several keys in one state.
func (n *Node) ProveKeys(ctx context.Context, keys []protocol.Hash, minHeight uint64) ([]*trie.Proof, *protocol.CertifiedHeader, error) {
	if refusal := n.checkAvailability(); refusal != nil {
		return nil, nil, refusal
	}
	if err := n.WaitForHeight(ctx, max(minHeight, n.acknowledgedHeight.Load())); err != nil {
		return nil, nil, err
	}
	head, view := n.chain.AcquireView()
	defer view.Release()
	proofs := make([]*trie.Proof, len(keys))
	for index, key := range keys {
		var err error
		if proofs[index], err = view.Prove(key); err != nil {
			n.stopIfCorrupt(err)
			return nil, nil, err
		}
	}
	return proofs, head.CertifiedHeader, nil
}

// WaitForHeight returns once height is committed. It refuses if the node stops
// being current first, so that the client moves to another node.
func (n *Node) WaitForHeight(ctx context.Context, height uint64) error {
	const availabilityCheckInterval = time.Second
	for {
		nextCommit := *n.nextCommit.Load()
		if n.chain.Head().Header.Height >= height {
			return nil
		}
		if refusal := n.checkAvailability(); refusal != nil {
			return refusal
		}
		select {
		case <-nextCommit:
		case <-time.After(availabilityCheckInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ReadHeader returns the certified header at height.
func (n *Node) ReadHeader(height uint64) (protocol.CertifiedHeader, error) {
	if height == 0 {
		return n.chain.Genesis().CertifiedHeader, nil
	}
	return readForClient(n, height, n.chain.Log().ReadHeader)
}

// ReadEncodedBlock returns the certified header and the transactions at height, encoded.
func (n *Node) ReadEncodedBlock(height uint64) ([]byte, error) {
	return readForClient(n, height, n.chain.Log().ReadEncodedBlock)
}

// GetEarliestHeight returns the first height whose transactions the node holds.
func (n *Node) GetEarliestHeight() uint64 { return n.chain.Log().EarliestHeight() }

// ReadResults returns the results of the block at height.
func (n *Node) ReadResults(height uint64) ([]protocol.Result, error) {
	return readForClient(n, height, n.chain.Log().ReadResults)
}

// ReadBlockPart returns a part of the block at height, which the caller must verify.
func (n *Node) ReadBlockPart(height uint64, selected blocklog.PartRange) (*blocklog.BlockPart, error) {
	return readForClient(n, height, func(height uint64) (*blocklog.BlockPart, error) { return n.chain.Log().ReadBlockPart(height, selected) })
}

// ReadRecord returns the block at height with its results.
func (n *Node) ReadRecord(height uint64) (*blocklog.Record, error) {
	return readForClient(n, height, n.chain.Log().ReadRecord)
}

// ReadTransitions returns up to maxCount changes of validator set or version above afterHeight.
func (n *Node) ReadTransitions(afterHeight uint64, maxCount int) ([]protocol.Checkpoint, error) {
	transitions, err := refuseIfUnreadable(n.chain.Log().ReadTransitions(afterHeight, maxCount))
	if len(transitions) > 0 {
		if err := n.fork.checkHeight(transitions[len(transitions)-1].Header.Height); err != nil {
			return nil, err
		}
	}
	return transitions, err
}

// refuseIfUnreadable sends the client to another node for a block that is pruned or damaged here.
func refuseIfUnreadable[T any](value T, err error) (T, error) {
	if pruned, isPruned := errors.AsType[*blocklog.PrunedError](err); isPruned {
		err = protocol.NewRefusal(protocol.RefusalPruned, "%v", pruned)
	} else if errors.Is(err, blocklog.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", protocol.NewRefusal(protocol.RefusalUnavailable, "this node's copy of a block is damaged"), err)
	}
	return value, err
}
