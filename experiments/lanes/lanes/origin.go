package lanes

import (
	"errors"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

// ErrOverloaded means that a transaction would wait too long for a lane.
var ErrOverloaded = errors.New("the lanes are overloaded")

const (
	// An origin refuses payments once one has waited maxWait for a batch. For maxWait after a wait of minWait, it
	// also refuses those beyond Parameters.MaxBacklog, because at three times capacity maxWait alone admits 6 s of work.
	minWait         = 400 * time.Millisecond
	maxWait         = 2 * time.Second
	echoDelayWeight = 16
	// minBacklogUnits is permitted to an origin that has no recent traffic.
	minBacklogUnits = 128
	// maxPendingUnits bounds the payments, and systemReserveUnits is available beyond it.
	maxPendingUnits    = 400_000
	systemReserveUnits = 4096
	// After maxAssignedAttempts in assigned lanes, a transaction goes to the proposer's lane.
	maxAssignedAttempts = 2
)

// entry is a transaction that this node admitted. It is in one queue, in one route, or done.
type entry struct {
	sigverify.Hinted
	units        int
	admittedAt   time.Duration
	attemptCount int
	// route has carried it since the commit count sentAt and the time forwardedAt. sequence is the batch that holds it, or zero.
	route       *route
	sentAt      uint64
	forwardedAt time.Duration
	sequence    uint32
	// wasEchoed is set once any batch has held it, and isDone once it has committed or expired.
	wasEchoed, isDone bool
}

// The queues of an origin, in order of priority.
const (
	queueSystem = iota
	queueEscalated
	queueRetried
	queueNew
	queueCount
)

// origin keeps the transactions that this node admitted until they commit or expire.
type origin struct {
	store        *store
	pending      map[protocol.TransactionID]*entry
	pendingUnits int
	queues       [queueCount][]*entry
	routes       []*route
	// backlog begins with the oldest entry that no batch has held, and backlogUnits is the sum of such entries.
	backlog      []*entry
	backlogUnits int
	// drained does not decay between echoes, so a failed round does not lower it.
	drained meter
	// Parameters.MaxBacklog applies until limitedUntil.
	limitedUntil time.Duration
	// echoDelay is the moving average of the time from a forward to its echo, over all lanes.
	echoDelay time.Duration
	// echoedByRegion outlasts a term, so that a busy origin keeps its credit at a hand-over.
	echoedByRegion [MaxRegions]meter
	flushedAt      time.Duration
	timer          timer
}

func (o *origin) isOverloaded(now time.Duration) bool {
	for len(o.backlog) > 0 && (o.backlog[0].wasEchoed || o.backlog[0].isDone) {
		o.backlog[0], o.backlog = nil, o.backlog[1:]
	}
	if len(o.backlog) == 0 {
		return o.pendingUnits >= maxPendingUnits
	}
	wait := now - o.backlog[0].admittedAt
	if wait >= minWait {
		o.limitedUntil = now + maxWait
	}
	isBacklogLong := o.store.config.MaxBacklog > 0 && o.backlogUnits >= max(minBacklogUnits, int(o.drained.sum))
	return o.pendingUnits >= maxPendingUnits || wait >= maxWait || (now < o.limitedUntil && isBacklogLong)
}

func (o *origin) submit(now time.Duration, transaction sigverify.Hinted) (effect.List, error) {
	if o.pending[transaction.ID()] != nil {
		return nil, nil
	}
	queue, isRefused := queueNew, o.isOverloaded(now)
	if o.store.config.IsSystem(transaction.Transaction) {
		queue, isRefused = queueSystem, o.pendingUnits >= maxPendingUnits+systemReserveUnits
	}
	if isRefused {
		return nil, ErrOverloaded
	}
	added := &entry{Hinted: transaction, units: flowcontrol.CountUnits(transaction.Transaction), admittedAt: now}
	o.pending[transaction.ID()], o.queues[queue], o.backlog = added, append(o.queues[queue], added), append(o.backlog, added)
	o.pendingUnits, o.backlogUnits = o.pendingUnits+added.units, o.backlogUnits+added.units
	return o.timer.schedule(max(now, o.flushedAt+o.store.config.ForwardInterval)), nil
}

// recordEchoes notes which of this node's transactions batch holds. No owner can claim one that it omitted.
func (o *origin) recordEchoes(now time.Duration, held *lane, batch *Batch) {
	index := slices.IndexFunc(o.routes, func(used *route) bool { return used.lane == held })
	if index < 0 || o.routes[index].unechoedUnits == 0 {
		return
	}
	used, units := o.routes[index], 0
	for _, transaction := range batch.transactions {
		if echoed := o.pending[transaction.ID()]; echoed != nil && echoed.route == used && echoed.sequence == 0 {
			echoed.sequence, units = batch.Sequence, units+echoed.units
			o.echoDelay += (now - echoed.forwardedAt - o.echoDelay) / echoDelayWeight
			o.leaveBacklog(echoed)
		}
	}
	if units > 0 {
		used.unechoedUnits, used.progressAt = used.unechoedUnits-units, now
		o.echoedByRegion[held.layout.regionOf[held.id.Owner]].add(now, creditPeriod, units)
		o.drained.add(now, max(o.store.config.MaxBacklog, minWait), units)
	}
}

func (o *origin) leaveBacklog(left *entry) {
	if !left.wasEchoed {
		left.wasEchoed, o.backlogUnits = true, o.backlogUnits-left.units
	}
}

func (o *origin) removeEntry(done *entry) {
	o.leaveBacklog(done)
	if done.route != nil && done.sequence == 0 {
		done.route.unechoedUnits -= done.units
	}
	done.isDone, done.route, o.pendingUnits = true, nil, o.pendingUnits-done.units
	delete(o.pending, done.ID())
}

// dropIfDone removes a transaction that no block after timeMs can include, and reports whether the entry is done.
func (o *origin) dropIfDone(checked *entry, timeMs uint64) bool {
	if !checked.isDone && checked.ID().ExpiryMs() <= timeMs {
		o.removeEntry(checked)
	}
	return checked.isDone
}

// finishHeight removes what block committed, and queues again what its lanes will not deliver.
func (o *origin) finishHeight(now time.Duration, block Commit) effect.List {
	for index := 0; index < len(block.Transactions) && len(o.pending) > 0; index++ {
		if committed := o.pending[block.Transactions[index].ID()]; committed != nil {
			o.removeEntry(committed)
		}
	}
	for index := range o.queues {
		o.queues[index] = slices.DeleteFunc(o.queues[index], func(queued *entry) bool { return o.dropIfDone(queued, block.TimeMs) })
	}
	// A correct lane commits within two blocks and about a second.
	maxCommits := uint64(3 + time.Second/o.store.config.BlockInterval)
	for _, used := range o.routes {
		used.entries = slices.DeleteFunc(used.entries, func(sent *entry) bool { return o.dropIfDone(sent, block.TimeMs) })
		o.requeueEntries(now, used, func(sent *entry) bool {
			wasExcluded := sent.sequence != 0 && sent.sequence <= used.lane.settled
			return wasExcluded || o.store.commitCount-sent.sentAt >= maxCommits
		})
	}
	assertInvariant((o.pendingUnits == 0) == (len(o.pending) == 0), "%d transactions are pending with %d units", len(o.pending), o.pendingUnits)
	return o.timer.schedule(now)
}
