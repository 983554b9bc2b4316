package peers

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// VoteMode lets the simulator test collectors on small sets. It must be equal on all validators.
type VoteMode uint8

// The modes.
const (
	// VoteModeAutomatic chooses by the size of the set and the block interval.
	VoteModeAutomatic VoteMode = iota
	// VoteModeFirstRound makes View.RelaysFirstRound true, and VoteModeAll View.HasCollectors.
	VoteModeFirstRound
	VoteModeAll
)

const (
	// maxDirectRate is the number of other validators, times the blocks per second, from which collectors carry the votes.
	// Below it, direct votes take under a fifth of a core. journal/vote-relays.md has the measurements.
	maxDirectRate = 200
	// minRelayedSetSize is the least set in which collectors save enough messages to pay for their two hops.
	minRelayedSetSize = 32
)

// HasCollectors reports whether this node sends all of its votes, complaints and periodic statuses through collectors.
func (v *View) HasCollectors() bool {
	return (v.IsLarge() || v.table.voteMode == VoteModeAll) && v.IsValidator() && v.table.self.Supports(wire.CapabilityCollectors)
}

// RelaysFirstRound reports whether this node sends only its prevote and precommit of round 0 through
// collectors, because its set is not large but its blocks are short. The view must be the current one.
func (v *View) RelaysFirstRound() bool {
	if v.HasCollectors() || !v.IsValidator() || !v.table.self.Supports(wire.CapabilityHeartbeats) {
		return false
	}
	interval := v.table.blockInterval
	isFrequent := interval > 0 && time.Duration(v.Len()-1)*time.Second >= maxDirectRate*interval
	return v.table.voteMode == VoteModeFirstRound || isFrequent && v.Len() >= minRelayedSetSize
}

// isDirect reports whether the periodic statuses of this node go to peer itself. Otherwise the link to peer is idle.
func (v *View) isDirect(peer *Peer) bool {
	if peer.isConnected && !peer.Supports(wire.CapabilityCollectors) {
		return true
	}
	_, isValidator := v.FindIndex(peer)
	return !isValidator
}

// SelectDirect returns those of keys, in order, whose registered peer gets this node's statuses without collectors.
func (v *View) SelectDirect(keys []protocol.PublicKey) []protocol.PublicKey {
	if !v.HasCollectors() {
		return keys
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key protocol.PublicKey) bool { return !v.isDirect(v.table.byKey[key]) })
}
