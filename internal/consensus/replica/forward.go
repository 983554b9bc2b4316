package replica

import (
	"math"
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// forwardMargin is how long before the cutoff the last batch should arrive, and
	// maxForwardWait how long after it the proposer waits if too many have not.
	forwardMargin  = 5 * time.Millisecond
	maxForwardWait = 80 * time.Millisecond
	// Batches leave every forwardInterval, counted back from finalForwardInterval
	// before the last one. Only the last batch affects latency, and keeping it
	// small shortens the work after the cutoff.
	forwardInterval      = 180 * time.Millisecond
	finalForwardInterval = 90 * time.Millisecond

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
	// completed is the latest target that has been sent its last batch.
	target, completed forwardTarget
	// afterNext only ranks the proposers of the height after the next.
	afterNext *height
	flushedAt time.Duration
	// sentCount and creditCount are the transactions sent to target and granted by it.
	sentCount, creditCount int
}

// advanceForwarding sends pending transactions to the proposer whose cutoff they
// can still meet, and sends them again when that proposer changes.
func (r *Replica) advanceForwarding() {
	if !r.current.IsValidator() {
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
		if target.height <= f.completed.height {
			f.completed = forwardTarget{}
		}
		f.target, f.sentCount, f.creditCount = target, 0, 0
	}
	if r.isDue(computeFlushTime(f.flushedAt, deadline)) {
		r.flushBatch(deadline)
		r.requestAdvance()
	}
}

// flushBatch forwards what the allowance and the credit permit. It asks for more
// once half of that is needed, so that the credit arrives before the rest is used.
func (r *Replica) flushBatch(deadline time.Duration) {
	f := &r.forwarder
	isAwaited := f.sentCount > 0 && f.target != f.completed
	maxCount := max(1, r.computeForwardAllowance()/r.getRoundDivisor(f.target.height)) + f.creditCount
	transactions, backlogCount := r.config.Pool.TakeUnforwarded(f.target.height, maxCount-f.sentCount)
	f.flushedAt, f.sentCount = r.environment.Now(), f.sentCount+len(transactions)
	if h := r.findHeight(f.target.height); h != nil {
		h.backlogCount = backlogCount
	}
	message := wire.Forward{Height: f.target.height, IsLast: f.flushedAt >= deadline, Transactions: transactions}
	if message.IsLast {
		f.completed = f.target
	} else {
		message.RequestedCount = uint32(max(0, 2*(f.sentCount+backlogCount)-maxCount))
	}
	if len(transactions) > 0 || (message.IsLast && isAwaited) {
		r.sendForward(f.target.proposer, message)
	}
}

func (r *Replica) handleCredit(sender *peer, credit wire.Credit) {
	if f := &r.forwarder; sender == f.target.proposer && credit.Height == f.target.height {
		f.creditCount = min(f.creditCount+int(credit.Count), protocol.MaxBlockTransactions)
	}
}

// chooseForwardTarget returns the target and the last time at which a batch can leave
// for it. It follows the cutoffs of the network, also while local execution lags behind.
func (r *Replica) chooseForwardTarget() (forwardTarget, time.Duration) {
	h, f := r.current, &r.forwarder
	target, cutoffAt := forwardTarget{proposer: h.round.proposer, height: h.Height(), round: h.machine.Round()}, h.round.getCutoff()
	if cutoffAt == h.round.proposeAt {
		cutoffAt -= h.round.startDelay
	}
	computeDeadline := func() time.Duration {
		if target.proposer == nil {
			return 0
		}
		return cutoffAt - target.proposer.RoundTrip()/2 - forwardMargin
	}
	isReachable := func() bool {
		return target.proposer != nil && target != f.completed && r.environment.Now() < computeDeadline()+maxForwardWait
	}
	if !h.round.isClosed && h.findLeadingCertificate() == nil && isReachable() {
		return target, computeDeadline()
	}
	target, cutoffAt = forwardTarget{proposer: r.chooseProposer(r.next, 0), height: r.next.Height()}, cutoffAt+r.getBlockInterval()
	if h.machine.CommitCertificate() == nil || target.proposer == nil || isReachable() {
		return target, computeDeadline()
	}
	if f.afterNext == nil || f.afterNext.Height() != r.next.Height()+1 {
		// If the decided block changes the validator set, the transactions are forwarded again.
		f.afterNext = r.newHeight(r.next.Height()+1, r.next.Validators())
	}
	target = forwardTarget{proposer: r.chooseProposer(f.afterNext, 0), height: f.afterNext.Height()}
	cutoffAt = max(cutoffAt, h.decidedAt) + r.getBlockInterval()
	return target, computeDeadline()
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

// sendForward splits a large message, whose last part then holds the other fields.
func (r *Replica) sendForward(recipient *peer, message wire.Forward) {
	if recipient == r.self {
		r.handleForward(r.self, message)
		return
	}
	batches := splitBySize(message.Transactions, broadcast.MaxSegmentSize)
	for ; len(batches) > 1; batches = batches[1:] {
		r.environment.Send(wire.Forward{Height: message.Height, Transactions: batches[0]}, recipient.Key())
		message.Transactions = batches[1]
	}
	r.environment.Send(message, recipient.Key())
}

// adoptTransactions takes over a follower's transactions as if clients had
// submitted them here. What exceeds the pool or one block per sender is dropped.
func (r *Replica) adoptTransactions(sender *peer, relayed sigverify.HintedList) {
	nowMs := max(r.environment.WallTimeMs(), r.head.Header.TimeMs+1)
	if sender.adoptingCount > r.capacity.blockLimit {
		return
	}
	relayed = slices.DeleteFunc(slices.Clone(relayed), func(entry sigverify.Hinted) bool {
		return !r.canInclude(r.head, entry.Transaction, nowMs)
	})
	transactions, hints := relayed.Unzip()
	sender.adoptingCount += len(transactions)
	r.findInvalid(transactions, hints, func(rejected []int) {
		sender.adoptingCount -= len(transactions)
		committed, err := r.config.Chain.Log().FindExecuted(transactions, math.MaxUint64)
		if err != nil {
			r.fail(err)
			return
		}
		rejected = slices.Sorted(slices.Values(slices.Concat(rejected, committed)))
		for index := range relayed {
			if _, isRejected := slices.BinarySearch(rejected, index); isRejected {
				continue
			}
			relayed[index : index+1].ReplaceWithCopies() // The pool counts only the transaction's own bytes.
			if r.config.Pool.Add(relayed[index].Transaction, relayed[index].Hints) != nil {
				return
			}
		}
	})
}
