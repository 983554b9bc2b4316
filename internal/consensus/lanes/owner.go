package lanes

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
)

// guaranteedUnits can wait for each origin. Beyond that, the origins share the receive limit.
const guaranteedUnits = maxMessageUnits

// originQueue holds the transactions of one origin, in the order in which it sent them.
type originQueue struct {
	origin       protocol.PublicKey
	transactions sigverify.HintedList
	units        int
	// deficit is what the origin has taken beyond one unit in each turn.
	deficit  int
	isBanned bool
}

// owner cuts the batches of this node's lane of one term.
type owner struct {
	store  *store
	lane   *lane
	origin *origin
	queues map[protocol.PublicKey]*originQueue
	// turns holds the queues that are not empty, in the order of their next turn.
	turns        []*originQueue
	waitingUnits int
	// sequence and hash are those of the last batch.
	sequence  uint32
	hash      protocol.Hash
	isCutting bool
	// flushAt is when a batch that is not full is due.
	flushAt time.Duration
	pacer   pacer
	relays  relayTracker
	timer   timer
}

// handleForward drops a message that does not fit, which its origin sends again, and the transactions that have expired.
func (o *owner) handleForward(now time.Duration, origin protocol.PublicKey, message wire.LaneForward) effect.List {
	queue, units := o.queues[origin], flowcontrol.CountUnits(message.Transactions...)
	if queue == nil {
		queue = &originQueue{origin: origin}
		o.queues[origin] = queue
	}
	isGuaranteed := queue.units+units <= guaranteedUnits
	if queue.isBanned || units > maxMessageUnits || (!isGuaranteed && o.waitingUnits+units > o.store.window.getReceiveLimit(o.lane.ownership.layout)) {
		return nil
	}
	if o.waitingUnits == 0 {
		o.flushAt = AlignFlush(now, o.store.flushDeadline)
	}
	previousUnits := queue.units
	for index, transaction := range message.Transactions {
		if transaction.ID().ExpiryMs() > o.store.window.getHeadTimeMs() {
			queue.transactions = append(queue.transactions, sigverify.Hinted{Transaction: transaction, Hints: message.Hints[index]})
			queue.units += flowcontrol.CountUnits(transaction)
		}
	}
	if o.waitingUnits += queue.units - previousUnits; previousUnits == 0 && queue.units > 0 {
		o.turns = append(o.turns, queue)
	}
	return o.advance(now)
}

// countFreeUnits returns what the window still takes. A batch may begin while that is positive.
func (o *owner) countFreeUnits() int {
	return o.store.window.getSendLimit(o.lane.ownership.layout, o.pacer.getBoost()) - o.lane.ownership.unsettledUnits
}

// advance cuts a batch if one is due and the window and the pacing permit it.
func (o *owner) advance(now time.Duration) effect.List {
	isStale := now < o.store.staleUntil && now >= o.store.proposerUntil[o.store.self]
	if isStale || !o.store.isActive(now, o.lane.ownership) {
		// The origins send these again, so a later turn as proposer would only repeat them.
		for len(o.turns) > 0 {
			o.dropQueue(o.turns[0])
		}
	}
	if o.isCutting || o.waitingUnits == 0 || o.sequence >= o.lane.settled+wire.MaxRangeLength/2 {
		return nil
	}
	if o.countFreeUnits() <= 0 {
		if o.store.window.canGrow() {
			return o.timer.schedule(now + FlushInterval)
		}
		return nil
	}
	batchUnits, laneRate := o.store.batching.getBatchUnits(), o.store.window.getLaneRate(o.lane.ownership.layout, o.pacer.getBoost())
	dueAt := o.pacer.nextAt
	if o.waitingUnits < batchUnits {
		dueAt = max(dueAt, o.flushAt)
	}
	if now < dueAt {
		return o.timer.schedule(dueAt)
	}
	// On busy processors a batch takes longer than its pacing. A larger one makes up for that.
	burst := o.store.batching.getBurstDuration()
	overdueUnits := int(o.pacer.computeRate(laneRate) * min(now-o.pacer.cutAt, burst).Seconds())
	list, origins, units := o.takeTurns(min(max(batchUnits, overdueUnits), maxBatchUnits))
	o.pacer.recordBatch(now, burst, o.store.batching.getBoostDelay(), units, laneRate, o.waitingUnits >= batchUnits)
	return effect.List{o.cutBatch(now, list, origins, units)}
}

