package lanes

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// Height describes the height that is being decided.
type Height struct {
	// Layouts holds the open terms. The first is the one for new transactions.
	Layouts       []*Layout
	BlockInterval time.Duration
	// RoundTrip is the longest one to the nearest two thirds of the validators.
	RoundTrip time.Duration
	// NeedsHints means that every quorum has a validator that verifies signatures much faster with hints.
	NeedsHints bool
}

// Commit describes a committed block.
type Commit struct {
	TimeMs       uint64
	Transactions protocol.Transactions
	// Units is the flowcontrol.CountUnits of Transactions.
	Units int
	// Ranges formed the block. They are empty if they are unknown, as for a downloaded block.
	Ranges wire.Ranges
	// IsLeaderless means that no proposer could have taken a batch, so the block is no reason to send one again or to drop one.
	IsLeaderless bool
	// DecisionDuration runs from the block's cutoff, and is zero if that is unknown.
	DecisionDuration time.Duration
}

// Plane is a validator's part in all lanes. The caller delivers a message that it sends to itself like any other.
type Plane struct {
	config    Config
	store     *store
	repairer  *repairer
	verifier  *verifier
	collector *collector
	selector  *selector
	origin    *origin
	owners    []*owner
}

// NewPlane returns an empty Plane. BeginHeight must precede any other event.
func NewPlane(now time.Duration, config Config) *Plane {
	p := &Plane{config: config}
	p.store = &store{
		config: &p.config, self: config.Key.PublicKey(), resumedAt: now,
		window:     newWindow(minRate),
		ownerships: map[ownershipID]*ownership{}, laneByID: map[wire.LaneID]*lane{},
		proposerUntil: map[protocol.PublicKey]time.Duration{}, acceptedUntil: map[protocol.PublicKey]time.Duration{},
	}
	p.store.batching.window = &p.store.window
	p.repairer = &repairer{
		store: p.store, delay: minRepairDelay, repliedTo: map[protocol.PublicKey]*replyAccount{},
		silentUntil: map[protocol.PublicKey]time.Duration{}, reportedCounts: map[protocol.PublicKey]int{},
	}
	p.verifier = &verifier{store: p.store}
	p.collector = &collector{store: p.store, repairer: p.repairer, verifier: p.verifier, excessSizes: map[Source]int{}}
	p.selector = &selector{store: p.store, reports: map[protocol.PublicKey][]wire.Position{}, suspicions: map[protocol.PublicKey]suspicion{}}
	p.origin = &origin{store: p.store, selector: p.selector}
	return p
}

// BeginHeight closes every term that height does not list. Origins send the transactions of those again.
func (p *Plane) BeginHeight(height Height) {
	p.store.window.roundTrip = height.RoundTrip
	p.store.window.blockInterval = height.BlockInterval
	p.store.batching.needsHints = height.NeedsHints
	p.store.setTerms(height.Layouts)
	p.owners = slices.DeleteFunc(p.owners, func(own *owner) bool { return !p.store.isOpen(own.lane.ownership) })
}

// SetBlockLimit takes the units of the largest block that this node would propose.
func (p *Plane) SetBlockLimit(units int) {
	p.store.window.blockLimit = units
	p.config.Statistics.BlockLimit.Store(int64(units))
}

// SetResources takes the bytes per second at which this node paces its link, or sendqueue.Unlimited, and the units that it executes in a second.
func (p *Plane) SetResources(uplinkRate int, executionRate float64) {
	p.store.batching.uplinkRate, p.store.batching.executionRate = uplinkRate, executionRate
}

// SetProposers opens the lanes of the validators that propose next, in order. A batch must be cut by deadline to be in the next block.
func (p *Plane) SetProposers(now, deadline time.Duration, proposers []protocol.PublicKey) {
	p.store.proposers, p.store.flushDeadline = proposers, deadline
	for _, key := range proposers {
		p.store.proposerUntil[key] = now + proposerLaneDuration
		p.store.acceptedUntil[key] = now + proposerLaneDuration + lateBatchDuration
	}
}

// Submit takes a transaction whose signatures are verified. A pending ID changes nothing.
func (p *Plane) Submit(now time.Duration, transaction sigverify.Hinted, hasPriority bool) {
	p.origin.submit(now, transaction, hasPriority)
}

// Flush forwards the submitted transactions, and those of failed lanes. A validator calls it every FlushInterval.
func (p *Plane) Flush(now time.Duration) effect.List { return p.origin.flush(now) }

// CountFreeUnits returns how much more may be submitted without a long wait.
func (p *Plane) CountFreeUnits(now time.Duration) int {
	window := &p.store.window
	return p.origin.backlog.countFreeUnits(now, window.roundTrip, min(int(maxBoost*window.rate*maxWait.Seconds()), 3*window.blockLimit), window.blockLimit/p.store.layouts[0].validators.Len())
}

// RecordLateBlock notes that a fault has delayed the current height, so that the resulting backlog is not taken for overload.
func (p *Plane) RecordLateBlock(now time.Duration) { p.origin.backlog.recordFault(now) }

