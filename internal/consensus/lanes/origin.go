package lanes

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/platform/idmap"
	"nerova.example/ledger/protocol"
)

const (
	echoDelayWeight = 16
	// After maxAssignedAttempts in assigned lanes, a transaction goes to the proposer's lane.
	maxAssignedAttempts = 2
	// A correct lane commits a transaction within minCommitCount blocks after the one under way. Blocks
	// that are shorter than commitTimeout get twice the difference too: a count of them says little about the time.
	minCommitCount = 3
	commitTimeout  = time.Second
	// A block counts as full from this node's block limit over fullBlockDivisor, because the proposers' limits differ.
	fullBlockDivisor = 4
	// After a failed round, the proposers' limits may be far below this node's for recoveryCommitCount blocks.
	recoveryCommitCount = 16
)

// entry is a transaction that this node admitted. It is in one queue, in one route, or done.
type entry struct {
	sigverify.Hinted
	units      int
	admittedAt time.Duration
	// failureCount is the number of lanes that have failed to commit it.
	failureCount int
	// route has carried it since the commit count sentAt and the time forwardedAt.
	route       *route
	sentAt      uint64
	forwardedAt time.Duration
	// lane holds it in the batch with sequence, unless it is nil.
	lane     *lane
	sequence uint32
	// wasEchoed is set once any batch has held it, and isDone once it has committed or expired.
	wasEchoed, isDone bool
}

// The queues of an origin, in order of priority.
const (
	queuePriority = iota
	queueEscalated
	queueRetried
	queueNew
	queueCount
)

// origin keeps the transactions that this node admitted until they commit or expire.
type origin struct {
	store        *store
	selector     *selector
	pending      idmap.Map[*entry]
	pendingUnits int
	queues       [queueCount][]*entry
	routes       []*route
	backlog      backlog
	// echoDelay is the moving average of the time from a forward to its echo, over all lanes.
	echoDelay time.Duration
	regions   [MaxRegions]regionHealth
	// forwardUnits is the mean size of the forwards of the last flush that had any.
	forwardUnits int
	// Capacity counts as scarce until the commit count scarceUntil.
	scarceUntil uint64
}

func (o *origin) submit(now time.Duration, transaction sigverify.Hinted, hasPriority bool) {
	if o.pending.Get(transaction.ID()) != nil {
		return
	}
	queue := queueNew
	if hasPriority {
		queue = queuePriority
	}
	added := &entry{Hinted: transaction, units: flowcontrol.CountUnits(transaction.Transaction), admittedAt: now}
	o.pending.Set(transaction.ID(), added)
	o.queues[queue], o.pendingUnits = append(o.queues[queue], added), o.pendingUnits+added.units
	o.backlog.addEntry(added)
}

// recordEchoes notes which of this node's transactions batch holds, and reports the longest wait. No owner can claim one that it omitted.
func (o *origin) recordEchoes(now time.Duration, held *lane, batch *heldBatch) effect.List {
	o.getHealth(held.ownership).arrivals.add(now, arrivalPeriod, 1)
	used := o.findRoute(held.ownership)
	if used == nil || used.unechoedUnits == 0 {
		return nil
	}
	units, admittedAt := 0, now
	for index := range batch.Transactions {
		if echoed := o.findEntry(batch.Transactions, index); echoed != nil && echoed.route == used && echoed.lane == nil {
			echoed.lane, echoed.sequence, units = held, batch.Sequence, units+echoed.units
			o.echoDelay += (now - echoed.forwardedAt - o.echoDelay) / echoDelayWeight
			admittedAt = min(admittedAt, echoed.admittedAt)
			o.backlog.removeEntry(echoed)
		}
	}
	if units == 0 {
		return nil
	}
	used.unechoedUnits, used.progressAt = used.unechoedUnits-units, now
	o.getHealth(held.ownership).echoed.add(now, creditPeriod, units)
	o.backlog.recordEchoes(now, units)
	return effect.List{effect.Observe{Stage: effect.StageLaneEntry, Duration: now - admittedAt}}
}

