package restart

import (
	"slices"

	"nerova.example/ledger/protocol"
)

// Resumption is what an earlier process signed at the height at which voting starts.
type Resumption struct {
	// Last is the latest ballot. It and Lock are nil if nothing was signed.
	Last *protocol.Ballot
	Lock *protocol.Certificate
	// Votes may never have been sent.
	Votes []protocol.Ballot
}

// PlanResumption requires that CanSign holds at height, and that any timeout of FindRequiredTimeout is signed.
func (g *Guard) PlanResumption(height uint64) Resumption {
	record := g.getRecord()
	last := record.GetLastBallot()
	if last.Height != height {
		return Resumption{}
	}
	return Resumption{Last: &last, Lock: record.Lock, Votes: slices.DeleteFunc(slices.Clone(record.Ballots),
		func(ballot protocol.Ballot) bool { return ballot.Type == protocol.VoteProposal })}
}

// FindRequiredTimeout returns the timeout that must be in the signing record before voting
// at height: that of the round of the latest forgotten ballot. A timeout conflicts with nothing, and
// the signer then refuses every ballot up to that round, so no vote that a peer returned is contradicted.
func (g *Guard) FindRequiredTimeout(height uint64, version protocol.Version) (protocol.Ballot, bool) {
	timeout := protocol.Ballot{Version: version, Height: g.forgottenBallot.Height, Round: g.forgottenBallot.Round, Type: protocol.VoteTimeout}
	hasEnded := slices.ContainsFunc(g.getRecord().Ballots, func(signed protocol.Ballot) bool { return signed.CompareStep(timeout) >= 0 })
	return timeout, timeout.Height == height && !hasEnded
}
