package routing

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
)

const (
	// forwarderCount common neighbors pass an advertisement over a missing link. If all of
	// them did, the traffic would grow with the cube of the validator count.
	forwarderCount = 3
	// repeatInterval separates the repetitions to one neighbor after another. They repair
	// an advertisement that was lost, or that all its forwarders withheld.
	repeatInterval = time.Second
)

// sendLinkStates sends each neighbor the advertisements that it lacks: this node's
// own, and those of the reachable members to which it has no link.
func (r *Router) sendLinkStates(reachable map[*node]bool) (effects effect.List) {
	reachableMembers := slices.DeleteFunc(slices.Clone(r.members), func(member *node) bool { return !reachable[member] })
	for _, neighbor := range r.members {
		if !neighbor.canRoute {
			continue
		}
		origins := reachableMembers
		if !areLinked(r.self, neighbor) {
			origins = []*node{r.self}
		}
		var states []wire.LinkState
		for _, origin := range origins {
			if (origin == r.self || r.isForwarder(origin, neighbor)) && neighbor.knownSequences[origin] < origin.state.Sequence {
				neighbor.knownSequences[origin], states = origin.state.Sequence, append(states, *origin.state)
			}
		}
		for part := range slices.Chunk(states, wire.MaxLinkStateCount) {
			effects.Send(wire.LinkStates{States: part}, neighbor.key)
		}
	}
	r.repeatRecipient = nil
	return effects
}

// isForwarder reports whether this node passes on the advertisement of origin to neighbor: the
// two have no link, and fewer than forwarderCount common neighbors precede this node in neighbor's order.
func (r *Router) isForwarder(origin, neighbor *node) bool {
	if origin == neighbor || areLinked(origin, neighbor) {
		return false
	}
	precedingCount := 0
	for index := int(uint64(neighbor.id) % uint64(len(r.members))); precedingCount < forwarderCount; index++ {
		other := r.members[index%len(r.members)]
		if other == r.self {
			return true
		}
		if areLinked(other, neighbor) && areLinked(other, origin) {
			precedingCount++
		}
	}
	return neighbor == r.repeatRecipient
}

// RepeatLinkStates sends every neighbor its advertisements again, as a stalled round does with votes.
func (r *Router) RepeatLinkStates(now time.Duration) effect.List {
	for _, neighbor := range r.members {
		clear(neighbor.knownSequences)
	}
	return r.requestUpdate(now)
}

// repeatToNextMember returns when it is due again. Each node starts at another
// member, so that a member gets about one repetition in every repeatInterval.
func (r *Router) repeatToNextMember(now time.Duration) time.Duration {
	if now >= r.repeatAt {
		r.repeatCount++
		r.repeatRecipient = r.members[(r.repeatCount+slices.Index(r.members, r.self))%len(r.members)]
		clear(r.repeatRecipient.knownSequences)
		r.hasChanged, r.repeatAt = true, now+r.scaleDuration(repeatInterval)
	}
	return r.repeatAt
}
