// Package mempool holds the transactions that this node admitted until they
// commit or expire. There is no gossip: the admitting node alone is responsible
// for getting a transaction to a proposer.
package mempool

import (
	"errors"
	"slices"
	"sync"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/protocol"
)

const (
	// MaxCount and MaxSize bound the pending transactions and their bytes.
	MaxCount = 200_000
	MaxSize  = 64 << 20
	// systemReserveSize is extra capacity for readiness signals and governance, so
	// that client load cannot block an upgrade.
	systemReserveSize = 4 << 20
	// The admission limit over priorityDivisor is the number of transactions that can have priority.
	priorityDivisor = 8
)

// ErrFull means that the pool is at its admission limit.
var ErrFull = errors.New("mempool is full")

type entry struct {
	transaction sigverify.Hinted
	// forwardedHeight is the height by which the transaction is expected to
	// commit, or zero if it must be forwarded.
	forwardedHeight                  uint64
	isSystem, hasPriority, isRemoved bool
	missCount                        uint8
}

// maxMissCount is the number of missed full blocks after which a transaction goes to each proposer at
// once. A miss is known only when the next block is already full, so it would recur under a backlog.
const maxMissCount = 2

func (e *entry) needsForwarding(height uint64) bool {
	return e.forwardedHeight == 0 || (e.missCount == maxMissCount && e.forwardedHeight < height)
}

// Pool is a bounded queue of verified transactions in admission order. It is
// safe for concurrent use.
type Pool struct {
	mutex          sync.Mutex
	entries        map[protocol.TransactionID]*entry
	queue          []*entry
	size           int
	admissionLimit int
	priorityCount  int
}

// New returns an empty Pool.
func New() *Pool {
	return &Pool{entries: map[protocol.TransactionID]*entry{}, admissionLimit: MaxCount}
}

// Add appends a transaction whose signatures are verified. Adding a pending ID
// again succeeds and changes nothing. hints may be nil.
func (p *Pool) Add(transaction *protocol.Transaction, hints sigverify.Hints) error {
	return p.AddWithPriority(transaction, hints, false)
}

// AddWithPriority is Add, but a transaction with priority may exceed the admission
// limit and is forwarded first. Priority is ignored once too many have it.
func (p *Pool) AddWithPriority(transaction *protocol.Transaction, hints sigverify.Hints, hasPriority bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.entries[transaction.ID()] != nil {
		return nil
	}
	size := p.size + len(transaction.Bytes())
	hasPriority = hasPriority && p.priorityCount < p.admissionLimit/priorityDivisor
	hasCapacity := (hasPriority || len(p.entries) < p.admissionLimit) && size <= MaxSize
	isSystem := rules.IsSystemTransaction(transaction)
	if isSystem {
		hasCapacity = size <= MaxSize+systemReserveSize
	}
	if !hasCapacity {
		return ErrFull
	}
	added := &entry{transaction: sigverify.Hinted{Transaction: transaction, Hints: hints}, isSystem: isSystem, hasPriority: hasPriority}
	if hasPriority {
		p.priorityCount++
	}
	p.entries[transaction.ID()] = added
	p.queue = append(p.queue, added)
	p.size = size
	return nil
}

// Contains reports whether id is pending.
func (p *Pool) Contains(id protocol.TransactionID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.entries[id] != nil
}

// Len returns the number of pending transactions.
func (p *Pool) Len() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.entries)
}

// CountFreeSlots returns how many more transactions the pool would admit, so
// that excess load can be refused before its signatures are checked.
func (p *Pool) CountFreeSlots(hasPriority bool) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := max(0, p.admissionLimit-len(p.entries))
	if hasPriority {
		return max(count, p.admissionLimit/priorityDivisor-p.priorityCount)
	}
	return count
}

// GetOccupancy returns the number of pending transactions and the admission limit.
func (p *Pool) GetOccupancy() (count, limit int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.entries), p.admissionLimit
}

// SetAdmissionLimit sets the pending count, at most MaxCount, above which Add
// fails. It evicts nothing.
func (p *Pool) SetAdmissionLimit(limit int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.admissionLimit = min(limit, MaxCount)
}

// TakeUnforwarded returns the oldest maxCount transactions that must be forwarded, and any
// system transactions, and marks them as forwarded for height. backlogCount counts the rest.
func (p *Pool) TakeUnforwarded(height uint64, maxCount int) (transactions sigverify.HintedList, backlogCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	takeEntries := func(needsPriority bool) {
		backlogCount = 0
		for _, pending := range p.queue {
			switch {
			case !pending.needsForwarding(height) || (needsPriority && !pending.hasPriority):
			case len(transactions) < maxCount || pending.isSystem:
				pending.forwardedHeight = height
				transactions = append(transactions, pending.transaction)
			default:
				backlogCount++
			}
		}
	}
	// Without a backlog, priority would only disturb the order of admission.
	if p.priorityCount > 0 && p.countUnforwarded(height) > maxCount {
		takeEntries(true)
	}
	takeEntries(false)
	return transactions, backlogCount
}

func (p *Pool) countUnforwarded(height uint64) (count int) {
	for _, pending := range p.queue {
		if pending.needsForwarding(height) {
			count++
		}
	}
	return count
}

// RecordFullBlock counts a miss for each transaction that did not fit in the block at height.
func (p *Pool) RecordFullBlock(height uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, pending := range p.queue {
		if pending.forwardedHeight == height {
			pending.missCount = min(pending.missCount+1, maxMissCount)
		}
	}
}

// Requeue marks the transactions that were forwarded for a height from
// minHeight to maxHeight as unforwarded, and returns their number.
func (p *Pool) Requeue(minHeight, maxHeight uint64) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := 0
	for _, pending := range p.queue {
		if pending.forwardedHeight >= max(1, minHeight) && pending.forwardedHeight <= maxHeight {
			pending.forwardedHeight = 0
			count++
		}
	}
	return count
}

// RemoveSettled removes the transactions of a committed block, and those that
// no block after blockTimeMs can include. It returns the number of the former.
func (p *Pool) RemoveSettled(results []protocol.Result, blockTimeMs uint64) (committedCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.entries) == 0 {
		return 0
	}
	for index := range results {
		if pending := p.entries[results[index].ID]; pending != nil {
			pending.isRemoved = true
			committedCount++
		}
	}
	p.removeEntries(func(pending *entry) bool {
		return pending.isRemoved || pending.transaction.ID().ExpiryMs() <= blockTimeMs
	})
	return committedCount
}

func (p *Pool) removeEntries(shouldRemove func(*entry) bool) {
	p.queue = slices.DeleteFunc(p.queue, func(pending *entry) bool {
		if !shouldRemove(pending) {
			return false
		}
		delete(p.entries, pending.transaction.ID())
		if pending.hasPriority {
			p.priorityCount--
		}
		p.size -= len(pending.transaction.Bytes())
		return true
	})
}
