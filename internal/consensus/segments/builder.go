package segments

import (
	"math"
	"time"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// minSegmentCount is the fewest units streamed ahead of the cutoff.
	// Smaller segments cost more messages than they save time after it.
	minSegmentCount = 400
	// earlySegmentFactor raises that minimum for all flushes but the last before the cutoff.
	earlySegmentFactor = 4
	// largeSegmentCount units are sent at any flush. More would save little, and leave the validators' cores idle meanwhile.
	largeSegmentCount = 5000
	// largeBlockFactor times minSegmentCount is streamed while the parent is still being executed.
	largeBlockFactor = 25
	// segmentDelay lets most of the batches of one flush arrive before its segment leaves.
	segmentDelay = 15 * time.Millisecond
	// After maxFlushDuration from the cutoff, a busy proposer leaves the rest of its
	// queue out of the block instead of missing the round.
	maxFlushDuration = 300 * time.Millisecond
)

// forwardBanDuration is how long the batches of a peer that forwarded an invalid signature are ignored.
const forwardBanDuration = time.Hour

// Builder holds the blocks that this node may propose at the current and the next height.
type Builder struct {
	config        Config
	store         *segmentStore
	state         consensus.State
	current, next *pendingBlock
	bannedUntil   map[*peers.Peer]time.Duration
	// parentTimeMs is the block time of the head.
	parentTimeMs uint64
	// cutoffTimeMs is the wall time at which this node reached the cutoff of the current round, or zero.
	cutoffTimeMs uint64
}

// NewBuilder returns a Builder whose segments receiver verifies and serves like
// any other proposer's. BeginHeight must precede any other event.
func NewBuilder(config Config, receiver *Receiver) *Builder {
	return &Builder{config: config, store: receiver.store, bannedUntil: map[*peers.Peer]time.Duration{}}
}

// BeginHeight keeps the transactions that were forwarded for current ahead of time.
func (b *Builder) BeginHeight(current, next *peers.View, state consensus.State, parentTimeMs uint64) {
	if b.next == nil {
		b.next = newPendingBlock(current)
	}
	b.current, b.next, b.state, b.parentTimeMs = b.next, newPendingBlock(next), state, parentTimeMs
	b.next.format = dissemination.ChooseFormat(next)
	b.cutoffTimeMs = 0
}

// EnterRound lets this node close its block again. The collected transactions remain.
func (b *Builder) EnterRound() { b.cutoffTimeMs, b.current.maxBlockLimit = 0, 0 }

// FinishHeight takes the transactions of the committed block.
func (b *Builder) FinishHeight(committed protocol.Transactions) { b.next.releaseCommitted(committed) }

// HandleForward accepts a batch and grants credit. It drops what does not fit, which the sender forwards again.
func (b *Builder) HandleForward(now time.Duration, sender *peers.Peer, batch wire.Forward) (effects effect.List) {
	block := b.current
	if batch.Height == b.next.view.Height() {
		block = b.next
	}
	if batch.Height != block.view.Height() || !block.view.IsValidator() || now < b.bannedUntil[sender] {
		return nil
	}
	blockLimit := b.config.Limits.GetBlockLimit(block.view.Height(), math.MaxInt64)
	block.addBatch(sender, batch, b.parentTimeMs, block.view.Len())
	queue := block.getQueue(sender)
	queue.isFlooding = queue.receivedUnits > b.config.Limits.GetFloodThreshold()
	if batch.IsLast && block == b.current && b.cutoffTimeMs != 0 && !b.config.Assembler.HasOwnBlock() && block.isComplete() {
		effects.Add(effect.Wake{At: now})
	}
	if count := block.grantCredit(sender, int(batch.RequestedCount), blockLimit); count > 0 {
		effects.Send(wire.Credit{Height: batch.Height, Count: uint32(count)}, sender.Key())
	}
	return effects
}

// IsNextBlockLarge reports whether the next block needs more time to stream than remains after the current one's execution.
func (b *Builder) IsNextBlockLarge() bool {
	return b.next.receivedUnits >= largeBlockFactor*minSegmentCount || b.store.link.isPaced()
}

// AdvanceNext streams the block of the next height, whose cutoff is at cutoffAt.
func (b *Builder) AdvanceNext(now, cutoffAt time.Duration) effect.List {
	// On a paced link, more segments would delay the current block, which is late.
	if b.store.link.isPaced() && b.state.LeadingCertificate() == nil && (b.state.Round() > 0 || now > cutoffAt) {
		return nil
	}
	return b.streamSegments(now, b.next, 0, cutoffAt)
}

// Advance streams the block of the current round until cutoffAt, and then closes it.
func (b *Builder) Advance(now, cutoffAt time.Duration, wallTimeMs uint64) effect.List {
	block, round := b.current, b.state.Round()
	if b.cutoffTimeMs == 0 {
		if now < cutoffAt {
			return append(b.streamSegments(now, block, round, cutoffAt), effect.Wake{At: cutoffAt})
		}
		b.cutoffTimeMs, block.isClosed = wallTimeMs, false
	}
	isClosing := !block.isClosed
	if isClosing {
		if deadline := cutoffAt + maxForwardWait; now < deadline && !block.isComplete() {
			return effect.WakeAt(deadline)
		}
		b.closeBlock(now, cutoffAt)
	}
	// A proposer that is late itself still sends what it has just selected.
	var effects effect.List
	deadline := cutoffAt + maxFlushDuration
	if isClosing || now < deadline {
		effects = b.flushSegments(block, round)
	}
	if block.countUnverified() == 0 {
		payload := newValidPayload(block.segments)
		if block.hasCopies {
			payload = payload.ExcludeRepeatedIDs()
		}
		effects.Add(dissemination.Closed{Payload: payload, TimeMs: b.cutoffTimeMs})
	} else if now < deadline {
		effects.Add(effect.Wake{At: deadline})
	}
	return effects
}

