package chain

import (
	"context"
	"errors"
	"weak"

	"nerova.example/ledger/internal/platform/memorybudget"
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

func estimateExecutionSize(updateSize int64, keyCount int) int64 {
	return updateSize + int64(keyCount)*workingSizePerKey
}

// reservation is one execution's share of the execution budget. Failed rounds
// leave any number of blocks running or uncommitted, each with copies of the branches that it changes.
type reservation struct {
	chain   *Chain
	isAhead bool
	// weight is zero until acquireMemory.
	weight int64
	// updateSize estimates the bytes of the resulting update, those of its prefix included.
	updateSize int64
}

// acquireMemory waits until the running executions leave enough of the budget to continue start
// with keyCount keys. An execution that needs all of it runs alone, and an empty block never waits.
func (r *reservation) acquireMemory(start *prefix, keyCount int) error {
	if r.updateSize = start.getUpdateSize(); keyCount == 0 {
		return nil
	}
	c, budget := r.chain, r.chain.computeBudget()
	r.updateSize += c.store.EstimateUpdateSize(keyCount)
	size := estimateExecutionSize(r.updateSize, keyCount)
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
		if c.Head().Hash != start.parent.Hash {
			return ErrStaleParent
		}
	}
	unusedPrefixSize := max(0, c.latestPrefix.Load().getUpdateSize()-start.getUpdateSize())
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
