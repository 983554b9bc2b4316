package laneplane

import (
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/lanes"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

const (
	// minPrefixUnits is the least that an announcement adds. Each costs a message to
	// every validator, and each part of a block hashes the upper trie again.
	minPrefixUnits = 1500
	// An announcement waits until its execution takes the time to the cutoff over leadDivisor, so the parts of a block shrink
	// geometrically. Validators that are that many times slower than the proposer still finish each part by the cutoff.
	leadDivisor = 3
	// maxPartShare of a block is the most for which an announcement waits. Three parts cost little more than one, and ten cost twice as much.
	maxPartShare = 0.4
	// Announcements end minPrefixLead before the cutoff, and are tried every lanes.FlushInterval until then.
	minPrefixLead = 20 * time.Millisecond
	// maxPrefixRanges leaves the rest of wire.MaxRanges for the last announcement and the cutoff.
	maxPrefixRanges = wire.MaxRanges / 2
)

// executedPrefix is what PrefixExtended has reported for one parent.
type executedPrefix struct {
	parentHash protocol.Hash
	ranges     wire.Ranges
}

func (p *Plane) findHeightState(height uint64) *heightState {
	for _, state := range [...]*heightState{p.current, p.next} {
		if state.view.Height() == height {
			return state
		}
	}
	return nil
}

// handlePrefix keeps an announcement only if it extends the sender's last one, which bounds the work that a proposer can cause.
func (p *Plane) handlePrefix(now time.Duration, sender *peers.Peer, message wire.Prefix) effect.List {
	state := p.findHeightState(message.Height)
	if state == nil {
		return nil
	}
	index, isValidator := state.view.FindIndex(sender)
	if !isValidator || !p.mayAnnounce(state, uint16(index)) || !lanes.HasPrefix(message.Ranges, state.prefixes[sender].Ranges) {
		return nil
	}
	state.prefixes[sender] = message
	return effect.WakeAt(now)
}

func (p *Plane) mayAnnounce(state *heightState, index uint16) bool {
	return p.proposers.IsPlausible(state.view, 0, index) || state == p.current && p.proposers.IsPlausible(state.view, 1, index)
}

// findAnnouncer returns the validator whose prefix is executed, or nil. If round 0 has named no
// ranges, its standby takes over, so that a round change is spent on executing what has accumulated.
func (p *Plane) findAnnouncer(state *heightState) (announcer *peers.Peer, isStandby bool) {
	if state == p.current {
		standby := p.proposers.FindStandby()
		switch round := p.State.Round(); {
		case round > 0 && state.hasFailedWithRanges:
			return nil, false
		case round > 0 || standby != nil && !state.hasNamedRanges:
			return standby, true
		}
	}
	return p.proposers.ChooseProposer(state.view, 0), false
}

// findOwnPrefix returns what this node has announced for a child of parentHash, unless a commit has closed one of its lanes.
func (p *Plane) findOwnPrefix(now time.Duration, state *heightState, parentHash protocol.Hash, effects *effect.List) wire.Ranges {
	announced := state.prefixes[state.view.Self()]
	if announced.ParentHash != parentHash {
		return nil
	}
	if effects.Add(p.core.RequireRanges(now, p.getOwnSource(), announced.Ranges)...); p.core.CountReady(announced.Ranges, false) < len(announced.Ranges) {
		return nil
	}
	return announced.Ranges
}

// AdvancePrefix ignores startAt unless this node proposes. An announcement travels
// as long as the outline, so a validator that executes it at once has the proposer's lead.
func (p *Plane) AdvancePrefix(now, startAt time.Duration, parent *chain.Head) (effects effect.List) {
	state := p.findHeightState(parent.Header.Height + 1)
	if len(state.prefixes) == 0 && state.cutoffAt == 0 {
		return nil
	}
	proposer, isStandby := p.findAnnouncer(state)
	// A block cannot close before its parent is decided, however long ago its cutoff was due.
	isParentOpen := state == p.next && p.State.CommitCertificate() == nil
	switch {
	case proposer != state.view.Self():
	case isStandby:
		effects = p.announcePrefix(now, state, parent)
	case now < startAt:
		effects = effect.WakeAt(startAt)
	case isParentOpen || now <= state.cutoffAt-minPrefixLead:
		effects = p.announcePrefix(now, state, parent)
	}
	announced := state.prefixes[proposer]
	if announced.ParentHash != parent.Hash {
		return effects
	}
	effects.Add(p.core.RequireRanges(now, lanes.Source{Proposer: proposer.Key()}, announced.Ranges)...)
	if state.executed.parentHash != parent.Hash || !lanes.HasPrefix(announced.Ranges, state.executed.ranges) {
		state.executed = executedPrefix{parentHash: parent.Hash}
	}
	if start, end := len(state.executed.ranges), p.core.CountReady(announced.Ranges, true); end > start {
		state.executed.ranges = announced.Ranges[:end]
		payload := p.createPayload(wire.Contents{Ranges: state.executed.ranges}, start)
		effects.Add(dissemination.PrefixExtended{Parent: parent, Payload: payload.ExcludeInvalidSignatures(), IsFirst: start == 0})
	}
	return effects
}

// announcePrefix extends this node's announcement once it has executed the last one.
func (p *Plane) announcePrefix(now time.Duration, state *heightState, parent *chain.Head) (effects effect.List) {
	previous := state.prefixes[state.view.Self()]
	if state.closing != nil || len(previous.Ranges) >= maxPrefixRanges {
		return nil
	}
	limits := lanes.SelectionLimits{Prefix: p.findOwnPrefix(now, state, parent.Hash, &effects), MaxUnits: p.blockLimit.getUnits(), Validators: state.view.Validators()}
	isParentKnown := true
	if state == p.next {
		limits.Parent, isParentKnown = p.current.rangesByBlock[parent.Hash]
	}
	if !isParentKnown || len(limits.Prefix) < len(previous.Ranges) || len(state.executed.ranges) < len(previous.Ranges) {
		return effects
	}
	ranges, addedUnits := p.core.SelectRanges(limits)
	// A full block gains nothing by waiting.
	if addedUnits < max(minPrefixUnits, min(p.computeMinPartUnits(state.cutoffAt-now), int(maxPartShare*float64(limits.MaxUnits)))) {
		return append(effects, effect.Wake{At: now + lanes.FlushInterval})
	}
	announced := wire.Prefix{Height: state.view.Height(), ParentHash: parent.Hash, Ranges: ranges}
	state.prefixes[state.view.Self()] = announced
	return append(effects, effect.Send{Message: announced, Recipients: state.view.OtherKeys()})
}

// computeMinPartUnits returns how much an announcement must add while the cutoff is lead away. The busier
// this node is, the fewer parts it makes, because their cost would then lower the capacity more than they save latency.
func (p *Plane) computeMinPartUnits(lead time.Duration) int {
	unitsPerSecond := p.blockLimit.getExecutionRate()
	utilization := float64(p.parentUnits) / unitsPerSecond / p.getBlockInterval().Seconds()
	return int(max(unitsPerSecond*lead.Seconds()/leadDivisor, min(utilization, maxPartShare)*float64(p.parentUnits)))
}
