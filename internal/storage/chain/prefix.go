package chain

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/platform/memorybudget"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
)

// prefix is the expected start of a block, executed and staged before the block is known.
// It is a cache: Execute gives the same result without it.
type prefix struct {
	// previous is nil in the empty prefix. transactions follow those of previous.
	previous     *prefix
	parent       *Head
	transactions protocol.Transactions
	// digests has the first bytes of the digest of each transaction of all parts. Only ExecuteAhead uses it.
	digests map[uint64]struct{}
	// updateSize estimates the bytes that view holds, and is zero until that is set.
	updateSize atomic.Int64

	// The remaining fields may be read once done is closed. execution is nil after a failure.
	done      chan struct{}
	execution *rules.Prefix
	view      *state.View
}

func (c *Chain) newEmptyPrefix(parent *Head, view *state.View, timeMs uint64) (empty *prefix, err error) {
	empty = &prefix{parent: parent, view: view, digests: map[uint64]struct{}{}, done: make(chan struct{})}
	close(empty.done)
	empty.execution, err = c.registry.BeginBlock(parent.System, parent.Header, timeMs)
	return empty, err
}

// ExecuteAhead speeds up the execution of a child of parent that starts with the first copies of the eligible
// transactions, and has a time near timeMs. Unless isFirst, they follow those of the previous
// call, which must have returned. parent may be a pending head. Errors are left to Execute.
func (c *Chain) ExecuteAhead(parent *Head, timeMs uint64, transactions protocol.Transactions, isFirst bool) (executedCount int) {
	head, view := c.AcquireView()
	defer view.Release()
	if !head.canBecome(parent) {
		return 0
	}
	previous := c.latestPrefix.Load()
	if isFirst && parent.Hash == head.Hash {
		previous, _ = c.newEmptyPrefix(parent, view, timeMs)
	} else if isFirst {
		previous, _ = c.newEmptyPrefix(parent, parent.uncommitted.update.NextView(), timeMs)
	}
	if previous == nil || previous.parent.Hash != parent.Hash || previous.execution == nil {
		return 0
	}
	positions, err := c.FindEligible(parent, timeMs, transactions)
	if err != nil {
		return 0
	}
	next := &prefix{previous: previous, parent: parent, transactions: make(protocol.Transactions, 0, len(positions)), digests: previous.digests, done: make(chan struct{})}
	defer close(next.done)
	if len(next.digests) == 0 {
		next.digests = make(map[uint64]struct{}, len(positions))
	}
	for _, position := range positions {
		// The proposer excludes a second copy, such as that of an expiry from another validator. A collision only shortens the usable prefix.
		digest, count := transactions[position].ID().Digest(), len(next.digests)
		if next.digests[binary.LittleEndian.Uint64(digest[:])] = struct{}{}; len(next.digests) > count {
			next.transactions = append(next.transactions, transactions[position])
		}
	}
	// Each part keeps its own copies of the branches that it changes.
	if !c.publishPrefix(next) || memorybudget.IsExceeded() {
		return 0
	}
	var extended *rules.Prefix
	reserved := &reservation{chain: c, isAhead: true}
	defer reserved.release()
	staged, err := previous.stageChanges(reserved, next.transactions, func(openReader rules.OpenReaderFunc) (changes *rules.Changes, err error) {
		extended, changes, err = previous.execution.Extend(openReader, next.transactions)
		return changes, err
	})
	if err != nil || staged.Violation != nil {
		return 0
	}
	next.execution, next.view = extended, staged.update.View()
	next.updateSize.Store(reserved.updateSize)
	return len(next.transactions)
}

// isStagedOn reports whether p began on update, the one that commits its parent. A block that is executed twice has two.
func (p *prefix) isStagedOn(update *state.Update) bool {
	if p.previous != nil {
		return p.previous.isStagedOn(update)
	}
	return p.parent.uncommitted != nil && p.parent.uncommitted.update == update
}

