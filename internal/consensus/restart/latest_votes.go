package restart

import "nerova.example/ledger/protocol"

// latestVotes holds the last vote of one key at its highest height, and at the height before. While last can be
// early, parent may have been signed after it, so a record that holds last may still lack parent.
type latestVotes struct{ last, parent protocol.Vote }

func (l latestVotes) withVote(vote protocol.Vote) latestVotes {
	switch {
	case vote.Height == l.last.Height+1:
		return latestVotes{last: vote, parent: l.last}
	case vote.Height > l.last.Height:
		return latestVotes{last: vote}
	case vote.CompareStep(l.last.Ballot) > 0:
		l.last = vote
	case vote.Height+1 == l.last.Height && vote.CompareStep(l.parent.Ballot) > 0:
		l.parent = vote
	}
	return l
}

// getVotes returns nil for a missing vote, and for a parent that is known to precede last.
func (l latestVotes) getVotes() (last, parent *protocol.Vote) {
	if l.last.Type != 0 {
		last = &l.last
	}
	if l.parent.Type != 0 && l.last.CanBeEarly() {
		parent = &l.parent
	}
	return last, parent
}

// findBallot returns the one of getVotes that has height.
func (l latestVotes) findBallot(height uint64) (protocol.Ballot, bool) {
	last, parent := l.getVotes()
	for _, vote := range [...]*protocol.Vote{last, parent} {
		if vote != nil && vote.Height == height {
			return vote.Ballot, true
		}
	}
	return protocol.Ballot{}, false
}
