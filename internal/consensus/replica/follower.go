package replica

import (
	"time"

	"nerova.example/ledger/internal/network/wire"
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
	if upstream := r.table.ListUpstreamPeers(); len(upstream) > 0 {
		recipient := upstream[r.current.Height()/(relayRetryHeights+1)%uint64(len(upstream))]
		transactions, _ := r.config.Pool.TakeUnforwarded(r.current.Height()+relayRetryHeights, r.capacity.blockLimit)
		if len(transactions) > 0 {
			r.sendForward(r.getPeer(recipient.Key()), wire.Forward{Height: relayHeight, Transactions: transactions})
		}
	}
}