// RecordPause notes that this process has not run for a while. For resumptionDuration it then cuts no batch unless it proposes:
// the origins have sent the waiting transactions elsewhere, and a batch that misses its relays would delay the block that names it.
func (p *Plane) RecordPause(now time.Duration) {
	p.store.resumedAt, p.store.staleUntil = now, now+resumptionDuration
	p.origin.backlog.recordFault(now)
}

// HandleLoss queues again the transactions that recipient may not have received.
func (p *Plane) HandleLoss(recipient protocol.PublicKey) {
	for _, used := range p.origin.routes {
		if used.ownership.getKey() == recipient {
			p.origin.requeueEntries(used, isUnechoed)
		}
	}
}

// Advance does what is due, and returns the deadlines that remain.
func (p *Plane) Advance(now time.Duration) (effects effect.List) {
	p.store.window.recordTime(now)
	for _, own := range p.owners {
		effects.Add(own.timer.runIfDue(now, own.advance)...)
	}
	effects.Add(p.verifier.timer.runIfDue(now, p.verifier.advance)...)
	return append(effects, p.repairer.timer.runIfDue(now, p.repairer.advance)...)
}

// HandleMessage ignores any sender but a validator of an open term. The caller passes only the wire.Tips of the current height.
func (p *Plane) HandleMessage(now time.Duration, sender protocol.PublicKey, message wire.Message) effect.List {
	if !slices.ContainsFunc(p.store.layouts, func(layout *Layout) bool { return layout.hasMember(sender) }) {
		return nil
	}
	switch message := message.(type) {
	case wire.Batch:
		return p.handleBatch(now, sender, message)
	case wire.LaneForward:
		if own := p.openOwner(now, message.Term); own != nil {
			return own.handleForward(now, sender, message)
		}
	case wire.BatchAcknowledgement:
		for _, own := range p.owners {
			if own.lane.id == message.Lane {
				own.handleAcknowledgement(now, sender, message)
			}
		}
	case wire.BatchRequest:
		return p.repairer.serveRequest(now, sender, message)
	case wire.BatchUnavailable:
		return p.repairer.handleUnavailable(now, sender, message.Position)
	case wire.Tips:
		return p.handleTips(now, sender, message.Positions)
	}
	return nil
}

// openOwner returns the owner of this node's lane of term, or nil if it may not cut batches there.
func (p *Plane) openOwner(now time.Duration, term uint64) *owner {
	if index := slices.IndexFunc(p.owners, func(own *owner) bool { return own.lane.id.Term == term }); index >= 0 {
		return p.owners[index]
	}
	layout := p.store.findLayout(term)
	if layout == nil {
		return nil
	}
	selfIndex, isMember := layout.validators.FindIndex(p.store.self)
	if !isMember || !p.store.isActive(now, p.store.openOwnership(term, uint16(selfIndex))) {
		return nil
	}
	own := p.store.openLane(wire.LaneID{Term: term, Owner: uint16(selfIndex), Nonce: p.config.Nonce})
	if !p.store.admitLane(own) {
		return nil
	}
	own.isSettledStale = false
	p.owners = append(p.owners, &owner{store: p.store, lane: own, origin: p.origin, queues: map[protocol.PublicKey]*originQueue{}})
	return p.owners[len(p.owners)-1]
}

// handleTips pulls what sender holds beyond this node's tips, so that an owner
// cannot have a proposer reported for an omission by sending to all validators but it.
func (p *Plane) handleTips(now time.Duration, sender protocol.PublicKey, tips []wire.Position) (effects effect.List) {
	_, hasReported := p.selector.reports[sender]
	p.selector.reports[sender] = tips[:min(len(tips), maxSelectedLanes)]
	for _, tip := range p.selector.reports[sender] {
		if hasReported && p.store.laneByID[tip.Lane] == nil {
			continue
		}
		if held := p.store.openLane(tip.Lane); held != nil && !held.ownership.isFaulty {
			effects.Add(p.repairer.pullTip(now, held, tip.Sequence, sender)...)
		}
	}
	return effects
}

// SelectRanges returns the contents of this node's proposal, and the units that they add to limits.Prefix, which must have arrived.
func (p *Plane) SelectRanges(limits SelectionLimits) (ranges wire.Ranges, addedUnits int) {
	prefixUnits, prefixSize := 0, 0
	for _, walk := range p.collector.findWalks(limits.Prefix) {
		for _, batch := range walk.batches {
			prefixUnits, prefixSize = prefixUnits+batch.units, prefixSize+batch.size
		}
	}
	added, addedUnits := p.selector.selectRanges(limits, prefixUnits, prefixSize)
	return slices.Concat(limits.Prefix, added), addedUnits
}

// RequireRanges pulls and verifies what is missing of ranges, until the round ends. The caller bounds the number of different ones.
func (p *Plane) RequireRanges(now time.Duration, source Source, ranges wire.Ranges) effect.List {
	return p.collector.addDemand(now, source, ranges)
}

