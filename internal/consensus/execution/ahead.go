package execution

import (
	"cmp"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

const minLeadTime = 30 * time.Millisecond

// GetLeadTime returns how long before the cutoff execution should begin. Each part of a block
// hashes the upper trie again, so an earlier start costs CPU time; see journal/early-execution.md.
func (p *Pipeline) GetLeadTime() time.Duration { return max(minLeadTime, p.parentExecutionDuration/2) }

// CanExecuteAhead reports whether the current height has no block yet, and nothing is being executed.
func (p *Pipeline) CanExecuteAhead() bool {
	return !p.current.isExecutingAhead && len(p.current.candidates) == 0 && !p.IsExecuting()
}

// ExecuteAhead is chain.Chain.ExecuteAhead for the transactions that assemble returns, so that
// only the last segment remains after the cutoff. It requires CanExecuteAhead.
func (p *Pipeline) ExecuteAhead(startedAt time.Duration, timeMs uint64, isFirst bool, assemble func() (protocol.Transactions, error)) effect.List {
	h := p.current
	h.isExecutingAhead = true
	executedCount := 0
	return effect.List{effect.Run{Name: "execute ahead", Work: func() error {
		if transactions, err := assemble(); err == nil {
			executedCount = p.chain.ExecuteAhead(h.parent, timeMs, transactions, isFirst)
		}
		return nil
	}, Done: func(now time.Duration) effect.List {
		h.isExecutingAhead = false
		h.recordPart(executedCount, now-startedAt)
		return effect.List{effect.Observe{Stage: effect.StageEarlyExecution, Duration: now - startedAt}}
	}}}
}

// recordPart keeps the fastest part. A sum would count each part's fixed cost, and so make flow control shrink blocks.
func (h *heightState) recordPart(transactionCount int, duration time.Duration) {
	if transactionCount > 0 {
		each := duration / time.Duration(transactionCount)
		h.minTransactionDuration = min(each, cmp.Or(h.minTransactionDuration, each))
	}
}
