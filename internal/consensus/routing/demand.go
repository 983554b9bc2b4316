package routing

import (
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
)

const (
	// queryInterval separates the link queries of a node, each to another neighbor.
	queryInterval = time.Second
	// demandDuration is how long a node stays active after the last sign of a missing link.
	demandDuration = time.Minute
	// quorumTimeout exceeds the time between two notices of a validator, whether or not its round is stalled.
	quorumTimeout = 2 * time.Second
	// catchUpTimeout is how long a node that its peers claim to be behind stays passive without a new block.
	catchUpTimeout = 5 * time.Second
	// maxNotifiedCount bounds the messages that one query causes.
	maxNotifiedCount = 8
)

// demand decides whether a node needs link states. In a large set, flooding them at every restart
// of a validator would cost more than voting. Votes, proposals and segments need no tunnel there, so a
// node is passive until it lacks links to a quorum, and a neighbor has one of them. A passive node has no routes,
// and sends link states only to active neighbors. In a small set every node is active. See journal/large-networks.md.
type demand struct {
	isOnDemand, isPassive bool
	current               *peers.View
	// isModeAnnounced is false until every neighbor has been sent a link state with the current mode.
	isModeAnnounced      bool
	activeUntil, queryAt time.Duration
	queryCount           int
	// outdatedHeight is the last height that was outdated at an update, and outdatedAt the time of the first such update.
	outdatedHeight uint64
	outdatedAt     time.Duration
}

// computeAdvertisedTime returns when all link states reflect the last start or end of the session with other.
func (r *Router) computeAdvertisedTime(other *node) time.Duration {
	return max(other.openedAt, r.startedAt) + (holdDownPerMember+2*advertisementIntervalPerMember)*time.Duration(len(r.members))
}

func (r *Router) hasLink(now time.Duration, other *node) bool {
	return other.hasSession && now < r.computeSilenceDeadline(other)
}

// hasLinkedQuorum reports whether the validators that have a link to this node and take part in its round are a quorum.
func (r *Router) hasLinkedQuorum(now time.Duration) bool {
	return r.current.IsQuorum(func(index int) bool {
		other := r.byKey[r.current.At(index).Key()]
		return other == r.self || r.hasLink(now, other) && r.current.IsAvailable(index) && now < r.current.At(index).LastMessageAt()+quorumTimeout
	})
}

// recordOutdatedHeight starts catchUpTimeout once for each height, so that a repeated claim does not extend it.
func (r *Router) recordOutdatedHeight(now time.Duration) {
	if r.current.IsOutdated() && r.outdatedHeight != r.current.Height() {
		r.outdatedHeight, r.outdatedAt = r.current.Height(), now
	}
}

// isCatchingUp requires the head to advance, because most neighbors of a poorly connected node can claim a false height.
func (r *Router) isCatchingUp(now time.Duration) bool {
	return r.current.IsOutdated() && (r.outdatedHeight != r.current.Height() || now < r.outdatedAt+catchUpTimeout)
}

// needsTunnels is false while this node downloads blocks. It hears no round then, and needs a session with only one source.
func (r *Router) needsTunnels(now time.Duration) bool {
	return !r.isCatchingUp(now) && !r.hasLinkedQuorum(now)
}

// sendLinkQuery asks a neighbor about the members that have lacked a session for longer than a restart takes.
func (r *Router) sendLinkQuery(now time.Duration) effect.List {
	if !r.isOnDemand || now < r.queryAt {
		return nil
	}
	if r.queryAt = now + queryInterval; !r.needsTunnels(now) {
		return nil
	}
	var query wire.LinkQuery
	var neighbors []*node
	isConnecting := false
	for _, other := range r.members {
		switch isStable := now >= r.computeAdvertisedTime(other); {
		case other == r.self:
		case other.hasSession && !other.peer.Supports(wire.CapabilityLinkQueries):
			// Only link states can show a path through release 4.
			r.activeUntil = now + demandDuration
		case isStable && !r.hasLink(now, other):
			query.Nodes = append(query.Nodes, other.id)
		case isStable && other.hasSession:
			neighbors = append(neighbors, other)
		case !isStable && other.hasSession:
			isConnecting = true
		}
	}
	if len(query.Nodes) == 0 || len(neighbors) == 0 || isConnecting {
		return nil
	}
	r.queryCount++
	// Neighboring indexes often share a region, so consecutive queries are a prime stride apart.
	const stride = 7919
	return effect.SendTo(query, neighbors[(r.self.index+stride*r.queryCount)%len(neighbors)].key)
}

// handleLinkQuery tells both ends of a missing link, because one may still have a session that is broken.
func (r *Router) handleLinkQuery(now time.Duration, sender *node, query wire.LinkQuery) (effects effect.List) {
	var connected []*node
	for _, id := range query.Nodes {
		switch other := r.membersByID[id]; {
		case other == nil || other == r.self || now < r.computeAdvertisedTime(other):
		case query.IsReply:
			if r.needsTunnels(now) {
				r.activeUntil = now + demandDuration
			}
			return append(r.probeLink(now, other), r.requestUpdate(now)...)
		case other.hasSession:
			connected = append(connected, other)
		}
	}
	if len(connected) == 0 {
		return nil
	}
	effects.Send(wire.LinkQuery{IsReply: true, Nodes: []wire.NodeID{connected[0].id}}, sender.key)
	for range min(len(connected), maxNotifiedCount) {
		sender.notifiedCount++
		effects.Send(wire.LinkQuery{IsReply: true, Nodes: []wire.NodeID{sender.id}}, connected[(r.self.index+sender.notifiedCount)%len(connected)].key)
	}
	return effects
}

// probeLink tests an idle link that is in doubt. Unless a message follows, the link counts as missing.
func (r *Router) probeLink(now time.Duration, other *node) effect.List {
	if !r.isOnDemand || !other.hasSession || other.keepaliveSentAt != 0 && now < other.keepaliveSentAt+silenceTimeout {
		return nil
	}
	if other.keepaliveSentAt = now; other.probedAt <= other.lastMessageAt {
		other.probedAt = now
	}
	return effect.SendTo(wire.LinkStates{}, other.key)
}

// updateMode precedes the signing of a link state, which tells the neighbors.
func (r *Router) updateMode(isPassive bool) {
	if isPassive == r.isPassive {
		return
	}
	// Neighbors assume that a new process is passive.
	r.isPassive, r.isModeAnnounced = isPassive, r.self.state == nil
	for _, member := range r.members {
		if isPassive && member != r.self && (!member.hasSession || !member.isActive()) {
			member.advertisement = advertisement{}
		}
	}
	for _, member := range r.members {
		r.updateLinks(member)
	}
}

// isActive reports whether the node has asked for link states.
func (a *advertisement) isActive() bool { return a.state != nil && !a.state.IsPassive() }

// needsLinkStates reports whether neighbor is sent any.
func (r *Router) needsLinkStates(neighbor *node) bool {
	return neighbor.hasSession && (!r.isPassive || !r.isModeAnnounced || neighbor.isActive())
}

// isLinkClaimed reports whether origin hears other. A passive node lacks the link states of
// its passive neighbors, which would be active if they did not hear every running member.
func (r *Router) isLinkClaimed(origin, other *node) bool {
	return !origin.isMissing(other) || r.isPassive && origin.state == nil && origin.hasSession
}
