package chain

import (
	"fmt"
	"slices"

	"nerova.example/ledger/internal/ledger/conservation"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/platform/hashset"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
)

// A range ends with the block that reaches either count. It ends earlier if it exceeds the execution budget.
// journal/restart-time.md has the measurements.
const (
	maxRangeTransactionCount = 30_000
	maxRangeBlockCount       = 320
)

// rangeCachePercent of the leaf cache holds the leaves of a range, and leaves as much for those that are read ahead.
const rangeCachePercent = 42

// Range is consecutive committed blocks, executed with one update of the state. That reads all
// their keys in one pass and copies each branch once, but checks only the last state root.
type Range struct {
	Blocks []*Executed
	update *state.Update
}

// CertifiedBlock is a block with its commit certificate.
type CertifiedBlock struct {
	Block       *protocol.Block
	Certificate *protocol.VerifiedCertificate
}

// CanExtendRange reports whether a range may hold another block after blocks.
func (c *Chain) CanExtendRange(blocks []*protocol.Block) bool {
	transactionCount := 0
	for _, block := range blocks {
		if transactionCount += len(block.Transactions); block.Header.IsTransition() {
			return false
		}
	}
	return transactionCount < maxRangeTransactionCount && len(blocks) < maxRangeBlockCount
}

// GetReadAheadCapacity returns how many leaves the uncommitted blocks may read ahead in total, or zero if ReadAhead gains nothing.
func (c *Chain) GetReadAheadCapacity() int {
	return c.store.GetReadAheadCapacity() * 2 * rangeCachePercent / 100
}

// ReadAhead caches the state that committed blocks under system read, and estimates the leaves that this takes.
func (c *Chain) ReadAhead(system *rules.System, blocks []*protocol.Block) (leafCount int) {
	var keys []protocol.Hash
	for _, block := range blocks {
		keys = append(keys, c.registry.Prepare(system, block.Transactions)...)
	}
	c.store.ReadAhead(keys)
	return c.store.CountLeafReads(keys)
}

// ValidateRange is Validate for consecutive blocks with commit certificates.
// It executes as many of blocks as fit the execution budget, and at least one.
func (c *Chain) ValidateRange(parent *Head, blocks []*protocol.Block) (executed *Range, err error) {
	err = parallel.RunTasks(isLarge(blocks[0].Transactions), func() error {
		return c.checkRangeUncommitted(parent, blocks)
	}, func() (err error) {
		var transactions protocol.Transactions
		for _, block := range blocks {
			transactions = append(transactions, block.Transactions...)
		}
		if _, err = collectDigests(transactions); err == nil {
			executed, err = c.executeRange(parent, blocks)
		}
		return err
	})
	return executed, err
}

func (c *Chain) checkRangeUncommitted(parent *Head, blocks []*protocol.Block) error {
	for _, block := range blocks {
		if err := c.checkUncommitted(parent, block.Header.TimeMs, block.Transactions); err != nil {
			return err
		}
	}
	return nil
}

// executeRange starts each error but ErrStaleParent with the heights at fault.
func (c *Chain) executeRange(parent *Head, blocks []*protocol.Block) (*Range, error) {
	head, view := c.AcquireView()
	defer view.Release()
	if head != parent {
		return nil, ErrStaleParent
	}
	blocks, keys := c.selectWithinBudget(parent.System, blocks)
	reserved := &reservation{chain: c}
	defer reserved.release()
	if err := reserved.acquireMemory(&prefix{parent: parent}, len(keys.Hashes())); err != nil {
		return nil, err
	}
	batch := view.NewBatch()
	batch.IsCatchingUp = true
	defer batch.Release()
	pending, err := loadPendingState(batch, keys)
	if err != nil {
		return nil, fmt.Errorf("heights from %d: %w", view.Height()+1, err)
	}
	executed, header, system := &Range{}, parent.Header, parent.System
	for _, block := range blocks {
		child, err := c.executeUnhashed(header, system, pending, block)
		if err != nil {
			return nil, fmt.Errorf("height %d: %w", block.Header.Height, err)
		}
		executed.Blocks, header, system = append(executed.Blocks, child), child.Header, child.System
	}
	if executed.update, err = batch.Stage(pending.listWrites()); err == nil && executed.update.Root() != header.StateRoot {
		err = fmt.Errorf("%w: local state root %s, header %s", ErrResultMismatch, executed.update.Root(), header.StateRoot)
	}
	if err != nil {
		return nil, fmt.Errorf("heights %d to %d: %w", view.Height()+1, header.Height, err)
	}
	return executed, nil
}

