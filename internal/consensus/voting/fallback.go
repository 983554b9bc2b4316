package voting

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// progressTimeout is how long after its own vote, or the last new vote in a bundle, a validator
// of a smaller set sends its votes directly. It exceeds deliveryDelay, for which a correct collector holds votes.
const progressTimeout = deliveryDelay + 50*time.Millisecond

// isRelayed reports whether the collectors carry message. In a smaller set they carry only the prevotes and precommits
// of round 0, and only until advanceFallback gives up on them. Every later step of a height, and so the
// bound on the gap between blocks, is then independent of them.
func (e *Exchange) isRelayed(message wire.Message) bool {
	switch message := message.(type) {
	case wire.Vote:
		return e.relaysAll || !e.hasFallenBack && message.Vote.Round == 0 && message.Vote.Type != protocol.VoteTimeout
	case wire.Complaint, wire.ProposalIntent, wire.Status:
		return e.relaysAll
	}
	return false
}

// selectDirect returns those of keys that get no messages from collectors, in order.
func (e *Exchange) selectDirect(keys []protocol.PublicKey) []protocol.PublicKey {
	if e.relaysAll {
		return e.view.SelectDirect(keys)
	}
	_, direct := e.view.SplitByCapability(wire.CapabilityHeartbeats, keys)
	return direct
}

// advanceFallback sends this node's votes to every validator once the collectors have made no progress.
// Faulty ones can pass on one vote at a time, so progress postpones that by retryDelay at most.
func (e *Exchange) advanceFallback(now time.Duration) (effects effect.List) {
	s := &e.subscription
	if e.hasFallenBack {
		return nil
	}
	if deadline := min(max(s.votedAt, s.progressAt)+progressTimeout+s.roundTrip, s.retryAt); now < deadline {
		return effect.WakeAt(deadline)
	}
	e.config.Logger.Debug("sending votes directly", "height", e.view.Height(), "are_collectors_silent", s.replyDeadline != 0)
	if s.replyDeadline != 0 {
		// The other validators may have working collectors, and then send this node nothing.
		effects = e.replaceCollectors(now)
	}
	effects = slices.Concat(effects, e.bypassCollectors(e.ownVotes[protocol.VotePrevote]), e.bypassCollectors(e.ownVotes[protocol.VotePrecommit]))
	e.hasFallenBack = true
	return effects
}

// bypassCollectors sends message, an own vote or nil, to the validators of a smaller set that would get it only from collectors.
func (e *Exchange) bypassCollectors(message wire.Message) effect.List {
	if e.relaysAll || e.collectors == nil || !e.isRelayed(message) {
		return nil
	}
	relayed, _ := e.view.SplitByCapability(wire.CapabilityHeartbeats, e.view.OtherKeys())
	return e.sendVote(message, relayed)
}
