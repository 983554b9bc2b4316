package chain

import (
	"bytes"
	"fmt"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// maxReplayKeyCount bounds the memory of a long replay, such as one from genesis.
const maxReplayKeyCount = 500_000

// pendingState is a committed state with the writes of later blocks.
type pendingState struct {
	committed rules.StateReader
	writes    map[protocol.Hash][]byte
}

func (s pendingState) GetMany(keys []protocol.Hash) ([][]byte, error) {
	values, err := s.committed.GetMany(keys)
	for index := range values {
		if value, isWritten := s.writes[keys[index]]; isWritten {
			values[index] = value
		}
	}
	return values, err
}

// replayBlocks executes the next blocks of the log and hashes the state once, after
// the last. This node checked the roots in between when it committed them.
func (c *Chain) replayBlocks() error {
	head, view := c.AcquireView()
	defer view.Release()
	pending := pendingState{committed: view, writes: map[protocol.Hash][]byte{}}
	for c.canReplayAfter(head) && len(pending.writes) < maxReplayKeyCount {
		child, err := c.replayBlock(head, pending)
		if err != nil {
			return fmt.Errorf("replay height %d: %w", head.Header.Height+1, err)
		}
		head = child
	}
	writes := make([]trie.Entry, 0, len(pending.writes))
	for key, value := range pending.writes {
		writes = append(writes, trie.Entry{Key: key, Value: value})
	}
	update, err := view.Stage(writes)
	if err == nil && update.Root() != head.Header.StateRoot {
		err = fmt.Errorf("%w: local state root %s, header %s", ErrResultMismatch, update.Root(), head.Header.StateRoot)
	} else if err == nil {
		c.setHead(head)
		err = c.store.CommitBlocks(update, int(head.Header.Height-view.Height()))
	}
	if err != nil {
		return fmt.Errorf("replay heights %d to %d: %w", view.Height()+1, head.Header.Height, err)
	}
	return nil
}

func (c *Chain) canReplayAfter(head *Head) bool {
	return head.Header.Height < c.log.Height() && c.registry.CheckSupport(head.System) == nil
}

// replayBlock adds the writes of parent's child to pending, and checks its header but for the state root.
func (c *Chain) replayBlock(parent *Head, pending pendingState) (*Head, error) {
	record, err := c.log.ReadRecord(parent.Header.Height + 1)
	if err != nil {
		return nil, err
	}
	header := record.Header
	execution, err := c.registry.Execute(parent.System, pending, rules.Input{
		Parent: parent.Header, TimeMs: header.TimeMs, ProposerIndex: header.ProposerIndex, NextVersion: header.NextVersion, Transactions: record.Transactions,
	})
	if err != nil {
		return nil, err
	}
	hash := header.ComputeHash()
	if execution.Header.StateRoot = header.StateRoot; execution.Header.ComputeHash() != hash {
		return nil, fmt.Errorf("%w: local receipts root %s, header %s", ErrResultMismatch, execution.Header.ReceiptsRoot, header.ReceiptsRoot)
	}
	for _, write := range execution.Writes {
		pending.writes[write.Key] = bytes.Clone(write.Value)
	}
	return &Head{CertifiedHeader: new(record.CertifiedHeader), Hash: hash, System: execution.System}, nil
}
