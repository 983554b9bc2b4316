package replica

import (
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// peer is the replica's own state for one node.
type peer struct {
	*peers.Peer
	// verifiedVotes holds the last verified vote of each type.
	verifiedVotes [protocol.VoteTimeout + 1]protocol.VerifiedVote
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
		r.peersByKey[key] = &peer{Peer: r.table.RegisterPeer(key)}
		r.peers = append(r.peers, r.peersByKey[key])
	}
	return r.peersByKey[key]
}

// HandlePeerChange processes the start or the end of a session with a peer.
func (r *Replica) HandlePeerChange(key protocol.PublicKey, isConnected bool) {
	if r.hasFailed || key == r.self.Key() {
		return
	}
	r.perform(r.table.HandleSession(r.getPeer(key).Key(), isConnected))
	if isConnected {
		r.perform(r.guard.SendHello(key))
		r.perform(r.table.SendStatus(key))
	}
	r.requestAdvance()
}

// HandleDuplicateKey records that a peer refused a session because another
// responsive process holds this node's key.
func (r *Replica) HandleDuplicateKey(reportedBy protocol.PublicKey) {
	r.table.RecordDuplicateKey(r.getPeer(reportedBy).Key())
	r.requestAdvance()
}

func (r *Replica) recordLastVote(sender *peer, vote protocol.Vote) {
	r.guard.RecordVote(sender.Key(), vote)
	r.perform(r.table.RecordVote(sender.Peer, vote.Ballot))
}
