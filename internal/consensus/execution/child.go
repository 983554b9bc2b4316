package execution

import (
	"fmt"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/storage/chain"
)

// NewChild returns a Pipeline for the children of parent, the pending head of a candidate. It executes and saves
// them although state does not vote yet. The caller must stop advancing it once state has a commit certificate.
func (p *Pipeline) NewChild(parent *chain.Head, state consensus.State) *Pipeline {
	child := NewPipeline(p.chain, p.bodies, p.logger)
	child.current, child.early = &heightState{parent: parent, state: state, isEarly: true}, p.early
	return child
}

// AdoptChild replaces BeginHeight if the parent of child has committed. The running tasks of child then update p.
func (p *Pipeline) AdoptChild(head *chain.Head, child *Pipeline) {
	if parent := child.current.parent; parent.Hash != head.Hash {
		panic(fmt.Sprintf("execution: the candidates follow block %s, but the head is %s", parent.Hash, head.Hash))
	}
	p.current, child.current.isEarly = child.current, false
}

// HasBlock reports whether the current height has a candidate, or one is being executed.
func (p *Pipeline) HasBlock() bool { return len(p.current.candidates) > 0 || p.IsExecuting() }

// isVoting reports whether a vote may follow, which needs a durable body.
func (h *heightState) isVoting() bool { return h.isEarly || h.state.IsVoting() }
