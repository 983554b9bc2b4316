// Package reporting judges each proposer's turn by this node's own measurements,
// and submits a protocol.ProposerReport if it failed. One report has no effect, so
// a wrong judgment is harmless: only more than half of the power suspends a proposer.
package reporting

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

const (
	// minLateDuration is the Turn.Duration, apart from execution, below which no block is late.
	minLateDuration = 900 * time.Millisecond
	// durationWindow is the number of recent blocks whose median duration is the usual one.
	durationWindow   = 15
	reportValidityMs = 60_000
)

// Turn is what this node measured of a block that committed in round 0.
type Turn struct {
	// Proposer is the first-ranked validator, which answers also for its substitute.
	Proposer *peers.Peer
	// Duration runs from the expected cutoff to the prevote certificate. ExecutionDuration is local.
	Duration, ExecutionDuration time.Duration
	// The block holds IncludedCount of this node's transactions, and lacks OmittedCount that were sent well before its cutoff.
	IncludedCount, OmittedCount int
	// GuaranteedCount is what a correct proposer takes from each sender even under a flood.
	GuaranteedCount int
}

// Reporter holds the measurements against which it judges a turn.
type Reporter struct {
	key     *protocol.PrivateKey
	pool    *mempool.Pool
	logger  *slog.Logger
	parent  *chain.Head
	current *peers.View
	// durations holds the last values of Turn.Duration.
	durations []time.Duration
	// excusedHeight follows a late block or a failed round, after which the validators disagree on the cutoff.
	excusedHeight uint64
}

// NewReporter returns a Reporter that submits its reports to pool. BeginHeight must precede any event.
func NewReporter(key *protocol.PrivateKey, pool *mempool.Pool, logger *slog.Logger) *Reporter {
	return &Reporter{key: key, pool: pool, logger: logger, durations: make([]time.Duration, durationWindow)}
}

// BeginHeight records that the child of parent is being decided.
func (r *Reporter) BeginHeight(parent *chain.Head, current *peers.View) {
	r.parent, r.current = parent, current
}

// HandleFailedRound takes a proposer that had its whole round, with a quorum online, and got no block committed.
// isBlockDelivered means that this node prevoted the block or is still executing it. That
// excuses the proposer if the quorum is bare, because one slow voter then fails the round.
func (r *Reporter) HandleFailedRound(proposer *peers.Peer, isBlockDelivered bool) {
	r.excusedHeight = r.current.Height() + 1
	if !isBlockDelivered || !r.current.HasBareQuorum() {
		r.submitReport(proposer, "failed_round")
	}
}

// HandleCommit judges the committed turn of the current height.
func (r *Reporter) HandleCommit(turn Turn) {
	usualDuration := slices.Sorted(slices.Values(r.durations))[durationWindow/2]
	r.durations = append(r.durations[1:], turn.Duration)
	isLate := turn.Duration > max(minLateDuration, 2*usualDuration)+2*turn.ExecutionDuration
	switch {
	case r.current.Height() == r.excusedHeight:
	case isLate && r.current.HasBareQuorum():
		// The slowest voter determines turn.Duration.
	case isLate:
		r.submitReport(turn.Proposer, "late_block")
	case 3*turn.IncludedCount < 2*min(turn.IncludedCount+turn.OmittedCount, turn.GuaranteedCount):
		r.submitReport(turn.Proposer, "omitted_transactions")
	}
	if isLate {
		r.excusedHeight = r.current.Height() + 1
	}
}

func (r *Reporter) submitReport(proposer *peers.Peer, reason string) {
	report := protocol.ProposerReport{Height: r.current.Height(), Proposer: proposer.Key()}
	if r.parent.System.Version < report.Format().Version || !r.current.IsValidator() || proposer == r.current.Self() {
		return
	}
	transaction, err := protocol.NewBody(r.parent.System.Genesis, r.parent.Header.TimeMs+reportValidityMs, 0, report, r.key.PublicKey()).Sign(r.key)
	if err != nil {
		panic(fmt.Sprintf("reporting: own report is malformed: %v", err))
	}
	if r.pool.Add(transaction, nil) == nil {
		r.logger.Info("reported a proposer", "height", report.Height, "proposer", report.Proposer, "reason", reason)
	}
}