// findEntry returns the entry of the transaction at index, or nil. It prefetches for a later index.
func (o *origin) findEntry(transactions protocol.Transactions, index int) *entry {
	o.pending.Prefetch(transactions[min(index+idmap.PrefetchDistance, len(transactions)-1)].ID())
	return o.pending.Get(transactions[index].ID())
}

func (o *origin) removeEntry(done *entry) {
	o.backlog.removeEntry(done)
	if done.route != nil && done.lane == nil {
		done.route.unechoedUnits -= done.units
	}
	done.isDone, done.route, done.lane, o.pendingUnits = true, nil, nil, o.pendingUnits-done.units
	o.pending.Delete(done.ID())
}

// dropIfDone removes a transaction that no block after timeMs can include, and reports whether the entry is done.
func (o *origin) dropIfDone(checked *entry, timeMs uint64) bool {
	if !checked.isDone && checked.ID().ExpiryMs() <= timeMs {
		o.removeEntry(checked)
	}
	return checked.isDone
}

// isAwaitingCapacity reports whether blocks take from the chain that holds sent while capacity is scarce, so that a second copy would
// only reduce it. Progress of the lane alone shows nothing: an owner can echo far ahead, and release one earlier batch for each block.
func (o *origin) isAwaitingCapacity(sent *entry) bool {
	commitCount := o.store.commitCount
	return sent.lane != nil && sent.sequence <= sent.lane.contiguous && commitCount-sent.lane.settledAt < minCommitCount && commitCount < o.scarceUntil
}

func (o *origin) recordScarcity(commitCount uint64) {
	o.scarceUntil = max(o.scarceUntil, o.store.commitCount+commitCount)
}

// finishHeight removes what block committed, and queues again what its lanes will not deliver.
func (o *origin) finishHeight(now time.Duration, block Commit) {
	for index := 0; index < len(block.Transactions) && o.pending.Len() > 0; index++ {
		if committed := o.findEntry(block.Transactions, index); committed != nil {
			o.removeEntry(committed)
		}
	}
	for index := range o.queues {
		o.queues[index] = slices.DeleteFunc(o.queues[index], func(queued *entry) bool { return o.dropIfDone(queued, block.TimeMs) })
	}
	o.backlog.recordCommit(now, len(block.Transactions) > 0)
	maxCommits, timeout := uint64(1+minCommitCount), 2*(commitTimeout-o.store.window.blockInterval)
	if o.store.queueing > neutralDelay {
		maxCommits, timeout = 2*maxCommits, 2*timeout
	}
	if fullBlockDivisor*block.Units >= o.store.window.blockLimit {
		o.recordScarcity(minCommitCount)
	}
	for _, used := range o.routes {
		used.entries = slices.DeleteFunc(used.entries, func(sent *entry) bool { return o.dropIfDone(sent, block.TimeMs) })
		// An exclusion is the proposer's doing, or a client's, and so does not count against the owner.
		o.requeueEntries(used, func(sent *entry) bool { return sent.lane != nil && sent.sequence <= sent.lane.settled })
		if !o.isUsable(used.ownership) && len(block.Ranges) > 0 {
			// The last batches of an owner that has stopped may have reached only this node's group.
			o.requeueEntries(used, func(sent *entry) bool {
				return sent.lane != nil && sent.lane.settledAt != o.store.commitCount && o.store.commitCount-sent.sentAt > 1
			})
		}
		o.abandonEntries(now, used, func(sent *entry) bool {
			return o.store.commitCount-sent.sentAt >= maxCommits && now >= sent.forwardedAt+timeout && !o.isAwaitingCapacity(sent)
		})
	}
	assertInvariant((o.pendingUnits == 0) == (o.pending.Len() == 0), "%d transactions are pending with %d units", o.pending.Len(), o.pendingUnits)
}
