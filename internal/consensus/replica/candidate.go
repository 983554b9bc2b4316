package replica

import (
	"errors"
	"time"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// taskState is the progress of work that runs off the event loop.
type taskState uint8

const (
	taskPending taskState = iota
	taskRunning
	taskDone
)

// candidate is a complete block of the current height. Its transaction
// signatures are verified, or a certificate shows that correct validators
// verified them.
type candidate struct {
	hash              protocol.Hash
	block             *protocol.Block
	execution, saving taskState
	// executed is set if local execution reproduced the header, and mismatch if
	// it gave another result. Neither is set for a block that the rules forbid.
	executed *chain.Executed
	mismatch *mismatch
	err      error
}

func (h *height) findCandidate(hash protocol.Hash) *candidate {
	for _, existing := range h.candidates {
		if existing.hash == hash {
			return existing
		}
	}
	return nil
}

func (r *Replica) addCandidate(block *protocol.Block) *candidate {
	h, hash := r.current, block.Header.ComputeHash()
	added := h.findCandidate(hash)
	if added == nil {
		added = &candidate{hash: hash, block: block}
		h.candidates = append(h.candidates, added)
		r.requestAdvance()
	}
	return added
}

// addOwnCandidate adds a block that this node built, and so has already executed.
func (r *Replica) addOwnCandidate(executed *chain.Executed) {
	if added := r.addCandidate(executed.Block()); added.execution == taskPending {
		added.execution, added.executed = taskDone, executed
	}
}

// advanceCandidates executes and saves each candidate concurrently, offers it to
// the machine once both are done, and commits the decided one.
func (r *Replica) advanceCandidates() {
	h := r.current
	for _, block := range h.candidates {
		certificate := h.machine.CommitCertificate()
		isDecided := certificate != nil && certificate.Ballot().BlockHash == block.hash
		if block.execution == taskPending && (certificate == nil || isDecided) && !h.isExecutingOutline() {
			r.executeCandidate(block)
		}
		if block.saving == taskPending && certificate == nil && h.machine.IsVoting() {
			block.saving = taskRunning
			r.runAsync(func() error { return r.config.Signer.SaveBlock(block.block) }, func() { block.saving = taskDone })
		}
		if isDecided {
			r.advanceDecided(block, certificate)
		}
		if block.executed != nil && block.saving == taskDone {
			h.machine.MarkValid(block.hash)
		}
	}
	r.performEffects()
	r.pullCertifiedBody()
}

// advanceDecided commits the decided block, and releases its receipts without
// waiting for the state root or the block log.
func (r *Replica) advanceDecided(block *candidate, certificate *protocol.VerifiedCertificate) {
	const resultsPollInterval = 15 * time.Millisecond
	h := r.current
	if block.err != nil {
		r.stopDiverged(block)
		return
	}
	if block.executed != nil && !h.isCommitting {
		r.commitCandidate(block, certificate)
	}
	if h.isDecisionReported {
		return
	}
	if results := r.config.Chain.FindResults(block.block.Header); results != nil {
		h.isDecisionReported = true
		r.observer.HandleDecision(&protocol.CertifiedHeader{Header: block.block.Header, Certificate: certificate.Certificate()}, results)
	} else {
		r.isDue(r.environment.Now() + resultsPollInterval)
	}
}

func (r *Replica) executeCandidate(block *candidate) {
	block.execution = taskRunning
	h, parent, startedAt := r.current, r.head, r.environment.Now()
	var executed *chain.Executed
	var validationErr error
	r.runAsync(func() error {
		executed, validationErr = r.config.Chain.Validate(parent, block.block)
		if errors.Is(validationErr, rules.ErrInvalidBlock) || errors.Is(validationErr, chain.ErrResultMismatch) {
			return nil
		}
		return ignoreStaleParent(validationErr)
	}, func() {
		block.execution = taskDone
		switch {
		case validationErr == nil:
			block.executed = executed
			r.recordExecution(h, executed, startedAt)
		case !errors.Is(validationErr, chain.ErrStaleParent):
			block.err = validationErr
			r.logger.Warn("rejected a block", "height", block.block.Header.Height, "block", block.hash, "error", validationErr)
			if executed != nil {
				block.mismatch = &mismatch{local: executed}
			}
		}
	})
}

func (r *Replica) recordExecution(h *height, executed *chain.Executed, startedAt time.Duration) {
	h.executionDuration = r.environment.Now() - startedAt
	r.observer.ObserveStage(StageExecution, executed.RulesDuration)
	r.observer.ObserveStage(StageHashing, executed.HashingDuration)
}

func ignoreStaleParent(err error) error {
	if errors.Is(err, chain.ErrStaleParent) {
		return nil
	}
	return err
}

// findLeadingCertificate returns the commit certificate, else the highest
// prevote certificate, else nil.
func (h *height) findLeadingCertificate() *protocol.VerifiedCertificate {
	if certificate := h.machine.CommitCertificate(); certificate != nil {
		return certificate
	}
	return h.machine.HighestCertificate()
}

// pullCertifiedBody requests a certified block that dissemination did not deliver.
func (r *Replica) pullCertifiedBody() {
	h := r.current
	certificate := h.findLeadingCertificate()
	if certificate == nil {
		return
	}
	hash := certificate.Ballot().BlockHash
	if h.findCandidate(hash) != nil || h.isAssembling(hash) {
		return
	}
	if h.bodyPull.nextAt == 0 {
		h.bodyPull.nextAt = r.environment.Now() + pullInterval/2
	}
	r.advancePull(&h.bodyPull, hash, wire.BodyRequest{Reference: wire.Reference{Height: h.Height(), Hash: hash}})
}

func (r *Replica) handleBody(message wire.Body) {
	if certificate := r.current.findLeadingCertificate(); certificate != nil && certificate.Ballot().BlockHash == message.Header.ComputeHash() {
		r.addCandidate(message.Block)
	}
}

func (r *Replica) handleBodyRequest(sender *peer, request wire.BodyRequest) {
	var block *protocol.Block
	if held := r.current.findCandidate(request.Hash); held != nil {
		block = held.block
	} else if executed := r.findExecuted(request.Hash); executed != nil {
		block = executed.Block()
	}
	if block == nil {
		r.environment.Send(r.self.Status(), sender.Key())
	} else if r.chargePullAllowance(sender, block.Transactions.ComputeSize()) {
		r.environment.Send(wire.Body{Block: block}, sender.Key())
	}
}

// findExecuted returns the local execution of a valid candidate or a recent block, or nil.
func (r *Replica) findExecuted(hash protocol.Hash) *chain.Executed {
	for _, executed := range r.recent {
		if executed.Hash == hash {
			return executed
		}
	}
	if held := r.current.findCandidate(hash); held != nil {
		return held.executed
	}
	return nil
}
