package chain

import (
	"context"
	"errors"
	"weak"

	"nerova.example/ledger/internal/platform/memorybudget"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
)

// journal/memory-budget.md has the measurements behind these values.
const (
	// executionPercent is the share of the heap's budget for executions and their uncommitted updates.
	executionPercent = 25
	// workingSizePerKey is what an execution needs besides its update: trie paths, values and results.
	workingSizePerKey = 1536
	// totalWeight stands for the whole execution budget, whose size changes as the caches grow.
	totalWeight = 1 << 10
)

var errBudgetExceeded = errors.New("execution ahead exceeds the memory budget")

func computeExecutionBudget() int64 { return memorybudget.ComputeHeapSize() / 100 * executionPercent }

// reservation is one execution's share of the execution budget, and its state reader. Failed rounds
// leave any number of blocks running or uncommitted, each with copies of the branches that it changes.
type reservation struct {
	chain   *Chain
	isAhead bool
	// start is the prefix that the execution continues, and batch reads its state.
	start *prefix
	batch *state.Batch

	// weight is zero until the first read.
	weight int64
	// updateSize estimates the bytes of the resulting update, those of start included.
	updateSize int64
}

// GetMany reserves memory at the first call, which names the keys of all transactions. An empty block never waits.
func (r *reservation) GetMany(keys []protocol.Hash) ([][]byte, error) {
	if r.weight == 0 && len(keys) > 0 {
		if err := r.acquire(len(keys)); err != nil {
			return nil, err
		}
	}
	return r.batch.GetMany(keys)
}

// acquire waits until the running executions leave enough of the budget. One that exceeds all of it runs alone.
func (r *reservation) acquire(keyCount int) error {
	c, budget := r.chain, r.chain.computeBudget()
	r.updateSize += c.store.EstimateUpdateSize(keyCount)
	size := r.updateSize + int64(keyCount)*workingSizePerKey
	weight := min(size*totalWeight/budget+1, totalWeight)
	if r.isAhead {
		if !c.hasUpdatesWithin(budget-size) || !c.executions.TryAcquire(weight) {
			return errBudgetExceeded
		}
		r.weight = weight
		return nil
	}
	if r.weight = weight; !c.executions.TryAcquire(weight) {
		_ = c.executions.Acquire(context.Background(), weight) // Only the end of the context is an error.
		if c.Head().Hash != r.start.parent.Hash {
			return ErrStaleParent
		}
	}
	unusedPrefixSize := max(0, c.latestPrefix.Load().getUpdateSize()-r.start.getUpdateSize())
	if !c.hasUpdatesWithin(budget - size - unusedPrefixSize) {
		c.discardUpdates()
	}
	return nil
}

func (r *reservation) release() { r.chain.executions.Release(r.weight) }

// retainedUpdates are the executions since the last commit that may still hold their update.
type retainedUpdates struct {
	blocks []weak.Pointer[Executed]
	size   int64
}

func (c *Chain) retainUpdate(executed *Executed, size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if executed.Header.ParentHash == c.head.Hash {
		c.retained = retainedUpdates{append(c.retained.blocks, weak.Make(executed)), c.retained.size + size}
	}
}

func (c *Chain) hasUpdatesWithin(maxSize int64) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.retained.size <= maxSize
}

// discardUpdates frees all uncommitted updates, and the prefix, which may be staged on one.
// Commit executes such a block again.
func (c *Chain) discardUpdates() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, block := range c.retained.blocks {
		if executed := block.Value(); executed != nil {
			executed.uncommitted.Swap(nil).isDiscarded.Store(true)
		}
	}
	c.retained = retainedUpdates{}
	c.latestPrefix.Store(nil)
}
