package lanes

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// Commit describes a committed block.
type Commit struct {
	TimeMs       uint64
	Transactions protocol.Transactions
	// Ranges are those that formed the block. HasRanges is false if they are unknown, as for a downloaded block.
	Ranges    Ranges
	HasRanges bool
}

// SelectionLimits restricts a proposal.
type SelectionLimits struct {
	MaxUnits int
	// Reporters is set after a failed round. Only the tips that a quorum of them has reported are then named.
	Reporters *protocol.ValidatorSet
}

// Plane is a validator's part in all lanes. The caller delivers a message that it sends to itself like any other.
type Plane struct {
	config    Config
	store     *store
	repairer  *repairer
	collector *collector
	selector  *selector
	origin    *origin
	owners    []*owner
}

// NewPlane returns an empty Plane. SetTerms must precede any other event.
func NewPlane(config Config) *Plane {
	assertInvariant(config.BatchUnits > 0 && config.BatchUnits <= maxMessageUnits/2, "BatchUnits is %d, expected 1 to %d", config.BatchUnits, maxMessageUnits/2)
	p := &Plane{config: config}
	p.store = &store{
		config: &p.config, self: config.Key.PublicKey(), window: newWindow(&p.config.Parameters), laneByID: map[ID]*lane{},
	}
	p.repairer = &repairer{
		store: p.store, delay: config.RepairDelay, repliedTo: map[protocol.PublicKey]*meter{}, silentUntil: map[protocol.PublicKey]time.Duration{},
	}
	p.collector = &collector{store: p.store, repairer: p.repairer}
	p.selector = &selector{store: p.store, reports: map[protocol.PublicKey]Tips{}}
	p.origin = &origin{store: p.store, pending: map[protocol.TransactionID]*entry{}}
	return p
}

// SetTerms sends new transactions to the lanes of current, and closes every term that is not listed. The
// previous term stays adjacent until its batches have committed, and the next because peers enter it earlier.
func (p *Plane) SetTerms(current *Layout, adjacent ...*Layout) {
	p.store.setTerms(current, adjacent)
	p.owners = slices.DeleteFunc(p.owners, func(own *owner) bool { return p.store.laneByID[own.lane.id] != own.lane })
}

// SetProposers opens the lanes of the validators that may propose next. The first is the one to which this origin falls back.
func (p *Plane) SetProposers(proposers ...protocol.PublicKey) { p.store.proposers = proposers }

// Submit takes a transaction whose signatures are verified, or returns ErrOverloaded. A pending ID changes nothing.
func (p *Plane) Submit(now time.Duration, transaction sigverify.Hinted) (effect.List, error) {
	return p.origin.submit(now, transaction)
}

// IsOverloaded reports whether Submit would refuse a payment, so that its signatures need no check.
func (p *Plane) IsOverloaded(now time.Duration) bool { return p.origin.isOverloaded(now) }

// CountPending returns the submitted transactions that have neither committed nor expired.
func (p *Plane) CountPending() int { return len(p.origin.pending) }

// Advance does what is due, and returns the deadlines that remain.
func (p *Plane) Advance(now time.Duration) (effects effect.List) {
	runIfDue := func(deadline *timer, advance func(time.Duration) effect.List) {
		if deadline.expire(now) {
			effects.Add(advance(now)...)
		} else if deadline.isSet {
			effects.Add(effect.Wake{At: deadline.at})
		}
	}
	runIfDue(&p.origin.timer, p.origin.advance)
	for _, own := range p.owners {
		runIfDue(&own.timer, own.advance)
	}
	runIfDue(&p.collector.timer, p.collector.advance)
	runIfDue(&p.repairer.timer, p.repairer.advance)
	return effects
}

// HandleMessage takes a message of this package from an authenticated peer. It ignores any peer but a validator of an open term.
func (p *Plane) HandleMessage(now time.Duration, sender protocol.PublicKey, message wire.Message) effect.List {
	if !p.isValidator(sender) {
		return nil
	}
	switch message := message.(type) {
	case *Batch:
		return p.handleBatch(now, sender, message)
	case Forward:
		if own := p.openOwner(message.Term); own != nil {
			return own.handleForward(now, sender, message)
		}
	case BatchAcknowledgement:
		for _, own := range p.owners {
			if own.lane.id == message.Lane {
				own.handleAcknowledgement(now, sender, message)
			}
		}
	case BatchRequest:
		return p.repairer.serveRequest(now, sender, message)
	case BatchUnavailable:
		return p.repairer.handleUnavailable(now, sender, message.Position)
	}
	return nil
}

func (p *Plane) isValidator(key protocol.PublicKey) bool {
	return slices.ContainsFunc(p.store.layouts, func(layout *Layout) bool {
		_, isMember := layout.validators.FindIndex(key)
		return isMember
	})
}