// CountReady returns how many leading ones of required ranges have arrived and, if requiresVerification, are verified.
func (p *Plane) CountReady(ranges wire.Ranges, requiresVerification bool) int {
	return p.collector.countReady(ranges, requiresVerification)
}

// ListParts returns the batches of ranges[start:]. All ranges must be ready.
func (p *Plane) ListParts(ranges wire.Ranges, start int) []Part {
	return p.collector.listParts(ranges, start)
}

// CountUnits returns how much has arrived of the block that proposer has named in this round.
func (p *Plane) CountUnits(proposer protocol.PublicKey) int { return p.collector.countUnits(proposer) }

// ListTips returns what this node reports to a proposer.
func (p *Plane) ListTips() (tips []wire.Position) {
	for _, held := range p.selector.listProposable() {
		tips = append(tips, held.getPosition(held.contiguous))
	}
	return tips
}

// HasReported reports whether the validator has sent its tips at this height.
func (p *Plane) HasReported(key protocol.PublicKey) bool {
	_, hasReported := p.selector.reports[key]
	return hasReported
}

// ListOverdue returns the transactions, by batch, that this node could have proposed since heldSince.
func (p *Plane) ListOverdue(heldSince time.Duration) (batches []protocol.Transactions) {
	for _, held := range p.selector.listOverdue(heldSince) {
		batches = append(batches, held.Transactions)
	}
	return batches
}

// PublishEvidence sends recipients, once, the batches for which this node has closed lanes. A proposer
// calls it, because an owner that deceives only that node would otherwise have it reported for an omission.
func (p *Plane) PublishEvidence(recipients []protocol.PublicKey) (effects effect.List) {
	for _, held := range p.store.lanes {
		for _, batch := range held.ownership.evidence {
			effects.Send(batch.createMessage(sendqueue.PriorityBackground), recipients...)
		}
		held.ownership.evidence = nil
	}
	return effects
}

// IsObsolete reports whether a recipient can do without the batch at position. hasHead means that it holds the last committed block.
func (p *Plane) IsObsolete(position wire.Position, hasHead bool) bool {
	held := p.store.laneByID[position.Lane]
	if held == nil {
		return true
	}
	return position.Sequence <= held.settled && (hasHead || held.retained[position.Sequence] == nil)
}

// VerifyNow starts the verification of the waiting batches without the usual delay.
func (p *Plane) VerifyNow(now time.Duration) effect.List {
	p.verifier.dueAt = 0
	return p.verifier.advance(now)
}

// EnterRound forgets the ranges of the failed round, and suspects the owners that withheld them.
func (p *Plane) EnterRound() {
	p.selector.suspectOwners(p.collector.listWithholders())
	p.collector.dropDemands()
	// After a partition, the silent holders are the ones that have the missing batches. Votes now show who is down.
	clear(p.repairer.silentUntil)
	p.origin.recordScarcity(recoveryCommitCount)
}

// FinishHeight frees the windows of what block has committed.
func (p *Plane) FinishHeight(now time.Duration, block Commit) (effects effect.List) {
	p.store.window.recordBlock(block.TimeMs, block.Units)
	p.store.window.closedAt = now - block.DecisionDuration
	p.store.window.recordTime(now)
	p.selector.suspectOwners(p.collector.listWithholders())
	p.store.finishHeight(now, block)
	p.collector.dropDemands()
	p.collector.arrivedAt = 0
	clear(p.collector.excessSizes)
	clear(p.selector.reports)
	p.verifier.finishHeight()
	p.repairer.dropObsolete(now)
	p.origin.finishHeight(now, block)
	for _, own := range p.owners {
		effects.Add(own.advance(now)...)
	}
	for _, held := range p.store.lanes {
		effects.Add(p.repairer.scanLane(now, held)...)
	}
	return effects
}

// Status describes a Plane.
type Status struct {
	// ArrivedAt is when the last batch that required ranges lacked arrived at this height, or zero.
	ArrivedAt time.Duration
	// RepairDelay is how long a batch is missing before it is requested.
	RepairDelay time.Duration
	// PendingUnits were submitted here and have neither committed nor expired. No batch has held BacklogUnits of them.
	PendingUnits, BacklogUnits int
	// HasQueued means that some wait for credit or for a usable lane.
	HasQueued bool
	// HasSmallForwards means that the processors are busy, and that the owners would save CPU time if this node flushed less often.
	HasSmallForwards bool
	// HasUnsettled means that a lane has a batch to propose.
	HasUnsettled bool
}

// GetStatus returns the current Status.
func (p *Plane) GetStatus() Status {
	return Status{
		ArrivedAt: p.collector.arrivedAt, RepairDelay: p.repairer.getDelay(), PendingUnits: p.origin.pendingUnits, BacklogUnits: p.origin.backlog.units,
		HasQueued: p.origin.hasQueued(), HasSmallForwards: p.origin.forwardUnits < minForwardUnits && p.store.batching.isBusy(),
		HasUnsettled: slices.ContainsFunc(p.store.lanes, (*lane).isProposable),
	}
}
