package lanes

import (
	"maps"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// A settled batch is served to validators that lag for retentionDuration, and for at least minRetainedBlocks.
	retentionDuration = time.Second
	minRetainedBlocks = 2
	// proposerLaneDuration is how long a proposer's lane outlasts its turn, for the transactions that are on their way.
	proposerLaneDuration = time.Second
	// lateBatchDuration is how much longer the other validators store its batches. A distant proposer learns late that its turn has
	// ended, and its last batches arrive a round trip late. If they were dropped, its next block would wait for their repair.
	lateBatchDuration = 2 * time.Second
	// For resumptionDuration after a start or a download, requests say nothing about an owner.
	resumptionDuration = 2 * time.Second
)

// store holds the lanes of the open terms.
type store struct {
	config   *Config
	self     protocol.PublicKey
	window   window
	batching batching
	// layouts holds the open terms. The first is the one for new transactions.
	layouts    []*Layout
	ownerships map[ownershipID]*ownership
	// lanes holds the values of laneByID in order of creation, which makes iteration deterministic.
	lanes    []*lane
	laneByID map[wire.LaneID]*lane
	// The validators in proposerUntil have a lane without being assigned one. Origins fall back on that of the first of proposers.
	proposers     []protocol.PublicKey
	proposerUntil map[protocol.PublicKey]time.Duration
	// acceptedUntil holds the values of proposerUntil plus lateBatchDuration.
	acceptedUntil map[protocol.PublicKey]time.Duration
	commitCount   uint64
	// flushDeadline is when a batch must be cut to reach the next proposer by its cutoff.
	flushDeadline time.Duration
	// queueing is the last result of measureQueueing.
	queueing time.Duration
	// Until staleUntil, the messages that this node reads may have waited for the end of its pause.
	staleUntil time.Duration
	// resumedAt is when this node last missed batches for reasons of its own.
	resumedAt time.Duration
	// isLagging is the argument of Plane.SetLagging.
	isLagging map[protocol.PublicKey]bool
}

func (s *store) setTerms(layouts []*Layout) {
	s.layouts = layouts
	s.dropLanes(func(held *lane) bool { return s.findLayout(held.id.Term) == nil })
	maps.DeleteFunc(s.ownerships, func(id ownershipID, _ *ownership) bool { return s.findLayout(id.term) == nil })
}

func (s *store) dropLanes(isDropped func(*lane) bool) {
	s.lanes = slices.DeleteFunc(s.lanes, isDropped)
	maps.DeleteFunc(s.laneByID, func(_ wire.LaneID, held *lane) bool { return isDropped(held) })
}

func (s *store) findLayout(term uint64) *Layout {
	for _, layout := range s.layouts {
		if layout.term == term {
			return layout
		}
	}
	return nil
}

// openOwnership creates the ownership if necessary. It returns nil if no open term has that validator.
func (s *store) openOwnership(term uint64, index uint16) *ownership {
	id := ownershipID{term, index}
	if layout := s.findLayout(term); s.ownerships[id] == nil && layout != nil && int(index) < layout.validators.Len() {
		s.ownerships[id] = &ownership{ownershipID: id, layout: layout}
	}
	return s.ownerships[id]
}

func (s *store) isOpen(owned *ownership) bool { return s.ownerships[owned.ownershipID] == owned }

// openLane creates the lane if necessary. It returns nil if no open term has its owner.
func (s *store) openLane(id wire.LaneID) *lane {
	if existing := s.laneByID[id]; existing != nil {
		return existing
	}
	owned := s.openOwnership(id.Term, id.Owner)
	if owned == nil {
		return nil
	}
	added := newLane(id, owned)
	s.laneByID[id], s.lanes = added, append(s.lanes, added)
	return added
}

// admitLane reports whether held may store batches in its owner's window. Only the owner's signature may cause a call.
func (*store) admitLane(held *lane) bool {
	if !held.isAdmitted && held.ownership.laneCount < maxLanesPerOwner {
		held.isAdmitted, held.ownership.newest = true, held
		held.ownership.laneCount++
	}
	return held.isAdmitted
}

// isActive reports whether the owner may push batches.
func (s *store) isActive(now time.Duration, owned *ownership) bool {
	return !owned.isFaulty && (owned.layout.isAssigned(owned.index) || now < s.proposerUntil[owned.getKey()])
}

// acceptsBatches reports whether this node stores the batches that the owner pushes. That outlasts isActive by lateBatchDuration.
func (s *store) acceptsBatches(now time.Duration, owned *ownership) bool {
	return !owned.isFaulty && (owned.layout.isAssigned(owned.index) || now < s.acceptedUntil[owned.getKey()])
}

// hasCapacity reports whether added fits the window. A gap may exceed it by half, because
// the batches that follow the gap can commit, and so free the window, only once it is filled.
func (s *store) hasCapacity(held *lane, added *heldBatch) bool {
	limit := s.window.getReceiveLimit(held.ownership.layout)
	if added.Sequence == held.contiguous+1 && added.Sequence < held.highest {
		limit += limit / 2
	}
	return held.isInSpan(added.Sequence) && held.ownership.unsettledUnits+added.units <= limit
}

// recordTransit takes a batch of held that came unasked from sender.
func (s *store) recordTransit(now time.Duration, held *lane, batch *heldBatch, sender protocol.PublicKey) {
	if now < s.staleUntil {
		return
	}
	owned, detour := held.ownership, time.Duration(0)
	isRelay := func(key protocol.PublicKey) bool {
		index, isMember := owned.layout.validators.FindIndex(key)
		return isMember && slices.Contains(batch.Relays, uint16(index))
	}
	// Only the edges of the tree count. A late reply says nothing about queues, and any peer could raise the median with copies.
	switch {
	case sender == owned.getKey() && (isRelay(s.self) || isRelay(sender)):
	case isRelay(sender):
		detour = s.config.Peers.GetRoundTrip(sender)
	default:
		return
	}
	held.transit.recordBatch(now, batch.CutAtMs, detour+estimateJitter(s.window.roundTrip))
	s.queueing = s.measureQueueing(now)
	s.window.recordQueueing(s.queueing)
}