// openOwner returns the owner of this node's lane of term, or nil if it may not cut batches there.
func (p *Plane) openOwner(term uint64) *owner {
	if index := slices.IndexFunc(p.owners, func(own *owner) bool { return own.lane.id.Term == term }); index >= 0 {
		return p.owners[index]
	}
	layout := p.store.findLayout(term)
	if layout == nil || term < p.config.FirstOwnTerm {
		return nil
	}
	selfIndex, isMember := layout.validators.FindIndex(p.store.self)
	if !isMember {
		return nil
	}
	own := p.store.openLane(ID{Term: term, Owner: uint16(selfIndex)})
	// A batch that this process did not cut shows that another one has used the key in this term.
	if !p.store.isActive(own) || own.highest > 0 {
		return nil
	}
	added := &owner{store: p.store, lane: own, origin: p.origin, queues: map[protocol.PublicKey]*originQueue{}, pacer: pacer{parameters: &p.config.Parameters}}
	p.owners = append(p.owners, added)
	return added
}

// handleBatch stores a batch that fits the window of an active lane, or that a proposal requires.
func (p *Plane) handleBatch(now time.Duration, sender protocol.PublicKey, batch *Batch) (effects effect.List) {
	target := p.store.openLane(batch.Lane)
	if target == nil {
		return nil
	}
	held := &heldBatch{Batch: batch, hash: batch.computeHash(p.config.Genesis), arrivedAt: now}
	if first := target.byHash[held.hash]; first != nil {
		if first.wasRequested {
			first.wasRequested = false
			p.repairer.recordDuplicate()
		}
		return nil
	}
	filled := p.repairer.findGap(batch.Position, held.hash)
	isRequired := filled != nil && filled.demand != nil && filled.demand.excessSize+batch.size <= protocol.MaxPayloadSize
	if (!isRequired && !p.store.isActive(target)) || !target.layout.hasValidRelays(&batch.Header) ||
		!p.config.Verifier.VerifyAsValidator(target.getOwnerKey(), held.hash, batch.Signature) {
		return nil
	}
	p.store.adoptSettled(target, batch)
	if target.bySequence[batch.Sequence] != nil && !target.isFaulty {
		target.isFaulty = true
		p.config.Logger.Warn("closed a lane that has two batches of one sequence", "owner", target.getOwnerKey(), "term", batch.Lane.Term)
	}
	held.wasRequested = filled != nil && filled.attemptCount > 0
	switch {
	case !target.isFaulty && p.store.hasCapacity(target, batch):
		effects = p.appendBatch(now, target, held)
		if sender == target.getOwnerKey() {
			effects.Send(BatchAcknowledgement{Position: batch.Position, BacklogMs: p.collector.computeBacklogMs(now)}, sender)
		}
	case isRequired:
		filled.demand.excessSize += batch.size
		p.storeExcess(target, held)
	default:
		return nil
	}
	if filled != nil {
		effects.Add(p.repairer.removeGap(now, filled)...)
	}
	p.repairer.recordBatch(held.wasRequested)
	p.origin.recordEchoes(now, target, batch)
	return append(effects, p.collector.addBatch(now, held)...)
}

// appendBatch relays a batch, unless it is so late that this node has requested it. The
// other members of the group have then done the same, and would get it twice.
func (p *Plane) appendBatch(now time.Duration, target *lane, held *heldBatch) (effects effect.List) {
	if !held.wasRequested {
		effects = p.store.relayBatch(target.layout, held.Batch)
	}
	target.appendBatch(held)
	return append(effects, p.repairer.scanLane(now, target)...)
}

// storeExcess keeps a batch that only a proposal of the current height needs.
func (p *Plane) storeExcess(target *lane, held *heldBatch) {
	held.expiresAt = p.store.commitCount + retainedHeights
	target.byHash[held.hash] = held
}

// SelectRanges returns the contents of this node's proposal. The caller passes them to CollectRanges.
func (p *Plane) SelectRanges(limits SelectionLimits) Ranges { return p.selector.selectRanges(limits) }

// CollectRanges pulls what is missing of a plausible proposer's ranges for the current height. Collected follows.
func (p *Plane) CollectRanges(now time.Duration, proposer protocol.PublicKey, ranges Ranges) effect.List {
	return p.collector.addDemand(now, proposer, ranges)
}

// ListTips returns what this node reports when a round fails.
func (p *Plane) ListTips() (tips Tips) {
	for _, held := range p.selector.listProposable() {
		tips = append(tips, Position{Lane: held.id, Sequence: held.contiguous})
	}
	return tips
}

// RecordTips takes a validator's report at the current height.
func (p *Plane) RecordTips(sender protocol.PublicKey, tips Tips) {
	if p.isValidator(sender) {
		p.selector.reports[sender] = tips
	}
}

// FinishHeight frees the windows of what block has committed.
func (p *Plane) FinishHeight(now time.Duration, block Commit) effect.List {
	assertInvariant(block.HasRanges || len(block.Ranges) == 0, "block has %d ranges, but HasRanges is false", len(block.Ranges))
	p.store.window.recordBlock(block.TimeMs, flowcontrol.CountUnits(block.Transactions...))
	p.store.finishHeight(block)
	p.collector.demands = nil
	p.repairer.dropObsolete(now)
	clear(p.selector.reports)
	effects := p.origin.finishHeight(now, block)
	for _, own := range p.owners {
		effects.Add(own.advance(now)...)
	}
	for _, held := range p.store.lanes {
		effects.Add(p.repairer.scanLane(now, held)...)
	}
	return append(effects, p.repairer.timer.schedule(now)...)
}
