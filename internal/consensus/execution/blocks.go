package execution

import (
	"slices"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// Committed executions stay in memory for peers that lag or diverge. Only they
// hold the effects that a divergence report needs, and a defective release
// first executes the blocks that committed while it was being installed.
const (
	minRecentBlocks       = 3
	maxRecentBlocks       = 64
	maxRecentTransactions = 40_000
)

func (p *Pipeline) addRecent(executed *chain.Executed) {
	p.recent = append(p.recent, executed)
	transactionCount := 0
	for index, block := range slices.Backward(p.recent) {
		transactionCount += len(block.Transactions)
		if blockCount := len(p.recent) - index; blockCount > maxRecentBlocks || (blockCount > minRecentBlocks && transactionCount > maxRecentTransactions) {
			p.recent = slices.Delete(p.recent, 0, index+1)
			return
		}
	}
}

func (p *Pipeline) findCandidate(hash protocol.Hash) *Candidate {
	for _, existing := range p.current.candidates {
		if existing.Hash == hash {
			return existing
		}
	}
	return nil
}

// FindCandidate returns a copy of the candidate with hash.
func (p *Pipeline) FindCandidate(hash protocol.Hash) (Candidate, bool) {
	if held := p.findCandidate(hash); held != nil {
		return *held, true
	}
	return Candidate{}, false
}

// FindCertified returns a copy of the candidate of certificate, which may be nil.
func (p *Pipeline) FindCertified(certificate *protocol.VerifiedCertificate) (Candidate, bool) {
	if certificate == nil {
		return Candidate{}, false
	}
	return p.FindCandidate(certificate.Ballot().BlockHash)
}

// Candidates iterates over copies of the candidates, in order of arrival.
func (p *Pipeline) Candidates(yield func(Candidate) bool) {
	for _, held := range p.current.candidates {
		if !yield(*held) {
			return
		}
	}
}

// FindExecuted returns the local execution of a recent block or a reproduced candidate, or nil.
func (p *Pipeline) FindExecuted(hash protocol.Hash) *chain.Executed {
	for _, executed := range p.recent {
		if executed.Hash == hash {
			return executed
		}
	}
	if held := p.findCandidate(hash); held != nil && held.IsReproduced() {
		return held.Executed
	}
	return nil
}

// FindBlock returns a candidate or a recent block, or nil.
func (p *Pipeline) FindBlock(hash protocol.Hash) *protocol.Block {
	if held := p.findCandidate(hash); held != nil {
		return held.Block
	}
	if executed := p.FindExecuted(hash); executed != nil {
		return executed.Block()
	}
	return nil
}

// IsExecuting reports whether a block of the current height is being executed.
func (p *Pipeline) IsExecuting() bool {
	return p.current.ownExecutionCount > 0 || p.isExecutingOutline() ||
		slices.ContainsFunc(p.current.candidates, func(block *Candidate) bool { return block.execution == effect.TaskRunning })
}

// IsSaving reports whether the body of a candidate is being made durable.
func (p *Pipeline) IsSaving() bool {
	return slices.ContainsFunc(p.current.candidates, func(block *Candidate) bool { return block.saving == effect.TaskRunning })
}

// IsCommitting reports whether the current height has reached ReadyToCommit.
func (p *Pipeline) IsCommitting() bool { return p.current.isCommitting }

// FindLastCommitting returns the highest block that is being made durable, or nil.
func (p *Pipeline) FindLastCommitting() *chain.Executed {
	if !p.IsCommitting() {
		return nil
	}
	decided, _ := p.FindCertified(p.current.state.CommitCertificate())
	return decided.listExecuted()[len(decided.successors)]
}

// HasCommitted reports whether this process has committed a block.
func (p *Pipeline) HasCommitted() bool { return len(p.recent) > 0 }
