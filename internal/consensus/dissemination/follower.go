package dissemination

import (
	"math"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

const (
	// FollowerHeight marks a follower's batch, which the recipient forwards on.
	FollowerHeight = 0
	// A follower sends a batch every followerInterval, and sends a transaction to its
	// next peer if it is not committed within followerRetryPeriods after that of its sending.
	followerInterval     = 25 * time.Millisecond
	followerRetryPeriods = 2
	// A period is a height, or as many as last minPeriodDuration if blocks are shorter.
	minPeriodDuration = time.Second
	// maxInadmissibleUnits of a follower's transactions are adopted at each height against the admission
	// policy. The state may have changed since it admitted them, and its clients still await their receipts.
	maxInadmissibleUnits = 64
)

// FollowerLink is both ends of the path of a follower's transactions: it sends this node's
// while that is no validator, and adopts those of the followers that are connected to it.
type FollowerLink struct {
	config Config
	pool   *mempool.Pool
	height uint64
	// format is that of the validators of height.
	format    broadcast.Format
	flushedAt time.Duration
	// period counts from one. periodHeights holds the first height of each recent one, and periodStartedAt is that of the last.
	period          uint64
	periodHeights   []uint64
	periodStartedAt time.Duration
	// retryHeightCount is the most heights that followerRetryPeriods can have. It never decreases,
	// because the pool holds it as a part of the height for which each transaction was sent.
	retryHeightCount uint64
	// adoptingUnits holds each follower's transactions that are being verified.
	adoptingUnits map[*peers.Peer]int
	// inadmissibleUnits holds what each follower has used of maxInadmissibleUnits at this height.
	inadmissibleUnits map[*peers.Peer]int
}

// NewFollowerLink returns the FollowerLink of config.Pool. BeginHeight must precede any other event.
func NewFollowerLink(config Config) *FollowerLink {
	return &FollowerLink{config: config, pool: config.Pool, adoptingUnits: map[*peers.Peer]int{}}
}

// BeginHeight queues again what a follower expected to be committed before the height of current.
func (f *FollowerLink) BeginHeight(now time.Duration, current *peers.View, blockInterval time.Duration) {
	f.height, f.format, f.inadmissibleUnits = current.Height(), ChooseFormat(current), map[*peers.Peer]int{}
	f.retryHeightCount = max(f.retryHeightCount, followerRetryPeriods*uint64((minPeriodDuration+blockInterval-1)/blockInterval))
	if blockInterval < minPeriodDuration && now < f.periodStartedAt+minPeriodDuration {
		return
	}
	f.period, f.periodStartedAt, f.periodHeights = f.period+1, now, append(f.periodHeights, f.height)
	if len(f.periodHeights) > followerRetryPeriods {
		// An idle network with short blocks has few heights in a period.
		lastOverdueHeight := f.periodHeights[0] - 1
		if f.periodHeights = f.periodHeights[1:]; !current.IsValidator() {
			f.pool.Requeue(0, lastOverdueHeight+f.retryHeightCount)
		}
	}
}

// Advance hands a follower's pending transactions to one of the upstream peers.
func (f *FollowerLink) Advance(now time.Duration, upstream []*peers.Peer, status Status) (effects effect.List) {
	if now >= f.flushedAt+followerInterval {
		f.flushedAt = now
		effects = f.flushUpstream(upstream, status)
	}
	return append(effects, effect.Wake{At: f.flushedAt + followerInterval})
}

func (f *FollowerLink) flushUpstream(upstream []*peers.Peer, status Status) effect.List {
	if len(upstream) == 0 {
		return nil
	}
	transactions, _, _ := f.pool.TakeUnforwarded(f.height+f.retryHeightCount, status.MaxBlockUnits, status.IsOverloaded)
	if len(transactions) == 0 {
		return nil
	}
	recipient := upstream[f.period/(followerRetryPeriods+1)%uint64(len(upstream))]
	return SendForward(recipient, f.format, wire.Forward{Height: FollowerHeight, Transactions: transactions})
}

// AdoptTransactions takes over a follower's transactions under the admission policy, as if clients had
// submitted them here. A validator forwards its own, so it cannot spend this node's share of a block.
func (f *FollowerLink) AdoptTransactions(sender *peers.Peer, batch sigverify.HintedList, head *chain.Head, wallTimeMs uint64) effect.List {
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
func (f *FollowerLink) findCommitted(task effect.Run, transactions protocol.Transactions, done func(committedIndexes []int)) effect.List {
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
func (f *FollowerLink) countAdoptableUnits() int {
	units, limit := f.pool.GetOccupancy()
	return limit*3/4 - units
}

// addToPool drops what does not fit, which the follower sends again.
func (f *FollowerLink) addToPool(sender *peers.Peer, batch sigverify.HintedList, admissions []rules.Admission, rejectedIndexes []int) {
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
