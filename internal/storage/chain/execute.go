package chain

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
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
	stagedChanges
	// EarlyCount transactions were executed by ExecuteAhead, and not again.
	EarlyCount  int
	uncommitted atomic.Pointer[uncommittedBlock]
}

// stagedChanges is the uncommitted state after some transactions.
type stagedChanges struct {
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
// replay protection forbid gives rules.ErrInvalidBlock. parent is the head, or a pending child of it.
func (c *Chain) Execute(parent *Head, input rules.Input) (executed *Executed, err error) {
	head, view := c.AcquireView()
	defer view.Release()
	switch {
	case parent.Hash == head.Hash:
		parent = head
	case parent.isPendingChildOf(head) && parent.uncommitted.update.IsStagedOn(view):
		view = parent.uncommitted.update.NextView()
	default:
		return nil, ErrStaleParent
	}
	input.Parent = parent.Header
	var payloadHash protocol.Hash
	var digests *hashset.Set
	reserved := &reservation{chain: c}
	defer reserved.release()
	// The serial tasks use the cores that the rules, or the wait for ExecuteAhead, leave idle.
	err = parallel.RunTasks(isLarge(input.Transactions), func() error {
		payloadHash = c.computePayloadHash(input.Transactions)
		return nil
	}, func() (err error) {
		// The rules require distinct IDs. Otherwise they can fail with an error that stops the node.
		if digests, err = collectDigests(input.Transactions); err == nil {
			executed, err = c.executeRemainder(reserved, parent, view, input)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	executed.Header.PayloadHash, executed.Header.StateRoot = payloadHash, executed.update.Root()
	executed.Hash = executed.Header.ComputeHash()
	executed.uncommitted.Store(&uncommittedBlock{update: executed.update, digests: digests})
	executed.update = nil
	c.retainUpdate(executed, reserved.updateSize)
	return executed, nil
}

// executeRemainder executes the transactions of input that ExecuteAhead has not.
func (c *Chain) executeRemainder(reserved *reservation, parent *Head, view *state.View, input rules.Input) (executed *Executed, err error) {
	start := c.latestPrefix.Load().findUsable(parent, input)
	if start == nil {
		if start, err = c.newEmptyPrefix(parent, view, input.TimeMs); err != nil {
			return nil, err
		}
	}
	executed = &Executed{Transactions: input.Transactions, EarlyCount: start.execution.Len()}
	remainder := input.Transactions[executed.EarlyCount:]
	return executed, parallel.RunTasks(isLarge(remainder), func() error {
		return cmp.Or(parent.uncommitted.checkAbsent(remainder), c.checkUncommitted(parent, input.TimeMs, remainder))
	}, func() (err error) {
		executed.stagedChanges, err = start.stageChanges(reserved, remainder, func(openReader rules.OpenReaderFunc) (_ *rules.Changes, err error) {
			if executed.Execution, err = start.execution.Finish(openReader, input); err != nil {
				return nil, err
			}
			c.latestResults.Store(&Results{List: executed.Results, Tree: executed.ReceiptsTree})
			return &executed.Changes, nil
		})
		return err
	})
}

func isLarge(transactions protocol.Transactions) bool { return len(transactions) >= minConcurrentCount }

// stageChanges calls execute, which executes transactions after p, and then stages and audits the changes.
func (p *prefix) stageChanges(
	reserved *reservation, transactions protocol.Transactions, execute func(rules.OpenReaderFunc) (*rules.Changes, error),
) (staged stagedChanges, err error) {
	startedAt, batch := time.Now(), p.view.NewBatch()
	defer batch.Release()
	auditor := conservation.NewAuditor(batch, transactions, p.execution.Len())
	executeAndStage := func() error {
		changes, err := execute(func(keyCount int) (rules.StateReader, error) { return auditor, reserved.acquireMemory(p, keyCount) })
		if staged.RulesDuration = time.Since(startedAt); err != nil {
			return err
		}
		return parallel.RunTasks(isLarge(transactions), func() (err error) {
			staged.update, err = batch.Stage(changes.Writes)
			return err
		}, func() error {
			staged.Violation = auditor.CheckChanges(p.parent.System, changes)
			return nil
		})
	}
	err = parallel.RunTasks(isLarge(transactions), executeAndStage, func() error {
		auditor.Prepare()
		return nil
	})
	staged.HashingDuration = time.Since(startedAt) - staged.RulesDuration
	return staged, err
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

// collectDigests fails if a transaction is repeated.
func collectDigests(transactions protocol.Transactions) (*hashset.Set, error) {
	digests := make([]protocol.Hash, len(transactions))
	for position, transaction := range transactions {
		digests[position] = transaction.ID().Digest()
	}
	set := hashset.NewIn(digests)
	for position, index := range set.InsertAll(digests) {
		if int(index) != position {
			return nil, fmt.Errorf("%w: transaction %s occurs twice", rules.ErrInvalidBlock, transactions[position].ID())
		}
	}
	return set, nil
}

// checkUncommitted ignores index entries above parent, which exist
// when a block is replayed after a crash. It checks expiry first, because only
// unexpired IDs are indexed in memory.
func (c *Chain) checkUncommitted(parent *Head, timeMs uint64, transactions protocol.Transactions) error {
	for _, transaction := range transactions {
		if err := rules.CheckExpiry(transaction.ID(), timeMs); err != nil {
			return fmt.Errorf("%w: transaction %s: %w", rules.ErrInvalidBlock, transaction.ID(), err)
		}
	}
	executed, err := c.log.FindExecuted(transactions, parent.getFirstUnloggedHeight())
	if len(executed) > 0 {
		return fmt.Errorf("%w: transaction %s is already committed", rules.ErrInvalidBlock, transactions[executed[0]].ID())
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
