package dissemination

import (
	"math"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
)

const (
	// FollowerHeight marks a follower's batch, which the recipient forwards on.
	FollowerHeight = 0
	// A follower sends a batch every followerInterval, and sends a transaction to its
	// next peer if it is not committed within followerRetryHeights.
	followerInterval     = 25 * time.Millisecond
	followerRetryHeights = 2
)

// AdvanceFollower replaces Advance on a follower. It hands pending transactions to one of the upstream peers.
func (f *Forwarder) AdvanceFollower(now time.Duration, upstream []*peers.Peer) (effects effect.List) {
	if now >= f.flushedAt+followerInterval {
		f.flushedAt = now
		effects = f.flushUpstream(upstream)
	}
	return append(effects, effect.Wake{At: f.flushedAt + followerInterval})
}

func (f *Forwarder) flushUpstream(upstream []*peers.Peer) effect.List {
	if len(upstream) == 0 {
		return nil
	}
	transactions, _ := f.pool.TakeUnforwarded(f.height+followerRetryHeights, f.config.Limits.GetCapacity())
	if len(transactions) == 0 {
		return nil
	}
	recipient := upstream[f.height/(followerRetryHeights+1)%uint64(len(upstream))]
	return f.sendBatch(recipient, wire.Forward{Height: FollowerHeight, Transactions: transactions})
}

// AdoptTransactions takes over a follower's transactions as if clients had
// submitted them here. What exceeds the pool or one block per sender is dropped.
func (f *Forwarder) AdoptTransactions(sender *peers.Peer, batch sigverify.HintedList, head *chain.Head, wallTimeMs uint64) effect.List {
	if f.adoptingCounts[sender] > f.config.Limits.GetCapacity() {
		return nil
	}
	batch = slices.DeleteFunc(slices.Clone(batch), func(entry sigverify.Hinted) bool {
		return !f.config.canInclude(head, entry.Transaction, max(wallTimeMs, head.Header.TimeMs+1))
	})
	transactions, hints := batch.Unzip()
	f.adoptingCounts[sender] += len(transactions)
	var invalidIndexes []int
	return effect.List{effect.Run{Name: "verify adopted transactions", Work: func() error {
		invalidIndexes = f.config.Verifier.FindInvalid(transactions, hints)
		return nil
	}, Done: func(time.Duration) effect.List {
		f.adoptingCounts[sender] -= len(transactions)
		committedIndexes, err := f.config.Chain.Log().FindExecuted(transactions, math.MaxUint64)
		if err != nil {
			return effect.List{effect.Fail{Err: err}}
		}
		f.addToPool(batch, slices.Concat(invalidIndexes, committedIndexes))
		return nil
	}}}
}

func (f *Forwarder) addToPool(batch sigverify.HintedList, rejectedIndexes []int) {
	slices.Sort(rejectedIndexes)
	for index := range batch {
		if _, isRejected := slices.BinarySearch(rejectedIndexes, index); isRejected {
			continue
		}
		batch[index : index+1].ReplaceWithCopies() // The pool counts only the transaction's own bytes.
		if f.pool.Add(batch[index].Transaction, batch[index].Hints) != nil {
			return
		}
	}
}
