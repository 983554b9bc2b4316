package replica

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
)

// requireEarlyBatchReachesDraft forwards a batch for the height after the next, and begins one height.
func requireEarlyBatchReachesDraft(t *testing.T, r *Replica, sender *peer) {
	t.Helper()
	r.handleForward(sender, wire.Forward{Height: r.next.Height() + 1, Transactions: buildUnsignedTransactions(t, 3, 0)})
	r.current, r.next = r.next, r.newHeight(r.next.Height()+1, r.next.Validators())
	r.replayDeferred()
	require.Len(t, r.next.draft.queued, 3)
}

func TestOwnEarlyBatchReachesOwnDraft(t *testing.T) {
	r, _ := newStubReplica(t)
	requireEarlyBatchReachesDraft(t, r, r.self)
	require.Zero(t, r.deferredBulkSize)
}

func TestOnePeerCannotOccupyTheDeferredCapacity(t *testing.T) {
	r, _ := newStubReplica(t)
	shard := &broadcast.Shard{Header: broadcast.SegmentHeader{Height: math.MaxUint64}, Data: make([]byte, broadcast.MaxSegmentSize)}
	for range maxDeferredMessages {
		r.handleShard(r.peers[0], wire.Shard{Shard: shard})
	}
	requireEarlyBatchReachesDraft(t, r, r.peers[1])
	require.LessOrEqual(t, r.deferredBulkSize, maxDeferredBulkSize)
}
