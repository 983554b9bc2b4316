package segments

import (
	"math"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/internal/consensus/pacemaker"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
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
	// laterRoundDivisor lowers the limit on narrow links to what a block without streaming can take.
	laterRoundDivisor = 4
)

// sentBatch is a forwarded batch, with the expected time of its arrival.
type sentBatch struct {
	recipient *peers.Peer
	units     int
	arrivesAt time.Duration
	isLast    bool
}

// Forwarder sends this node's pending transactions to proposers, within its limit and their credit.
type Forwarder struct {
	config Config
	pool   *mempool.Pool
	self   *peers.Peer
	height uint64
	// format is that of the segments into which the batches will go.
	format broadcast.Format
	// completed is the latest target that has been sent its last batch.
	target, completed pacemaker.Slot
	flushedAt         time.Duration
	// sentUnits and creditUnits are sent to target and granted by it.
	sentUnits, creditUnits int
	// The backlogs are withheld from the proposers of height and of the next height.
	backlogUnits, nextBacklogUnits int
	// requeuedUnits is what the last closed block of height lacks.
	requeuedUnits int
	// sentBatches is indexed by height.
	sentBatches map[uint64][]sentBatch
}

// NewForwarder returns the Forwarder of the transactions in config.Pool.
func NewForwarder(config Config) *Forwarder {
	return &Forwarder{config: config, pool: config.Pool, sentBatches: map[uint64][]sentBatch{}}
}

// BeginHeight records that the height of current is being decided.
func (f *Forwarder) BeginHeight(current *peers.View) {
	f.self, f.height, f.format = current.Self(), current.Height(), dissemination.ChooseFormat(current)
	f.backlogUnits, f.nextBacklogUnits, f.requeuedUnits = f.nextBacklogUnits, 0, 0
}

// FinishHeight queues again the pending transactions that were forwarded for the committed
// height. It returns the units that the block left behind, including the withheld ones.
// At least omittedCount of them were sent well before its cutoffAt.
func (f *Forwarder) FinishHeight(cutoffAt time.Duration) (leftBehindCount, omittedCount int) {
	requeuedCount, lateCount := f.requeuedUnits+f.pool.Requeue(0, f.height), 0
	for _, batch := range f.sentBatches[f.height] {
		if batch.isLast || batch.arrivesAt > cutoffAt-finalForwardInterval/2 {
			lateCount += batch.units
		}
	}
	delete(f.sentBatches, f.height)
	return requeuedCount + f.backlogUnits, max(0, requeuedCount-lateCount)
}

// HandleContents forwards again, at once, what the closed block of the current height
// lacks. At its commit, the next proposer may have closed its own block already.
func (f *Forwarder) HandleContents(now time.Duration, block dissemination.ContentsKnown) effect.List {
	if f.requeuedUnits = f.pool.RequeueOmitted(f.height, block.Transactions, block.TimeMs); f.requeuedUnits == 0 {
		return nil
	}
	f.flushedAt = 0
	return effect.WakeAt(now)
}

// Advance sends pending transactions to the proposer of the first of cutoffs that
// they can still meet, and sends them again when that proposer changes.
func (f *Forwarder) Advance(now time.Duration, cutoffs []pacemaker.Cutoff) effect.List {
	cutoff := f.chooseCutoff(now, cutoffs)
	if cutoff.Proposer == nil {
		return nil
	}
	if cutoff.Slot != f.target {
		f.setTarget(cutoff.Slot)
	}
	deadline := computeSendDeadline(cutoff)
	if flushAt := computeFlushTime(f.flushedAt, deadline); now < flushAt {
		return effect.WakeAt(flushAt)
	}
	return append(f.flushBatch(now, deadline), effect.Wake{At: now})
}

// chooseCutoff returns the first cutoff that a batch can meet, or else the last. Only that may lack a proposer.
func (f *Forwarder) chooseCutoff(now time.Duration, cutoffs []pacemaker.Cutoff) pacemaker.Cutoff {
	lastIndex := len(cutoffs) - 1
	for _, cutoff := range cutoffs[:lastIndex] {
		if cutoff.Slot != f.completed && now < computeSendDeadline(cutoff)+maxForwardWait {
			return cutoff
		}
	}
	return cutoffs[lastIndex]
}