// getUpdateSize returns the updateSize of the last executed part. p may be nil.
func (p *prefix) getUpdateSize() int64 {
	if p == nil {
		return 0
	}
	return max(p.updateSize.Load(), p.previous.getUpdateSize())
}

// publishPrefix refuses the prefix of an earlier height, which could replace that of the current one.
func (c *Chain) publishPrefix(published *prefix) (isPublished bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.head.canBecome(published.parent) {
		c.latestPrefix.Store(published)
	}
	return c.head.canBecome(published.parent)
}

// FindEligible returns the positions of the transactions that a child of parent with time timeMs may hold.
func (c *Chain) FindEligible(parent *Head, timeMs uint64, transactions protocol.Transactions) ([]int, error) {
	knownCount := c.latestPrefix.Load().countEligible(parent, timeMs, transactions)
	known := make([]int, knownCount, len(transactions))
	for position := range known {
		known[position] = position
	}
	valid, positions := make(protocol.Transactions, 0, len(transactions)-knownCount), known[knownCount:]
	for index, isValid := range c.checkEach(parent, timeMs, transactions[knownCount:]) {
		if isValid {
			valid, positions = append(valid, transactions[knownCount+index]), append(positions, knownCount+index)
		}
	}
	committed, err := c.log.FindExecuted(valid, parent.getFirstUnloggedHeight())
	for _, index := range committed {
		positions[index] = -1
	}
	positions = slices.DeleteFunc(positions, func(position int) bool { return position < 0 })
	return append(known, positions...), err
}

// checkEach returns, for each transaction, whether CanInclude holds and a pending parent lacks it.
func (c *Chain) checkEach(parent *Head, timeMs uint64, transactions protocol.Transactions) []bool {
	areValid := make([]bool, len(transactions))
	_ = parallel.ForEachRange(len(transactions), minConcurrentCount, func(start, end int) error {
		for index := start; index < end; index++ {
			areValid[index] = c.CanInclude(parent, timeMs, transactions[index]) && !parent.uncommitted.containsID(transactions[index].ID())
		}
		return nil
	})
	return areValid
}

// countEligible returns how many leading transactions ExecuteAhead has found eligible
// for a child of parent, and are unexpired at timeMs. p may be nil.
func (p *prefix) countEligible(parent *Head, timeMs uint64, transactions protocol.Transactions) int {
	if p == nil || p.parent.Hash != parent.Hash {
		return 0
	}
	count := p.previous.countEligible(parent, timeMs, transactions)
	for _, checked := range p.transactions {
		if count == len(transactions) || transactions[count] != checked || rules.CheckExpiry(checked.ID(), timeMs) != nil {
			break
		}
		count++
	}
	return count
}

// CanInclude is the part of FindEligible that needs no lookup in the block log.
func (c *Chain) CanInclude(parent *Head, timeMs uint64, transaction *protocol.Transaction) bool {
	return c.registry.Check(parent.System, transaction) == nil && rules.CheckExpiry(transaction.ID(), timeMs) == nil
}

// findUsable returns the longest of p and its predecessors with which input starts, or nil.
// It waits for a running execution only if input has its transactions. p may be nil.
func (p *prefix) findUsable(parent *Head, input rules.Input) *prefix {
	if p == nil || p.parent.Hash != parent.Hash {
		return nil
	}
	usable := p.previous.findUsable(parent, input)
	if usable != p.previous || usable != nil && !startsWith(input.Transactions[usable.execution.Len():], p.transactions) {
		return usable
	}
	if <-p.done; p.execution == nil || !p.execution.IsValidAt(input.TimeMs) {
		return usable
	}
	return p
}

// startsWith ignores signatures, on which no result depends.
func startsWith(transactions, start protocol.Transactions) bool {
	return slices.EqualFunc(transactions[:min(len(start), len(transactions))], start, func(a, b *protocol.Transaction) bool {
		return a == b || a.ID() == b.ID()
	})
}
