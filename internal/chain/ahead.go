package chain

import (
	"slices"

	"nerova.example/ledger/internal/rules"
	"nerova.example/ledger/protocol"
)

// executionAhead is the result of the rules for a block whose parent was not yet committed.
type executionAhead struct {
	*rules.Execution
	transactions protocol.Transactions
}

// ExecuteAhead applies the rules to child while its parent is being committed. A
// later Execute of that block then only checks for replays and hashes the state.
// Any error is left for Execute to find.
func (c *Chain) ExecuteAhead(parent *Executed, child *protocol.Block) {
	head, view := c.AcquireView()
	defer view.Release()
	if head.Hash != parent.Hash && head.Hash != parent.Header.ParentHash {
		return
	}
	reader := pendingState{committed: view, writes: make(map[protocol.Hash][]byte, len(parent.Writes))}
	for _, write := range parent.Writes {
		reader.writes[write.Key] = write.Value
	}
	input := buildInput(child)
	input.Parent = parent.Header
	if execution, err := c.registry.Execute(parent.System, reader, input); err == nil {
		c.ahead.Store(&executionAhead{execution, child.Transactions})
	}
}

// applyRules uses the result of ExecuteAhead, once, if its inputs were identical.
func (c *Chain) applyRules(parent *Head, reader rules.StateReader, input rules.Input) (*rules.Execution, error) {
	if ahead := c.ahead.Swap(nil); ahead != nil {
		if header := ahead.Header; header.ParentHash == parent.Hash && header.TimeMs == input.TimeMs && header.NextVersion == input.NextVersion &&
			header.ProposerIndex == input.ProposerIndex && slices.Equal(ahead.transactions, input.Transactions) {
			return ahead.Execution, nil
		}
	}
	return c.registry.Execute(parent.System, reader, input)
}

// pendingState is a committed state with one more block's writes.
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
