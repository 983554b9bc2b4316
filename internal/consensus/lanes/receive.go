package lanes

import (
	"math"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// handleBatch stores a batch that fits the window of an active lane, or that a proposal requires.
func (p *Plane) handleBatch(now time.Duration, sender protocol.PublicKey, batch wire.Batch) (effects effect.List) {
	owned, held := p.store.openOwnership(batch.Lane.Term, batch.Lane.Owner), newHeldBatch(now, batch, p.config.Genesis)
	if owned == nil || held.units > maxMessageUnits || p.isDuplicate(now, sender, held) {
		return nil
	}
	filled := p.repairer.findGap(batch.Position, held.hash)
	isRequired := filled != nil && filled.isDemanded() && p.collector.excessSizes[filled.demand.source]+held.size <= protocol.MaxPayloadSize
	isActive := p.store.acceptsBatches(now, owned) || (filled != nil && !owned.isFaulty && filled.lane.isAdmitted)
	// Without room for another lane, only a proposal may create one.
	isStorable := isActive && (p.store.laneByID[batch.Lane] != nil || owned.laneCount < maxLanesPerOwner)
	if (!isRequired && !isStorable) || !owned.layout.hasValidRelays(&batch.BatchHeader) ||
		!p.config.Verifier.VerifyAsValidator(owned.getKey(), held.hash, batch.Signature) {
		return nil
	}
	target := p.store.openLane(batch.Lane)
	p.store.adoptSettled(target, &batch.BatchHeader)
	if other := target.findConflict(held); other != nil {
		p.store.closeLanes(owned, "equivocation", other, held)
	}
	// A faulty validator can cause a request for a future batch, which then arrives by its usual path.
	held.wasRequested = filled != nil && filled.attemptCount > 0 && (sender == filled.holder || batch.Sequence < target.highest)
	if held.wasScarce = held.wasRequested && (filled.refusalCount > 0 || sender == target.supplier); held.wasScarce && filled.isDemanded() {
		target.supplier = sender
	}
	switch {
	case !owned.isFaulty && p.store.admitLane(target) && p.store.hasCapacity(target, held):
		effects = p.appendBatch(now, target, held)
		if sender == owned.getKey() {
			backlogMs := min(math.MaxUint16, max(p.verifier.computeBacklog(now, target), p.store.queueing).Milliseconds())
			effects.Send(wire.BatchAcknowledgement{Position: batch.Position, BacklogMs: uint16(backlogMs)}, sender)
		}
	case isRequired:
		p.collector.excessSizes[filled.demand.source] += held.size
		held.expiresAt, target.byHash[held.hash] = p.store.commitCount+minRetainedBlocks, held
	default:
		return nil
	}
	if filled != nil {
		effects.Add(p.repairer.removeGap(now, filled)...)
	}
	if p.repairer.recordBatch(held.wasRequested); held.wasRequested {
		p.config.Statistics.PulledBatches.Add(1)
		effects.Add(effect.Observe{Stage: effect.StageBatchRepair, Duration: now - filled.openedAt})
	} else {
		p.config.Statistics.PushedBatches.Add(1)
		p.store.recordTransit(now, target, held, sender)
	}
	effects.Add(p.collector.handleBatch(now, held)...)
	return append(effects, p.verifier.advance(now)...)
}

// isDuplicate also tells the repairer of a request that was needless.
func (p *Plane) isDuplicate(now time.Duration, sender protocol.PublicKey, held *heldBatch) bool {
	target := p.store.laneByID[held.Lane]
	if target == nil || target.byHash[held.hash] == nil {
		return false
	}
	p.config.Statistics.DuplicateBatches.Add(1)
	if first := target.byHash[held.hash]; first.wasRequested {
		first.wasRequested = false
		p.repairer.recordDuplicate()
		p.store.recordTransit(now, target, held, sender)
	}
	return true
}

// appendBatch relays a batch, unless it is so late that this node has requested it. The
// other members of the group have then done the same, and would get it twice.
func (p *Plane) appendBatch(now time.Duration, target *lane, held *heldBatch) (effects effect.List) {
	if !held.wasRequested {
		effects = p.store.relayBatch(target.ownership.layout, held, sendqueue.PriorityRelay)
		if held.Sequence > target.highest {
			target.streamingUntil = now + streamTimeout
		}
	}
	held.storedAt = p.store.commitCount
	target.appendBatch(held)
	effects.Add(p.origin.recordEchoes(now, target, held)...)
	p.verifier.addBatch(target.ownership, held)
	return append(effects, p.repairer.scanLane(now, target)...)
}
