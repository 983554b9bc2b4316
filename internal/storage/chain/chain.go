// Package chain applies blocks to the state store and the block log. Proposal,
// validation, catch-up and crash replay all execute through it.
package chain

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
)

// StateFormatVersion is the first protocol version that no release without state format 3 executes.
const StateFormatVersion = 5

// Head is the last committed block and the system state after it. It is immutable.
type Head struct {
	*protocol.CertifiedHeader
	Hash protocol.Hash
	// System governs the next height.
	System *rules.System
	// uncommitted is nil except in a result of NewPendingHead.
	uncommitted *uncommittedBlock
}

// Chain is the committed history of one node. Commit has one caller at a time;
// every other method is safe for concurrent use.
type Chain struct {
	genesis  protocol.Checkpoint
	registry *rules.Registry
	store    *state.Store
	log      *blocklog.Log

	// mutex makes the head and the store's latest view change together.
	mutex    sync.RWMutex
	head     *Head
	retained []retainedUpdate

	// executions holds the weight of each running execution, as its share of computeBudget.
	executions    *semaphore.Weighted
	computeBudget func() int64

	latestResults atomic.Pointer[Results]
	latestPrefix  atomic.Pointer[prefix]
	latestPayload atomic.Pointer[hashedPayload]
}

// Open resumes from the store's savepoint and replays the later blocks of log,
// which is the store's write-ahead log. If this release lacks the rules of such
// a block, the head stays below the log's height and CheckSupport says why.
func Open(genesis protocol.Checkpoint, registry *rules.Registry, store *state.Store, log *blocklog.Log) (*Chain, error) {
	return OpenUnlessCanceled(genesis, registry, store, log, func() error { return nil })
}

// OpenUnlessCanceled is Open that ends the replay once checkCanceled returns an error.
func OpenUnlessCanceled(genesis protocol.Checkpoint, registry *rules.Registry, store *state.Store, log *blocklog.Log, checkCanceled func() error) (*Chain, error) {
	chain := &Chain{
		genesis: genesis, registry: registry, store: store, log: log,
		executions: semaphore.NewWeighted(totalWeight), computeBudget: computeExecutionBudget,
	}
	if err := chain.loadHead(); err != nil {
		return nil, err
	}
	for chain.canReplay() {
		if err := cmp.Or(chain.replayRange(), checkCanceled()); err != nil {
			return nil, err
		}
	}
	return chain, nil
}

func (c *Chain) loadHead() error {
	view := c.store.AcquireView()
	defer view.Release()
	certified := c.genesis.CertifiedHeader
	if view.Height() > 0 {
		var err error
		if certified, err = c.log.ReadHeader(view.Height()); err != nil {
			return fmt.Errorf("read the header of the state savepoint at height %d: %w", view.Height(), err)
		}
	}
	if view.Root() != certified.Header.StateRoot {
		return fmt.Errorf("%w: root at height %d is %s, expected %s", state.ErrCorrupt, view.Height(), view.Root(), certified.Header.StateRoot)
	}
	system, err := rules.LoadSystem(c.genesis.Header.ComputeHash(), view)
	if err != nil {
		return fmt.Errorf("load the system state at height %d: %w", view.Height(), err)
	}
	c.setHead(&Head{CertifiedHeader: &certified, Hash: certified.Header.ComputeHash(), System: system})
	return nil
}

// setHead upgrades the store's format once no earlier release can continue the chain.
func (c *Chain) setHead(head *Head) {
	if c.head = head; head.Header.Version >= StateFormatVersion {
		c.store.UpgradeFormat()
	}
}

// Commit makes executed, a child of the head, durable and then the head.
func (c *Chain) Commit(executed *Executed, certificate *protocol.VerifiedCertificate) (*Head, error) {
	parent := c.Head()
	requireCommit(parent, executed, certificate)
	update, err := c.restoreUpdate(parent, executed)
	if err != nil {
		return nil, fmt.Errorf("execute height %d again: %w", executed.Header.Height, err)
	}
	head, err := c.appendBlock(executed, certificate)
	if err != nil {
		return nil, err
	}
	return head, c.advanceHead(executed, update, head)
}

func requireCommit(parent *Head, executed *Executed, certificate *protocol.VerifiedCertificate) {
	if ballot := certificate.Ballot(); ballot.Type != protocol.VotePrecommit || ballot.BlockHash != executed.Hash ||
		executed.Header.ParentHash != parent.Hash {
		panic(fmt.Sprintf("chain: %+v does not commit block %s on parent %s", ballot, executed.Hash, parent.Hash))
	}
}

// appendBlock makes executed durable, and returns the head that it will be.
func (c *Chain) appendBlock(executed *Executed, certificate *protocol.VerifiedCertificate) (*Head, error) {
	certified := protocol.CertifiedHeader{Header: executed.Header, Certificate: certificate.Certificate()}
	record := &blocklog.Record{CertifiedHeader: certified, Transactions: executed.Transactions, Results: executed.Results}
	if executed.Header.IsTransition() {
		record.NextValidators = executed.System.Validators
	}
	if err := parallel.RunTasks(isLarge(executed.Transactions), func() error { return c.log.Append(record) }, func() error {
		rules.ReleasePreparations(executed.Transactions) // Callers retain recent blocks.
		return nil
	}); err != nil {
		return nil, fmt.Errorf("append height %d to the block log: %w", executed.Header.Height, err)
	}
	return &Head{CertifiedHeader: &certified, Hash: executed.Hash, System: executed.System}, nil
}

// restoreUpdate returns the update of executed, and executes the block again if that was discarded.
func (c *Chain) restoreUpdate(parent *Head, executed *Executed) (_ *state.Update, err error) {
	for ; err == nil; executed, err = c.Validate(parent, executed.Block()) {
		if uncommitted := executed.uncommitted.Load(); uncommitted != nil {
			return uncommitted.update, nil
		}
	}
	return nil, err
}

func (c *Chain) advanceHead(executed *Executed, update *state.Update, head *Head) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.store.CommitBlocks(update, int(head.Header.Height-c.head.Header.Height)); err != nil {
		return fmt.Errorf("apply height %d to the state: %w", head.Header.Height, err)
	}
	c.keepChildUpdates(head)
	executed.uncommitted.Store(nil)
	if latest := c.latestPrefix.Load(); latest != nil && (latest.parent.Hash != head.Hash || !latest.isStagedOn(update)) {
		c.latestPrefix.Store(nil)
	}
	c.setHead(head)
	return nil
}

// Head returns the last committed block.
func (c *Chain) Head() *Head {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.head
}

// AcquireView returns the head with the state after it. The caller releases the view.
func (c *Chain) AcquireView() (*Head, *state.View) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.head, c.store.AcquireView()
}

// CheckSupport returns why this release cannot execute the next height, or nil.
func (c *Chain) CheckSupport() error { return c.registry.CheckSupport(c.Head().System) }

// Genesis returns the checkpoint at height 0.
func (c *Chain) Genesis() protocol.Checkpoint { return c.genesis }

// Registry returns the rules of this release.
func (c *Chain) Registry() *rules.Registry { return c.registry }

// Log returns the block log, for reading.
func (c *Chain) Log() *blocklog.Log { return c.log }
