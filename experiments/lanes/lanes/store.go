package lanes

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

// store holds the lanes of the open terms.
type store struct {
	config *Config
	self   protocol.PublicKey
	window *window
	// layouts holds the open terms, and current the one for new transactions.
	layouts []*Layout
	current *Layout
	// lanes holds the values of laneByID in order of creation, which makes iteration deterministic.
	lanes    []*lane
	laneByID map[ID]*lane
	// proposers have a lane without being assigned one.
	proposers   []protocol.PublicKey
	commitCount uint64
}

func (s *store) setTerms(current *Layout, adjacent []*Layout) {
	s.current, s.layouts = current, append([]*Layout{current}, adjacent...)
	s.lanes = slices.DeleteFunc(s.lanes, func(held *lane) bool {
		isClosed := s.findLayout(held.id.Term) == nil
		if isClosed {
			delete(s.laneByID, held.id)
		}
		return isClosed
	})
}

func (s *store) findLayout(term uint64) *Layout {
	for _, layout := range s.layouts {
		if layout.term == term {
			return layout
		}
	}
	return nil
}

// openLane returns the lane with id, which it creates if necessary, or nil if no open term has that owner.
func (s *store) openLane(id ID) *lane {
	if existing := s.laneByID[id]; existing != nil {
		return existing
	}
	layout := s.findLayout(id.Term)
	if layout == nil || int(id.Owner) >= layout.validators.Len() {
		return nil
	}
	added := newLane(id, layout)
	s.laneByID[id], s.lanes = added, append(s.lanes, added)
	return added
}

// isActive reports whether the owner of the lane may push batches.
func (s *store) isActive(held *lane) bool {
	return !held.isFaulty && (held.layout.isAssigned(held.id.Owner) || slices.Contains(s.proposers, held.getOwnerKey()))
}

// hasCapacity reports whether batch fits the window. A gap may exceed it by as much again, because
// the batches that follow the gap can commit, and so free the window, only once it is filled.
func (s *store) hasCapacity(held *lane, batch *Batch) bool {
	limit := s.window.getReceiveLimit(held.layout)
	if batch.Sequence == held.contiguous+1 && batch.Sequence < held.highest {
		limit *= 2
	}
	return held.isInSpan(batch.Sequence) && held.unsettledUnits+batch.units <= limit
}

// adoptSettled believes the owner about its committed batches, at first and once after a block with
// unknown ranges. If it were always believed, a faulty owner could reopen its window at will.
func (s *store) adoptSettled(held *lane, batch *Batch) {
	if held.isSettledStale {
		held.isSettledStale = false
		held.settleBatches(batch.Settled, s.commitCount)
	}
}

// relayBatch sends batch to this node's children in its tree.
func (s *store) relayBatch(layout *Layout, batch *Batch) effect.List {
	selfIndex, isMember := layout.validators.FindIndex(s.self)
	if !isMember || (uint16(selfIndex) != batch.Lane.Owner && batch.Relays[layout.groupOf[selfIndex]] != uint16(selfIndex)) {
		return nil
	}
	var recipients []protocol.PublicKey
	for _, index := range layout.listRecipients(&batch.Header, uint16(selfIndex)) {
		recipients = append(recipients, layout.getKey(index))
	}
	if len(recipients) == 0 {
		return nil
	}
	return effect.SendTo(batch, recipients...)
}

func (s *store) finishHeight(block Commit) {
	s.commitCount++
	for _, named := range block.Ranges {
		if held := s.openLane(named.Lane); held != nil {
			if first := held.bySequence[named.Sequence]; first != nil && first.hash != named.Tip {
				held.isFaulty = true
			}
			held.settleBatches(named.Sequence, s.commitCount)
			held.isSettledStale = false
		}
	}
	for _, held := range s.lanes {
		held.isSettledStale = held.isSettledStale || !block.HasRanges
		held.dropExpired(s.commitCount)
	}
}

// timer holds a component's next deadline, so that the component reports each only once.
type timer struct {
	at    time.Duration
	isSet bool
}

// schedule makes deadline the next one, unless an earlier one is set.
func (t *timer) schedule(deadline time.Duration) effect.List {
	if t.isSet && t.at <= deadline {
		return nil
	}
	t.at, t.isSet = deadline, true
	return effect.WakeAt(deadline)
}

// expire clears a deadline that has passed, and reports whether there was one.
func (t *timer) expire(now time.Duration) bool {
	isDue := t.isSet && t.at <= now
	if isDue {
		t.isSet = false
	}
	return isDue
}
