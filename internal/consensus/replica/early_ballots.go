package replica

import (
	"nerova.example/ledger/internal/consensus/signing"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// The two ballots that a validator may sign at the next height. Each height remains an instance of the voting rules with one
// prevote in each round, whatever its parent. A prevote certificate decides nothing, and no correct validator precommits before the
// parent has committed, so no child of a losing block can be locked or committed (model/overlap_parent.pml, model/overlap_child.pml).

// canSignEarly reports whether no earlier process can have signed at the height of child.
func (r *Replica) canSignEarly(child *childHeight) bool {
	return r.canSign() && r.guard.CanSignEarly(child.current)
}

// isEarlyBallotDue requires that the signer holds the precommit of the parent, which bounds how far a forgotten ballot can be ahead.
// Its round must be 0, so that no orphan gets a certificate (orphans.go).
func (r *Replica) isEarlyBallotDue(child *childHeight) bool {
	lock := r.signing.GetState().Lock
	return lock != nil && lock.Round == 0 && lock.BlockHash == child.head.Hash && r.canSignEarly(child)
}

// advanceEarlyProposal closes, executes and proposes this node's block of the next height. An idle network waits for the commit.
func (r *Replica) advanceEarlyProposal(child *childHeight) {
	r.traceChildSchedule(child)
	isIdle := child.head.Header.TransactionCount == 0 && !r.plane.GetStatus().HasWaitingTransactions
	if child.attemptedAt == 0 && !child.assembler.HasOwnBlock() && !isIdle && r.pacemaker.IsNextProposer() && r.canPropose() && r.canSignEarly(child) {
		r.performForChild(child, child.plane.CloseNextBlock(r.now(), r.pacemaker.GetNextCutoff(), r.environment.WallTimeMs(), child.head))
	}
	if built := child.built; built != nil && child.machine.Step() == 0 && r.isEarlyBallotDue(child) {
		header := built.Executed.Header
		child.built, child.closedAt = nil, built.ClosedAt
		r.requestEarlySignature(child, signing.Entry{
			Ballot: protocol.Ballot{Version: header.Version, Height: header.Height, Type: protocol.VoteProposal, BlockHash: built.Executed.Hash},
			Early:  &header, Message: wire.Proposal{Header: header, Contents: built.Outline.Contents},
		})
	}
}

func (r *Replica) advanceEarlyPrevote(child *childHeight) {
	if !r.isEarlyBallotDue(child) {
		return
	}
	if prevote, found := child.machine.PrevoteEarly(); found {
		block, _ := child.pipeline.FindCandidate(prevote.BlockHash)
		message := wire.Vote{Acknowledged: r.prober.PrepareEarlyPrevote(r.now(), r.guard.GetMaxForgottenHeight())}
		r.requestEarlySignature(child, signing.Entry{Ballot: prevote, Early: new(block.Block.Header), Message: message})
	}
}

func (r *Replica) requestEarlySignature(child *childHeight, entry signing.Entry) {
	child.hasSigned = true
	r.signing.AddEntry(entry)
	r.advanceSigning()
}

// sendEarlyBallot sends a signed ballot of child, whose parent is still not committed.
func (r *Replica) sendEarlyBallot(child *childHeight, entry signing.Entry, vote protocol.Vote) {
	switch message := entry.Message.(type) {
	case wire.Proposal:
		message.Vote = vote
		r.sendProposal(child.heightState, message)
	case wire.Vote:
		message.Vote = vote
		r.addVote(child.heightState, r.table.Self(), vote, nil)
		r.broadcastOwnVote(child.heightState, vote, message)
	}
}
