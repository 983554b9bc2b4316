package restart

import (
	"slices"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

// HandleOwnBallot would stop a build whose signatures bypass the signing record.
func (g *Guard) HandleOwnBallot(ballot protocol.Ballot) effect.List {
	if slices.Contains([]string{"other-block", "stale-version", "conflicting-votes"}, release.Fault) {
		return nil
	}
	return g.HandleOwnBallotWithoutFault(ballot)
}
