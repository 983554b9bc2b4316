package chain

import (
	"context"
	"errors"
	"slices"
	"weak"

	"nerova.example/ledger/internal/platform/memorybudget"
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
		if head := c.Head(); head.Hash != start.parent.Hash && !start.parent.isPendingChildOf(head) {
			return ErrStaleParent
		}
	}
	unusedPrefixSize := max(0, c.latestPrefix.Load().getUpdateSize()-start.getUpdateSize())
	if !c.hasUpdatesWithin(budget - size - unusedPrefixSize) {
		c.discardUpdates(start.parent.Hash)
	}
	return nil
}

func (r *reservation) release() { r.chain.executions.Release(r.weight) }

// retainedUpdate is an execution of a child or a grandchild of the head that may still hold its update.
type retainedUpdate struct {
	block weak.Pointer[Executed]
	size  int64
}

func (c *Chain) retainUpdate(executed *Executed, size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if executed.Header.Height > c.head.Header.Height+1 || c.canCommitNext(c.head, executed) {
		c.retained = append(c.retained, retainedUpdate{weak.Make(executed), size})
	} else {
		executed.discardUpdate()
	}
}

// canCommitNext reports whether the update of executed is staged on the store's latest view, which is that of head.
// A child of a pending head is not if another execution of its parent was committed. The caller holds c.mutex.
func (c *Chain) canCommitNext(head *Head, executed *Executed) bool {
	view := c.store.AcquireView()
	defer view.Release()
	uncommitted := executed.uncommitted.Load()
	return executed.Header.ParentHash == head.Hash && uncommitted != nil && uncommitted.update.IsStagedOn(view)
}

// keepChildUpdates follows the commit of head, and forgets all updates but those that can be committed next. The caller holds c.mutex.
func (c *Chain) keepChildUpdates(head *Head) {
	c.retained = slices.DeleteFunc(c.retained, func(retained retainedUpdate) bool {
		executed := retained.block.Value()
		if executed == nil || executed.Header.Height <= head.Header.Height {
			return true
		}
		if c.canCommitNext(head, executed) {
			return false
		}
		executed.discardUpdate()
		return true
	})
}

func (c *Chain) hasUpdatesWithin(maxSize int64) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	var size int64
	for _, retained := range c.retained {
		size += retained.size
	}
	return size <= maxSize
}

// discardUpdates frees the uncommitted updates, and the prefix, which may be staged on one. Commit executes such a
// block again. The block with parentHash keeps its update, which the caller's execution reads and so could not free.
func (c *Chain) discardUpdates(parentHash protocol.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.retained = slices.DeleteFunc(c.retained, func(retained retainedUpdate) bool {
		executed := retained.block.Value()
		if executed != nil && executed.Hash == parentHash {
			return false
		}
		if executed != nil {
			executed.discardUpdate()
		}
		return true
	})
	c.latestPrefix.Store(nil)
}

func (e *Executed) discardUpdate() {
	if uncommitted := e.uncommitted.Swap(nil); uncommitted != nil {
		uncommitted.isDiscarded.Store(true)
	}
}