// closeBlock makes the last selection of the current round.
func (b *Builder) closeBlock(now, cutoffAt time.Duration) {
	block := b.current
	blockLimit := b.config.Limits.GetBlockLimit(block.view.Height(), block.streamingTime)
	maxLoad := blockLimit
	if block.flushedAt > cutoffAt-finalForwardInterval && b.state.Round() == 0 {
		maxLoad = flowcontrol.ComputeCutoffLimit(blockLimit, int(block.load))
	}
	b.selectWithinWindow(now, block, maxLoad, blockLimit)
	block.isClosed = true
}

// selectWithinWindow lowers maxLoad to what the verification window and a paced uplink permit.
func (b *Builder) selectWithinWindow(now time.Duration, block *pendingBlock, maxLoad, blockLimit int) {
	freeCount := b.config.Limits.GetVerificationWindow() - block.sumQueues(func(queue *senderQueue) int { return queue.unsentCount + queue.unverifiedCount })
	link, load := &b.store.link, int(block.load)
	unitRate := link.computeUnitRate(block.view.Len())
	if link.isPaced() {
		link.uploadedAt = max(link.uploadedAt, now)
		freeCount = min(freeCount, int((now+maxUploadBacklog-link.uploadedAt).Seconds()*float64(unitRate)))
	}
	block.selectTransactions(load+min(maxLoad-load, freeCount), blockLimit)
	if link.isPaced() {
		link.uploadedAt += time.Duration(int(block.load)-load) * time.Second / time.Duration(unitRate)
	}
}

// streamSegments sends a segment ahead of cutoffAt after some flushes of forwarded
// batches, so that the last segment holds only the last, short flush. It leaves
// half of the segments for the cutoff and for later rounds.
func (b *Builder) streamSegments(now time.Duration, block *pendingBlock, round uint32, cutoffAt time.Duration) (effects effect.List) {
	block.streamingTime = max(block.streamingTime, cutoffAt-now)
	flushAt := computeFlushTime(block.flushedAt, cutoffAt+segmentDelay)
	if now >= flushAt {
		block.flushedAt = now
		waitingUnits := block.sumQueues(func(queue *senderQueue) int { return queue.waitingUnits })
		// A paced link must not idle, and its relays need small bursts.
		if isSegmentDue(now-block.streamedAt, cutoffAt-now, waitingUnits) || b.store.link.isPaced() && waitingUnits >= minSegmentCount {
			block.streamedAt = now
			blockLimit := b.config.Limits.GetBlockLimit(block.view.Height(), block.streamingTime)
			b.selectWithinWindow(now, block, flowcontrol.ComputeStreamLimit(blockLimit, cutoffAt-now), blockLimit)
		}
	}
	if len(block.segments) < broadcast.MaxSegments/2 {
		effects = b.flushSegments(block, round)
	}
	return append(effects, effect.Wake{At: max(now, flushAt)})
}

// isSegmentDue about halves the timeLeft until the cutoff with each segment. Few, large
// segments need fewer messages and less redundancy, and only the last ones delay the block.
func isSegmentDue(timeSinceSegment, timeLeft time.Duration, waitingUnits int) bool {
	if timeLeft < forwardInterval {
		return waitingUnits >= minSegmentCount
	}
	return waitingUnits >= largeSegmentCount ||
		(waitingUnits >= earlySegmentFactor*minSegmentCount && timeLeft < timeSinceSegment+forwardInterval/2)
}

// flushSegments sends the selected transactions in segments, as far as verification has proceeded.
func (b *Builder) flushSegments(block *pendingBlock, round uint32) (effects effect.List) {
	transactions, remainingOrigins := block.takeSendable()
	for _, part := range dissemination.SplitBySize(transactions, broadcast.MaxSegmentSize) {
		origins := remainingOrigins[:len(part)]
		remainingOrigins = remainingOrigins[len(part):]
		sent, shards := b.store.publishSegment(block.view.Height(), round, part, block.isClosed)
		if sent == nil {
			releaseUnverified(part, origins)
			continue
		}
		sent.onVerified = func(now time.Duration) {
			releaseUnverified(part, origins)
			for _, index := range sent.invalidIndexes {
				b.banSender(now, origins[index].sender)
			}
		}
		block.segments = append(block.segments, sent)
		effects.Add(shards...)
	}
	return effects
}

func releaseUnverified(transactions sigverify.HintedList, origins []*senderQueue) {
	for index, queue := range origins {
		queue.unverifiedCount -= transactions[index].SignerCount()
	}
}

// banSender ignores, for a while, the sender of an invalid signature.
// Correct nodes verify at admission, so that sender is faulty.
func (b *Builder) banSender(now time.Duration, sender *peers.Peer) {
	if b.bannedUntil[sender] <= now {
		b.bannedUntil[sender] = now + forwardBanDuration
		b.config.Logger.Warn("ignoring transactions from a peer that forwarded an invalid signature", "peer", sender.Key())
		b.current.removeSender(sender)
		b.next.removeSender(sender)
	}
}