// computeSendDeadline returns when the last batch for cutoff should leave.
func computeSendDeadline(cutoff pacemaker.Cutoff) time.Duration {
	return cutoff.At - cutoff.Proposer.RoundTrip()/2 - forwardMargin
}

func (f *Forwarder) setTarget(target pacemaker.Slot) {
	if target.Height <= f.target.Height {
		// A later round has a small block, so on narrow links the next proposer's transactions stay with it.
		maxHeight := uint64(math.MaxUint64)
		if f.config.Limits.IsLinkLimited() && target.Round > 0 {
			maxHeight = target.Height
		}
		f.pool.Requeue(target.Height, maxHeight)
		f.flushedAt = 0
	}
	if target.Height <= f.completed.Height {
		f.completed = pacemaker.Slot{}
	}
	f.target, f.sentUnits, f.creditUnits = target, 0, 0
}

// HandleLoss forwards again the transactions that were sent to recipient, because its messages may have been lost.
func (f *Forwarder) HandleLoss(recipient *peers.Peer) {
	// The loss also delays the commit that would queue these again, perhaps past the next cutoff.
	if f.target.Height > f.height && slices.ContainsFunc(f.sentBatches[f.height], func(batch sentBatch) bool { return batch.recipient == recipient }) {
		f.pool.Requeue(f.height, f.height)
	}
	if recipient == f.target.Proposer {
		f.setTarget(f.target)
	}
}

// flushBatch forwards what the limit and the credit permit. It asks for more
// once half of that is needed, so that the credit arrives before the rest is used.
func (f *Forwarder) flushBatch(now, deadline time.Duration) effect.List {
	isAwaited := f.sentUnits > 0 && f.target != f.completed
	maxUnits := f.config.Limits.GetForwardLimit() + f.creditUnits
	transactions, units, backlogUnits := f.pool.TakeUnforwarded(f.target.Height, f.spreadLimit(maxUnits, deadline-now)-f.sentUnits, f.config.Limits.IsOverloaded())
	f.flushedAt, f.sentUnits = now, f.sentUnits+units
	switch f.target.Height {
	case f.height:
		f.backlogUnits = backlogUnits
	case f.height + 1:
		f.nextBacklogUnits = backlogUnits
	}
	message := wire.Forward{Height: f.target.Height, IsLast: now >= deadline, Transactions: transactions}
	if message.IsLast {
		f.completed = f.target
	} else if f.config.Limits.CanRequestCredit() {
		message.RequestedCount = uint32(max(0, 2*(f.sentUnits+backlogUnits)-maxUnits))
	}
	if len(transactions) > 0 || (message.IsLast && isAwaited) {
		f.sentBatches[f.target.Height] = append(f.sentBatches[f.target.Height], sentBatch{
			recipient: f.target.Proposer, units: units, arrivesAt: now + f.target.Proposer.RoundTrip()/2, isLast: message.IsLast,
		})
		if f.target.Proposer == f.self {
			return effect.SendTo(message, f.self.Key())
		}
		return dissemination.SendForward(f.target.Proposer, f.format, message)
	}
	return nil
}

// spreadLimit returns the part of maxUnits that may have left with timeLeft until the last batch. If all senders
// forwarded their backlogs at once, a narrow link would lose the proposer's shards and votes of the parent block.
func (f *Forwarder) spreadLimit(maxUnits int, timeLeft time.Duration) int {
	switch {
	case !f.config.Limits.IsLinkLimited():
		return maxUnits
	case f.target.Round > 0:
		return 1 + maxUnits/laterRoundDivisor
	}
	remaining := min(max(timeLeft-finalForwardInterval-forwardInterval, 0), time.Second-forwardInterval)
	return maxUnits - int(time.Duration(maxUnits)*remaining/time.Second)
}

// HandleCredit raises what this node may send to its current target, and ignores any other sender.
func (f *Forwarder) HandleCredit(sender *peers.Peer, credit wire.Credit) {
	if sender == f.target.Proposer && credit.Height == f.target.Height {
		f.creditUnits = min(f.creditUnits+int(credit.Count), protocol.MaxBlockTransactions)
	}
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
