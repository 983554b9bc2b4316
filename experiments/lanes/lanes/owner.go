package lanes

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

// guaranteedUnits can wait for each origin. Beyond that, the origins share twice the receive limit.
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
	// cutAt is the time of the last batch.
	cutAt time.Duration
	pacer pacer
	timer timer
}

// handleForward drops a message that does not fit, which its origin sends again.
func (o *owner) handleForward(now time.Duration, origin protocol.PublicKey, message Forward) effect.List {
	queue := o.queues[origin]
	if queue == nil {
		queue = &originQueue{origin: origin}
		o.queues[origin] = queue
	}
	isGuaranteed := queue.units+message.units <= guaranteedUnits
	if queue.isBanned || (!isGuaranteed && o.waitingUnits+message.units > 2*o.store.window.getReceiveLimit(o.lane.layout)) {
		return nil
	}
	if queue.units == 0 {
		o.turns = append(o.turns, queue)
	}
	for index, transaction := range message.transactions {
		queue.transactions = append(queue.transactions, sigverify.Hinted{Transaction: transaction, Hints: message.hints[index]})
	}
	queue.units, o.waitingUnits = queue.units+message.units, o.waitingUnits+message.units
	return o.advance(now)
}

// advance cuts a batch if one is due and the window and the pacing permit it.
func (o *owner) advance(now time.Duration) effect.List {
	config, window := o.store.config, o.store.window
	if o.isCutting || o.waitingUnits == 0 || o.lane.unsettledUnits >= window.getSendLimit(o.lane.layout) ||
		o.sequence >= o.lane.settled+maxRangeLength/2 || !o.store.isActive(o.lane) {
		return nil
	}
	dueAt := o.pacer.nextAt
	if o.waitingUnits < config.BatchUnits {
		dueAt = max(dueAt, o.cutAt+config.BatchInterval)
	}
	if now < dueAt {
		return o.timer.schedule(dueAt)
	}
	list, origins, units := o.takeTurns(config.BatchUnits)
	o.cutAt = now
	o.pacer.recordBatch(now, units, window.rate/float64(len(o.lane.layout.regions)))
	return effect.List{o.cutBatch(list, origins)}
}

// handleAcknowledgement counts one sample from each relay of a batch.
func (o *owner) handleAcknowledgement(now time.Duration, sender protocol.PublicKey, message BatchAcknowledgement) {
	held := o.lane.bySequence[message.Sequence]
	if held == nil {
		return
	}
	if index := slices.Index(held.awaitedRelays, sender); index >= 0 {
		held.awaitedRelays = slices.Delete(held.awaitedRelays, index, index+1)
		linkDelay := now - held.arrivedAt - o.store.config.Peers.GetRoundTrip(sender)
		o.pacer.recordDelay(max(linkDelay, time.Duration(message.BacklogMs)*time.Millisecond))
	}
}

// publishBatch stores and sends a batch that this node has signed.
func (o *owner) publishBatch(now time.Duration, batch *Batch) effect.List {
	if o.lane.bySequence[batch.Sequence] != nil || !o.lane.isInSpan(batch.Sequence) {
		o.lane.isFaulty = true // Another process with this key has cut that sequence.
		return nil
	}
	held := &heldBatch{Batch: batch, hash: batch.computeHash(o.store.config.Genesis), isVerified: true, arrivedAt: now}
	for _, relay := range batch.Relays {
		held.awaitedRelays = append(held.awaitedRelays, o.lane.layout.getKey(relay))
	}
	o.sequence, o.hash = batch.Sequence, held.hash
	o.lane.appendBatch(held)
	o.origin.recordEchoes(now, o.lane, batch)
	return append(o.store.relayBatch(o.lane.layout, batch), effect.Prefetch{Transactions: batch.transactions})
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

// cutBatch verifies list before it signs, because an invalid signature would close the lane.
// One task runs at a time, so each sequence is signed once.
func (o *owner) cutBatch(list sigverify.HintedList, origins []*originQueue) effect.Run {
	config := o.store.config
	header := Header{Position: Position{Lane: o.lane.id, Sequence: o.sequence + 1}, Previous: o.hash, Settled: o.lane.settled}
	header.Relays = o.lane.layout.chooseRelays(o.lane.id.Owner, header.Sequence, config.Peers)
	transactions, hints := list.Unzip()
	var invalidIndexes []int
	var batch *Batch
	o.isCutting = true
	return effect.Run{Name: "cut batch", Transactions: transactions, Work: func() error {
		invalidIndexes = config.Verifier.FindInvalid(transactions, hints)
		for _, index := range slices.Backward(invalidIndexes) {
			list = slices.Delete(list, index, index+1)
		}
		if len(list) > 0 {
			batch = signBatch(config, header, list)
		}
		return nil
	}, Done: func(now time.Duration) (effects effect.List) {
		o.isCutting = false
		for _, index := range invalidIndexes {
			o.banOrigin(origins[index])
		}
		if o.store.laneByID[o.lane.id] != o.lane {
			return nil
		}
		if batch != nil {
			effects = o.publishBatch(now, batch)
		}
		return append(effects, o.advance(now)...)
	}}
}

// banOrigin ignores, for the rest of the term, the sender of an invalid signature. Correct nodes verify at admission.
func (o *owner) banOrigin(queue *originQueue) {
	if !queue.isBanned {
		o.store.config.Logger.Warn("ignoring transactions from a peer that forwarded an invalid signature", "peer", queue.origin)
		o.waitingUnits -= queue.units
		o.turns = slices.DeleteFunc(o.turns, func(other *originQueue) bool { return other == queue })
		*queue = originQueue{origin: queue.origin, isBanned: true}
	}
}
