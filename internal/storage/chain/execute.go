package chain

import (
	"errors"
	"fmt"
	"time"

	"nerova.example/ledger/internal/ledger/conservation"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/platform/hashset"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
)

// minConcurrentCount is the number of transactions whose checks outweigh starting a goroutine.
const minConcurrentCount = 512

var (
	// ErrStaleParent means that another block was committed before the execution began.
	ErrStaleParent = errors.New("parent is no longer the head")
	// ErrResultMismatch means that local execution does not reproduce a block's header.
	ErrResultMismatch = errors.New("execution result differs from the header")
)

// Executed is a block with its locally computed header and uncommitted state changes.
type Executed struct {
	*rules.Execution
	Transactions protocol.Transactions
	Hash         protocol.Hash
	// Violation is nil unless the execution creates or destroys money, which forbids a vote for the block.
	Violation *conservation.Violation
	// RulesDuration and HashingDuration are reported as metrics.
	RulesDuration, HashingDuration time.Duration
	update                         *state.Update
}

// Block returns the executed block.
func (e *Executed) Block() *protocol.Block {
	return &protocol.Block{Header: e.Header, Transactions: e.Transactions}
}

// Execute computes the child of parent that input describes, and changes
// nothing. It does not check transaction signatures. An input that the rules or
// replay protection forbid gives rules.ErrInvalidBlock.
func (c *Chain) Execute(parent *Head, input rules.Input) (executed *Executed, err error) {
	head, view := c.AcquireView()
	defer view.Release()
	if head != parent {
		return nil, ErrStaleParent
	}
	input.Parent = parent.Header
	batch := view.NewBatch()
	defer batch.Release()
	auditor := conservation.NewAuditor(batch, input.Transactions, 0)
	err = parallel.RunTasks(isLarge(input), func() (err error) {
		executed, err = c.executeAudited(parent, batch, auditor, input)
		return err
	}, func() error {
		auditor.Prepare()
		return nil
	})
	return executed, err
}

func isLarge(input rules.Input) bool { return len(input.Transactions) >= minConcurrentCount }

func (c *Chain) executeAudited(parent *Head, batch *state.Batch, auditor *conservation.Auditor, input rules.Input) (*Executed, error) {
	startedAt := time.Now()
	var execution *rules.Execution
	// The replay check uses the core that the serial phases of the rules leave idle.
	err := parallel.RunTasks(isLarge(input), func() error {
		return c.checkReplayProtection(input, parent.Header.Height+1)
	}, func() (err error) {
		execution, err = c.registry.Execute(parent.System, auditor, input)
		return err
	})
	if err != nil {
		return nil, err
	}
	c.latestResults.Store(&Results{List: execution.Results, Tree: execution.ReceiptsTree})
	executedAt := time.Now()
	executed := &Executed{Execution: execution, Transactions: input.Transactions, RulesDuration: executedAt.Sub(startedAt)}
	err = parallel.RunTasks(isLarge(input), func() (err error) {
		executed.update, err = batch.Stage(execution.Writes)
		return err
	}, func() error {
		executed.Violation = auditor.CheckChanges(parent.System, &execution.Changes)
		return nil
	})
	if err != nil {
		return nil, err
	}
	execution.Header.StateRoot = executed.update.Root()
	executed.Hash, executed.HashingDuration = execution.Header.ComputeHash(), time.Since(executedAt)
	return executed, nil
}

// Results is a block's results with their Merkle tree.
type Results struct {
	List []protocol.Result
	Tree *protocol.MerkleTree
}

// FindResults returns the results of the latest execution if header commits to
// them, or nil. They are available while the state is still being hashed.
func (c *Chain) FindResults(header protocol.Header) *Results {
	if results := c.latestResults.Load(); results != nil && results.Tree.Root() == header.ReceiptsRoot {
		return results
	}
	return nil
}

// Validate executes block on parent and compares the result with its header.
// With ErrResultMismatch it also returns the local result.
func (c *Chain) Validate(parent *Head, block *protocol.Block) (*Executed, error) {
	header := block.Header
	if header.ParentHash != parent.Hash || header.Height != parent.Header.Height+1 || header.Version != parent.System.Version {
		return nil, fmt.Errorf("%w: height %d, version %d and parent %s do not follow block %s at height %d",
			rules.ErrInvalidBlock, header.Height, header.Version, header.ParentHash, parent.Hash, parent.Header.Height)
	}
	executed, err := c.Execute(parent, rules.Input{
		TimeMs: header.TimeMs, ProposerIndex: header.ProposerIndex, NextVersion: header.NextVersion, Transactions: block.Transactions,
	})
	if err == nil && executed.Hash != header.ComputeHash() {
		err = fmt.Errorf("%w: local state root %s and receipts root %s, header %s and %s", ErrResultMismatch,
			executed.Header.StateRoot, executed.Header.ReceiptsRoot, header.StateRoot, header.ReceiptsRoot)
	}
	return executed, err
}

// checkReplayProtection ignores index entries from height onward, which exist
// when a block is replayed after a crash. It checks expiry first, because only
// unexpired IDs are indexed in memory.
func (c *Chain) checkReplayProtection(input rules.Input, height uint64) error {
	digests := hashset.New(len(input.Transactions))
	for _, transaction := range input.Transactions {
		if err := rules.CheckExpiry(transaction.ID(), input.TimeMs); err != nil {
			return fmt.Errorf("%w: transaction %s: %w", rules.ErrInvalidBlock, transaction.ID(), err)
		}
		if _, isAdded := digests.Insert(new(transaction.ID().Digest())); !isAdded {
			return fmt.Errorf("%w: transaction %s occurs twice", rules.ErrInvalidBlock, transaction.ID())
		}
	}
	executed, err := c.log.FindExecuted(input.Transactions, height)
	if len(executed) > 0 {
		return fmt.Errorf("%w: transaction %s is already committed", rules.ErrInvalidBlock, input.Transactions[executed[0]].ID())
	}
	return err
}

// Prefetch decodes transactions and loads the state that they touch, so that a
// later execution waits for neither.
func (c *Chain) Prefetch(transactions protocol.Transactions) {
	head, view := c.AcquireView()
	defer view.Release()
	view.Prefetch(c.registry.Prepare(head.System, transactions))
}
