package replica

import (
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// An orphan is a block of the current height whose parent has lost. Correct validators may have proposed and prevoted it early.
// It never becomes valid here, so nobody precommits it. Its transactions are still in their lanes, for the next proposer.
//
// It has no prevote certificate either. That needs over a third of the power to be correct and locked on its parent since
// round 0. No later round could then certify another block, so the parent would not have lost.

// dropOrphan drops child, whose parent has lost. The current height gets its proposals, whose headers show that they are void.
func (r *Replica) dropOrphan(child *childHeight) {
	r.logger.Warn("dropped the early work on a block whose parent has lost", "height", child.current.Height(), "parent", child.head.Hash)
	r.signing.DropWaiting(func(ballot protocol.Ballot) bool { return ballot.Height == child.current.Height() })
	for proposed := range child.assembler.Proposals {
		r.queueMessage(child.current.At(int(proposed.Vote.ValidatorIndex)), proposed.Proposal)
	}
}

// advanceOrphans ends round 0 at once if an orphan has used it up.
func (r *Replica) advanceOrphans() {
	if r.machine.Round() == 0 && r.isFirstRoundOrphaned() {
		r.timeOut()
	}
}

// findLostBlock returns the block that this node has prevoted in round 0 if head has won instead, and otherwise nil.
//
// The parent of a correct proposer's orphan has a certificate of that round. So over a third of the power is correct and finds it here, and its
// timeouts end the round for all. A block that was merely executed must not count: a faulty proposer supplies one with each outline.
func (r *Replica) findLostBlock(head *chain.Head) *protocol.Hash {
	if !r.canOverlap() || !r.current.IsValidator() || head.Certificate.Round == 0 {
		return nil
	}
	if hash, hasPrevoted := r.machine.FindVote(r.current.SelfIndex(), 0, protocol.VotePrevote); hasPrevoted && hash != head.Hash {
		return &hash
	}
	return nil
}

// isFirstRoundOrphaned reports whether this node, or the proposer for which it waits, has used round 0 for an orphan. No timer can then
// save that round, and nobody is accountable for it. An invented parent is no excuse, or faulty proposers could waste every turn.
func (r *Replica) isFirstRoundOrphaned() bool {
	for proposed := range r.assembler.Proposals {
		vote := proposed.Vote
		if vote.Round == 0 && r.lostParent != nil && proposed.Header.ParentHash == *r.lostParent && r.pacemaker.IsAccepted(r.current, 0, vote.ValidatorIndex) {
			return true
		}
	}
	signed := r.signing.GetState().EarlyHeader
	return signed != nil && signed.Height == r.current.Height() && signed.ParentHash != r.head.Hash
}