// publishBatch stores and sends a batch that this node has signed.
func (o *owner) publishBatch(now time.Duration, batch wire.Batch) effect.List {
	held, layout := newHeldBatch(now, batch, o.store.config.Genesis), o.lane.ownership.layout
	if o.lane.findConflict(held) != nil || !o.lane.isInSpan(batch.Sequence) {
		o.store.closeLanes(o.lane.ownership, "duplicate_key")
		return nil
	}
	held.isVerified, held.storedAt = true, o.store.commitCount
	// Only the relays that get the batch from the owner acknowledge it.
	for _, recipient := range layout.listRecipients(&batch.BatchHeader, batch.Lane.Owner) {
		held.awaitedRelays = append(held.awaitedRelays, layout.getKey(recipient))
	}
	// A sole validator has no relay, and nothing to wait for.
	if layout.validators.Len() == 1 {
		o.pacer.recordDelay(0)
	}
	o.sequence, o.hash = batch.Sequence, held.hash
	o.lane.appendBatch(held)
	o.store.config.Statistics.CutBatches.Add(1)
	effects := append(o.store.relayBatch(layout, held, sendqueue.PriorityOrigin), o.origin.recordEchoes(now, o.lane, held)...)
	return append(effects, effect.Prefetch{Transactions: batch.Transactions})
}

// takeTurns takes at least maxUnits if that many wait. Each origin gets one unit in each turn.
func (o *owner) takeTurns(maxUnits int) (list sigverify.HintedList, origins []*originQueue, units int) {
	for units < maxUnits && len(o.turns) > 0 {
		queue := o.turns[0]
		if o.turns = o.turns[1:]; queue.deficit > 0 {
			queue.deficit--
		} else {
			taken := flowcontrol.CountUnits(queue.transactions[0].Transaction)
			list, origins = append(list, queue.transactions[0]), append(origins, queue)
			queue.transactions[0] = sigverify.Hinted{}
			queue.transactions, queue.units, queue.deficit, units = queue.transactions[1:], queue.units-taken, taken-1, units+taken
		}
		if queue.units > 0 {
			o.turns = append(o.turns, queue)
		}
	}
	o.waitingUnits -= units
	assertInvariant((o.waitingUnits == 0) == (len(o.turns) == 0), "%d units wait in %d queues", o.waitingUnits, len(o.turns))
	return list, origins, units
}

// cutBatch verifies list before it signs, because an invalid signature would close the lane. One task runs at a time,
// and a batch leaves only with the next sequence, so no two of one sequence do. Origins repeat what an unsigned one held.
func (o *owner) cutBatch(startedAt time.Duration, list sigverify.HintedList, origins []*originQueue, units int) effect.Run {
	config, format := o.store.config, o.store.batching.getFormat()
	header := wire.BatchHeader{
		Position: o.lane.getPosition(o.sequence + 1), Previous: o.hash, Settled: min(o.lane.settled, o.sequence), Limit: o.findLimit(startedAt, units),
		CutAtMs: uint32(startedAt.Milliseconds()), Relays: o.chooseRelays(startedAt),
	}
	transactions, hints := list.Unzip()
	var invalidIndexes []int
	var batch wire.Batch
	var signingErr error
	o.isCutting = true
	return effect.Run{Name: "cut batch", Transactions: transactions, Work: func() error {
		invalidIndexes = config.Verifier.FindInvalid(transactions, hints)
		for _, index := range slices.Backward(invalidIndexes) {
			list = slices.Delete(list, index, index+1)
		}
		if len(list) > 0 {
			batch, signingErr = signBatch(config, header, wire.PackList(list, format))
		}
		return nil
	}, Done: func(now time.Duration) (effects effect.List) {
		o.isCutting = false
		for _, index := range invalidIndexes {
			o.banOrigin(origins[index])
		}
		switch {
		case !o.store.isOpen(o.lane.ownership):
			return nil
		case signingErr != nil:
			config.Logger.Debug("dropped a batch that could not be signed", "error", signingErr)
		case len(list) > 0:
			effects = o.publishBatch(now, batch)
		}
		return append(append(effects, o.advance(now)...), effect.Observe{Stage: effect.StageBatchCutting, Duration: now - startedAt})
	}}
}

func signBatch(config *Config, header wire.BatchHeader, list wire.PackedList) (batch wire.Batch, err error) {
	batch = wire.NewBatch(header, list)
	batch.Signature, err = votingkey.Sign(config.Key, votingkey.Statement{Domain: protocol.DomainBatch, Value: batch.EncodeSigned(config.Genesis)})
	return batch, err
}

func (o *owner) dropQueue(queue *originQueue) {
	o.waitingUnits -= queue.units
	o.turns = slices.DeleteFunc(o.turns, func(other *originQueue) bool { return other == queue })
	*queue = originQueue{origin: queue.origin, isBanned: queue.isBanned}
}

// banOrigin ignores, for the rest of the term, the sender of an invalid signature. Correct nodes verify at admission.
func (o *owner) banOrigin(queue *originQueue) {
	if !queue.isBanned {
		o.store.config.Logger.Warn("ignoring transactions from a peer that forwarded an invalid signature", "peer", queue.origin)
		queue.isBanned = true
		o.dropQueue(queue)
	}
}
