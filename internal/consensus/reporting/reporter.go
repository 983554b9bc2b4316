// Package reporting evaluates each proposer's turn by this node's own measurements, and submits
// a protocol.ProposerReport if it failed. More than half of the power then suspends the proposer.
//
// A partition, a delay or a client can make one turn of a correct proposer fail. A first
// failure is therefore reported only if the measurements exclude those causes.
package reporting

import (
	"log/slog"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/internal/consensus/pacemaker"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

const (
	// minLateDuration is the Turn.Duration, apart from execution, below which no block is late.
	minLateDuration = 900 * time.Millisecond
	// durationWindow is the number of recent blocks whose median duration is the usual one.
	durationWindow   = 15
	reportValidityMs = 60_000
	// minLateProposalDelay is the part of minLateDuration that the proposer alone determines.
	minLateProposalDelay = 650 * time.Millisecond
	// Once the last block took more than maxIdleExecution to execute here, clients may have saturated a slower proposer.
	maxIdleExecution = 100 * time.Millisecond
	// After a failed turn, any failure within a window of the proposer's next turns is reported. It must
	// be at least minFailureDistance heights later, so that one incident does not count twice.
	minFailureDistance = 3
	// Each failure multiplies the window by windowGrowthFactor, until resetTurnCount consecutive turns have succeeded.
	// A proposer that times its failures to avoid reports thus wastes at most one turn in maxWindowTurnCount + 1.
	windowGrowthFactor = 4
	maxWindowTurnCount = 64
	resetTurnCount     = windowGrowthFactor * maxWindowTurnCount
	// warmUpHeights follow a restart. The proposers may have restarted too, as in a power loss, and have cold caches.
	warmUpHeights = 60
	// From protocol version 6, each of the heights above also takes minHeightMs of block time.
	minHeightMs = 1000
)

// Turn is what this node measured of a block that committed in round 0.
type Turn struct {
	pacemaker.Turn
	// ExecutionDuration is local.
	ExecutionDuration time.Duration
	// The block holds IncludedCount of this node's transactions, and lacks OmittedCount that were sent well before its cutoff.
	IncludedCount, OmittedCount int
	// GuaranteedCount is what a correct proposer takes from each sender even under a flood.
	GuaranteedCount int
	// HasExclusions means that correct proposers omit disputed transactions.
	HasExclusions bool
	// IsWithheld means that the block waited for batches that another validator had sent to few but the proposer.
	IsWithheld bool
	// Head is the committed block.
	Head *chain.Head
}

// chainPosition is a height that was being decided.
type chainPosition struct{ height, parentTimeMs uint64 }

// hasAdvanced reports whether heightCount heights have passed since start. Short blocks must not shorten that in time.
func (r *Reporter) hasAdvanced(start chainPosition, heightCount uint64) bool {
	hasTimePassed := r.parent.System.Version < rules.FirstBlockTimeVersion || r.parent.Header.TimeMs >= start.parentTimeMs+heightCount*minHeightMs
	return hasTimePassed && r.current.Height() >= start.height+heightCount
}

// failureWindow follows a failed turn of one proposer.
type failureWindow struct {
	failedAt chainPosition
	// The window is open until goodTurnCount reaches turnCount.
	turnCount, goodTurnCount int
}

// Reporter holds the measurements against which it evaluates a turn.
type Reporter struct {
	key      votingkey.Key
	registry *rules.Registry
	pool     *mempool.Pool
	logger   *slog.Logger
	parent   *chain.Head
	current  *peers.View
	// durations holds the last values of Turn.Duration.
	durations []time.Duration
	// isLoaded means that the last block exceeded maxIdleExecution.
	isLoaded bool
	// unalignedHeight follows a late block, or a round that stalled or failed, after which the validators disagree on the cutoff.
	unalignedHeight uint64
	// startedAt is zero if this process began at the genesis. No failure counts within warmUpHeights after it.
	startedAt      chainPosition
	failureWindows map[*peers.Peer]failureWindow
	// suspended holds the suspended validators of the current height.
	suspended []*peers.Peer
}

// NewReporter returns a Reporter that submits its reports to pool. BeginHeight must precede any event.
func NewReporter(key votingkey.Key, registry *rules.Registry, pool *mempool.Pool, logger *slog.Logger) *Reporter {
	return &Reporter{
		key: key, registry: registry, pool: pool, logger: logger,
		durations: make([]time.Duration, durationWindow), failureWindows: map[*peers.Peer]failureWindow{},
	}
}

// BeginHeight records that the child of parent is being decided, and logs the suspensions that begin or end.
func (r *Reporter) BeginHeight(parent *chain.Head, current *peers.View) {
	if r.parent == nil && parent.Header.Height > 0 {
		r.startedAt = chainPosition{height: current.Height(), parentTimeMs: parent.Header.TimeMs}
	}
	r.parent, r.current = parent, current
	previous := r.suspended
	r.suspended = nil
	for _, suspension := range parent.System.Proposers.ListActive(current.Validators(), current.Height()) {
		index, _ := current.Validators().FindIndex(suspension.Proposer)
		if r.suspended = append(r.suspended, current.At(index)); !slices.Contains(previous, current.At(index)) {
			endHeight, _ := suspension.EstimateEnd(parent.System.GetMoment(parent.Header))
			r.logger.Warn("a proposer is suspended", "proposer", suspension.Proposer, "operator", current.Validators().At(index).Operator,
				"is_this_node", index == current.SelfIndex(), "end_height", endHeight)
		}
	}
	for _, proposer := range previous {
		if !slices.Contains(r.suspended, proposer) {
			r.logger.Info("a suspension has ended", "proposer", proposer.Key(), "height", current.Height())
		}
	}
}

// HandleFailedRound takes a turn that got no block committed. isBlockDelivered means that this node prevoted the block
// or is still receiving or executing it. Relays or voters may then be at fault, and under a bare quorum one slow voter suffices.
func (r *Reporter) HandleFailedRound(turn pacemaker.Turn, isBlockDelivered bool) effect.List {
	r.unalignedHeight = r.current.Height() + 1
	if turn.Proposer != nil && (!isBlockDelivered || !r.current.HasBareQuorum()) {
		return r.recordFailure(turn.Proposer, "failed_round", turn.WasResponsive && !isBlockDelivered)
	}
	return nil
}

// HandleCommit evaluates the committed turn of the current height.
func (r *Reporter) HandleCommit(turn Turn) (effects effect.List) {
	usualDuration := slices.Sorted(slices.Values(r.durations))[durationWindow/2]
	isLate := turn.Duration > max(minLateDuration, 2*usualDuration)+2*turn.ExecutionDuration
	switch {
	case turn.Proposer == nil || r.current.Height() == r.unalignedHeight:
	case isLate && (r.current.HasBareQuorum() || turn.PrevoteDelay <= minLateProposalDelay):
		// The other voters, or the paths to them, determine turn.Duration.
	case isLate && turn.IsWithheld && turn.ProposalDelay <= minLateProposalDelay:
	case isLate:
		effects = r.recordFailure(turn.Proposer, "late_block", turn.WasResponsive && turn.ProposalDelay > minLateProposalDelay+2*turn.ExecutionDuration)
	case r.hasOmissions(turn):
		// A proposer that clients overload takes fewer transactions from each sender, but some.
		effects = r.recordFailure(turn.Proposer, "omitted_transactions", turn.WasResponsive && turn.IncludedCount == 0)
	default:
		r.recordGoodTurn(turn.Proposer)
	}
	r.isLoaded = turn.ExecutionDuration > maxIdleExecution
	if turn.Proposer != nil {
		r.durations = append(r.durations[1:], turn.Duration)
	}
	if isLate || turn.WasStalled {
		r.unalignedHeight = r.current.Height() + 1
	}
	return effects
}

func (r *Reporter) hasOmissions(turn Turn) bool {
	exceedsOneThird := func(omittedCount int) bool {
		return 3*turn.IncludedCount < 2*min(turn.IncludedCount+omittedCount, turn.GuaranteedCount)
	}
	wasForbidden := func(pending *protocol.Transaction) bool {
		return pending.Format().Version > turn.Head.Header.Version || rules.CheckExpiry(pending.ID(), turn.Head.Header.TimeMs) != nil ||
			r.registry.Check(turn.Head.System, pending) != nil
	}
	return !turn.HasExclusions && exceedsOneThird(turn.OmittedCount) && exceedsOneThird(turn.OmittedCount-r.pool.CountUnitsFunc(wasForbidden))
}

func (r *Reporter) recordGoodTurn(proposer *peers.Peer) {
	window, exists := r.failureWindows[proposer]
	if window.goodTurnCount++; exists && window.goodTurnCount < resetTurnCount {
		r.failureWindows[proposer] = window
	} else {
		delete(r.failureWindows, proposer)
	}
}

// recordFailure reports proposer if isConclusive and load does not explain the failure, or if its failure window is open.
func (r *Reporter) recordFailure(proposer *peers.Peer, reason string, isConclusive bool) (effects effect.List) {
	previous, position := r.failureWindows[proposer], chainPosition{height: r.current.Height(), parentTimeMs: r.parent.Header.TimeMs}
	if r.startedAt.height != 0 && !r.hasAdvanced(r.startedAt, warmUpHeights) {
		return nil
	}
	isOpen := previous.goodTurnCount < previous.turnCount
	if isConclusive && !r.isLoaded || isOpen && r.hasAdvanced(previous.failedAt, minFailureDistance) {
		effects = r.submitReport(proposer, reason)
	} else if isOpen {
		return nil
	}
	r.failureWindows[proposer] = failureWindow{failedAt: position, turnCount: min(windowGrowthFactor*max(1, previous.turnCount), maxWindowTurnCount)}
	return effects
}

func (r *Reporter) submitReport(proposer *peers.Peer, reason string) effect.List {
	report := protocol.ProposerReport{Height: r.current.Height(), Proposer: proposer.Key()}
	if r.parent.System.Version < report.Format().Version || !r.current.IsValidator() || proposer == r.current.Self() {
		return nil
	}
	body := protocol.NewBody(r.parent.System.Genesis, r.parent.Header.TimeMs+reportValidityMs, 0, report, r.key.PublicKey())
	return effect.SignTransaction(r.key, body, func(transaction *protocol.Transaction) {
		if r.pool.Add(transaction, nil) == nil {
			r.logger.Info("reported a proposer", "height", report.Height, "proposer", report.Proposer, "reason", reason)
		}
	})
}
