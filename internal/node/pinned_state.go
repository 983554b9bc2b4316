package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"nerova.example/ledger/internal/operations/upgrade"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// pinTimeout is how long an unused pinned state keeps its pages from being reused.
const pinTimeout = 30 * time.Second

// pinnedState is the one past state that another binary may read, to re-execute the block after it.
type pinnedState struct {
	mutex  sync.Mutex
	view   *state.View
	usedAt time.Time
}

// replaceView requires p.mutex.
func (p *pinnedState) replaceView(view *state.View) {
	if p.view != nil {
		p.view.Release()
	}
	p.view, p.usedAt = view, time.Now()
}

func (p *pinnedState) releaseIfIdle(minIdleTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.usedAt) >= minIdleTime {
		p.replaceView(nil)
	}
}

// expirePinnedState runs as a worker, so the view is released before the store closes.
func (n *Node) expirePinnedState() {
	periodic.RunTask(n.loop.lifetime, pinTimeout, func() { n.pinned.releaseIfIdle(pinTimeout) })
	n.pinned.releaseIfIdle(0)
}

// PinNextBlock implements upgrade.Source.
func (n *Node) PinNextBlock(ctx context.Context) (upgrade.CommittedBlock, error) {
	parent, err := n.pinHead()
	if err == nil {
		err = n.WaitForHeight(ctx, parent.Height+1)
	}
	if err != nil {
		return upgrade.CommittedBlock{}, err
	}
	record, err := n.chain.Log().ReadRecord(parent.Height + 1)
	if err != nil {
		return upgrade.CommittedBlock{}, err
	}
	block := &protocol.Block{Header: record.Header, Transactions: record.Transactions}
	return upgrade.CommittedBlock{Parent: parent, Block: block, Results: record.Results}, nil
}

func (n *Node) pinHead() (protocol.Header, error) {
	n.pinned.mutex.Lock()
	defer n.pinned.mutex.Unlock()
	if n.loop.lifetime.Err() != nil {
		return protocol.Header{}, errors.New("the node is stopping")
	}
	head, view := n.chain.AcquireView()
	n.pinned.replaceView(view)
	return head.Header, nil
}

// ProvePinnedKeys implements upgrade.Source. It reads one page at a time, off
// the event loop, so that it takes at most one core from the node.
func (n *Node) ProvePinnedKeys(_ context.Context, height uint64, keys []protocol.Hash) (proofs []*trie.Proof, err error) {
	n.pinned.mutex.Lock()
	defer n.pinned.mutex.Unlock()
	if n.pinned.view == nil || n.pinned.view.Height() != height {
		return nil, fmt.Errorf("the state at height %d is no longer pinned; another check may be running", height)
	}
	n.pinned.usedAt = time.Now()
	proofs = make([]*trie.Proof, len(keys))
	for index, key := range keys {
		if proofs[index], err = n.pinned.view.Prove(key); err != nil {
			return nil, err
		}
	}
	return proofs, nil
}
