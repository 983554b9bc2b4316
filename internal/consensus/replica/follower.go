package replica

import (
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
)

// A follower sends a batch every relayInterval, and sends a transaction to its
// next peer if it is not committed within relayRetryHeights.
const (
	relayInterval     = 25 * time.Millisecond
	relayRetryHeights = 2
)

// relayTransactions hands a follower's transactions to one of its upstream peers.
func (r *Replica) relayTransactions() {
	if !r.isDue(r.forwarder.flushedAt + relayInterval) {
		return
	}
	r.forwarder.flushedAt = r.environment.Now()
	r.isDue(r.forwarder.flushedAt + relayInterval)
	if upstream := r.listUpstreamPeers(); len(upstream) > 0 {
		recipient := upstream[r.current.number/(relayRetryHeights+1)%uint64(len(upstream))]
		transactions, _ := r.config.Pool.TakeUnforwarded(r.current.number+relayRetryHeights, r.capacity.blockLimit)
		if len(transactions) > 0 {
			r.sendForward(recipient, wire.Forward{Height: relayHeight, Transactions: transactions})
		}
	}
}

// listUpstreamPeers returns the validators that vote or, without any, the peers
// that get blocks before this node. A follower behind this node is just as
// current, but could only send a transaction back.
func (r *Replica) listUpstreamPeers() []*peer {
	var voting, leading []*peer
	for _, other := range r.peers {
		if other.status.ProposeUntil == noProposeLimit && other.status.Height+1 >= r.head.Header.Height {
			voting = append(voting, other)
		} else if other.isConnected && other.leadHeight >= max(1, r.head.Header.Height) {
			leading = append(leading, other)
		}
	}
	if len(voting) > 0 {
		return voting
	}
	return leading
}

// computeFollowerAvailability relies on block time, because a follower's few
// peers may themselves be behind. For the same reason, a restarted follower is
// not current before it has received a block.
func (r *Replica) computeFollowerAvailability() Availability {
	height, connectedCount := r.head.Header.Height, len(r.listConnectedKeys())
	maxAge := r.getBlockInterval() + staleDelay
	isRecent := r.computeBlockAge(r.head.Header.TimeMs) <= maxAge+clockTolerance && !r.isDue(r.progressAt+maxAge)
	switch {
	case len(r.recent) == 0:
		return Availability{Mode: nodeinfo.ModeStarting, Reason: fmt.Sprintf(
			"the key is not in the validator set, and none of %d connected peers has sent height %d", connectedCount, height+1)}
	case isRecent && connectedCount > 0:
		return Availability{Mode: nodeinfo.ModeFollowing, Reason: "the key is not in the validator set", CurrentUntil: r.progressAt + maxAge}
	case !r.isDue(r.progressAt+maxAge) && connectedCount > 0,
		slices.ContainsFunc(r.peers, func(other *peer) bool { return other.status.Height > height }):
		return Availability{Mode: nodeinfo.ModeCatchingUp, Reason: fmt.Sprintf("the block at height %d is not recent by the local clock", height)}
	default:
		return Availability{Mode: nodeinfo.ModeFollowing, Reason: fmt.Sprintf(
			"disconnected from the validators, or they have no quorum: none of %d connected peers has height %d", connectedCount, height+1)}
	}
}