// selectWithinBudget returns the prefix of blocks that fits the execution budget and the leaf cache, or the first block, with its keys.
func (c *Chain) selectWithinBudget(system *rules.System, blocks []*protocol.Block) ([]*protocol.Block, *hashset.Set) {
	keys := make([][]protocol.Hash, len(blocks))
	_ = parallel.ForEachRange(len(blocks), 1, func(start, end int) error {
		for index := start; index < end; index++ {
			keys[index] = c.registry.Prepare(system, blocks[index].Transactions)
		}
		return nil
	})
	allKeys, budget := slices.Concat(keys...), c.computeBudget()
	distinctKeys, leafCount, capacity := hashset.NewIn(allKeys), 0, c.store.GetReadAheadCapacity()
	for index, blockKeys := range keys {
		maxKeyCount := len(distinctKeys.Hashes()) + len(blockKeys)
		leafCount += c.store.CountLeafReads(blockKeys)
		exceedsBudget := estimateExecutionSize(c.store.EstimateUpdateSize(maxKeyCount), maxKeyCount) > budget
		exceedsCache := capacity > 0 && leafCount > capacity*rangeCachePercent/100
		if index > 0 && (exceedsBudget || exceedsCache) {
			return blocks[:index], distinctKeys
		}
		distinctKeys.InsertAll(blockKeys)
	}
	return blocks, distinctKeys
}

// executeUnhashed adds the writes of block to pending, and checks its header but for the state root.
func (c *Chain) executeUnhashed(parent protocol.Header, system *rules.System, pending *pendingState, block *protocol.Block) (*Executed, error) {
	header, auditor := block.Header, conservation.NewAuditor(pending, block.Transactions, 0)
	executed := &Executed{Transactions: block.Transactions, Hash: header.ComputeHash()}
	if err := parallel.RunTasks(isLarge(block.Transactions), func() (err error) {
		executed.Execution, err = c.registry.Execute(system, auditor, rules.Input{
			Parent: parent, TimeMs: header.TimeMs, ProposerIndex: header.ProposerIndex, NextVersion: header.NextVersion, Transactions: block.Transactions,
		})
		return err
	}, func() error {
		auditor.Prepare()
		return nil
	}); err != nil {
		return nil, err
	}
	if executed.Header.StateRoot = header.StateRoot; executed.Header.ComputeHash() != executed.Hash {
		return nil, fmt.Errorf("%w: local receipts root %s, header %s", ErrResultMismatch, executed.Header.ReceiptsRoot, header.ReceiptsRoot)
	}
	return executed, parallel.RunTasks(isLarge(block.Transactions), func() error {
		pending.addWrites(executed.Writes)
		return nil
	}, func() error {
		executed.Violation = auditor.CheckChanges(system, &executed.Changes)
		return nil
	})
}

// CommitRange is Commit for a result of ValidateRange. It returns the head after each
// block, of which only the last has a state.
func (c *Chain) CommitRange(executed *Range, certificates []*protocol.VerifiedCertificate) (heads []*Head, err error) {
	head := c.Head()
	for index, block := range executed.Blocks {
		requireCommit(head, block, certificates[index])
		if head, err = c.appendBlock(block, certificates[index]); err != nil {
			return nil, err
		}
		heads = append(heads, head)
	}
	return heads, c.advanceHead(executed.Blocks[len(heads)-1], executed.update, head)
}
