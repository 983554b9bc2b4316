package execution

import (
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// Certified reports the commit certificate of a height that was committed in a range with its parent.
// That height's Committed follows.
type Certified struct{ Certificate *protocol.VerifiedCertificate }

// AddRange is AddBlock for a decided block. Unless its execution has begun, it is executed and
// committed together with successors.
func (p *Pipeline) AddRange(now time.Duration, block *protocol.Block, successors []chain.CertifiedBlock) effect.List {
	added, _ := p.addCandidate(block)
	if added.execution == effect.TaskPending {
		added.successors = successors
	}
	return effect.WakeAt(now)
}

// validateRange leaves every failure to the execution of single blocks, which reports it at its height.
func (p *Pipeline) validateRange(startedAt time.Duration, first *Candidate) effect.Run {
	first.execution = effect.TaskRunning
	h, blocks := p.current, []*protocol.Block{first.Block}
	for _, successor := range first.successors {
		blocks = append(blocks, successor.Block)
	}
	var executed *chain.Range
	var err error
	return effect.Run{Name: "validate block", SuccessorCount: len(first.successors), Work: func() error {
		executed, err = p.chain.ValidateRange(h.parent, blocks)
		return nil
	}, Done: func(now time.Duration) effect.List {
		if err != nil {
			first.successors = nil
			return effect.List{p.validateCandidate(now, first)}
		}
		first.execution, first.Executed, first.executedRange = effect.TaskDone, executed.Blocks[0], executed
		first.successors = first.successors[:len(executed.Blocks)-1]
		h.executionDuration = (now - startedAt) / time.Duration(len(executed.Blocks))
		return nil
	}}
}

// ListCommitCertificates returns the certificate of each block that Commit writes.
func (p *Pipeline) ListCommitCertificates() []*protocol.VerifiedCertificate {
	certificates := []*protocol.VerifiedCertificate{p.current.state.CommitCertificate()}
	decided, _ := p.FindCertified(certificates[0])
	for _, successor := range decided.successors {
		certificates = append(certificates, successor.Certificate)
	}
	return certificates
}

// listExecuted returns the execution of a reproduced block, and those of its successors.
func (c Candidate) listExecuted() []*chain.Executed {
	if c.executedRange != nil {
		return c.executedRange.Blocks
	}
	return []*chain.Executed{c.Executed}
}

func (p *Pipeline) commitBlocks(decided Candidate, certificates []*protocol.VerifiedCertificate) ([]*chain.Head, error) {
	if decided.executedRange != nil {
		return p.chain.CommitRange(decided.executedRange, certificates)
	}
	head, err := p.chain.Commit(decided.Executed, certificates[0])
	return []*chain.Head{head}, err
}
