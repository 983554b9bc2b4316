package replica

import (
	"cmp"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// peer is what this node knows about another node, or about itself.
type peer struct {
	key         protocol.PublicKey
	isConnected bool
	// heardAt is when its last message arrived.
	heardAt time.Duration
	// status is the last one received; votes raise its Height. It is a claim.
	status wire.Status
	// leadHeight is the last height that the peer claimed before this node committed it.
	leadHeight uint64
	// lastVote is unverified. It is only returned to its sender, which verifies it.
	lastVote *protocol.Vote
	// verifiedVotes holds the last verified vote of each type.
	verifiedVotes [protocol.VoteTimeout + 1]protocol.VerifiedVote
	// votedHeight is the highest height at which the peer prevoted or precommitted.
	votedHeight uint64
	// helloHeight is the lowest height in its handshake replies, or nil.
	helloHeight      *uint64
	reportsDuplicate bool
	// deferred holds messages for a height or round that has not begun here.
	deferred         []wire.Message
	deferredBulkSize int
	// earlyOutlineAt is when its outline of earlyOutlineHeight arrived and was deferred.
	earlyOutlineHeight uint64
	earlyOutlineAt     time.Duration
	// adoptingCount is the number of its relayed transactions being verified.
	adoptingCount int
	// logRequestCount is the number of its requests in the block server.
	logRequestCount int
	comparison      peerComparison
	// bannedUntil is the time until which its forwarded transactions are ignored.
	bannedUntil time.Duration
	// servedUntil is the time at which the peer's pull allowance is whole again.
	servedUntil time.Duration
}

func (r *Replica) getPeer(key protocol.PublicKey) *peer {
	if r.peersByKey[key] == nil {
		r.peersByKey[key] = &peer{key: key}
		r.peers = append(r.peers, r.peersByKey[key])
	}
	return r.peersByKey[key]
}

// HandlePeerChange processes the start or the end of a session with a peer.
func (r *Replica) HandlePeerChange(key protocol.PublicKey, isConnected bool) {
	if r.hasFailed || key == r.self.key {
		return
	}
	changed := r.getPeer(key)
	changed.isConnected, changed.reportsDuplicate = isConnected, false
	r.setPeerStatus(changed, wire.Status{Release: changed.status.Release})
	if isConnected {
		r.environment.Send(wire.Hello{Nonce: r.config.Nonce}, key)
		r.environment.Send(r.self.status, key)
	}
	r.requestAdvance()
}

func (r *Replica) handleStatus(sender *peer, status wire.Status) {
	hasArrived := status.Height == r.head.Header.Height && (sender.status.Height < status.Height || sender.status.Versions == nil)
	status.Height = max(status.Height, sender.status.Height)
	// ProposeFrom is zero only before a process's first offer, so a late copy of such a status withdraws nothing.
	if status.ProposeFrom == 0 {
		status.ProposeFrom, status.ProposeUntil = sender.status.ProposeFrom, sender.status.ProposeUntil
	}
	r.setPeerStatus(sender, status)
	if status.Height < r.head.Header.Height {
		r.environment.Send(r.self.status, sender.key)
	} else if hasArrived && !r.isStopped() {
		r.sendOwnVotes(sender.key)
	}
	r.requestAdvance()
}

// requestMissedStatuses sends a Hello, which is also answered with a status, to each validator
// that votes without offering to propose. A status is announced once, so a lost or
// reordered one would otherwise exclude its sender from proposing and from readiness indefinitely.
func (r *Replica) requestMissedStatuses(committed *height) {
	for _, other := range committed.peers {
		if other != r.self && other.isConnected && other.status.ProposeUntil == 0 && other.votedHeight+1 >= committed.number {
			r.environment.Send(wire.Hello{Nonce: r.config.Nonce}, other.key)
		}
	}
}

func (r *Replica) setPeerStatus(target *peer, status wire.Status) {
	target.status = status
	if status.Height > r.head.Header.Height {
		target.leadHeight = status.Height
	}
	r.downloader.SetPeerRange(target.key, status.EarliestHeight, status.Height, r.getRoundTrip(target))
}

func (r *Replica) getRoundTrip(target *peer) time.Duration {
	info, _ := r.environment.GetPeerInfo(target.key)
	return info.RoundTrip
}

func (r *Replica) recordLastVote(sender *peer, vote protocol.Vote) {
	if last := sender.lastVote; last == nil || vote.CompareStep(last.Ballot) > 0 {
		sender.lastVote = &vote
	}
	if vote.Type == protocol.VotePrevote || vote.Type == protocol.VotePrecommit {
		sender.votedHeight = max(sender.votedHeight, vote.Height)
	}
	if status := sender.status; vote.Height > 0 && vote.Height-1 > status.Height {
		status.Height = vote.Height - 1
		r.setPeerStatus(sender, status)
	}
}

// computeNetworkHeight returns the highest height that more than one third of
// power claims to have committed. A follower, which has few peers, takes the
// claim of half of them; so does a starting validator, whose set may be outdated.
// The result only delays voting and answering; it never
// decides what is committed.
func (r *Replica) computeNetworkHeight() uint64 {
	var ahead []*peer
	connectedCount := 0
	for _, other := range r.peers {
		if other.isConnected {
			connectedCount++
			if other.status.Height > r.head.Header.Height {
				ahead = append(ahead, other)
			}
		}
	}
	slices.SortFunc(ahead, func(a, b *peer) int { return cmp.Compare(b.status.Height, a.status.Height) })
	validators, countsPeers := r.current.validators, !r.current.isValidator() || !r.handshake.isComplete
	var power uint64
	for position, other := range ahead {
		if index, found := validators.FindIndex(other.key); found {
			power += validators.At(index).Power
		}
		if validators.ExceedsOneThird(power) || (countsPeers && 2*(position+1) > connectedCount) {
			return other.status.Height
		}
	}
	return r.head.Header.Height
}

// measureClockSkew returns the local clock minus the median clock of this node and its peers.
func (r *Replica) measureClockSkew() time.Duration {
	offsets := []time.Duration{0}
	for _, other := range r.current.peers {
		if info, isConnected := r.environment.GetPeerInfo(other.key); isConnected {
			offsets = append(offsets, info.ClockOffset)
		}
	}
	slices.Sort(offsets)
	return -offsets[len(offsets)/2]
}