func (s *store) computeExpiry() uint64 {
	return s.commitCount + max(minRetainedBlocks, s.window.countBlocks(retentionDuration))
}

// adoptSettled believes the owner about its committed batches, at first and once after a block with
// unknown ranges. If it were always believed, a faulty owner could reopen its window at will.
func (s *store) adoptSettled(held *lane, header *wire.BatchHeader) {
	if held.isSettledStale {
		held.isSettledStale = false
		held.settleBatches(header.Settled, s.computeExpiry())
	}
}

// closeLanes takes the batches that prove a fault of the owner, if this node has them.
func (s *store) closeLanes(owned *ownership, reason string, evidence ...*heldBatch) {
	if !owned.isFaulty {
		owned.isFaulty, owned.evidence = true, evidence
		s.config.Statistics.FaultyOwners.Add(1)
		s.config.Logger.Warn("closed the lane of a faulty owner", "owner", owned.getKey(), "term", owned.term, "reason", reason)
	}
}

// relayBatch sends held to this node's children in its tree.
func (s *store) relayBatch(layout *Layout, held *heldBatch, priority sendqueue.Priority) effect.List {
	selfIndex, isMember := layout.validators.FindIndex(s.self)
	if !isMember || (uint16(selfIndex) != held.Lane.Owner && held.Relays[layout.groupOf[selfIndex]] != uint16(selfIndex)) {
		return nil
	}
	var recipients []protocol.PublicKey
	for _, index := range layout.listRecipients(&held.BatchHeader, uint16(selfIndex)) {
		if key := layout.getKey(index); !s.isLagging[key] || held.Relays[layout.groupOf[index]] == index {
			recipients = append(recipients, key)
		}
	}
	if len(recipients) == 0 {
		return nil
	}
	return effect.SendTo(held.createMessage(priority), recipients...)
}

func (s *store) finishHeight(now time.Duration, block Commit) {
	if s.queueing = s.measureQueueing(now); !block.IsLeaderless {
		s.commitCount++
	}
	s.window.deadRegionCount = s.countDeadRegions()
	for _, named := range block.Ranges {
		if held := s.openLane(named.Lane); held != nil {
			s.settleRange(now, held, named)
		}
	}
	if len(block.Ranges) == 0 && len(block.Transactions) > 0 {
		s.resumedAt = now
		s.inferRanges(block.Transactions)
	}
	storedSize := 0
	for _, held := range s.lanes {
		storedSize, held.supplier = storedSize+held.dropExpired(s.commitCount), protocol.PublicKey{}
	}
	s.config.Statistics.Queueing.Store(int64(s.queueing))
	s.config.Statistics.StoredBytes.Store(int64(storedSize))
	s.dropLanes(func(held *lane) bool { return !held.isAdmitted && len(held.byHash) == 0 })
	maps.DeleteFunc(s.proposerUntil, func(_ protocol.PublicKey, until time.Duration) bool { return until <= now })
	maps.DeleteFunc(s.acceptedUntil, func(_ protocol.PublicKey, until time.Duration) bool { return until <= now })
}

func (s *store) countDeadRegions() (count int) {
	layout := s.layouts[0]
	isLive := func(index uint16) bool {
		return layout.getKey(index) == s.self || s.config.Peers.IsLive(layout.getKey(index))
	}
	for _, region := range layout.regions {
		if !slices.ContainsFunc(region.owners, isLive) {
			count++
		}
	}
	return count
}

func (s *store) settleRange(now time.Duration, held *lane, named wire.Range) {
	if first, other := held.bySequence[named.Sequence], held.byHash[named.Tip]; first != nil && other != nil && first != other {
		s.closeLanes(held.ownership, "equivocation", first, other)
	}
	for sequence := named.Sequence - uint32(named.Count) + 1; sequence <= named.Sequence; sequence++ {
		if batch := held.bySequence[sequence]; batch != nil && now >= s.resumedAt+resumptionDuration {
			held.ownership.recordDelivery(batch)
		}
	}
	held.settleBatches(named.Sequence, s.computeExpiry())
	held.isSettledStale, held.settledAt = false, s.commitCount
}

// inferRanges settles the leading batches of which a block with unknown ranges holds the last transaction.
// An error is harmless: a proposer excludes what has committed, and origins send again what it skips.
func (s *store) inferRanges(committed protocol.Transactions) {
	isCommitted := map[protocol.TransactionID]bool{}
	getLastID := func(held *heldBatch) protocol.TransactionID { return held.Transactions[len(held.Transactions)-1].ID() }
	for _, held := range s.lanes {
		held.isSettledStale = true
		for sequence := held.settled + 1; sequence <= held.highest; sequence++ {
			if batch := held.bySequence[sequence]; batch != nil {
				isCommitted[getLastID(batch)] = false
			}
		}
	}
	for index := 0; index < len(committed) && len(isCommitted) > 0; index++ {
		if _, isLast := isCommitted[committed[index].ID()]; isLast {
			isCommitted[committed[index].ID()] = true
		}
	}
	for _, held := range s.lanes {
		for sequence := held.highest; sequence > held.settled; sequence-- {
			if batch := held.bySequence[sequence]; batch != nil && isCommitted[getLastID(batch)] {
				held.settleBatches(sequence, s.computeExpiry())
			}
		}
	}
}
