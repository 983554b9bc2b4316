package replica

import (
	"slices"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// advanceProposing streams segments while this node expects to propose, and
// builds the block at the cutoff.
func (r *Replica) advanceProposing() {
	h := r.current
	if !h.machine.IsVoting() || !r.canSign() || !r.isProposerChosen() {
		return
	}
	round, highest := h.machine.Round(), h.machine.HighestCertificate()
	if h.round.isClosed && r.chooseProposer(r.next, 0) == r.self && r.isExecutionOver() {
		r.streamDraft(r.next, 0, h.round.getCutoff()+r.getBlockInterval())
	}
	switch {
	case h.machine.CommitCertificate() != nil || h.machine.Step() != 0:
	case consensus.IsLeaderless(round):
		r.endorseWithoutLeader()
	case h.round.isBuilding || r.chooseProposer(h, round) != r.self || h.round.hasProposal:
	case highest != nil:
		if certified := h.findCandidate(highest.Ballot().BlockHash); certified != nil {
			h.round.isBuilding = true
			r.sendProposal(wire.Proposal{Header: certified.block.Header, Certificate: new(highest.Certificate())})
		}
	default:
		r.proposeNewBlock(round)
	}
}

// isExecutionOver estimates whether the validators that a quorum needs have executed the current
// block. Until then, relaying and decoding the next block's segments would delay their votes.
func (r *Replica) isExecutionOver() bool {
	return r.current.findLeadingCertificate() != nil || (r.current.machine.Step() >= protocol.VotePrevote && !r.current.HasBareQuorum())
}

func (r *Replica) proposeNewBlock(round uint32) {
	h := r.current
	if segments, excluded, found := r.findUndisputedSubset(); found {
		r.buildBlock(segments, excluded, r.environment.WallTimeMs())
		return
	}
	d, cutoffAt := &h.draft, h.round.getCutoff()
	if h.round.cutoffTimeMs == 0 {
		if !r.isDue(cutoffAt) {
			r.streamDraft(h, round, cutoffAt)
			return
		}
		h.round.cutoffTimeMs, d.isClosed = r.environment.WallTimeMs(), false
	}
	if !d.isClosed {
		if !d.isComplete() && !r.isDue(cutoffAt+maxForwardWait) {
			return
		}
		d.isClosed, d.dueCount = true, len(d.queued)
	}
	if r.flushDraft(h, round); d.countUnverified() == 0 {
		r.buildBlock(slices.Clone(d.segments), r.excludeRejected(d.segments), h.round.cutoffTimeMs)
	} else if r.isDue(cutoffAt + maxFlushDuration) {
		d.dueCount = 0
	}
}

// excludeRejected returns the positions of wrongly signed and of disputed transactions.
func (r *Replica) excludeRejected(segments []*segment) wire.Bitmap {
	var excluded wire.Bitmap
	for _, position := range listInvalidPositions(segments) {
		excluded.Add(position)
	}
	for position, transaction := range selectTransactions(segments, nil) {
		if _, isDisputed := r.disputedUntil[transaction.ID()]; isDisputed {
			excluded.Add(position)
		}
	}
	return excluded
}

// buildBlock announces the outline of a block of segments without the excluded
// positions, then executes and proposes it.
func (r *Replica) buildBlock(segments []*segment, excluded wire.Bitmap, timeMs uint64) {
	h, parent, startedAt, maxCount := r.current, r.head, r.environment.Now(), r.capacity.getMaxBlockCount()
	h.round.isBuilding = true
	planned := wire.Outline{
		Height: h.Height(), Round: h.machine.Round(), Excluded: excluded,
		TimeMs: max(parent.Header.TimeMs+1, timeMs), NextVersion: r.chooseNextVersion(),
	}
	for _, part := range segments {
		planned.Segments = append(planned.Segments, part.id)
	}
	input := rules.Input{TimeMs: planned.TimeMs, ProposerIndex: uint16(h.SelfIndex()), NextVersion: planned.NextVersion}
	r.runAsync(func() error {
		err := r.excludeInvalid(&planned, selectTransactions(segments, nil), parent, maxCount)
		input.Transactions = selectTransactions(segments, planned.Excluded)
		return err
	}, func() {
		if !r.hasSignedNothing(h, planned.Round) {
			return
		}
		r.environment.Send(planned, h.OtherKeys()...)
		r.recordAttempt(startedAt, planned.TransactionCount)
		r.buildOwnCandidate(input, func(executed *chain.Executed) {
			r.sendProposal(wire.Proposal{Header: executed.Header, Segments: planned.Segments, Excluded: planned.Excluded})
			r.observeSince(StagePropose, startedAt)
		})
	})
}

// excludeInvalid excludes the transactions that the child of parent must not
// hold, and those beyond maxCount. Segments are sent before their parent
// commits, so they can contain both.
func (r *Replica) excludeInvalid(planned *wire.Outline, transactions protocol.Transactions, parent *chain.Head, maxCount int) error {
	valid, positions := make(protocol.Transactions, 0, len(transactions)), make([]int, 0, len(transactions))
	for position, transaction := range transactions {
		if !planned.Excluded.Contains(position) && r.canInclude(parent, transaction, planned.TimeMs) {
			valid, positions = append(valid, transaction), append(positions, position)
		} else {
			planned.Excluded.Add(position)
		}
	}
	committed, err := r.config.Chain.Log().FindExecuted(valid, parent.Header.Height+1)
	for _, index := range committed {
		planned.Excluded.Add(positions[index])
	}
	for index, position := range positions {
		if !planned.Excluded.Contains(position) {
			if planned.TransactionCount < protocol.MaxBlockTransactions && (int(planned.TransactionCount) < maxCount || rules.IsSystemTransaction(valid[index])) {
				planned.TransactionCount++
			} else {
				planned.Excluded.Add(position)
			}
		}
	}
	return err
}

// canInclude reports whether the rules allow transaction in a child of parent with time timeMs.
func (r *Replica) canInclude(parent *chain.Head, transaction *protocol.Transaction, timeMs uint64) bool {
	return r.config.Chain.Registry().Check(parent.System, transaction) == nil && rules.CheckExpiry(transaction.ID(), timeMs) == nil
}

// hasSignedNothing reports whether round of h is current and this node has not voted in it.
func (r *Replica) hasSignedNothing(h *height, round uint32) bool {
	return h == r.current && h.machine.Round() == round && h.machine.Step() == 0
}

// buildOwnCandidate executes input off the event loop. If this node has still
// signed nothing in the same round, it adds the block and calls done.
func (r *Replica) buildOwnCandidate(input rules.Input, done func(*chain.Executed)) {
	h, parent, round, startedAt := r.current, r.head, r.current.machine.Round(), r.environment.Now()
	h.round.isBuilding = true
	h.ownExecutionCount++
	var executed *chain.Executed
	r.runAsync(func() (err error) {
		executed, err = r.config.Chain.Execute(parent, input)
		return ignoreStaleParent(err)
	}, func() {
		h.ownExecutionCount--
		if executed != nil && r.hasSignedNothing(h, round) {
			r.recordExecution(h, executed, startedAt)
			r.addOwnCandidate(executed)
			done(executed)
		}
	})
}

func (r *Replica) sendProposal(message wire.Proposal) {
	var isSigned bool
	message.Vote, isSigned = r.signBallot(protocol.Ballot{
		Version: message.Header.Version, Height: message.Header.Height, Round: r.current.machine.Round(),
		Type: protocol.VoteProposal, BlockHash: message.Header.ComputeHash(),
	}, nil)
	if isSigned {
		r.broadcastOwnVote(message.Vote, message)
		r.handleProposal(r.self, message)
	}
}

// endorseWithoutLeader endorses the block of the highest prevote certificate,
// or else the empty block, which every validator derives from the parent alone.
func (r *Replica) endorseWithoutLeader() {
	h, parent := r.current, r.head
	if highest := h.machine.HighestCertificate(); highest != nil {
		h.machine.Endorse(highest.Ballot().BlockHash)
	} else if !h.round.isBuilding {
		input := rules.Input{TimeMs: parent.Header.TimeMs + 1, ProposerIndex: protocol.NoProposer, NextVersion: parent.System.Version}
		r.buildOwnCandidate(input, func(executed *chain.Executed) { h.machine.Endorse(executed.Hash) })
	}
	r.performEffects()
}
