package dissemination

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// minSegmentCount is the fewest transactions streamed ahead of the cutoff.
	// Smaller segments cost more messages than they save time after it.
	minSegmentCount = 400
	// segmentDelay lets most of a wave of batches arrive before its segment leaves.
	segmentDelay = 15 * time.Millisecond
	// After maxFlushDuration from the cutoff, a busy proposer leaves the rest of its
	// queue out of the block instead of missing the round.
	maxFlushDuration = 300 * time.Millisecond
	// A proposer sends segments before it has verified them, so that it and the
	// validators verify at the same time. maxUnverifiedCount bounds the work that a
	// faulty sender can cause that way.
	maxUnverifiedCount = 24_000
)

// forwardBanDuration is how long the batches of a peer that forwarded an invalid signature are ignored.
const forwardBanDuration = time.Hour

// Closed reports that all segments of this node's block are sent and verified. The caller answers with PlanBlock.
type Closed struct {
	// Payload excludes the wrongly signed transactions.
	Payload Payload
	// TimeMs is the wall time of the cutoff.
	TimeMs uint64
}

// Builder holds the blocks that this node may propose at the current and the next height.
type Builder struct {
	config        Config
	store         *segmentStore
	state         consensus.State
	current, next *pendingBlock
	bannedUntil   map[*peers.Peer]time.Duration
	// cutoffTimeMs is the wall time at which this node reached the cutoff of the current round, or zero.
	cutoffTimeMs uint64
	// hasBlock is set once this node has chosen its block of the current round.
	hasBlock bool
}

// NewBuilder returns a Builder whose segments assembler verifies and serves like
// any other proposer's. BeginHeight must precede any other event.
func NewBuilder(config Config, assembler *Assembler) *Builder {
	return &Builder{config: config, store: assembler.store, bannedUntil: map[*peers.Peer]time.Duration{}}
}

// BeginHeight keeps the transactions that were forwarded for current ahead of time.
func (b *Builder) BeginHeight(current, next *peers.View, state consensus.State) {
	if b.next == nil {
		b.next = newPendingBlock(current)
	}
	b.current, b.next, b.state = b.next, newPendingBlock(next), state
	b.EnterRound()
}

// EnterRound lets this node choose a block again. The collected transactions remain.
func (b *Builder) EnterRound() { b.cutoffTimeMs, b.hasBlock = 0, false }

// FinishHeight takes the results of the committed block.
func (b *Builder) FinishHeight(results []protocol.Result) { b.next.releaseCommitted(results) }

// HasBlock reports whether this node has chosen its block of the current round.
func (b *Builder) HasBlock() bool { return b.hasBlock }

// RecordOtherBlock notes that this node's block of the current round is a certified or the empty one.
func (b *Builder) RecordOtherBlock() { b.hasBlock = true }

// HandleForward accepts a batch and grants credit. It drops what does not fit, which the sender forwards again.
func (b *Builder) HandleForward(now time.Duration, sender *peers.Peer, batch wire.Forward) (effects effect.List) {
	block, round := b.current, b.state.Round()
	if batch.Height == b.next.view.Height() {
		block, round = b.next, 0
	}
	if batch.Height != block.view.Height() || !block.view.IsValidator() || now < b.bannedUntil[sender] {
		return nil
	}
	blockLimit, senderCount := b.config.Limits.GetBlockLimit(round), block.view.Len()
	block.addBatch(sender, batch, blockLimit, b.config.Limits.GetReservedCount(round, senderCount), reservedPendingSize/senderCount)
	if batch.IsLast && block == b.current && b.cutoffTimeMs != 0 && !b.hasBlock && block.isComplete() {
		effects.Add(effect.Wake{At: now})
	}
	if count := block.grantCredit(sender, int(batch.RequestedCount), blockLimit); count > 0 {
		effects.Send(wire.Credit{Height: batch.Height, Count: uint32(count)}, sender.Key())
	}
	return effects
}

// AdvanceNext streams the block of the next height, whose cutoff is at cutoffAt.
func (b *Builder) AdvanceNext(now, cutoffAt time.Duration) effect.List {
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
	if !block.isClosed {
		if deadline := cutoffAt + maxForwardWait; now < deadline && !block.isComplete() {
			return effect.WakeAt(deadline)
		}
		block.isClosed, block.dueCount = true, len(block.queued)
	}
	effects := b.flushSegments(block, round)
	switch deadline := cutoffAt + maxFlushDuration; {
	case block.countUnverified() == 0:
		effects.Add(Closed{Payload: newValidPayload(slices.Clone(block.segments)), TimeMs: b.cutoffTimeMs})
	case now < deadline:
		effects.Add(effect.Wake{At: deadline})
	default:
		block.dueCount = 0
	}
	return effects
}

// streamSegments sends a segment ahead of cutoffAt after each wave of forwarded
// batches, so that the last segment holds only the last, short wave. It leaves
// half of the segments for the cutoff and for later rounds.
func (b *Builder) streamSegments(now time.Duration, block *pendingBlock, round uint32, cutoffAt time.Duration) (effects effect.List) {
	flushAt := computeFlushTime(block.segmentAt, cutoffAt+segmentDelay)
	if now >= flushAt {
		block.segmentAt = now
		if len(block.queued) >= minSegmentCount {
			block.dueCount = len(block.queued)
		}
	}
	if len(block.segments) < broadcast.MaxSegments/2 {
		effects = b.flushSegments(block, round)
	}
	return append(effects, effect.Wake{At: max(now, flushAt)})
}

// flushSegments sends the due transactions in segments.
func (b *Builder) flushSegments(block *pendingBlock, round uint32) (effects effect.List) {
	count := min(block.dueCount, maxUnverifiedCount-block.countUnverified())
	if count < min(block.dueCount, maxUnverifiedCount/4) {
		return nil
	}
	for _, transactions := range splitBySize(block.queued[:count:count], broadcast.MaxSegmentSize) {
		if sent, shards := b.store.publishSegment(block.view.Height(), round, transactions); sent != nil {
			sent.onVerified = func(now time.Duration) { b.banSenders(now, block, sent) }
			block.segments = append(block.segments, sent)
			effects.Add(shards...)
		}
	}
	block.queued, block.dueCount = block.queued[count:], block.dueCount-count
	return effects
}

// banSenders ignores, for a while, the senders of a segment's invalid
// signatures. Correct nodes verify at admission, so those senders are faulty.
func (b *Builder) banSenders(now time.Duration, block *pendingBlock, verified *segment) {
	for _, index := range verified.invalidIndexes {
		sender := block.senders[verified.transactions[index].ID().Digest()]
		if b.bannedUntil[sender] <= now {
			b.bannedUntil[sender] = now + forwardBanDuration
			b.config.Logger.Warn("ignoring transactions from a peer that forwarded an invalid signature", "peer", sender.Key())
			block.queued = slices.DeleteFunc(block.queued, func(entry sigverify.Hinted) bool { return block.senders[entry.ID().Digest()] == sender })
			// What waits behind an invalid signature misses a closed block, so that faulty senders cannot take turns.
			block.dueCount = 0
		}
	}
}
