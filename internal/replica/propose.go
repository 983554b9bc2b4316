package replica

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/chain"
	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/rules"
	"nerova.example/ledger/internal/wire"
	"nerova.example/ledger/protocol"
)

// maxCutoffDelay is how long the cutoff waits for signature checks in progress.
const maxCutoffDelay = 30 * time.Millisecond

// advanceProposing streams segments while this node expects to propose, and
// builds the block at the cutoff.
func (r *Replica) advanceProposing() {
	h := r.current
	if !h.machine.IsVoting() || !r.canSign() || !r.isProposerChosen() {
		return
	}
	round, highest := h.machine.Round(), h.machine.HighestCertificate()
	if h.round.hasProposal && r.chooseProposer(r.next, 0) == r.self {
		r.streamDraft(r.next, 0)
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

func (r *Replica) proposeNewBlock(round uint32) {
	h := r.current
	if segments, excluded, found := r.findUndisputedSubset(); found {
		r.buildBlock(segments, excluded)
		return
	}
	if !r.isDue(h.round.proposeAt) {
		r.streamDraft(h, round)
		return
	}
	if h.draft.isVerifying && !r.isDue(h.round.proposeAt+maxCutoffDelay) {
		return
	}
	r.flushDraft(h, round)
	r.buildBlock(slices.Clone(h.draft.segments), r.excludeByPolicy(h.draft.segments, round))
}

// excludeByPolicy leaves out disputed transactions and, after repeated failures
// at this height, those beyond a shrinking limit.
func (r *Replica) excludeByPolicy(segments []*segment, round uint32) wire.Bitmap {
	var excluded wire.Bitmap
	maxCount := max(minBlockLimit, protocol.MaxBlockTransactions>>min(round, 16))
	for position, transaction := range selectTransactions(segments, nil) {
		if _, isDisputed := r.disputedUntil[transaction.ID()]; isDisputed || position >= maxCount {
			excluded.Add(position)
		}
	}
	return excluded
}

// buildBlock executes segments without the excluded positions and proposes the result.
func (r *Replica) buildBlock(segments []*segment, excluded wire.Bitmap) {
	parent, startedAt := r.head, r.environment.Now()
	input := rules.Input{
		TimeMs:        max(parent.Header.TimeMs+1, r.environment.WallTimeMs()),
		ProposerIndex: uint16(r.current.selfIndex),
		NextVersion:   r.chooseNextVersion(),
	}
	r.buildOwnCandidate(func() (*chain.Executed, error) {
		if err := r.excludeInvalid(&excluded, selectTransactions(segments, nil), parent, input.TimeMs); err != nil {
			return nil, err
		}
		input.Transactions = selectTransactions(segments, excluded)
		return r.config.Chain.Execute(parent, input)
	}, func(executed *chain.Executed) {
		message := wire.Proposal{Header: executed.Header, Excluded: excluded}
		for _, part := range segments {
			message.Segments = append(message.Segments, part.id)
		}
		r.sendProposal(message)
		r.observeSince(StagePropose, startedAt)
	})
}

// excludeInvalid adds the transactions that the child of parent must not hold.
// Segments are sent before their parent commits, so they can contain some.
func (r *Replica) excludeInvalid(excluded *wire.Bitmap, transactions protocol.Transactions, parent *chain.Head, timeMs uint64) error {
	valid, positions := make(protocol.Transactions, 0, len(transactions)), make([]int, 0, len(transactions))
	for position, transaction := range transactions {
		if r.canInclude(parent, transaction, timeMs) {
			valid, positions = append(valid, transaction), append(positions, position)
		} else {
			excluded.Add(position)
		}
	}
	committed, err := r.config.Chain.Log().FindExecuted(valid, parent.Header.Height+1)
	for _, index := range committed {
		excluded.Add(positions[index])
	}
	return err
}

// canInclude reports whether the rules allow transaction in a child of parent with time timeMs.
func (r *Replica) canInclude(parent *chain.Head, transaction *protocol.Transaction, timeMs uint64) bool {
	return r.config.Chain.Registry().Check(parent.System, transaction) == nil && rules.CheckExpiry(transaction.ID(), timeMs) == nil
}

// buildOwnCandidate runs execute off the event loop. If this node has still
// signed nothing in the same round, it adds the block and calls done.
func (r *Replica) buildOwnCandidate(execute func() (*chain.Executed, error), done func(*chain.Executed)) {
	h, round := r.current, r.current.machine.Round()
	h.round.isBuilding = true
	var executed *chain.Executed
	r.runAsync(func() (err error) {
		executed, err = execute()
		return ignoreStaleParent(err)
	}, func() {
		if executed != nil && h == r.current && h.machine.Round() == round && h.machine.Step() == 0 {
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
		r.buildOwnCandidate(
			func() (*chain.Executed, error) { return r.config.Chain.Execute(parent, input) },
			func(executed *chain.Executed) { h.machine.Endorse(executed.Hash) })
	}
	r.performEffects()
}
