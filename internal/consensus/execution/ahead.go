package execution

import (
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

const (
	minLeadTime = 30 * time.Millisecond
	// transitTime of execution overlaps the delivery of the last segment, and so needs no lead.
	transitTime = 60 * time.Millisecond
)

// earlyExecution is the progress of ExecuteAhead, which continues across a commit.
type earlyExecution struct {
	isRunning bool
	// duration is the sum of the executed parts of the latest prefix.
	duration time.Duration
}

// GetLeadTime returns how long before the cutoff execution should begin. Each part of a block
// hashes the upper trie again, so an earlier start costs CPU time; see journal/early-execution.md.
func (p *Pipeline) GetLeadTime() time.Duration {
	// The later segments are verified on the same cores meanwhile, which doubles the time.
	return max(minLeadTime, 2*(p.parentExecutionDuration-transitTime))
}

// FindEarlyParent returns the block on which ExecuteAhead can run now, or nil. That is the head
// until the height has a candidate, and then the expected winner once no vote waits for it.
func (p *Pipeline) FindEarlyParent() *chain.Head {
	h := p.current
	if p.early.isRunning || p.IsExecuting() {
		return nil
	} else if len(h.candidates) == 0 {
		return h.parent
	}
	expected := h.candidates[len(h.candidates)-1]
	if certificate := h.state.LeadingCertificate(); certificate != nil {
		expected = p.findCandidate(certificate.Ballot().BlockHash)
	}
	if expected == nil || !expected.IsReproduced() || expected.saving == effect.TaskRunning {
		return nil
	}
	return expected.Executed.NewPendingHead()
}

// ExecuteAhead is chain.Chain.ExecuteAhead for the transactions that assemble returns, so that
// only the last segment remains after the cutoff. parent is the result of FindEarlyParent.
func (p *Pipeline) ExecuteAhead(startedAt time.Duration, wallTimeMs uint64, parent *chain.Head, isFirst bool, assemble func() (protocol.Transactions, error)) effect.List {
	if p.early.isRunning = true; isFirst {
		p.early.duration = 0
	}
	executedCount, timeMs := 0, max(wallTimeMs, parent.Header.TimeMs+parent.System.Parameters.BlockIntervalMs)
	return effect.List{effect.Run{Name: "execute ahead", Work: func() error {
		if transactions, err := assemble(); err == nil {
			executedCount = p.chain.ExecuteAhead(parent, timeMs, transactions, isFirst)
		}
		return nil
	}, Done: func(now time.Duration) effect.List {
		p.early.isRunning = false
		if executedCount > 0 {
			p.early.duration += now - startedAt
		}
		return effect.List{effect.Observe{Stage: effect.StageEarlyExecution, Duration: now - startedAt}}
	}}}
}
