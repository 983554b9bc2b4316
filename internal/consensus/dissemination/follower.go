package dissemination

import (
	"math"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

const (
	// FollowerHeight marks a follower's batch, which the recipient forwards on.
	FollowerHeight = 0
	// A follower sends a batch every followerInterval, and sends a transaction to its
	// next peer if it is not committed within followerRetryHeights.
	followerInterval     = 25 * time.Millisecond
	followerRetryHeights = 2
	// maxInadmissibleUnits of a follower's transactions are adopted at each height against the admission
	// policy. The state may have changed since it admitted them, and its clients still await their receipts.
	maxInadmissibleUnits = 64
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
	transactions, _, _ := f.pool.TakeUnforwarded(f.height+followerRetryHeights, f.config.Limits.GetCapacity(), f.config.Limits.IsOverloaded())
	if len(transactions) == 0 {
		return nil
	}
	recipient := upstream[f.height/(followerRetryHeights+1)%uint64(len(upstream))]
	return f.sendBatch(recipient, wire.Forward{Height: FollowerHeight, Transactions: transactions})
}

// AdoptTransactions takes over a follower's transactions under the admission policy, as if clients had
// submitted them here. A validator forwards its own, so it cannot spend this node's share of a block.
func (f *Forwarder) AdoptTransactions(sender *peers.Peer, batch sigverify.HintedList, head *chain.Head, wallTimeMs uint64) effect.List {
	if _, isValidator := head.System.Validators.FindIndex(sender.Key()); isValidator || f.adoptingUnits[sender] >= f.countAdoptableUnits() {
		return nil
	}
	batch = slices.DeleteFunc(slices.Clone(batch), func(entry sigverify.Hinted) bool {
		// As in admission, the local clock can allow a later expiry, but expires nothing.
		timeMs := max(min(wallTimeMs, entry.Transaction.ID().ExpiryMs()), head.Header.TimeMs+1)
		return !f.config.Chain.CanInclude(head, timeMs, entry.Transaction)
	})
	transactions, hints := batch.Unzip()
	units := flowcontrol.CountUnits(transactions...)
	f.adoptingUnits[sender] += units
	var admissions []rules.Admission
	var invalidIndexes []int
	verify := effect.Run{Name: "verify adopted transactions", Work: func() (err error) {
		invalidIndexes = f.config.Verifier.FindInvalid(transactions, hints)
		latest, view := f.config.Chain.AcquireView()
		defer view.Release()
		admissions, err = f.config.Chain.Registry().Admit(latest.System, view, transactions)
		return err
	}}
	return f.findCommitted(verify, transactions, func(committedIndexes []int) {
		f.adoptingUnits[sender] -= units
		f.addToPool(sender, batch, admissions, slices.Concat(invalidIndexes, committedIndexes))
	})
}

// findCommitted extends task with a search of the block log for transactions, and passes the result to done. It searches
// again if a height ends meanwhile: the search may have missed that block, which has already been removed from the pool.
func (f *Forwarder) findCommitted(task effect.Run, transactions protocol.Transactions, done func(committedIndexes []int)) effect.List {
	height := f.height
	var committedIndexes []int
	return effect.List{effect.Run{Name: task.Name, Work: func() (err error) {
		if err = task.Work(); err == nil {
			committedIndexes, err = f.config.Chain.Log().FindExecuted(transactions, math.MaxUint64)
		}
		return err
	}, Done: func(time.Duration) effect.List {
		if f.height != height {
			return f.findCommitted(effect.Run{Name: "find committed transactions", Work: func() error { return nil }}, transactions, done)
		}
		done(committedIndexes)
		return nil
	}}}
}

// countAdoptableUnits leaves a quarter of the admission limit to this node's own clients.
func (f *Forwarder) countAdoptableUnits() int {
	units, limit := f.pool.GetOccupancy()
	return limit*3/4 - units
}

// addToPool drops what does not fit, which the follower sends again.
func (f *Forwarder) addToPool(sender *peers.Peer, batch sigverify.HintedList, admissions []rules.Admission, rejectedIndexes []int) {
	slices.Sort(rejectedIndexes)
	for index := range batch {
		if _, isRejected := slices.BinarySearch(rejectedIndexes, index); isRejected {
			continue
		}
		if admissions[index].Refusal != nil {
			if f.inadmissibleUnits[sender] >= maxInadmissibleUnits {
				continue
			}
			f.inadmissibleUnits[sender] += flowcontrol.CountUnits(batch[index].Transaction)
		}
		batch[index : index+1].ReplaceWithCopies() // The pool counts only the transaction's own bytes.
		if f.countAdoptableUnits() <= 0 || f.pool.Add(batch[index].Transaction, batch[index].Hints) != nil {
			return
		}
	}
}
