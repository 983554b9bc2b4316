package replica

import (
	"math"
	"slices"
	"time"

	"nerova.example/ledger/internal/broadcast"
	"nerova.example/ledger/internal/wire"
	"nerova.example/ledger/protocol"
)

const (
	// forwardMargin is how long before the cutoff the last batch should arrive.
	forwardMargin = 20 * time.Millisecond
	// Batches leave every forwardInterval, counted back from finalForwardInterval
	// before the last one. Only the last batch affects latency, and keeping it
	// small shortens the work after the cutoff.
	forwardInterval      = 180 * time.Millisecond
	finalForwardInterval = 70 * time.Millisecond

	// relayHeight marks a follower's batch, which the recipient forwards on.
	relayHeight = 0
)

type forwardTarget struct {
	proposer *peer
	height   uint64
	round    uint32
}

// forwarder tracks the batches that this node sends to proposers.
type forwarder struct {
	target    forwardTarget
	sentCount int
	flushedAt time.Duration
}

// advanceForwarding sends pending transactions to the proposer whose cutoff they
// can still meet, and sends them again when that proposer changes.
func (r *Replica) advanceForwarding() {
	if !r.current.isValidator() {
		r.relayTransactions()
		return
	}
	if !r.isProposerChosen() {
		return
	}
	f := &r.forwarder
	target, deadline := r.chooseForwardTarget()
	if target.proposer == nil {
		return
	}
	if target != f.target {
		if target.height <= f.target.height {
			r.config.Pool.Requeue(target.height, math.MaxUint64)
			f.flushedAt = 0
		}
		f.target, f.sentCount = target, 0
	}
	if !r.isDue(computeFlushTime(f.flushedAt, deadline)) {
		return
	}
	f.flushedAt = r.environment.Now()
	transactions := r.config.Pool.TakeUnforwarded(target.height, r.computeForwardLimit()-f.sentCount)
	f.sentCount += len(transactions)
	r.sendForward(target.proposer, target.height, transactions)
	r.requestAdvance()
}

// chooseForwardTarget returns the target and the last time at which a batch can leave for it.
func (r *Replica) chooseForwardTarget() (forwardTarget, time.Duration) {
	h, f := r.current, &r.forwarder
	computeDeadline := func(proposer *peer, cutoffAt time.Duration) time.Duration {
		return cutoffAt - r.getRoundTrip(proposer)/2 - forwardMargin
	}
	target := forwardTarget{proposer: h.round.proposer, height: h.number, round: h.machine.Round()}
	if target.proposer != nil && !h.round.isClosed && h.findLeadingCertificate() == nil {
		deadline := computeDeadline(target.proposer, h.round.getCutoff())
		if f.flushedAt < deadline && r.environment.Now() < deadline+forwardMargin {
			return target, deadline
		}
	}
	target = forwardTarget{proposer: r.chooseProposer(r.next, 0), height: r.next.number}
	if target.proposer == nil {
		return target, 0
	}
	return target, computeDeadline(target.proposer, h.round.getCutoff()+r.getBlockInterval())
}

// computeFlushTime returns the first time of the schedule that follows flushedAt.
func computeFlushTime(flushedAt, deadline time.Duration) time.Duration {
	switch remaining := deadline - finalForwardInterval - flushedAt; {
	case flushedAt >= deadline:
		return flushedAt + finalForwardInterval
	case remaining <= 0:
		return deadline
	default:
		return flushedAt + (remaining-1)%forwardInterval + 1
	}
}

func (r *Replica) sendForward(recipient *peer, height uint64, transactions protocol.Transactions) {
	for _, batch := range splitBySize(transactions, broadcast.MaxSegmentSize) {
		if message := (wire.Forward{Height: height, Transactions: batch}); recipient == r.self {
			r.handleForward(r.self, message)
		} else {
			r.environment.Send(message, recipient.key)
		}
	}
}

// adoptTransactions takes over a follower's transactions as if clients had
// submitted them here. What exceeds the pool or one block per sender is dropped.
func (r *Replica) adoptTransactions(sender *peer, transactions protocol.Transactions) {
	nowMs := max(r.environment.WallTimeMs(), r.head.Header.TimeMs+1)
	transactions = slices.DeleteFunc(slices.Clone(transactions), func(transaction *protocol.Transaction) bool {
		return !r.canInclude(r.head, transaction, nowMs)
	})
	if sender.adoptingCount > r.capacity.blockLimit {
		return
	}
	sender.adoptingCount += len(transactions)
	r.findInvalid(transactions, func(rejected []int) {
		sender.adoptingCount -= len(transactions)
		committed, err := r.config.Chain.Log().FindExecuted(transactions, math.MaxUint64)
		if err != nil {
			r.fail(err)
			return
		}
		rejected = slices.Sorted(slices.Values(slices.Concat(rejected, committed)))
		for index, transaction := range transactions {
			if _, isRejected := slices.BinarySearch(rejected, index); !isRejected && r.config.Pool.Add(transaction) != nil {
				return
			}
		}
	})
}
