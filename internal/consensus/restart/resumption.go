package restart

import (
	"slices"

	"nerova.example/ledger/protocol"
)

// Resumption is what this key has signed at the height at which voting starts, early or not.
type Resumption struct {
	// Last is the latest ballot, or an unsigned one whose step the fence forbids. It and Lock are nil if there is neither.
	Last *protocol.Ballot
	Lock *protocol.Certificate
	// Votes may never have been sent.
	Votes []protocol.Ballot
	// EarlyHeader is that of the block of an early ballot, or nil. Its parent may have lost.
	EarlyHeader *protocol.Header
}

// PlanResumption requires that CanSign holds at height, and that any timeout of FindRequiredTimeout is signed.
func (g *Guard) PlanResumption(height uint64) (resumption Resumption) {
	record := g.getRecord()
	if g.IsFirstRoundFenced(height) {
		resumption.Last = new(g.buildFirstPrevote(height))
	}
	signed := record.ListBallotsAt(height)
	if len(signed) == 0 {
		return resumption
	}
	if last := signed[len(signed)-1]; resumption.Last == nil || last.CompareStep(*resumption.Last) > 0 {
		resumption.Last = &last
	}
	if record.Lock != nil && record.Lock.Height == height {
		resumption.Lock = record.Lock
	}
	if record.EarlyHeader != nil && record.EarlyHeader.Height == height {
		resumption.EarlyHeader = record.EarlyHeader
	}
	// An early ballot that the fence forbids, or whose version the winning parent has ended, only occupies its step.
	resumption.Votes = slices.DeleteFunc(signed, func(ballot protocol.Ballot) bool {
		return ballot.Type == protocol.VoteProposal || record.IsFenced(ballot) || (ballot.CanBeEarly() && ballot.Version != g.config.GetVersion())
	})
	return resumption
}

// FindRequiredTimeout returns the timeout that must be in the signing record before voting
// at height: that of the round of the latest forgotten ballot there. A timeout conflicts with nothing, and
// the signer then refuses every ballot up to that round, so no vote that a peer returned is contradicted.
func (g *Guard) FindRequiredTimeout(height uint64, version protocol.Version) (protocol.Ballot, bool) {
	forgotten, found := g.forgottenBallots.findBallot(height)
	timeout := protocol.Ballot{Version: version, Height: height, Round: forgotten.Round, Type: protocol.VoteTimeout}
	hasEnded := slices.ContainsFunc(g.getRecord().Ballots, func(signed protocol.Ballot) bool { return signed.CompareStep(timeout) >= 0 })
	return timeout, found && !hasEnded
}
